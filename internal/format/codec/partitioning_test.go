package codec_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"sparsemerge/internal/format/codec"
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

func TestRunsOfDifferentSizesKeepTheirPartitionings(t *testing.T) {
	first, err := codec.GetPartitioning(1000)
	require.NoError(t, err)
	_, err = codec.GetPartitioning(2000)
	require.NoError(t, err)
	repeated, err := codec.GetPartitioning(1000)
	require.NoError(t, err)
	require.Same(t, first, repeated)
}
