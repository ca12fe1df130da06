package policy_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/testbed/knownbug"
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

// closeRoundWithSilentMember lets 9 of 10 members upload at quorumShare of the planned length, and returns the share at which the round closed.
func (c *consortium) closeRoundWithSilentMember(quorumShare float64) float64 {
	length := c.run.Round.Descriptor.RoundSeconds
	elapsed := protocol.ConvertSeconds(quorumShare * length)
	for c.commitTick(elapsed); !c.run.Round.Closed; c.submitUpdates(c.listRoster()[:9], 0) {
		for _, member := range c.listRoster()[:9] {
			c.state.ApplyCommand(&round.Command{RecordDeferral: &round.RecordDeferral{Round: c.run.GetVersion() + 1, Member: member}})
		}
		c.commitTick(elapsed)
		elapsed += protocol.ConvertSeconds(length / 100)
	}
	c.state.ApplyCommand(c.preparePublication(elapsed))
	return elapsed.Seconds() / length
}

func TestASilentMemberDelaysALateQuorumByAtMostATenth(t *testing.T) {
	listLengths := func(quorumShare float64) (shares []float64) {
		c := newConsortium(t, 10)
		c.openRound()
		for range 6 {
			shares = append(shares, c.closeRoundWithSilentMember(quorumShare))
		}
		return shares
	}
	require.InDelta(t, 1.1, slices.Max(listLengths(1)), 0.025)
	const quorumShare = 1.65
	shares := listLengths(quorumShare)
	require.InDeltaSlice(t, []float64{quorumShare, quorumShare, quorumShare, quorumShare}, []float64{shares[0], shares[1], shares[3], shares[4]}, 0.025)
	var err error
	if longest := slices.Max(shares); longest > 1.1*quorumShare {
		err = fmt.Errorf("the quorum arrived at %g times the planned length, and a round lasted %.2f times", quorumShare, longest)
	}
	knownbug.ExpectFailure(t, "While the quorum is late, a silent member doubles that lateness in every third round", err)
}
