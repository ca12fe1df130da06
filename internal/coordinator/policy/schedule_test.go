package policy_test

import (
	"encoding/json"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/coordinator/policy"
	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/protocol"
)

// listUploaders returns the members whose view asks for an update that has not arrived.
func (c *consortium) listUploaders() []uint32 {
	return slices.DeleteFunc(c.listRoster(), func(member uint32) bool {
		view := c.state.BuildView("", c.state.GetMember(member), 0)
		_, isPending := c.run.Round.Pending[member]
		return view.Member.IsStandby || isPending || view.Member.LastSavedRound > view.Version
	})
}

// runObedientRound lets all members but those that fail obey their views, in the order of their ids. It returns the number of
// uploads, and whether the round needed substitutes.
func (c *consortium) runObedientRound(isFailing func(member uint32) bool) (uploadCount int, hasSubstitutes bool) {
	current := c.run.Round
	uploaders := slices.DeleteFunc(c.listUploaders(), isFailing)
	for c.submitUpdates(uploaders, 0); !current.Closed && !current.Uploaders.CallsSubstitutes; {
		c.commitTick(policy.GetNextEvent(c.run))
	}
	require.LessOrEqual(c.t, current.Elapsed, current.Uploaders.Timeout)
	if hasSubstitutes = !current.Closed; hasSubstitutes {
		uploaders = append(uploaders, slices.DeleteFunc(c.listUploaders(), isFailing)...)
		c.submitUpdates(uploaders, 0)
	}
	require.Len(c.t, current.Saved, current.Descriptor.QuorumCount)
	c.state.ApplyCommand(c.preparePublication(current.Elapsed))
	return len(uploaders), hasSubstitutes
}

func TestFewUploadsAreStaleAndEveryMemberIsSaved(t *testing.T) {
	random, silentRound := rand.New(rand.NewPCG(1, 1)), uint32(10)
	for name, test := range map[string]struct {
		isFailing                func(member, round uint32) bool
		expectedSubstituteRounds int
	}{
		"no failure":           {func(_, _ uint32) bool { return false }, 0},
		"1% of uploads fail":   {func(_, _ uint32) bool { return random.IntN(100) == 0 }, 0},
		"a tenth falls silent": {func(member, round uint32) bool { return member%10 == 0 && round >= silentRound }, 2},
	} {
		t.Run(name, func(t *testing.T) {
			const roundCount = 50
			c := newConsortium(t, 400)
			c.openRound()
			c.trainRound(time.Second)
			totalUploadCount, substituteRoundCount := 0, 0
			for range roundCount {
				uploadCount, hasSubstitutes := c.runObedientRound(func(member uint32) bool { return test.isFailing(member, c.run.GetVersion()) })
				if totalUploadCount += uploadCount; hasSubstitutes {
					substituteRoundCount++
				}
			}
			require.Greater(t, float64(240*roundCount)/float64(totalUploadCount), 0.9)
			require.LessOrEqual(t, substituteRoundCount, test.expectedSubstituteRounds)
			for member, participant := range c.run.Participants {
				if member%10 != 0 {
					require.LessOrEqual(t, participant.LongestMissedStreak, 4, "member %d", member)
					require.InDelta(t, 0.63*roundCount, participant.SavedCount, 0.2*roundCount, "member %d", member)
				}
			}
		})
	}
}

func TestSubstitutesAreCalledOnceTooFewSelectedMembersRemain(t *testing.T) {
	c := newConsortium(t, 100)
	c.openRound()
	c.trainRound(time.Second)
	selected := c.listUploaders()
	require.Len(t, selected, 63)
	c.state.ApplyCommand(&round.Command{RecordContacts: &round.RecordContacts{Absent: selected[:3]}})
	require.Equal(t, selected[3:], c.listUploaders())
	tag := c.run.ComputeViewTag()
	c.state.ApplyCommand(&round.Command{RecordContacts: &round.RecordContacts{Absent: selected[3:4]}})
	require.Len(t, c.listUploaders(), 100)
	require.NotEqual(t, tag, c.run.ComputeViewTag())
}

func TestSubstitutesAreNotCalledWhileCongestedServersTakeUpdates(t *testing.T) {
	for name, test := range map[string]struct {
		// One update arrives in each interval from startShare of the timeout on, until arrivalCount have.
		startShare, intervalShare float64
		arrivalCount              int
		expectedCallShare         float64
	}{
		"a third of the needed capacity": {0.3, 3.0 / 240, 240, 0},
		"all uploads end late together":  {1.9, 0, 240, 0},
		"the flow ends below the quorum": {0.3, 1.0 / 240, 200, 1.27},
		"a trickle":                      {0, 0.05, 240, 2},
	} {
		c := newConsortium(t, 400)
		c.openRound()
		c.trainRound(time.Second)
		current, selected, callShare := c.run.Round, c.listUploaders(), 0.0
		for index := 0; !current.Closed && callShare == 0; {
			arrivalTime := time.Duration((test.startShare + float64(index)*test.intervalShare) * float64(current.Uploaders.Timeout))
			nextTick := min(policy.GetNextEvent(c.run), current.Elapsed+time.Second)
			if index < test.arrivalCount && arrivalTime < nextTick {
				c.submitUpdates(selected[index:index+1], 0)
				index++
			} else if c.commitTick(nextTick); current.Uploaders.CallsSubstitutes {
				callShare = current.Elapsed.Seconds() / current.Uploaders.Timeout.Seconds()
			}
		}
		require.InDelta(t, test.expectedCallShare, callShare, 0.1, name)
	}
}

