package round_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/protocol"
)

func TestAMinorityThatIsMostOfTheFirstQuorumDoesNotLowerTheMedianNorm(t *testing.T) {
	state, run := round.NewState(), &round.Run{Participants: map[uint32]round.Participant{}}
	for index, norm := range []float32{1e-9, 1e-9, 1e-9, 1e-9, 2, 2, 0, 0, 0, 0} {
		state.Members = append(state.Members, &round.Member{ID: uint32(index + 1), State: protocol.MemberActive})
		run.Participants[uint32(index+1)] = round.Participant{Statistics: round.Statistics{Norm: norm}}
	}
	require.InDelta(t, 2, state.ComputeMedianNorm(run), 0)
}
