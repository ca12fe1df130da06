package mergepool

import (
	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/parallel"
)

// sumBuffer holds the flat sums of one merge after the other, to avoid the page faults of a new buffer.
type sumBuffer struct {
	values []int32
	// hasEntries is false for a partition whose values are zero, as most are with a partition period.
	hasEntries []bool
}

// allocateValues also touches the pages, so that a new leader takes the page faults while the round is still open.
func (b *sumBuffer) allocateValues(partitioning *codec.Partitioning) {
	if count := partitioning.GetParameterCount(); len(b.values) != count {
		b.values, b.hasEntries = make([]int32, count), make([]bool, partitioning.GetPartitionCount())
		parallel.RunLoop(count/codec.StripeLength, func(stripe int) { b.values[stripe*codec.StripeLength] = 0 })
	}
}

// writePartition takes nil for zeros. Calls for different partitions may be concurrent.
func (b *sumBuffer) writePartition(partitioning *codec.Partitioning, partition int, sums []int32) {
	if sums != nil {
		partitioning.ScatterPartition(partition, b.values, sums)
	} else if b.hasEntries[partition] {
		partitioning.ClearPartition(partition, b.values)
	}
	b.hasEntries[partition] = sums != nil
}
