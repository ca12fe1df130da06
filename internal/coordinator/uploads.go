package coordinator

import (
	"context"
	"sync"
	"time"
)

// uploadLimit bounds the uploads that one replica holds in memory.
const uploadLimit = 512

// uploadSlots admits one upload per member, and uploadLimit in total.
type uploadSlots struct {
	capacity chan struct{}
	mutex    sync.Mutex
	byMember map[uint32]*uploadSlot
}

type uploadSlot struct {
	slots  *uploadSlots
	member uint32
	// reading is the response whose request body is still arriving, or nil.
	reading  *response
	released chan struct{}
}

func newUploadSlots() *uploadSlots {
	return &uploadSlots{capacity: make(chan struct{}, uploadLimit), byMember: map[uint32]*uploadSlot{}}
}

// acquire waits for the member's slot. It interrupts an earlier upload that is still arriving, because a member
// retries when its connection has died, which the replica may not notice for a long time.
func (u *uploadSlots) acquire(ctx context.Context, member uint32, reading *response) (*uploadSlot, error) {
	slot := &uploadSlot{slots: u, member: member, reading: reading, released: make(chan struct{})}
	for earlier := u.claim(slot); earlier != nil; earlier = u.claim(slot) {
		select {
		case <-earlier.released:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	select {
	case u.capacity <- struct{}{}:
		return slot, nil
	case <-ctx.Done():
		slot.releaseMember()
		return nil, ctx.Err()
	}
}

// claim registers slot, or interrupts and returns the member's earlier slot.
func (u *uploadSlots) claim(slot *uploadSlot) *uploadSlot {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	earlier := u.byMember[slot.member]
	if earlier == nil {
		u.byMember[slot.member] = slot
	} else if earlier.reading != nil {
		earlier.reading.setReadDeadline(time.Now())
	}
	return earlier
}

// finishReading protects an upload that has arrived completely from interruption.
func (s *uploadSlot) finishReading() {
	s.slots.mutex.Lock()
	defer s.slots.mutex.Unlock()
	s.reading = nil
}

func (s *uploadSlot) release() {
	<-s.slots.capacity
	s.releaseMember()
}

func (s *uploadSlot) releaseMember() {
	s.slots.mutex.Lock()
	defer s.slots.mutex.Unlock()
	delete(s.slots.byMember, s.member)
	close(s.released)
}