// The selected members of a minority send one update in each interval from the target time on.
func TestATrickleOfLateUpdatesDelaysNoSubstitutes(t *testing.T) {
	for _, punctualCount := range []int{11, 16, 20} {
		c := newConsortium(t, 40)
		c.openRound()
		c.trainRound(time.Second)
		current, selected := c.run.Round, c.listUploaders()
		c.commitTick(current.Target - 2*time.Second)
		c.submitUpdates(selected[:punctualCount], 0)
		for index := punctualCount; !current.Uploaders.CallsSubstitutes && !current.Closed; index++ {
			c.commitTick(policy.GetNextEvent(c.run))
			c.submitUpdates(selected[index:index+1], 0)
		}
		require.Equal(t, current.Uploaders.Timeout, current.Elapsed, "%d punctual members", punctualCount)
	}
}

func TestSelectionOf4000MembersAddsUnder2500BytesToTheLog(t *testing.T) {
	c := newConsortium(t, 4000)
	c.openRound()
	for range 3 {
		c.trainRound(time.Second)
	}
	encoded, err := json.Marshal(c.run.Round.Uploaders)
	require.NoError(t, err)
	require.Less(t, len(encoded), 2500)
}

func TestPriorityFollowsContactsThatCommitBetweenPlanningAndOpening(t *testing.T) {
	// Members 1 to quorumCount of 10 are saved in round 1. Members 7 and 8 are absent when round 2 is planned.
	for name, test := range map[string]struct {
		quorumCount    int
		laterContacts  round.RecordContacts
		expectedBehind []uint32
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
			require.Equal(t, test.expectedBehind, c.run.Round.Uploaders.Behind.ListMembers())
		})
	}
}

// closeRoundWithSilentMember lets 9 of 10 members upload at quorumShare of the planned length, and returns the share at which the round closed.
func (c *consortium) closeRoundWithSilentMember(quorumShare float64) float64 {
	length := c.run.Round.Descriptor.RoundSeconds
	elapsed := protocol.ConvertSeconds(quorumShare * length)
	c.commitTick(elapsed)
	for c.submitUpdates(c.listRoster()[:9], 0); !c.run.Round.Closed; c.commitTick(elapsed) {
		elapsed += protocol.ConvertSeconds(length / 100)
	}
	c.state.ApplyCommand(c.preparePublication(elapsed))
	return elapsed.Seconds() / length
}

func TestASilentMemberDelaysOnlyAPunctualQuorumAndByAtMostATenth(t *testing.T) {
	for quorumShare, expected := range map[float64]float64{1: 1.1, 1.65: 1.65} {
		c := newConsortium(t, 10)
		c.run.LeadTimes.Median = time.Millisecond // Most members report their lead times.
		c.openRound()
		c.closeRoundWithSilentMember(quorumShare)
		for index := range 12 {
			if share := c.closeRoundWithSilentMember(quorumShare); index < protocol.LateMemberThreshold || index%3 == 1 {
				require.InDelta(t, expected, share, 0.025, "round %d", index+2)
			} else {
				require.InDelta(t, quorumShare, share, 0.025, "round %d", index+2)
			}
		}
	}
}

func TestALateMemberThatRecoversIsSavedWithinThreeRounds(t *testing.T) {
	for silentRoundCount := range 12 {
		c := newConsortium(t, 10)
		c.openRound()
		for range silentRoundCount {
			c.closeRoundWithSilentMember(1)
		}
		for range 3 {
			c.trainRound(time.Second) // Member 10 uploads last.
		}
		require.Positive(t, c.run.Participants[10].SavedCount, "after %d rounds", silentRoundCount)
	}
}

// The servers need three times the round's length for the uploads, which all end in its last third.
func TestOverloadCallsSubstitutesOnlyInItsFirstRound(t *testing.T) {
	c := newConsortium(t, 40)
	c.run.LeadTimes.Median = time.Millisecond
	c.openRound()
	c.trainRound(time.Second)
	for index := range 8 {
		current := c.run.Round
		length, selected := protocol.ConvertSeconds(current.Descriptor.RoundSeconds), current.Uploaders.Selected.ListMembers()
		for position, member := range selected {
			arrivalTime := 5*length/2 + length*time.Duration(position)/time.Duration(len(selected))
			for !current.Closed && policy.GetNextEvent(c.run) < arrivalTime {
				c.commitTick(max(policy.GetNextEvent(c.run), current.Elapsed+1))
			}
			c.commitTick(arrivalTime)
			c.submitUpdates([]uint32{member}, 0)
		}
		require.Equal(t, index == 0, current.Uploaders.CallsSubstitutes, "round %d", index+2)
		c.state.ApplyCommand(c.preparePublication(current.Elapsed))
	}
}

func TestSlowServersDoNotIncreaseTheNumberOfUploads(t *testing.T) {
	c, random := newConsortium(t, 400), rand.New(rand.NewPCG(1, 1))
	c.openRound()
	c.trainRound(time.Second)
	for range 10 {
		selected := c.listUploaders()
		require.LessOrEqual(t, len(selected), 256)
		random.Shuffle(len(selected), func(i, j int) { selected[i], selected[j] = selected[j], selected[i] })
		c.commitTick(c.run.Round.Uploaders.Timeout) // The spares, like all others, arrive after the timeout.
		c.submitUpdates(selected[:240], 0)
		c.state.ApplyCommand(c.preparePublication(c.run.Round.Elapsed))
	}
}
