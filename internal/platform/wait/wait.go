// Package wait lets a goroutine wait for a duration or for a change.
package wait

import (
	"context"
	"sync"
	"time"
)

// Sleep reports whether duration passed before ctx ended.
func Sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-ctx.Done():
		return false
	}
}

// Broadcaster wakes every goroutine that subscribed before a change. Unlike sync.Cond, it works in a select statement.
// The zero value is ready for use.
type Broadcaster struct {
	mutex   sync.Mutex
	channel chan struct{}
}

// Subscribe returns a channel that the next Notify closes. Call it before reading what may change.
func (b *Broadcaster) Subscribe() <-chan struct{} {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.channel == nil {
		b.channel = make(chan struct{})
	}
	return b.channel
}

// Notify wakes the current subscribers.
func (b *Broadcaster) Notify() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.channel != nil {
		close(b.channel)
		b.channel = nil
	}
}
