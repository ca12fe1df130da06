package history

import (
	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/parallel"
)

// Segments holds an update's entries in each partition, with local indices, or nil for a partition without any.
// Updates and partitions may share an element, which must not change.
type Segments []*codec.Entries

// CountEntries returns the number of entries in all partitions.
func (s Segments) CountEntries() (count int) {
	for _, segment := range s {
		if segment != nil {
			count += len(segment.Indices)
		}
	}
	return count
}

// accumulateSegments adds updates to c.sums. By linearity, a segment that several updates share is added once, times their count.
func (c *Checker) accumulateSegments(updates []Segments) {
	partitioning := c.config.Partitioning
	parallel.RunLoop(partitioning.GetPartitionCount(), func(partition int) {
		counts := map[*codec.Entries]int32{}
		for _, update := range updates {
			if update[partition] != nil {
				counts[update[partition]]++
			}
		}
		if len(counts) == 0 {
			return
		}
		sums := make([]int32, partitioning.GetPartitionLength(partition))
		for segment, count := range counts {
			for position, index := range segment.Indices {
				sums[index] += count * segment.Levels[position]
			}
		}
		for index, sum := range sums {
			c.sums[partitioning.GetFlatIndex(partition, uint32(index))] += sum
		}
	})
}
