package mergepool

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"time"
)

const (
	// The load of each partition is estimated from balanceSampleSize to maximumSampleSize of a round's updates.
	balanceSampleSize, maximumSampleSize = 7, 15
	// sampleTimeout ends the wait for a sample. Equal loads are a good estimate unless few stripes are hot.
	sampleTimeout = time.Second
	// imbalanceLimit is the ratio of the largest load to the best possible one above which the ranges are chosen again.
	imbalanceLimit = 1.5
)

// sampleLoads returns estimateLoads for those of a random sample of the updates that a store has counted.
func (m *merge) sampleLoads(ctx context.Context, job Job, workerCount int) []int {
	ctx, cancel := context.WithTimeout(ctx, sampleTimeout)
	defer cancel()
	m.sampledCount = len(job.Payloads)
	samples := make([][]int, min(len(job.Payloads), maximumSampleSize))
	var group sync.WaitGroup
	for position, index := range rand.Perm(len(job.Payloads))[:len(samples)] {
		if workerCount > 1 { // The sessions report a payload that cannot be read.
			group.Go(func() {
				samples[position], _ = m.pool.config.Worker.CountEntries(ctx, m.partitioning, job.Directory, job.Payloads[index])
			})
		}
	}
	group.Wait()
	return estimateLoads(m.partitioning.GetPartitionCount(), slices.DeleteFunc(samples, func(counts []int) bool { return counts == nil }))
}

// isUnbalanced checks the ranges whenever the job has doubled, because a few members can be most of the first updates.
func (m *merge) isUnbalanced(ctx context.Context, job Job) bool {
	if len(job.Payloads) < 2*m.sampledCount {
		return false
	}
	loads := m.sampleLoads(ctx, job, len(m.ranges))
	best := splitPartitions(listIntegers(len(loads)), loads, len(m.ranges))
	return float64(findLargestLoad(loads, m.ranges)) > imbalanceLimit*float64(findLargestLoad(loads, best))
}

// estimateLoads returns each partition's median entry count in samples, plus 1. A minority of unusual updates
// cannot move the median outside the range of the others.
func estimateLoads(partitionCount int, samples [][]int) []int {
	loads, counts := slices.Repeat([]int{1}, partitionCount), make([]int, len(samples))
	for partition := 0; partition < partitionCount && len(samples) > 0; partition++ {
		for index, sample := range samples {
			counts[index] = sample[partition]
		}
		slices.Sort(counts)
		loads[partition] += counts[len(counts)/2]
	}
	return loads
}

// splitPartitions cuts partitions into rangeCount non-empty ranges, or one for each, whose largest total load is smallest.
func splitPartitions(partitions, loads []int, rangeCount int) [][]int {
	ranges := make([][]int, min(rangeCount, len(partitions)))
	fillRanges := func(limit int) (coversAll bool) {
		end := 0
		for index := range ranges {
			first, maximumEnd := end, len(partitions)-(len(ranges)-1-index)
			for total := 0; end < maximumEnd && total+loads[partitions[end]] <= limit; end++ {
				total += loads[partitions[end]]
			}
			ranges[index] = partitions[first:end]
		}
		return end == len(partitions)
	}
	fillRanges(sort.Search(math.MaxInt32, fillRanges))
	return ranges
}

func findLargestLoad(loads []int, ranges [][]int) (largest int) {
	for _, partitions := range ranges {
		total := 0
		for _, partition := range partitions {
			total += loads[partition]
		}
		largest = max(largest, total)
	}
	return largest
}

// listIntegers returns 0 to count-1.
func listIntegers(count int) []int {
	integers := make([]int, count)
	for index := range integers {
		integers[index] = index
	}
	return integers
}

// rotateList returns a copy of list that starts at the index start, modulo its length.
func rotateList(list []worker, start int) []worker {
	start %= max(1, len(list))
	return slices.Concat(list[start:], list[:start])
}
