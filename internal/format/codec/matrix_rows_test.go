package codec

import (
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// drawIntegers returns integers of a drawn bit width, sometimes mixed with the extreme values of their type.
func drawIntegers[Integer int16 | uint16](t *rapid.T, length int) []Integer {
	random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
	shift, hasExtremes := rapid.SampledFrom([]int{16, 23, 27, 30}).Draw(t, "shift"), rapid.Bool().Draw(t, "hasExtremes")
	extremes := []int32{0, -1, 255, 1<<15 - 1, 1 << 15}
	integers := make([]Integer, length)
	for index := range integers {
		integers[index] = Integer(int32(random.Uint32()) >> shift)
		if hasExtremes && random.IntN(8) == 0 {
			integers[index] = Integer(extremes[random.IntN(len(extremes))])
		}
	}
	return integers
}

// The expected values follow the pseudocode of docs/encoding.md, one column at a time.
func TestPackedRowsMatchTheSpecification(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const width = 4 * laneCount
		values, predictions := drawIntegers[int16](t, width), drawIntegers[int16](t, width)
		symbols, activities, scaleOffset := drawIntegers[uint16](t, width), drawIntegers[uint16](t, width), drawIntegers[int16](t, 1)[0]
		for column := range activities {
			activities[column] = max(activities[column], 1)
		}
		tokens, reconstructed, contexts, added := make([]uint16, width), make([]int16, width), slices.Clone(symbols), slices.Clone(activities)
		tokenizeRow(tokens, values)
		reconstructRow(reconstructed, symbols, predictions)
		selectContexts(contexts, predictions, activities, scaleOffset)
		total, hasEscape := addMagnitudes(added, symbols)

		expectedTotal := 0
		for column, prediction := range predictions {
			sign, token, activity := prediction>>15|1, symbols[column]%tokenCount, int(activities[column])
			halves, exponent := (int(sign)*int(prediction)+4)/8, bits.Len(uint(activity))-1
			scale := min(max((int16(4*exponent+4*activity>>exponent-4)+scaleOffset)>>1, 0), 31)
			require.Equal(t, uint16(8*int(scale)+min(halves, 6+halves%2))<<8|token, contexts[column])
			require.Equal(t, min(encodeZigzag(values[column]), escapeToken), tokens[column])
			require.Equal(t, sign*(decodeZigzag(token)+int16(halves/2)), reconstructed[column])
			require.EqualValues(t, min(activity+8*(int(token+1)/2), math.MaxUint16), added[column])
			expectedTotal += int(token+1) / 2
		}
		require.EqualValues(t, expectedTotal, total)
		require.Equal(t, slices.ContainsFunc(symbols, func(symbol uint16) bool { return symbol%tokenCount == escapeToken }), hasEscape)
	})
}

func TestPredictionsWrapAt16Bits(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		shape := matrixShape{depth: rapid.IntRange(1, maximumDepth).Draw(t, "depth"), width: laneCount * rapid.IntRange(1, 10).Draw(t, "groupCount")}
		buffers := matrixBuffers{values: drawIntegers[int16](t, shape.depth*shape.getStride())}
		buffers.resizeBuffers(shape)
		coefficients := drawIntegers[int16](t, shape.depth)
		for row := range shape.depth {
			expected, actual := make([]int16, shape.width), make([]int16, shape.width)
			for other := range row {
				for column, value := range getRow(buffers.values, shape, other) {
					expected[column] += coefficients[other] * value
				}
			}
			buffers.predictNextRow(actual, coefficients[:row])
			require.Equal(t, expected, actual)
		}
	})
}
