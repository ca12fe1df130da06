package legacy

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/coordinator/legacy/format6"
	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/protocol"
)

// Member 1 is limited, member 4 is away, and member 5 has been suspended since the opening.
func TestAnOpenRoundOfFormat6KeepsItsTerms(t *testing.T) {
	state := format6.NewState()
	for id := range uint32(5) {
		state.Members = append(state.Members, &format6.Member{ID: id + 1, State: protocol.MemberActive})
	}
	state.Members[4].State = protocol.MemberSuspended
	state.ApplyCommand(&format6.Command{CreateRun: &format6.CreateRun{Request: protocol.RunRequest{Settings: protocol.GetDefaultRunSettings()}}})
	state.Runs[0].Participants[4] = format6.Participant{IsWithdrawn: true, IsDeclining: true, IsAway: true}
	state.Runs[0].Round = &format6.Round{Roster: map[uint32]uint32{1: 50, 2: 500, 3: 500, 5: 500}, MinimumWeight: 500}
	state.Runs[0].Round.Descriptor.Plan = protocol.Plan{Gain: 4, Anneal: 0.5, RoundChange: 0.25}

	converted, err := convertFormat6(state)
	require.NoError(t, err)
	current := converted.Runs[0].Round
	require.Equal(t, [][]uint32{{1, 2, 3, 4, 5}, {1, 2, 3, 5}, {1}}, [][]uint32{current.Members.ListMembers(), current.Present.ListMembers(), current.Limited.ListMembers()})
	require.Equal(t, 60, current.QuorumPercent)
	require.Equal(t, []float64{0.5, 0.5}, []float64{current.EstimatedMagnitude, converted.Runs[0].Participants[4].EstimatedMagnitude})
}

func TestAnUpgradeKeepsTheMemberCountWhoeverHasWithdrawn(t *testing.T) {
	withdrawals := []format6.Participant{{}, {IsWithdrawn: true}, {IsWithdrawn: true, IsDeclining: true, IsAway: true}, {IsWithdrawn: true, IsDeclining: true}}
	for seed := range uint64(50) {
		random, state := rand.New(rand.NewPCG(seed, 1)), format6.NewState()
		for id := range uint32(10 + seed) {
			state.Members = append(state.Members, &format6.Member{ID: id + 1, State: protocol.MemberActive})
		}
		state.ApplyCommand(&format6.Command{CreateRun: &format6.CreateRun{Request: protocol.RunRequest{Settings: protocol.GetDefaultRunSettings()}}})
		for _, member := range state.Members {
			state.Runs[0].Participants[member.ID] = withdrawals[random.IntN(len(withdrawals))]
		}
		state.Runs[0].Participants[1] = withdrawals[3]
		rosterCount, availableCount, _ := state.CountRunMembers(state.Runs[0])

		converted, err := convertFormat6(state)
		require.NoError(t, err)
		run := converted.Runs[0]
		require.Len(t, converted.ListRunMembers(run), availableCount, "seed %d", seed)
		require.Len(t, run.ListRoster(converted.ListRunMembers(run)), rosterCount, "seed %d", seed)

		converted.ApplyCommand(&round.Command{Withdraw: &round.Withdraw{Member: 1, IsRejoin: true}})
		converted.ApplyCommand(&round.Command{Withdraw: &round.Withdraw{Member: 1, IsDecline: true}})
		require.Len(t, converted.ListRunMembers(run), availableCount+1, "seed %d: a later refusal counts", seed)
	}
}
