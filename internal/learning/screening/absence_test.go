package screening_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// The flippers are a minority of the run, but most of those that send.
func TestHostileMajorityOfAShiftGetsNoHonestMemberLimited(t *testing.T) {
	for _, test := range []struct{ hostileCount, honestCount, awayCount int }{{7, 6, 7}, {5, 3, 3}, {12, 6, 12}, {50, 30, 45}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			t.Parallel()
			shift := scenario{test.hostileCount + test.honestCount, test.hostileCount, 24, getFlippedValue, getHonestValue}
			for member := range shift.runShift(t, 1, 1, test.awayCount) {
				require.Less(t, int(member), test.hostileCount)
			}
		})
	}
}

func TestFlippersAreLimitedWhileAThirdOfTheHonestMembersIsAway(t *testing.T) {
	t.Parallel()
	result := scenario{21, 3, 24, getFlippedValue, getHonestValue}.runShift(t, 1, 1, 9)
	require.Equal(t, []uint32{0, 1, 2}, slices.Sorted(maps.Keys(result)))
}
