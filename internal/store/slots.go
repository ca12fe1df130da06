package store

import (
	"context"
	"errors"
	"sync"
)

// uploadSlots admits one upload at a time for each pair of a run and a member key. The zero value is ready for use.
type uploadSlots struct {
	mutex sync.Mutex
	byKey map[string]*uploadSlot
}

type uploadSlot struct {
	slots *uploadSlots
	key   string
	// interruptRead is nil once the request body has arrived. It is guarded by slots.mutex.
	interruptRead func()
	released      chan struct{}
	// superseded belongs to the one upload that waits for this slot, or is nil. It is guarded by slots.mutex.
	superseded chan struct{}
}

// acquireSlot waits for the key's slot. It interrupts an earlier upload that is still arriving, because a member
// retries when its connection has failed, which the server may not notice for a long time. For the same reason, only the
// newest upload waits.
func (u *uploadSlots) acquireSlot(ctx context.Context, key string, interruptRead func()) (*uploadSlot, error) {
	slot := &uploadSlot{slots: u, key: key, interruptRead: interruptRead, released: make(chan struct{})}
	superseded := make(chan struct{})
	for earlier := u.registerSlot(slot, superseded); earlier != nil; earlier = u.registerSlot(slot, superseded) {
		select {
		case <-earlier.released:
		case <-superseded:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		select { // Both channels may be closed.
		case <-superseded:
			return nil, newIncompleteRefusal(0, errors.New("a newer upload waits for the member's previous one"))
		default:
		}
	}
	return slot, nil
}

// registerSlot returns nil on success. Otherwise it interrupts and returns the earlier slot, whose next waiter closes superseded.
func (u *uploadSlots) registerSlot(slot *uploadSlot, superseded chan struct{}) *uploadSlot {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.byKey == nil {
		u.byKey = map[string]*uploadSlot{}
	}
	earlier := u.byKey[slot.key]
	if earlier == nil {
		u.byKey[slot.key] = slot
		return nil
	}
	if earlier.interruptRead != nil {
		earlier.interruptRead()
	}
	if earlier.superseded != nil {
		close(earlier.superseded)
	}
	earlier.superseded = superseded
	return earlier
}

// markComplete protects an upload that has arrived from interruption.
func (s *uploadSlot) markComplete() {
	s.slots.mutex.Lock()
	defer s.slots.mutex.Unlock()
	s.interruptRead = nil
}

func (s *uploadSlot) releaseSlot() {
	s.slots.mutex.Lock()
	defer s.slots.mutex.Unlock()
	delete(s.slots.byKey, s.key)
	close(s.released)
}
