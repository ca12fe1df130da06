package round_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/protocol"
)

func TestStateMarkExceedsTheLimitOnlyInSmallSteps(t *testing.T) {
	state := round.NewState()
	state.Members = append(state.Members, &round.Member{ID: 1, State: protocol.MemberActive})
	for _, generation := range []uint64{1<<53 + 1, 1 << 53, 1 << 54, 1<<53 + 1} {
		mark := protocol.StateMark{Generation: generation, RestrictionTag: computeDigest("patterns")}
		state.ApplyCommand(&round.Command{RecordStateMark: &round.RecordStateMark{Member: 1, Mark: mark}})
	}
	require.Equal(t, protocol.StateMark{Generation: 1<<53 + 1, RestrictionTag: computeDigest("patterns")}, state.GetMember(1).StateMark)
}
