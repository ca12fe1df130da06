package codec

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMeasureStripeDoesNotOverflow(t *testing.T) {
	_, squaredNorm := measureStripe(slices.Repeat([]int32{-1 << 31}, StripeLength), &publicOffsetHashes)
	require.InDelta(t, 0x1p72, squaredNorm, 0)
}
