package replica

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/platform/wait"
	"sparsemerge/internal/replica/blob"
	"sparsemerge/internal/replica/consensus"
)

const (
	// maximumEventBatch bounds the events between two flushes.
	maximumEventBatch = 256
	// maximumFetchBatch bounds the goroutines for one snapshot or restore, which has a blob for every version.
	maximumFetchBatch = 1024

	// minimumFreeSpace exceeds what a link of 1 Gbit/s brings until the leader has heard of a lower value.
	minimumFreeSpace = 512 << 20

	diskProbeInterval  = time.Second
	collectionInterval = time.Second
	// collectionGracePeriod keeps an offered blob until the entry that refers to it arrives. Safety does not
	// depend on it: a blob that was collected too early is fetched again.
	collectionGracePeriod = 10 * time.Second
	// recoveryGracePeriod is longer, because the blobs of a lost log and those offered meanwhile save transfers.
	recoveryGracePeriod = 10 * time.Minute
)

// RunLoop runs the replica until ctx ends or an error stops it. It may be called once.
func (n *Node) RunLoop(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	writes, tasks := make(chan *consensus.Write, 1), make(chan []*consensus.Task)
	group.Go(func() error { return n.runTasks(ctx, tasks) })
	group.Go(func() error { n.runWrites(ctx, writes); return nil })
	group.Go(func() error { n.runReads(ctx); return nil })
	group.Go(func() error { n.runCollector(ctx); return nil })
	group.Go(func() error { n.runDiskProbe(ctx); return nil })
	group.Go(func() error { n.store.RunScrubber(ctx, n.config.ScrubInterval, n.reportCorruptBlob); return nil })
	group.Go(func() error { return n.runEventLoop(ctx, writes, tasks) })
	<-ctx.Done()
	close(n.stopped)
	err := group.Wait()
	n.transport.Close()
	n.workers.Wait()
	return errors.Join(err, n.closeFiles())
}

// runEventLoop never waits for the disk, the network or the state machine.
func (n *Node) runEventLoop(ctx context.Context, writes chan<- *consensus.Write, tasks chan<- []*consensus.Task) error {
	// A ticker drops ticks while the process is starved or paused, so such time never counts against the leader.
	ticker := time.NewTicker(consensus.TickInterval)
	defer ticker.Stop()
	var queuedTasks []*consensus.Task
	cancelMeasurement := func() {}
	for {
		output := n.core.FlushOutput()
		if output.Err != nil {
			return output.Err
		}
		n.publishStatus()
		n.dispatchOutput(ctx, output)
		if output.Measurement != nil {
			cancelMeasurement()
			cancelMeasurement = n.startMeasurement(ctx, *output.Measurement)
		}
		if output.Write != nil {
			writes <- output.Write
		}
		var taskSink chan<- []*consensus.Task
		if queuedTasks = append(queuedTasks, output.Tasks...); len(queuedTasks) > 0 {
			taskSink = tasks
		}
		select {
		case <-ctx.Done():
			return nil
		case taskSink <- queuedTasks:
			queuedTasks = nil
		case <-ticker.C:
			n.core.AdvanceClock()
		case event := <-n.events:
			event()
			for range len(n.events) {
				(<-n.events)()
			}
		}
	}
}

func (n *Node) dispatchOutput(ctx context.Context, output consensus.Output) {
	if output.Addresses != nil {
		n.transport.SetAddresses(output.Addresses)
	}
	for _, message := range output.Messages {
		n.transport.SendMessage(message)
	}
	for _, result := range output.Results {
		n.completeRequest(result)
	}
	if len(output.Fetches) > 0 {
		n.workers.Go(func() { n.runFetches(ctx, output.Fetches) })
	}
}

func (n *Node) runFetches(ctx context.Context, fetches []consensus.Fetch) {
	var group errgroup.Group
	group.SetLimit(maximumFetchBatch)
	for _, fetch := range fetches {
		group.Go(func() error {
			err := n.transport.FetchBlob(ctx, fetch)
			if errors.Is(err, blob.ErrWriteFailed) {
				err = fmt.Errorf("%w: %w", consensus.ErrDiskFailed, err)
			}
			n.notifyCore(func() { n.core.CompleteFetch(fetch.Digest, err) })
			return nil
		})
	}
	_ = group.Wait() // CompleteFetch has received each error.
}

func (n *Node) runWrites(ctx context.Context, writes <-chan *consensus.Write) {
	for {
		select {
		case <-ctx.Done():
			return
		case write := <-writes:
			err := n.log.PersistWrite(write)
			n.notifyCore(func() { n.core.CompleteWrite(err) })
		}
	}
}

func (n *Node) runTasks(ctx context.Context, tasks <-chan []*consensus.Task) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case batch := <-tasks:
			for _, task := range batch {
				if err := task.RunTask(n.config.StateMachine); err != nil {
					return err
				}
				n.notifyCore(func() { n.core.CompleteTask(task) })
			}
		}
	}
}

// runDiskProbe lets an idle replica report a full disk. Only a write that the replica needs affects the leadership.
func (n *Node) runDiskProbe(ctx context.Context) {
	for wait.SleepForDuration(ctx, diskProbeInterval) {
		err := n.store.ProbeWrite()
		n.probeError.Store(&err)
		n.isLowOnSpace.Store(err != nil || !n.store.HasFreeSpace(minimumFreeSpace))
	}
}

func (n *Node) runCollector(ctx context.Context) {
	for wait.SleepForDuration(ctx, collectionInterval) {
		gracePeriod := collectionGracePeriod
		if status := n.status.Load(); status.Recovering && status.DiskError == "" {
			gracePeriod = recoveryGracePeriod
		}
		if err := n.store.CollectGarbage(gracePeriod); err != nil {
			n.config.Logger.Error("blob garbage collection failed", "error", err)
		}
	}
}

func (n *Node) reportCorruptBlob(name digest.Digest, err error) {
	n.config.Logger.Warn("repairing a corrupt blob", "error", err)
	n.notifyCore(func() { n.core.ReportMissingBlob(name) })
}

// eventReceiver passes the transport's notifications to the event loop.
type eventReceiver struct{ node *Node }

func (r eventReceiver) ReceiveMessage(message consensus.Message) {
	r.node.notifyCore(func() { r.node.core.ReceiveMessage(message) })
}

func (r eventReceiver) RefuseMessage(message consensus.Message) {
	r.node.notifyCore(func() { r.node.core.RefuseMessage(message) })
}

func (r eventReceiver) ReportDisconnect(peer uint64) {
	r.node.notifyCore(func() { r.node.core.ReportDisconnect(peer) })
}

func (r eventReceiver) ReportLostBlob(name digest.Digest, err error) {
	if errors.Is(err, blob.ErrCorrupt) {
		r.node.notifyCore(func() { r.node.core.ReportMissingBlob(name) })
	}
	r.node.notifyCore(func() { r.node.core.ReportLostBlob(name, err) })
}
