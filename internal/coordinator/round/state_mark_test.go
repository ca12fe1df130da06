package round_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/protocol"
)

// Replicas of the previous format neither store a tag nor accept a generation above 2^53.
func TestStateMarkFollowsTheFormat(t *testing.T) {
	for _, formatVersion := range []int{round.StateMarkFormatVersion, round.ResultFormatVersion} {
		state := round.NewState()
		state.Members = append(state.Members, &round.Member{ID: 1, State: protocol.MemberActive})
		state.ApplyCommand(&round.Command{FormatVersion: formatVersion, Upgrade: &round.Upgrade{}})
		for _, generation := range []uint64{1<<53 + 1, 1 << 53, 1 << 54, 1<<53 + 1} {
			mark := protocol.StateMark{Generation: generation, RestrictionTag: computeDigest("patterns")}
			state.ApplyCommand(&round.Command{FormatVersion: formatVersion, RecordStateMark: &round.RecordStateMark{Member: 1, Mark: mark}})
		}
		expected := protocol.StateMark{Generation: 1 << 53}
		if formatVersion == round.ResultFormatVersion {
			expected = protocol.StateMark{Generation: 1<<53 + 1, RestrictionTag: computeDigest("patterns")}
		}
		require.Equal(t, expected, state.GetMember(1).StateMark)
	}
}
