package mergepool

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/codec/codectest"
)

func computeImbalance(counts []int64) float64 {
	var total int64
	for _, count := range counts {
		total += count
	}
	return float64(slices.Max(counts)) * float64(len(counts)) / float64(total)
}

// Promise: a hot layer does not overload one aggregator. The hot ranges move in every round, two sampled updates have
// all their entries in one partition, and the load is that of an update outside the sample.
func TestHotRangesSpreadOverShards(t *testing.T) {
	t.Parallel()
	const parameterCount, layerLength, roundCount = 40_000_000, 1_250_000, 8
	partitioning, err := codec.NewPartitioning(parameterCount)
	require.NoError(t, err)
	countEntries := func(entries codec.Entries) []int {
		counts := make([]int, partitioning.GetPartitionCount())
		for _, index := range entries.Indices {
			counts[partitioning.GetStripePartition(int(index/codec.StripeLength))]++
		}
		return counts
	}
	var skewed codec.Entries
	for localIndex := range uint32(partitioning.GetPartitionLength(0)) {
		skewed.Indices, skewed.Levels = append(skewed.Indices, partitioning.GetFlatIndex(0, localIndex)), append(skewed.Levels, 1)
	}
	for name, pattern := range map[string]struct{ period, length int }{
		"two hot layers": {layerLength, layerLength}, "every fourth row of two layers": {4 * 4096, 4096},
	} {
		worst := map[int]float64{}
		for round := range roundCount {
			workload := codectest.Workload{ParameterCount: parameterCount, Density: 0.01, HotShare: 0.9}
			for _, layer := range []int{2 * round, 2*round + 1 + round%3*7} {
				workload.HotRanges = append(workload.HotRanges, codectest.ListPeriodicRanges(layer*layerLength, (layer+1)*layerLength, pattern.period, pattern.length)...)
			}
			samples := [][]int{countEntries(skewed), countEntries(skewed)}
			for seed := len(samples); seed <= balanceSampleSize; seed++ {
				samples = append(samples, countEntries(workload.GenerateEntries(uint64(seed))))
			}
			loads, entries := estimateLoads(partitioning.GetPartitionCount(), samples[:balanceSampleSize]), samples[balanceSampleSize]
			for shardCount := 4; shardCount <= 16; shardCount++ {
				counts := make([]int64, shardCount)
				for index, partitions := range splitPartitions(listIntegers(len(loads)), loads, shardCount) {
					for _, partition := range partitions {
						counts[index] += int64(entries[partition])
					}
				}
				worst[shardCount] = max(worst[shardCount], computeImbalance(counts))
			}
		}
		t.Logf("%s: %.3f with 4 shards, %.3f with 8, %.3f with 16", name, worst[4], worst[8], worst[16])
		require.LessOrEqual(t, slices.Max(slices.Collect(maps.Values(worst))), 1.1, name)
	}
}

func TestMergeBalancesAnAdapterWithFewHotStripes(t *testing.T) {
	cluster := newTestCluster(t)
	cluster.startAggregators(5)
	workload := codectest.Workload{ParameterCount: testParameterCount, Density: 0.05, HotShare: 0.999, HotRanges: []codectest.Range{{End: 10 * codec.StripeLength}}}
	job := cluster.createJob("a", 0)
	cluster.saveUpdate(&job, workload.GenerateEntries(1))
	result := cluster.mergeAndCheck(job)
	require.Len(t, result.EntryCounts, 5)
	require.LessOrEqual(t, computeImbalance(slices.Collect(maps.Values(result.EntryCounts))), 1.1)
}

func TestFourUnusualFirstUpdatesDoNotDecideTheRanges(t *testing.T) {
	cluster := newTestCluster(t)
	cluster.startAggregators(4)
	job := cluster.createJob("a", 16)
	for level := range int32(4) {
		var entries codec.Entries
		for index := range uint32(testParameterCount) {
			if cluster.partitioning.GetStripePartition(int(index)/codec.StripeLength) < 8 && index%20 == 0 {
				entries.Indices, entries.Levels = append(entries.Indices, index), append(entries.Levels, level+1)
			}
		}
		cluster.saveUpdate(&job, entries)
	}
	first := job.Job
	first.Payloads = job.Payloads[len(job.Payloads)-balanceSampleSize:]
	cluster.merger.PrefetchJob(t.Context(), first)
	result := cluster.mergeAndCheck(job)
	require.Less(t, computeImbalance(slices.Collect(maps.Values(result.EntryCounts))), imbalanceLimit)
}
