package replica

import (
	"context"
	"sync"
	"time"

	"sparsemerge/internal/platform/wait"
)

// readBatchInterval separates the batches of concurrent reads, each of which costs every replica several messages.
const readBatchInterval = 5 * time.Millisecond

// readBatch is the calls of WaitForReadIndex that share one request to the Core.
type readBatch struct {
	callCount int
	// err is valid once done is closed.
	err  error
	done chan struct{}
}

// readQueue holds the batch that has not been requested yet. started receives each new batch.
type readQueue struct {
	mutex   sync.Mutex
	next    *readBatch
	started chan *readBatch
}

// WaitForReadIndex returns once the local state machine has applied every command that was committed before the call.
// It fails without a leader, and if the state machine makes no progress.
func (n *Node) WaitForReadIndex(ctx context.Context) error {
	n.reads.mutex.Lock()
	if n.reads.next == nil {
		n.reads.next = &readBatch{done: make(chan struct{})}
		n.reads.started <- n.reads.next
	}
	batch := n.reads.next
	batch.callCount++
	n.reads.mutex.Unlock()
	select {
	case <-batch.done:
		return batch.err
	case <-n.stopped:
		return errStopped
	case <-ctx.Done():
		return ctx.Err()
	}
}

// runReads requests a batch at once if the previous one is complete and had one call, so a single client never waits.
func (n *Node) runReads(ctx context.Context) {
	for {
		var batch *readBatch
		select {
		case batch = <-n.reads.started:
		case <-ctx.Done():
			return
		}
		n.reads.mutex.Lock()
		n.reads.next = nil
		n.reads.mutex.Unlock()
		n.workers.Go(func() {
			_, batch.err = n.waitForResult(context.WithoutCancel(ctx), n.core.RequestReadIndex)
			close(batch.done)
		})
		if batch.callCount > 1 {
			wait.SleepForDuration(ctx, readBatchInterval)
			continue
		}
		select {
		case <-batch.done:
		case <-time.After(readBatchInterval):
		}
	}
}
