package wait

import (
	"context"
	"runtime"
)

// YieldQueue gives goroutines a low priority, which Go's scheduler lacks. However many of them are ready, only a few are in
// the scheduler's queue, so any other goroutine runs after those few. See journal/overload.md.
type YieldQueue chan struct{}

type yieldQueueKey struct{}

// NewYieldQueue returns a queue that keeps all cores busy.
func NewYieldQueue() YieldQueue {
	return make(YieldQueue, runtime.GOMAXPROCS(0))
}

// YieldProcessor returns after the earlier callers, and after the goroutines that were runnable when its turn came.
func (q YieldQueue) YieldProcessor() {
	q <- struct{}{}
	runtime.Gosched()
	<-q
}

// WithLowPriority returns a context with which YieldProcessor uses queue.
func WithLowPriority(ctx context.Context, queue YieldQueue) context.Context {
	return context.WithValue(ctx, yieldQueueKey{}, queue)
}

// YieldProcessor does nothing unless ctx has a low priority. Call it after an event that may wake many goroutines.
func YieldProcessor(ctx context.Context) {
	if queue, hasLowPriority := ctx.Value(yieldQueueKey{}).(YieldQueue); hasLowPriority {
		queue.YieldProcessor()
	}
}
