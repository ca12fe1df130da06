package policy_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/coordinator/policy"
	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/codec"
)

func (c *consortium) listLimitedRoster() (limited []uint32) {
	for _, member := range c.listRoster() {
		if c.run.Round.Limited.HasMember(member) {
			limited = append(limited, member)
		}
	}
	return limited
}

// setSenders makes exactly the given members send honest updates.
func (s *simulatedRun) setSenders(members ...uint32) {
	clear(s.deviations)
	for _, member := range members {
		s.deviations[member] = typicalDeviation
	}
}

func TestALimitedMinorityAloneLiftsNoLimitAndRefinesNoStep(t *testing.T) {
	limited := []uint32{1, 2, 3, 4, 5, 6}
	for name, absent := range map[string][]uint32{"the others are silent": nil, "the others are absent": {7, 8, 9, 10, 11, 12, 13}} {
		t.Run(name, func(t *testing.T) {
			s := newSimulatedRun(t, 1, 13)
			s.setSenders(limited...)
			s.limitWeights(limited...)
			s.markAbsent(absent...)
			require.Equal(t, 4, s.openRound().Descriptor.MinimumUpdates)
			for range 5 {
				require.Equal(t, limited, s.listLimitedRoster())
				require.False(t, s.runRound())
				require.Zero(t, s.run.CoarseRoundCount)
			}
		})
	}
}

// Members 1 to 3 are hostile, and each round needs one of them.
func TestNoLimitEndsWhileAMinorityOfTheRosterSendsUpdates(t *testing.T) {
	for name, absent := range map[string][]uint32{"the others are silent": nil, "the others are absent": {4, 5, 6, 10, 11, 12, 13}} {
		t.Run(name, func(t *testing.T) {
			s := newSimulatedRun(t, 1, 13)
			s.setSenders(1, 2, 3, 7, 8, 9)
			s.limitWeights(1, 2, 3)
			s.markAbsent(absent...)
			s.openRound()
			for range 5 {
				require.Equal(t, []uint32{1, 2, 3}, s.listLimitedRoster())
				require.False(t, s.runRound())
				require.Zero(t, s.run.CoarseRoundCount)
			}
			s.state.ApplyCommand(&round.Command{RecordContacts: &round.RecordContacts{Present: []uint32{10}}})
			s.setSenders(1, 2, 3, 7, 8, 9, 10)
			require.True(t, s.runRound())
			require.Equal(t, []uint32{1, 2, 3}, s.listLimitedRoster())
		})
	}
}

func TestALimitedMajorityIsSavedAlthoughTheOthersSendNothing(t *testing.T) {
	s := newSimulatedRun(t, 1, 13)
	s.setSenders(1, 2, 3, 4, 5, 6, 7)
	s.limitWeights(1, 2, 3, 4, 5, 6, 7)
	s.openRound()
	require.Equal(t, 1, s.countEmptyRounds())
}

func TestAnEmptyRoundOfAMajorityEndsOnlyTheLimitsThatTheMinimumNeeds(t *testing.T) {
	s := newSimulatedRun(t, 1, 13)
	s.setSenders(1, 2, 3, 4, 7, 8, 9)
	s.limitWeights(1, 2, 3, 4, 5)
	for _, member := range []uint32{1, 2, 4} {
		s.run.Screening.State.EvidenceSums[member] = 10
	}
	s.openRound()
	require.False(t, s.runRound())
	require.Equal(t, []uint32{1, 2, 4, 5}, s.listLimitedRoster(), "the sender with the least evidence is restored")
	for range 3 {
		require.True(t, s.runRound())
	}
}

// renewLimits commits what the leader's screening does after new evidence against members.
func (s *simulatedRun) renewLimits(members ...uint32) {
	s.limitWeights(members...)
	evidence := s.run.Screening.State.KeepFullWeights(policy.ListExpectedSenders(s.state, s.run))
	s.state.ApplyCommand(&round.Command{Screen: &round.Screen{Revision: s.run.Screening.Revision, State: evidence}})
}

