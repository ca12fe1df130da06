package policy_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/protocol"
)

func TestWeightsAreEqualUnlessTheOperatorChoosesContractCounts(t *testing.T) {
	for ratio, expected := range map[float64][]uint32{
		protocol.GetDefaultRunSettings().WeightCapRatio: {10_000, 10_000, 10_000}, 0.5: {10_000, 10_000, 10_000}, 1.5: {1000, 5000, 7500}, 0: {1000, 5000, 9000},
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
			c.limitWeights([]uint32{1, 2, 3, 4, 5}[:limitedCount]...)
			current := c.openRound()
			for member, weight := range current.Roster {
				require.Equal(t, map[bool]uint32{true: 1000, false: 10_000}[int(member) <= limitedCount], weight, "%d of %d are limited", limitedCount, memberCount)
			}
			c.submitUpdates(c.listRoster()[:limitedCount+current.Descriptor.MinimumUpdates-1], 0)
			require.Empty(t, current.Saved)
			c.submitUpdates(c.listRoster(), 0)
			require.True(t, current.Closed)
		}
	}
}

func TestTheWeightFallsToAHundredthWithTheEvidence(t *testing.T) {
	c := newConsortium(t, 12)
	c.state.Members[0].ContractCount = 7
	c.run.Screening.State.EvidenceSums = map[uint32]float64{1: 12, 2: 10.5, 3: 9, 4: 6}
	roster := c.openRound().Roster
	require.Equal(t, []uint32{100, 316, 1000, 10_000, 10_000}, []uint32{roster[1], roster[2], roster[3], roster[4], roster[5]})
}

