package policy_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/coordinator/round"
)

func TestReservationsFollowContactsThatCommitBetweenPlanningAndOpening(t *testing.T) {
	// Members 1 to quorumCount of 10 are saved in round 1. Members 7 and 8 are absent when round 2 is planned.
	for name, test := range map[string]struct {
		quorumCount     int
		laterContacts   round.RecordContacts
		expectedAwaited []uint32
	}{
		"no change":                            {6, round.RecordContacts{}, []uint32{9, 10}},
		"departure":                            {6, round.RecordContacts{Absent: []uint32{9}}, []uint32{10}},
		"return":                               {6, round.RecordContacts{Present: []uint32{8}}, []uint32{8, 9, 10}},
		"absent members displace no ready one": {4, round.RecordContacts{}, []uint32{5, 6, 9, 10}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newConsortium(t, 10)
			c.run.Settings.QuorumPercent = 10 * test.quorumCount
			c.openRound()
			c.state.ApplyCommand(&round.Command{RecordContacts: &round.RecordContacts{Absent: []uint32{7, 8}}})
			c.submitUpdates(c.listRoster()[:test.quorumCount], 0)
			publication := c.preparePublication(time.Second)
			c.state.ApplyCommand(&round.Command{RecordContacts: &test.laterContacts})
			c.state.ApplyCommand(publication)
			require.Equal(t, test.expectedAwaited, slices.Sorted(maps.Keys(c.run.Round.Reservations.Awaited)))
		})
	}
}

func TestOnlyABlockingTrainerKeepsItsReservationAfterASave(t *testing.T) {
	for stepSeconds, isExpected := range map[float32]bool{0: true, 20: false} {
		c := newConsortium(t, 10)
		c.run.Settings.Overlap = true
		c.openRound()
		for range 2 { // Member 10 misses round 1, and lets its reservation of round 2 expire.
			c.submitUpdates(c.listRoster()[:9], stepSeconds)
			c.publishAtDeadline()
		}
		c.submitUpdates(append([]uint32{10}, c.listRoster()[:9]...), stepSeconds)
		c.publishAtDeadline()
		require.Equal(t, c.run.GetVersion(), c.run.Participants[10].LastSavedRound)
		require.Equal(t, isExpected, c.run.Round.Reservations.Awaited[10], "step_seconds %v", stepSeconds)
	}
}
