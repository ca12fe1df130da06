package member

import (
	"context"
	"math"
	"time"

	"golang.org/x/sync/semaphore"
)

// readerTimeoutPerValue gives a trainer 0.5 s to finish reading 40M values.
const readerTimeoutPerValue = 12 * time.Nanosecond

// sharedVector lends a version or a residual to readers until its one writer takes the memory for the successor.
// The agent therefore holds one copy of each. See journal/agent-performance.md.
type sharedVector struct {
	values []float32
	// access has one unit for each reader. The writer acquires all, and never releases them.
	access *semaphore.Weighted
	// isTaken belongs to the writer.
	isTaken bool
}

func newSharedVector(values []float32) *sharedVector {
	return &sharedVector{values: values, access: semaphore.NewWeighted(math.MaxInt64)}
}

// addReader keeps values unchanged until removeReader. It returns false if the writer needs them.
func (v *sharedVector) addReader() bool {
	return v.access.TryAcquire(1)
}

func (v *sharedVector) removeReader() {
	v.access.Release(1)
}

// takeValues returns values for modification. A slow or paused reader costs a copy, so it cannot stall the agent.
func (v *sharedVector) takeValues() []float32 {
	v.isTaken = true
	ctx, cancel := context.WithTimeout(context.Background(), time.Duration(len(v.values))*readerTimeoutPerValue)
	defer cancel()
	if v.access.Acquire(ctx, math.MaxInt64) != nil {
		return append(allocateVector(len(v.values))[:0], v.values...)
	}
	values := v.values
	v.values = nil // If the writer fails, the state that refers to v does not retain the memory.
	return values
}
