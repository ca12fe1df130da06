package codec

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// drawIntegers returns integers of a drawn bit width, mixed with the extreme values of their type.
func drawIntegers[Integer int16 | uint16 | int32](t *rapid.T, length int) []Integer {
	random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
	shift := rapid.SampledFrom([]int{0, 16, 23, 28}).Draw(t, "shift")
	extremes := []int32{0, -1, 255, 1<<15 - 1, 1 << 15, -1 << 15, 1<<31 - 1, -1 << 31}
	integers := make([]Integer, length)
	for index := range integers {
		integers[index] = Integer(int32(random.Uint32()) >> shift)
		if random.IntN(8) == 0 {
			integers[index] = Integer(extremes[random.IntN(len(extremes))])
		}
	}
	return integers
}

// The entropy coders' kernels are compared through whole updates and deltas, valid and damaged.
func TestRowKernelsMatchThePortableOnes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		width, depth := laneCount*rapid.IntRange(1, 4).Draw(t, "groupCount"), rapid.IntRange(0, maximumDepth-1).Draw(t, "depth")
		sums, rows := drawIntegers[int32](t, width*(depth+1)), drawIntegers[int16](t, width*(depth+1))
		predictions, coefficients := drawIntegers[int16](t, width), drawIntegers[int16](t, depth)
		symbols, activities := drawIntegers[uint16](t, width), drawIntegers[uint16](t, width)
		scaleOffset := drawIntegers[int16](t, 1)[0]
		columnCount := rapid.IntRange(1, width).Draw(t, "columnCount")
		stripe := drawIntegers[int32](t, StripeLength)
		runKernels := func() []any {
			narrowed, predicted, values := make([]int16, width), make([]int16, width), make([]int16, width)
			tokens, contexts, added := make([]uint16, width), slices.Clone(symbols), slices.Clone(activities)
			reconstructed, transposed := make([]int32, width), make([]int32, len(sums))
			kernels.narrowRow(narrowed, sums[:width])
			kernels.predictRow(predicted, rows, width, coefficients)
			kernels.tokenizeRow(tokens, rows[:width], predictions)
			kernels.reconstructRow(reconstructed, values, symbols, predictions)
			kernels.selectContexts(contexts, predictions, activities, scaleOffset)
			total, escapeCount := kernels.addMagnitudes(added, symbols)
			transposeMatrix(transposed, depth+1, sums, width, depth+1, columnCount)
			dotProduct, low, high := kernels.measureSums(stripe)
			return []any{
				dotProduct, low, high, narrowed, predicted, tokens, reconstructed, values, contexts,
				added, total, escapeCount, transposed, kernels.multiplyRows(predictions, rows),
			}
		}
		actual := runKernels()
		RunWithPortableKernels(func() { require.Equal(t, runKernels(), actual) })
	})
}

func TestMeasureStripeDoesNotOverflow(t *testing.T) {
	_, squaredNorm := measureStripe(slices.Repeat([]int32{-1 << 31}, StripeLength))
	require.InDelta(t, 0x1p72, squaredNorm, 0)
}