func TestNoLimitStartsThatASilentMinorityWouldHaveToReplace(t *testing.T) {
	s := newSimulatedRun(t, 1, 7)
	s.setSenders(1, 2, 3, 4)
	require.Equal(t, 4, s.openRound().Descriptor.MinimumUpdates)
	for range 3 {
		require.True(t, s.runRound())
	}
	for range 10 {
		s.renewLimits(1)
		require.True(t, s.runRound())
	}
	s.setSenders(1, 2, 3, 4, 5)
	for range 3 { // The quorum no longer needs member 5, which has priority in one of three rounds.
		if s.run.Participants[5].SavedCount == 0 {
			require.True(t, s.runRound())
		}
	}
	s.renewLimits(1)
	require.True(t, s.runRound())
	require.Equal(t, []uint32{1}, s.listLimitedRoster(), "member 5 replaces it")
}

func TestLimitsStartWhileMostMembersAreSilent(t *testing.T) {
	s := newSimulatedRun(t, 1, 13)
	s.setSenders(1, 2, 3, 4, 5, 6)
	s.openRound()
	for range 3 {
		require.True(t, s.runRound())
	}
	s.renewLimits(1, 2, 3)
	s.runRound()
	require.Equal(t, []uint32{1, 2, 3}, s.listLimitedRoster())
}

// refineStep lets 4 of 13 members send empty updates while the others pause, and returns the step before the pause.
func refineStep(t *testing.T) (s *simulatedRun, initialStep float64) {
	s = newSimulatedRun(t, 1, 13)
	s.setSenders(5, 6, 7, 8, 9, 10, 11, 12, 13)
	s.openRound()
	require.LessOrEqual(t, s.countEmptyRounds(), 1)
	initialStep = s.run.Round.Descriptor.Plan.Step
	s.setSenders()
	for member := range uint32(4) {
		s.falseReports[member+1] = round.Statistics{Magnitude: typicalDeviation, Norm: 1}
	}
	for range 15 {
		require.False(t, s.runRound())
	}
	return s, initialStep
}

func TestNoMinorityRefinesTheStepUntilHonestEntriesAreClipped(t *testing.T) {
	s, _ := refineStep(t)
	current := s.run.Round
	largestEntry := codec.MaximumLevel * current.Descriptor.Plan.Step / float64(current.Roster[5])
	require.Greater(t, largestEntry, 1.5*float64(s.run.Participants[5].Statistics.Magnitude))
}

func TestARefinedStepLastsForOneRoundOfHonestUpdates(t *testing.T) {
	s, initialStep := refineStep(t)
	s.setSenders(5, 6, 7, 8, 9, 10, 11, 12, 13)
	for range 3 {
		require.True(t, s.runRound())
		require.InDelta(t, 1, s.run.Round.Descriptor.Plan.Step/initialStep, 0.5)
	}
}

// The coordinators see what they see in refineStep, but the four members are honest.
func TestAnHonestMinorityWithSmallResidualsIsSavedWhileTheOthersPause(t *testing.T) {
	s := newSimulatedRun(t, 1, 13)
	s.setSenders(5, 6, 7, 8, 9, 10, 11, 12, 13)
	s.openRound()
	require.LessOrEqual(t, s.countEmptyRounds(), 1)
	s.deviations = map[uint32]float64{1: 1e-6, 2: 1e-6, 3: 1e-6, 4: 1e-6}
	require.LessOrEqual(t, s.countEmptyRounds(), 4)
}

// Members 1 to 3 are hostile. The round needs member 7, which is limited, uploads last and has no priority.
func TestEarlyEmptyUpdatesDoNotKeepALaterMemberLimited(t *testing.T) {
	for _, magnitude := range []float32{0, typicalDeviation} {
		s := newSimulatedRun(t, 1, 7)
		s.setSenders(4, 5, 6, 7)
		for member := range uint32(3) {
			s.falseReports[member+1] = round.Statistics{Magnitude: magnitude, Norm: 1}
		}
		s.limitWeights(7)
		s.openRound()
		require.LessOrEqual(t, s.countEmptyRounds(), 3, "magnitude %g", magnitude)
		for range 3 {
			require.True(t, s.runRound(), "magnitude %g", magnitude)
		}
	}
}

func TestASilentMemberDelaysAnEmptyRoundOnlyUntilTheExpiry(t *testing.T) {
	s := newSimulatedRun(t, 1, 7)
	current := s.openRound()
	for _, member := range s.listRoster()[:6] {
		s.state.ApplyCommand(&round.Command{Save: s.buildSave(member)})
	}
	s.commitTick(current.Uploaders.Timeout)
	require.False(t, current.Closed)
	s.commitTick(current.Uploaders.Timeout + 1)
	require.True(t, current.Closed)
}
