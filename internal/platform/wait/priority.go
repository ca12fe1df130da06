package wait

import (
	"context"
	"os"
	"runtime"
	"syscall"
)

// turnsPerCore is how many goroutines a YieldQueue releases for each core at a time.
const turnsPerCore = 8

// YieldQueue gives goroutines a low priority, which Go's scheduler lacks. It releases a few at a time, and between two
// batches waits for an event of the network poller. The scheduler polls when a core has nothing to run, and at least every
// 10 ms, so other goroutines and earlier network events go first. See journal/overload.md.
type YieldQueue <-chan struct{}

type yieldQueueKey struct{}

// NewYieldQueue returns a queue that delays nobody once ctx has ended.
func NewYieldQueue(ctx context.Context) (YieldQueue, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	pipe, _ := reader.SyscallConn() // It fails only for a nil file.
	turns := make(chan struct{})
	go func() {
		defer reader.Close()
		defer writer.Close()
		defer close(turns)
		for releaseBatch(ctx, turns) {
			waitForNetworkPoller(pipe, writer)
		}
	}()
	return turns, nil
}

func releaseBatch(ctx context.Context, turns chan<- struct{}) (isActive bool) {
	select {
	case turns <- struct{}{}:
	case <-ctx.Done():
		return false
	}
	for range turnsPerCore*runtime.GOMAXPROCS(0) - 1 {
		select {
		case turns <- struct{}{}:
		default:
			return true
		}
	}
	return true
}

// waitForNetworkPoller writes a byte to a pipe, and reads it only after the poller has reported it. A failure ends the wait.
func waitForNetworkPoller(reader syscall.RawConn, writer *os.File) {
	content, isWritten := []byte{0}, false
	_ = reader.Read(func(descriptor uintptr) (isDone bool) {
		if isWritten {
			_, _ = syscall.Read(int(descriptor), content)
			return true
		}
		_, err := writer.Write(content)
		isWritten = true
		return err != nil
	})
}

// YieldProcessor returns after the earlier callers.
func (q YieldQueue) YieldProcessor() {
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
