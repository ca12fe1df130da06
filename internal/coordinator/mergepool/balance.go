package mergepool

import (
	"math"
	"slices"
	"sort"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/shard"
)

const (
	// The load of each partition is estimated from balanceSampleSize to maximumSampleSize of a round's updates.
	balanceSampleSize, maximumSampleSize = 7, 15
	// imbalanceLimit is the ratio of the largest load to the best possible one above which the ranges are chosen again.
	imbalanceLimit = 1.5
)

// estimateLoads returns each partition's median entry count over payloads, plus 1. A minority of unusual updates
// cannot move the median outside the range of the others.
func estimateLoads(partitioning *codec.Partitioning, payloads [][]byte) ([]int, error) {
	samples := make([][]int, partitioning.GetPartitionCount())
	for _, payload := range payloads {
		counts, err := codec.CountPartitionEntries(partitioning, payload)
		if err != nil {
			return nil, err
		}
		for partition, count := range counts {
			samples[partition] = append(samples[partition], count)
		}
	}
	loads := slices.Repeat([]int{1}, len(samples))
	for partition, counts := range samples {
		if slices.Sort(counts); len(counts) > 0 {
			loads[partition] += counts[len(counts)/2]
		}
	}
	return loads, nil
}

// splitPartitions returns the shardCount non-empty ranges whose largest total load is smallest.
func splitPartitions(loads []int, shardCount int) []shard.Range {
	shards := make([]shard.Range, shardCount)
	fillShards := func(limit int) (coversAll bool) {
		end := 0
		for index := range shards {
			first, maximumEnd := end, len(loads)-(shardCount-1-index)
			for total := 0; end < maximumEnd && total+loads[end] <= limit; end++ {
				total += loads[end]
			}
			shards[index] = shard.Range{First: first, End: end}
		}
		return end == len(loads)
	}
	fillShards(sort.Search(math.MaxInt32, fillShards))
	return shards
}

func findLargestLoad(loads []int, ranges []shard.Range) (largest int) {
	for _, partitions := range ranges {
		total := 0
		for _, load := range loads[partitions.First:partitions.End] {
			total += load
		}
		largest = max(largest, total)
	}
	return largest
}
