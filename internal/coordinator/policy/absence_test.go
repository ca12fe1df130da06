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
