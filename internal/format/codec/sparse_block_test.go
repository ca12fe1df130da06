package codec_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/codec/codectest"
)

// generateSparseSums returns sums that are normally distributed in every fourth partition, and those sums alone.
func generateSparseSums(p *codec.Partitioning, deviation float64) (sums, occupied []int32) {
	random := rand.New(rand.NewPCG(1, 2))
	sums = make([]int32, p.GetParameterCount())
	for index := range sums {
		if p.GetStripePartition(index/codec.StripeLength)%4 == 0 {
			sums[index] = int32(math.Round(deviation * random.NormFloat64()))
			occupied = append(occupied, sums[index])
		}
	}
	return sums, occupied
}

func TestSparseDeltaRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		shapes := [][]int{{1, rapid.IntRange(1, 100_000).Draw(t, "length")}}
		sums := codectest.GenerateSums(shapes, rapid.SampledFrom([]float64{0, 0.1, 7, 1e7}).Draw(t, "scale"), rapid.Uint64().Draw(t, "seed"))
		for stripe := range slices.Chunk(sums, codec.StripeLength) {
			if rapid.Bool().Draw(t, "isEmpty") {
				clear(stripe)
			}
		}
		decoded, err := codectest.DecodeDelta(newPartitioning(t, len(sums)), encodeDelta(t, sums))
		require.NoError(t, err)
		require.True(t, slices.Equal(sums, decoded), "sums differ")
	})
}

func TestSparseDeltaIsNearTheEntropy(t *testing.T) {
	for _, deviation := range []float64{0.7, 2, 5, 8} {
		sums, occupied := generateSparseSums(newPartitioning(t, 2*codec.MaximumBlockLength+5), deviation)
		delta := encodeDelta(t, sums)
		ratio := 8 * float64(len(delta)) / float64(len(occupied)) / computeEntropy(occupied)
		t.Logf("deviation %v: %d bytes, %.4f of the entropy; %d bytes in format 1", deviation, len(delta), ratio, len(encodeDelta(t, sums)))
		require.Less(t, ratio, 1.01)
	}
}
