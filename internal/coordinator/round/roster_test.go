package round_test

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/protocol"
)

func TestEveryMajorityHasMinimumUpdatesOfTheLargestWeight(t *testing.T) {
	state, run := round.NewState(), &round.Run{Settings: protocol.GetDefaultRunSettings()}
	state.FormatVersion = round.FormatVersion
	for id := uint32(1); id <= 12; id++ {
		state.Members = append(state.Members, &round.Member{ID: id, State: protocol.MemberActive})
		majorityCount := len(state.Members)/2 + 1
		for lightCount := 0; lightCount < len(state.Members) && majorityCount >= run.Settings.MinimumUpdates; lightCount++ {
			for index, member := range state.Members {
				member.ContractCount = 400_000
				if index < lightCount {
					member.ContractCount = 50_000
				}
			}
			weights := slices.Sorted(maps.Values(state.GetNextRoster(run)))
			require.Equal(t, slices.Max(weights), weights[majorityCount-run.Settings.MinimumUpdates], "%d of %d members are light", lightCount, id)
		}
	}
}

func TestAMinorityThatIsMostOfTheFirstQuorumDoesNotLowerTheMedianNorm(t *testing.T) {
	state, run := round.NewState(), &round.Run{Participants: map[uint32]round.Participant{}}
	for index, norm := range []float32{1e-9, 1e-9, 1e-9, 1e-9, 2, 2, 0, 0, 0, 0} {
		state.Members = append(state.Members, &round.Member{ID: uint32(index + 1), State: protocol.MemberActive})
		run.Participants[uint32(index+1)] = round.Participant{Statistics: round.Statistics{Norm: norm}}
	}
	require.InDelta(t, 2, state.ComputeMedianNorm(run), 0)
}
