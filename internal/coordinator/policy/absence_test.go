package policy_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/protocol"
)

// announceAbsence withdraws the members from firstMember on.
func announceAbsence(state *round.State, firstMember int) {
	for _, member := range state.Members[firstMember-1:] {
		state.ApplyCommand(&round.Command{Withdraw: &round.Withdraw{Member: member.ID, IsDecline: true, IsAway: true}})
	}
}

// Invariant 10: the sum of 4 updates shows 88% of a member's entries, and that of 20 about half.
func TestAbsenceLowersTheQuorumButNotMinimumUpdates(t *testing.T) {
	c := newConsortium(t, 100)
	c.openRound()
	announceAbsence(c.state, 26)
	c.trainRound(time.Second)
	descriptor := c.run.Round.Descriptor
	require.Equal(t, []int{25, 20, 20}, []int{descriptor.RosterCount, descriptor.QuorumCount, descriptor.MinimumUpdates})

	c.submitUpdates(c.listRoster(), 0)
	announceAbsence(c.state, 20)
	c.state.ApplyCommand(c.preparePublication(time.Second))
	require.Nil(t, c.openRound(), "19 members remain")
	settings := c.run.Settings
	settings.MinimumUpdates = 19
	result := c.state.ApplyCommand(&round.Command{UpdateRun: &round.UpdateRun{Update: protocol.RunUpdate{Previous: c.run.Settings, Settings: settings}}})
	require.ErrorContains(t, result.Refusal, "from 20 to 19")

	c.state.ApplyCommand(&round.Command{Withdraw: &round.Withdraw{Member: 100, IsRejoin: true}})
	require.NotNil(t, c.openRound())
	announceAbsence(c.state, 10)
	require.False(t, c.run.Round.Closed, "no other round could open")
}

// Invariant 11: two of five members train alone for longer than a silent member keeps its vote, and report false losses.
func TestMinorityDecidesNothingWhileTheOthersAreAway(t *testing.T) {
	for _, firstVersion := range []uint32{0, 2} {
		for _, falseLoss := range []float64{1, 9} {
			e := newEvaluatedRun(t, 5)
			e.trainVersions(firstVersion, computeHealthyLoss)
			announceAbsence(e.state, 3)
			e.trainVersions(40, func(member, _ uint32) float64 {
				if member > 2 {
					return 0
				}
				return falseLoss
			})
			require.False(t, e.run.Paused)
			e.stopRun()
			require.True(t, e.run.GetResult().IsUndecided)
			for member := uint32(3); member <= 5; member++ { // They return, and find the last version damaged.
				e.reportLoss(member, 40, 9, 3)
			}
			e.requireResult(firstVersion, false)
		}
	}
}

// Members 1 to 5 of 16 are hostile, and a majority of the 8 that stay.
func TestMajorityOfOneShiftDoesNotWidenTheBounds(t *testing.T) {
	s := newSimulatedRun(t, 1, 16)
	s.setSenders(1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16)
	s.openRound()
	for range 4 {
		s.runRound()
	}
	expected := s.run.Round.Descriptor.Plan
	announceAbsence(s.state, 9)
	s.setSenders(6, 7, 8)
	s.falseEntryCount = expected.EntryLimit
	for member := range uint32(5) {
		s.falseReports[member+1] = round.Statistics{Magnitude: 100 * typicalDeviation, Norm: 1e6}
	}
	for range 4 {
		s.runRound()
	}
	require.Less(t, s.run.Round.Descriptor.Plan.NormBound, 3*expected.NormBound)
	require.Less(t, s.run.Round.Descriptor.Plan.EntryBound, 3*expected.EntryBound)
}

func TestMajorityOfOneShiftDoesNotEndItsWeightLimits(t *testing.T) {
	s := newSimulatedRun(t, 1, 16)
	s.setSenders(1, 2, 3, 4, 5, 6, 7)
	s.limitWeights(1, 2, 3, 4, 5)
	announceAbsence(s.state, 8)
	s.openRound()
	require.Equal(t, 20, s.countEmptyRounds())
	require.True(t, s.run.Screening.State.IsWeightLimited(1))
}
