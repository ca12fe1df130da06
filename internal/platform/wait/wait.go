// Package wait lets a goroutine wait for a duration or for a change.
package wait

import (
	"context"
	"sync"
	"time"
)

// SleepForDuration reports whether duration passed before ctx ended.
func SleepForDuration(ctx context.Context, duration time.Duration) bool {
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

// GetChannel returns a channel that the next NotifySubscribers closes. Call it before reading what may change.
func (b *Broadcaster) GetChannel() <-chan struct{} {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.channel == nil {
		b.channel = make(chan struct{})
	}
	return b.channel
}

// WaitUntil evaluates condition now and after each change. It returns false if ctx ends first.
func (b *Broadcaster) WaitUntil(ctx context.Context, condition func() bool) bool {
	for changed := b.GetChannel(); !condition(); changed = b.GetChannel() {
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
	return true
}

// NotifySubscribers wakes the current subscribers.
func (b *Broadcaster) NotifySubscribers() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.channel != nil {
		close(b.channel)
		b.channel = nil
	}
}
