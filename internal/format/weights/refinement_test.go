package weights

import (
	"bytes"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"sparsemerge/internal/format/codec"
)

// refineVersion checks that the refinement restores version from its preview, and returns the refinement.
func refineVersion(t require.TestingT, version []float32, grids Grids) []byte {
	p, err := codec.NewPartitioning(len(version))
	require.NoError(t, err)
	var refinement bytes.Buffer
	require.NoError(t, WriteRefinement(p, &refinement, version, grids))
	values := make([]float32, len(version))
	RoundVersion(p, values, version, grids)
	actual, err := ApplyRefinement(p, values, bytes.NewReader(refinement.Bytes()))
	require.NoError(t, err)
	require.True(t, bytes.Equal(ViewBytes(version), ViewBytes(values)))
	require.Equal(t, ComputeDigest(p, version), actual)
	return refinement.Bytes()
}

func drawMultiples(random *rand.Rand, length int, scale, spacing float64) []float32 {
	values := drawNormalValues(random, length, scale)
	for index, value := range values {
		values[index] = float32(math.Round(float64(value)/spacing) * spacing)
	}
	return values
}

func TestRefinementRestoresEveryBitPattern(t *testing.T) {
	specialPatterns := []uint32{0, 1 << 31, 1, 1<<31 | 1, 1<<23 - 1, 1 << 23, 0x7f7f_ffff, 0xff7f_ffff, 0x7f80_0000, 0xff80_0000, 0x7fc0_0001}
	rapid.Check(t, func(t *rapid.T) {
		random, exponent := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)), rapid.IntRange(-150, 126).Draw(t, "exponent")
		drawPower := func(name string) float64 { return math.Ldexp(1, exponent+rapid.IntRange(-30, 3).Draw(t, name)) }
		version := drawMultiples(random, rapid.IntRange(1, 5000).Draw(t, "length"), math.Ldexp(1, exponent), drawPower("spacing"))
		for _, pattern := range rapid.SliceOfN(rapid.OneOf(rapid.SampledFrom(specialPatterns), rapid.Uint32()), 0, 3).Draw(t, "patterns") {
			version[random.IntN(len(version))] = math.Float32frombits(pattern)
		}
		refineVersion(t, version, Grids{float32(1.3 * drawPower("grid")), float32(drawPower("other grid"))}[:rapid.IntRange(0, 2).Draw(t, "grid count")])
	})
}

func TestRefinementTakesTheBitsBetweenTheGridAndTheSpacingOfTheWeights(t *testing.T) {
	const length, spacing = codec.LevelBlockLength + 5000, 0x1p-22
	version := drawMultiples(rand.New(rand.NewPCG(1, 0)), length, 0.03, spacing)
	for _, ratio := range []float64{20, 256, 700} {
		require.InDelta(t, math.Log2(ratio), 8*float64(len(refineVersion(t, version, Grids{float32(ratio * spacing)})))/length, 0.2)
	}
	require.Less(t, len(refineVersion(t, make([]float32, length), Grids{1})), length/200)
}

func FuzzRefinement(f *testing.F) {
	p, err := codec.NewPartitioning(3000)
	require.NoError(f, err)
	content := refineVersion(f, drawNormalValues(rand.New(rand.NewPCG(1, 0)), 3000, 1), Grids{0.1})
	f.Add(content)
	f.Add(content[:len(content)/2])
	f.Fuzz(func(t *testing.T, content []byte) {
		values := make([]float32, 3000)
		if actual, err := ApplyRefinement(p, values, bytes.NewReader(content)); err != nil {
			require.ErrorIs(t, err, codec.ErrMalformed)
		} else {
			require.Equal(t, ComputeDigest(p, values), actual)
		}
	})
}
