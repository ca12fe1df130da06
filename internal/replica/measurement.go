package replica

import (
	"context"
	"crypto/sha256"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"sparsemerge/internal/platform/wait"
	"sparsemerge/internal/replica/consensus"
)

const (
	// measuredProcessorTime exceeds the burst that a process gets under a CPU quota of a tenth of a core.
	measuredProcessorTime = 30 * time.Millisecond
	stepRetryInterval     = 200 * time.Millisecond
)

// startMeasurement runs the steps of measurement until they have succeeded or cancel is called.
func (n *Node) startMeasurement(ctx context.Context, measurement consensus.Measurement) (cancel func()) {
	ctx, cancel = context.WithCancel(ctx)
	startTime := time.Now()
	// runStep completes step once requiredCount runs have decremented it.
	runStep := func(step consensus.Step, requiredCount *atomic.Int32, run func() error) {
		n.workers.Go(func() {
			for run() != nil {
				if requiredCount.Load() <= 0 || !wait.SleepForDuration(ctx, stepRetryInterval) {
					return
				}
			}
			if duration := time.Since(startTime); requiredCount.Add(-1) == 0 {
				n.notifyCore(func() { n.core.CompleteStep(measurement.ID, step, duration) })
			}
		})
	}
	var requiredCounts [consensus.StepCount]atomic.Int32
	voters := slices.DeleteFunc(slices.Clone(n.status.Load().Voters), func(voter Voter) bool { return voter.Replaces != 0 })
	for step, count := range [...]int{consensus.StepProcessor: 1, consensus.StepDisk: 1, consensus.StepLinks: len(voters) / 2} {
		requiredCounts[step].Store(int32(count))
	}
	runStep(consensus.StepProcessor, &requiredCounts[consensus.StepProcessor], useProcessor)
	runStep(consensus.StepDisk, &requiredCounts[consensus.StepDisk], func() error { return n.store.WriteSample(ctx, measurement.SampleSize) })
	for _, voter := range voters {
		if voter.ID != n.config.ID {
			runStep(consensus.StepLinks, &requiredCounts[consensus.StepLinks], func() error { return n.transport.ExchangeSample(ctx, voter.ID, measurement.SampleSize) })
		}
	}
	return cancel
}

// useProcessor computes until the whole process has used measuredProcessorTime. So a busy process does not appear slow, and
// one that is throttled or shares its cores does.
func useProcessor() error {
	var start, current syscall.Rusage
	err := syscall.Getrusage(syscall.RUSAGE_SELF, &start)
	for block := make([]byte, 256<<10); err == nil && current.Utime.Nano()+current.Stime.Nano()-start.Utime.Nano()-start.Stime.Nano() < int64(measuredProcessorTime); {
		sha256.Sum256(block)
		err = syscall.Getrusage(syscall.RUSAGE_SELF, &current)
	}
	return err
}
