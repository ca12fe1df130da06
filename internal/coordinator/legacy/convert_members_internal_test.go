package legacy

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/coordinator/legacy/format6"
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

	converted, err := convertFormat6(state)
	require.NoError(t, err)
	current := converted.Runs[0].Round
	require.Equal(t, [][]uint32{{1, 2, 3, 4, 5}, {1, 2, 3, 5}, {1}}, [][]uint32{current.Members.ListMembers(), current.Present.ListMembers(), current.Limited.ListMembers()})
	require.Equal(t, 60, current.QuorumPercent)
}
