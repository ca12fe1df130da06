package policy_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/protocol"
)

func TestWeightsAreEqualUnlessTheOperatorChoosesContractCounts(t *testing.T) {
	for ratio, expected := range map[float64][]uint32{
		protocol.GetDefaultRunSettings().WeightCapRatio: {1000, 1000, 1000}, 0.5: {1000, 1000, 1000}, 1.5: {1000, 5000, 7500}, 0: {1000, 5000, 9000},
	} {
		c := newConsortium(t, 9)
		c.run.Settings.WeightCapRatio = ratio
		roster := c.openRound().Roster
		require.Equal(t, expected, []uint32{roster[1], roster[5], roster[9]}, "weight_cap_ratio %g", ratio)
	}
}

func TestALimitedMinorityHasATenthOfTheWeightAndDoesNotCountTowardsTheMinimum(t *testing.T) {
	for memberCount := 4; memberCount <= 12; memberCount++ {
		for limitedCount := 1; 2*limitedCount < memberCount; limitedCount++ {
			c := newConsortium(t, memberCount)
			if memberCount < protocol.LeastDerivedRoster {
				c.run.Settings.MinimumUpdates = 3
			}
			c.limitWeights(0, []uint32{1, 2, 3, 4, 5}[:limitedCount]...)
			current := c.openRound()
			for member, weight := range current.Roster {
				require.Equal(t, map[bool]uint32{true: 100, false: 1000}[int(member) <= limitedCount], weight, "%d of %d are limited", limitedCount, memberCount)
			}
			c.submitUpdates(c.listRoster()[:limitedCount+current.Descriptor.MinimumUpdates-1], 0)
			require.Empty(t, current.Saved)
			c.submitUpdates(c.listRoster(), 0)
			require.True(t, current.Closed)
		}
	}
}

func TestAMemberAboveTheSuspensionLimitHasAHundredthOfTheWeight(t *testing.T) {
	c := newConsortium(t, 12)
	c.limitWeights(0, 1, 2)
	c.run.Screening.State.NoiseSums[1] = 100
	roster := c.openRound().Roster
	require.Equal(t, []uint32{10, 100, 1000}, []uint32{roster[1], roster[2], roster[3]})
}

func TestWeightLimitsLeaveEnoughMembersToSaveARound(t *testing.T) {
	c := newConsortium(t, 6)
	c.limitWeights(0, 1, 2, 3, 4, 5, 6)
	c.openRound()
	c.trainRound(0)
	require.Equal(t, 1, c.run.TrainedRoundCount)
}

func TestFiveSmallMembersOfTwelveAreSavedAtTheDeadline(t *testing.T) {
	for _, ratio := range []float64{0, 0.5, 1, 2} {
		c := newConsortium(t, 12)
		c.run.Settings.WeightCapRatio = ratio
		current := c.openRound()
		c.submitUpdates(c.listRoster()[:5], 0)
		require.Len(t, current.Saved, 5, "weight_cap_ratio %g", ratio)
	}
}

func TestThePlanCoversTheMembersThatReturnInItsRound(t *testing.T) {
	c := newConsortium(t, 7)
	c.openRound()
	c.limitWeights(1, 1, 2)
	require.Len(t, c.run.Round.Roster, 5)
	require.EqualValues(t, 7000, c.run.Round.GetRosterWeight(), "the scale refers to the roster of the opening")
	c.trainRound(0)
	require.Len(t, c.input.Members, 7)
	for index, member := range c.input.Members {
		require.Equal(t, c.run.Round.Roster[uint32(index+1)], member.Weight)
	}
}

func TestASmallConsortiumStartsOnlyWithAnExplicitMinimum(t *testing.T) {
	c := newConsortium(t, 5)
	require.Nil(t, c.openRound())
	c.run.Settings.MinimumUpdates = 3
	require.Equal(t, 3, c.openRound().Descriptor.QuorumCount)
}

func TestADecisionThatALaterEntryHasOutdatedOpensNoRound(t *testing.T) {
	for name, change := range map[string]func(*consortium){
		"withdrawal": func(c *consortium) { c.state.ApplyCommand(&round.Command{Withdraw: &round.Withdraw{Member: 1}}) },
		"suspension": func(c *consortium) { c.limitWeights(7, 1) },
		"revocation": func(c *consortium) { c.state.Members[0].State = protocol.MemberRevoked },
	} {
		c := newConsortium(t, 6)
		c.openRound()
		c.submitUpdates(c.listRoster(), 0)
		publication := c.preparePublication(0)
		change(c)
		c.state.ApplyCommand(publication)
		require.Nil(t, c.run.Round, name)
		descriptor := c.openRound().Descriptor
		require.Equal(t, []int{2, 5, 4, 4}, []int{int(descriptor.Round), descriptor.RosterCount, descriptor.QuorumCount, descriptor.MinimumUpdates}, name)
	}
}

func TestASuspensionThatIsCommittedAfterItsEndBlocksNoRound(t *testing.T) {
	c := newConsortium(t, 6)
	c.openRound()
	c.run.Paused = true
	c.trainRound(0)
	c.limitWeights(1, 1)
	c.run.Paused = false
	require.Len(t, c.openRound().Roster, 6)
}