func TestARosterOfOnlyLimitedMembersSavesItsSecondRound(t *testing.T) {
	for _, ratio := range []float64{0, 1, 2} {
		s := newSimulatedRun(t, 1, 6)
		s.run.Settings.WeightCapRatio = ratio
		s.setSenders(1, 2, 3, 4, 5, 6)
		s.limitWeights(1, 2, 3, 4, 5, 6)
		s.openRound()
		require.LessOrEqual(t, s.countEmptyRounds(), 1, "weight_cap_ratio %g", ratio)
	}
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

func TestASmallConsortiumStartsOnlyWithAnExplicitMinimum(t *testing.T) {
	c := newConsortium(t, 5)
	require.Nil(t, c.openRound())
	c.run.Settings.MinimumUpdates = 3
	require.Equal(t, 3, c.openRound().Descriptor.QuorumCount)
}

func TestADecisionThatALaterEntryHasOutdatedOpensNoRound(t *testing.T) {
	for name, change := range map[string]func(*consortium){
		"suspension": func(c *consortium) { c.changeMember(1, protocol.MemberChange{Action: protocol.ActionSuspend}) },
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

func (c *consortium) changeMember(member uint32, change protocol.MemberChange) {
	c.t.Helper()
	change.Name = fmt.Sprint(member)
	require.Nil(c.t, c.state.ApplyCommand(&round.Command{ChangeMember: new(round.ChangeMember(change))}).Refusal)
}

func (c *consortium) updateSettings(change func(*protocol.RunSettings)) *protocol.Refusal {
	update := protocol.RunUpdate{Previous: c.run.Settings, Settings: c.run.Settings}
	change(&update.Settings)
	return c.state.ApplyCommand(&round.Command{UpdateRun: &round.UpdateRun{Update: update}}).Refusal
}

func TestNoRoundOpensAfterTheOperatorHasSuspendedTooManyMembers(t *testing.T) {
	c := newConsortium(t, 6)
	c.openRound()
	for member := range uint32(3) {
		c.changeMember(member+1, protocol.MemberChange{Action: protocol.ActionSuspend})
	}
	c.trainRound(0)
	require.Nil(t, c.openRound())
	c.changeMember(1, protocol.MemberChange{Action: protocol.ActionReinstate})
	require.Len(t, c.openRound().Roster, 4)
}

func TestTurningScreeningOffEndsItsLimits(t *testing.T) {
	c := newConsortium(t, 7)
	c.openRound()
	c.limitWeights(1)
	c.changeMember(2, protocol.MemberChange{Action: protocol.ActionSuspend})
	require.Nil(t, c.updateSettings(func(settings *protocol.RunSettings) { settings.Screening = false }))
	c.trainRound(0)
	require.Equal(t, map[uint32]uint32{1: 10_000, 3: 10_000, 4: 10_000, 5: 10_000, 6: 10_000, 7: 10_000}, c.run.Round.Roster)
}

func TestAMemberChangeDuringAPublicationAppliesToTheNextRound(t *testing.T) {
	for name, test := range map[string]struct {
		change                 func(*consortium)
		member, expectedWeight uint32
	}{
		"weight": {func(c *consortium) {
			c.changeMember(2, protocol.MemberChange{Action: protocol.ActionSetWeight, ContractCount: 77})
		}, 2, 77},
		"reinstatement": {func(c *consortium) { c.changeMember(1, protocol.MemberChange{Action: protocol.ActionReinstate}) }, 1, 1000},
		"weight limit":  {func(c *consortium) { c.limitWeights(2) }, 2, 500},
	} {
		c := newConsortium(t, 7)
		c.run.Settings.WeightCapRatio = 0
		c.changeMember(1, protocol.MemberChange{Action: protocol.ActionSuspend})
		c.openRound()
		c.submitUpdates(c.listRoster(), 0)
		publication := c.preparePublication(0)
		test.change(c)
		c.state.ApplyCommand(publication)
		require.Equal(t, test.expectedWeight, c.openRound().Roster[test.member], name)
	}
}

func TestNoUpdateLowersTheDerivedMinimumOrRaisesItAboveTheRoster(t *testing.T) {
	c := newConsortium(t, 20)
	require.Equal(t, 6, c.openRound().Descriptor.MinimumUpdates)
	c.trainRound(0)
	require.ErrorContains(t, c.updateSettings(func(settings *protocol.RunSettings) { settings.MinimumUpdates = 4 }), "cannot fall from 6 to 4")
	require.ErrorContains(t, c.updateSettings(func(settings *protocol.RunSettings) { settings.QuorumPercent = 1 }), "cannot fall from 6 to 4 once an update is saved, because members rely on it; also set minimum_updates=6")
	require.ErrorContains(t, c.updateSettings(func(settings *protocol.RunSettings) { settings.MinimumUpdates = 21 }), "at most the 20 members")
	require.Nil(t, c.updateSettings(func(settings *protocol.RunSettings) { settings.MinimumUpdates, settings.QuorumPercent = 6, 1 }))
}

func TestAStoppedRunCannotBeExtended(t *testing.T) {
	for _, isStoppedInLastRound := range []bool{true, false} {
		c := newConsortium(t, 6)
		c.run.Settings.Rounds = 1
		c.openRound()
		c.submitUpdates(c.listRoster(), 0)
		commands := []*round.Command{c.preparePublication(0), {ControlRun: &round.ControlRun{Action: protocol.ActionStop}}}
		if isStoppedInLastRound {
			slices.Reverse(commands)
		}
		for _, command := range commands {
			require.Nil(t, c.state.ApplyCommand(command).Refusal)
		}
		require.ErrorContains(t, c.updateSettings(func(settings *protocol.RunSettings) { settings.Rounds = 5 }), "was stopped")
		require.Equal(t, protocol.RunFinished, c.run.GetState())
	}
}

func TestEmptyRoundsEvictNoTrainedVersion(t *testing.T) {
	c := newConsortium(t, 6)
	c.run.Settings.VersionRetention, c.run.Settings.PayloadRetention = 3, 2
	addCheckpoint := func() {
		c.state.ApplyCommand(&round.Command{AddCheckpoint: &round.AddCheckpoint{Version: c.run.GetVersion()}})
	}
	c.openRound()
	for range 4 {
		c.trainRound(0)
		addCheckpoint()
	}
	for range 30 {
		c.publishAtDeadline()
		addCheckpoint()
	}
	c.trainRound(0)
	_, err := c.run.PlanDownload(2, nil)
	require.NoError(t, err)
	_, err = c.run.PlanDownload(1, nil)
	require.Equal(t, protocol.CodeGone, protocol.GetCode(err))
	require.Equal(t, uint32(4), slices.Min(slices.Collect(maps.Keys(c.run.Retained.Payloads))))
}

// Four members lose contact in each round before its timeout, and two are slower than the other four.
func TestMembersThatLeaveInEachRoundDoNotKeepTheirPriority(t *testing.T) {
	c := newConsortium(t, 10)
	c.run.Settings.QuorumPercent = 40
	c.openRound()
	for range 12 {
		c.state.ApplyCommand(&round.Command{RecordContacts: &round.RecordContacts{Absent: []uint32{1, 2, 3, 4}}})
		c.submitUpdates([]uint32{7, 8, 9, 10, 5, 6}, 0)
		c.state.ApplyCommand(&round.Command{RecordContacts: &round.RecordContacts{Present: []uint32{1, 2, 3, 4}}})
		c.publishAtDeadline()
	}
	require.Less(t, max(c.run.Participants[5].LongestMissedStreak, c.run.Participants[6].LongestMissedStreak), 10)
}
