package policy_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Member N has 1000*N contracts, so the three limits lower the median from 5000 to 3000.
func TestWeightCapUsesTheMedianWithoutLimitedMembers(t *testing.T) {
	c := newConsortium(t, 9)
	c.run.Settings.WeightCapRatio = 1.5
	c.limitWeights(0, 7, 8, 9)
	roster := c.openRound().Roster
	require.Equal(t, []uint32{4000, 4500, 4500, 300}, []uint32{roster[4], roster[5], roster[6], roster[9]})
}
