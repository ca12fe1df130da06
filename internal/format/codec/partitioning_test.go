package codec_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/codec/codectest"
)

func TestPartitionsCoverEveryIndexOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p := newPartitioning(t, rapid.IntRange(1, 50_000_000).Draw(t, "parameterCount"))
		var stripeStarts []uint32
		totalLength := 0
		for partition := range p.GetPartitionCount() {
			length := p.GetPartitionLength(partition)
			require.LessOrEqual(t, length, codec.MaximumPartitionLength)
			require.Less(t, int(p.GetFlatIndex(partition, uint32(length-1))), p.GetParameterCount())
			for localIndex := 0; localIndex < length; localIndex += codec.StripeLength {
				stripeStarts = append(stripeStarts, p.GetFlatIndex(partition, uint32(localIndex)))
			}
			totalLength += length
		}
		require.Equal(t, p.GetParameterCount(), totalLength)
		slices.Sort(stripeStarts)
		require.Len(t, slices.Compact(stripeStarts), (totalLength+codec.StripeLength-1)/codec.StripeLength)
	})
}

func TestNewPartitioningRefusesInvalidCounts(t *testing.T) {
	for _, parameterCount := range []int{-1, 0, codec.MaximumParameterCount + 1} {
		_, err := codec.NewPartitioning(parameterCount)
		require.ErrorContains(t, err, "outside the range")
	}
}

// measureImbalance returns the busiest of shardCount shards over the mean, for the partitioning and
// for contiguous index ranges.
func measureImbalance(t *testing.T, p *codec.Partitioning, entries codec.Entries, shardCount int) (striped, contiguous float64) {
	t.Helper()
	payload := encodeUpdate(t, p, entries)
	stripedCounts, contiguousCounts := make([]int, shardCount), make([]int, shardCount)
	for shard := range shardCount {
		slice, err := codec.SliceUpdate(p, payload, shard*p.GetPartitionCount()/shardCount, (shard+1)*p.GetPartitionCount()/shardCount)
		require.NoError(t, err)
		summary, err := codec.InspectUpdate(p, slices.Concat(slice...))
		require.NoError(t, err)
		stripedCounts[shard] = summary.EntryCount
	}
	for _, index := range entries.Indices {
		contiguousCounts[int(index)*shardCount/p.GetParameterCount()]++
	}
	mean := float64(len(entries.Indices)) / float64(shardCount)
	return float64(slices.Max(stripedCounts)) / mean, float64(slices.Max(contiguousCounts)) / mean
}

// Promise: a hot layer does not overload one aggregator. The hot ranges move in every round.
func TestHotRangesSpreadOverShards(t *testing.T) {
	const layerCount, roundCount = 32, 8
	p := newPartitioning(t, referenceWorkload.ParameterCount)
	layerLength := p.GetParameterCount() / layerCount
	listHotLayers := func(round, period, length int) (ranges []codectest.Range) {
		for _, layer := range []int{2 * round, 2*round + 1 + round%3*7} {
			ranges = append(ranges, codectest.ListPeriodicRanges(layer*layerLength, (layer+1)*layerLength, period, length)...)
		}
		return ranges
	}
	cases := []struct {
		name           string
		period, length int
		// limits maps a shard count to the largest allowed imbalance.
		limits map[int]float64
	}{
		{"two hot layers", layerLength, layerLength, map[int]float64{4: 1.05, 16: 1.1}},
		{"every fourth row of two layers", 4 * 4096, 4096, map[int]float64{4: 1.2, 16: 1.5}},
	}
	for _, testCase := range cases {
		for _, shardCount := range []int{4, 16} {
			var worstStriped, worstContiguous float64
			for round := range roundCount {
				workload := referenceWorkload
				workload.HotShare, workload.HotRanges = 0.9, listHotLayers(round, testCase.period, testCase.length)
				striped, contiguous := measureImbalance(t, p, workload.GenerateEntries(uint64(round)), shardCount)
				worstStriped, worstContiguous = max(worstStriped, striped), max(worstContiguous, contiguous)
			}
			t.Logf("%s, %d shards: striped %.3f, contiguous %.3f", testCase.name, shardCount, worstStriped, worstContiguous)
			require.Less(t, worstStriped, testCase.limits[shardCount])
			require.Greater(t, worstContiguous, 3.0)
		}
	}
}
