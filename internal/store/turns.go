package store

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"sparsemerge/internal/platform/wait"
)

// turnBurst is the time whose uploads an idle store starts at once. Members need about as long to reach their speed.
const turnBurst = 300 * time.Millisecond

// turnQueue spaces the starts of uploads, in the order of their arrival. A turn has a fixed duration, so no upload waits
// for another member's link.
type turnQueue struct {
	head    *semaphore.Weighted
	returns wait.Broadcaster

	mutex    sync.Mutex
	nextTime time.Time
}

// waitForTurn delays the next turn by duration.
func (q *turnQueue) waitForTurn(ctx context.Context, duration time.Duration) (hasWaited bool, _ error) {
	if hasWaited = !q.head.TryAcquire(1); hasWaited {
		if err := q.head.Acquire(ctx, 1); err != nil {
			return true, err
		}
	}
	defer q.head.Release(1)
	for ; ; hasWaited = true {
		returned := q.returns.GetChannel()
		delay := q.addDuration(0)
		if delay <= 0 {
			q.addDuration(duration)
			return hasWaited, nil
		}
		select {
		case <-time.After(delay):
		case <-returned:
		case <-ctx.Done():
			return true, ctx.Err()
		}
	}
}

// returnTurn gives the duration of an unused turn to the next uploads.
func (q *turnQueue) returnTurn(duration time.Duration) {
	q.addDuration(-duration)
	q.returns.NotifySubscribers()
}

// addDuration returns the time until the next turn.
func (q *turnQueue) addDuration(duration time.Duration) time.Duration {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	delay := max(time.Until(q.nextTime), -turnBurst) + duration
	q.nextTime = time.Now().Add(delay)
	return delay
}
