package screening

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestCountBitsEqualsAPlainLoop(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		words := rapid.SliceOf(rapid.Uint64()).Draw(t, "words")
		for range rapid.IntRange(0, 600).Draw(t, "fullWordCount") { // These fill every counter.
			words = append(words, math.MaxUint64)
		}
		var expected, actual [referenceLimit]int
		for _, word := range words {
			for bit := range expected {
				expected[bit] += int(word >> bit & 1)
			}
		}
		countBits(&actual, words)
		require.Equal(t, expected, actual)
	})
}
