package mergepool

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/codec/codectest"
	"sparsemerge/internal/format/digest"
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
	encodeUpdate := func(entries codec.Entries) []byte {
		payload, err := codec.EncodeUpdate(partitioning, entries)
		require.NoError(t, err)
		return payload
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
			payloads := [][]byte{encodeUpdate(skewed), encodeUpdate(skewed)}
			for seed := len(payloads); seed <= balanceSampleSize; seed++ {
				payloads = append(payloads, encodeUpdate(workload.GenerateEntries(uint64(seed))))
			}
			loads, err := estimateLoads(partitioning, payloads[:balanceSampleSize])
			require.NoError(t, err)
			entries, err := codec.CountPartitionEntries(partitioning, payloads[balanceSampleSize])
			require.NoError(t, err)
			for shardCount := 4; shardCount <= 16; shardCount++ {
				counts := make([]int64, shardCount)
				for index, partitions := range splitPartitions(loads, shardCount) {
					for _, count := range entries[partitions.First:partitions.End] {
						counts[index] += int64(count)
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
	payload, err := codec.EncodeUpdate(cluster.partitioning, workload.GenerateEntries(1))
	require.NoError(t, err)
	summary, err := codec.InspectUpdate(cluster.partitioning, payload)
	require.NoError(t, err)
	cluster.payloads.Store(digest.ComputeSHA256(payload), payload)
	job := Job{ID: "a", ParameterCount: testParameterCount, Updates: []digest.Digest{digest.ComputeSHA256(payload)}, Checksum: summary.Checksum}
	result, err := cluster.pool.MergeJob(t.Context(), job)
	require.NoError(t, err)
	require.Len(t, result.EntryCounts, 5)
	require.LessOrEqual(t, computeImbalance(slices.Collect(maps.Values(result.EntryCounts))), 1.1)
}

func TestFourUnusualFirstUpdatesDoNotDecideTheRanges(t *testing.T) {
	cluster := newTestCluster(t)
	cluster.startAggregators(4)
	job := cluster.createJob("a", 16).Job
	for level := range int32(4) {
		var entries codec.Entries
		for index := range uint32(testParameterCount) {
			if cluster.partitioning.GetStripePartition(int(index)/codec.StripeLength) < 8 && index%20 == 0 {
				entries.Indices, entries.Levels = append(entries.Indices, index), append(entries.Levels, level+1)
			}
		}
		payload, err := codec.EncodeUpdate(cluster.partitioning, entries)
		require.NoError(t, err)
		summary, err := codec.InspectUpdate(cluster.partitioning, payload)
		require.NoError(t, err)
		cluster.payloads.Store(digest.ComputeSHA256(payload), payload)
		job.Updates, job.Checksum = slices.Insert(job.Updates, 0, digest.ComputeSHA256(payload)), job.Checksum+summary.Checksum
	}
	cluster.pool.PrefetchJob(t.Context(), Job{ID: job.ID, ParameterCount: job.ParameterCount, Updates: job.Updates[:balanceSampleSize]})
	result, err := cluster.pool.MergeJob(t.Context(), job)
	require.NoError(t, err)
	require.Less(t, computeImbalance(slices.Collect(maps.Values(result.EntryCounts))), imbalanceLimit)
}
