package round_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/learning/screening"
)

func TestSuspensionAppliesToTheOpenRound(t *testing.T) {
	for name, test := range map[string]struct {
		prepare   func(*round.State, *round.Run)
		isRemoved bool
	}{
		"no update yet":  {func(*round.State, *round.Run) {}, true},
		"saved update":   {func(_ *round.State, run *round.Run) { run.Round.Saved = map[uint32]round.SavedUpdate{1: {}} }, false},
		"pending update": {func(_ *round.State, run *round.Run) { run.Round.Pending = map[uint32]round.PendingUpdate{1: {}} }, false},
		"closed round":   {func(_ *round.State, run *round.Run) { run.Round.Closed = true }, false},
		"needed for quorum": {func(_ *round.State, run *round.Run) {
			run.Participants = map[uint32]round.Participant{2: {IsAbsent: true}}
		}, false},
	} {
		state, run := round.NewState(), &round.Run{Participants: map[uint32]round.Participant{}, Losses: round.Losses{Votes: &round.Votes{}}, Round: &round.Round{
			Descriptor: protocol.Descriptor{QuorumCount: 2}, Roster: map[uint32]uint32{1: 10, 2: 10, 3: 10},
			Reservations: round.Reservations{Awaited: map[uint32]bool{1: true}},
		}}
		state.FormatVersion, state.Runs, state.Members = round.FormatVersion, []*round.Run{run}, []*round.Member{{ID: 1, State: protocol.MemberActive}}
		test.prepare(state, run)

		state.ApplyCommand(&round.Command{FormatVersion: state.FormatVersion, Screen: &round.Screen{Suspensions: []screening.Suspension{{Member: 1}}}})
		require.Equal(t, protocol.MemberSuspended, state.GetMember(1).State, name)
		require.Equal(t, test.isRemoved, run.Round.Roster[1] == 0, name)
		require.Equal(t, test.isRemoved, len(run.Round.Reservations.Awaited) == 0, name)
	}
}
