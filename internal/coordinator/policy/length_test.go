package policy_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/coordinator/policy"
	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/learning/recipe"
	"sparsemerge/internal/platform/config"
)

func TestTheRoundLengthFollowsTheTransfersTheStepsAndTheSettings(t *testing.T) {
	for _, test := range []struct {
		setting                       string
		stepSeconds                   float32
		trainingSeconds, roundSeconds float64
	}{
		{"", 1, 12.6, 12.6},
		{"", 40, 20, 20},
		{"planned_clock = true", 1, 13, 13},
		{"deadline_seconds = 110", 1000, 90, 90},
		{"slowest_link_mbit = 30", 1, 2.1, 2.1},
		{"slowest_link_mbit = 600", 1, 1, 1},
		{"training_seconds = 30", 40, 30, 30},
		{"training_seconds = 5", 1, 5, 12.5},
		{"overlap = false", 1, 12.6, 24.6},
		{"overlap = false", 10, 40, 52},
		{"local_steps = 8", 1, 60, 72},
		{"privacy.epsilon = 8", 0, 60, 72},
	} {
		c := newConsortium(t, 10)
		require.NoError(t, config.DecodeTOML("setting", []byte(test.setting), &c.run.Settings))
		c.openRound()
		c.submitUpdates(c.listRoster(), test.stepSeconds)
		for range 2 { // The second round is empty, which must not shorten the third.
			c.publishAtDeadline()
			descriptor := c.run.Round.Descriptor
			require.InDeltaSlice(t, []float64{test.trainingSeconds, test.roundSeconds}, []float64{descriptor.TrainingSeconds, descriptor.RoundSeconds}, 1e-6, test.setting)
		}
	}
}

func TestTheRoundLengthAndTheTimeoutFollowTheMeasuredLeadTimes(t *testing.T) {
	for _, test := range []struct{ medianSeconds, longestSeconds, roundSeconds, timeoutSeconds float64 }{
		{0.1, 0.2, 1, 1.1}, {0.1, 1.2, 1, 1.8}, {0.1, 1000, 1, 3}, {4, 5, 4, 7.5}, {4, 1000, 4, 8},
	} {
		c := newConsortium(t, 10)
		c.run.Settings.SlowestLinkMbit = 1000
		c.state.ApplyCommand(&round.Command{RecordContacts: &round.RecordContacts{LeadTimes: &round.LeadTimes{
			Median: protocol.ConvertSeconds(test.medianSeconds), Longest: protocol.ConvertSeconds(test.longestSeconds),
		}}})
		next := c.openRound()
		require.InDeltaSlice(t, []float64{test.roundSeconds, test.timeoutSeconds}, []float64{next.Descriptor.RoundSeconds, next.Uploaders.Timeout.Seconds()}, 1e-6)
	}
}

func TestTheServersTimeIsPartOfAPipelinedRoundWhileAnUploadStillFits(t *testing.T) {
	for sinceClose, expectedTarget := range map[time.Duration]float64{0: 12.6, 2 * time.Second: 12.6, 11 * time.Second: 14} {
		c := newConsortium(t, 10)
		c.openRound()
		c.submitUpdates(c.listRoster(), 0)
		published := c.run.SimulatePublication(c.preparePublication(0).Publish)
		next := policy.PlanRound(c.state, published, sinceClose, digest.Digest{}, func(recipe.Settings, recipe.State, recipe.RoundInput) protocol.Plan { return testPlan })
		require.InDelta(t, expectedTarget, next.Target.Seconds(), 1e-6)
	}
}

func TestTheTargetsOfALargeQuorumAreSpreadOverItsTimeAtOneGigabit(t *testing.T) {
	c := newConsortium(t, 400)
	current := c.openRound()
	var countsByQuarter [4]int
	for _, member := range c.state.Members {
		view := c.state.BuildView("", member, 0)
		countsByQuarter[int((current.Target.Seconds()-view.TargetSeconds)/2.401*4)]++ // 240 updates take 2.4 s.
	}
	require.InDeltaSlice(t, []int{100, 100, 100, 100}, countsByQuarter[:], 30)
}

func TestAMinorityCannotSteerTheRoundLength(t *testing.T) {
	for _, falseSeconds := range []float32{1e-9, math.MaxFloat32} {
		c := newConsortium(t, 10)
		c.openRound()
		for range 3 { // The minority is most of the first quorum.
			c.submitUpdates(c.listRoster()[:4], falseSeconds)
			c.submitUpdates(c.listRoster()[4:], 40)
			c.publishAtDeadline()
			require.LessOrEqual(t, c.run.Round.Descriptor.RoundSeconds, 20.0)
		}
		require.InDelta(t, 20, c.run.Round.Descriptor.RoundSeconds, 0)
	}
}

func TestARunWithADurationAnnouncesItsLastRoundAndEndsOnTime(t *testing.T) {
	for _, roundTime := range []time.Duration{time.Second, 13 * time.Second, 47 * time.Second} {
		for _, hasPlannedClock := range []bool{false, true} {
			c := newConsortium(t, 6)
			c.run.Settings.DurationSeconds, c.run.Settings.PlannedClock = 1000, hasPlannedClock
			var last protocol.Descriptor
			var totalSeconds, roundSeconds float64
			for c.openRound(); c.run.Round != nil; totalSeconds += roundSeconds {
				if last, roundSeconds = c.run.Round.Descriptor, roundTime.Seconds(); hasPlannedClock {
					roundSeconds = last.RoundSeconds
				}
				require.InDelta(t, totalSeconds/1000, c.input.Progress, 1e-9)
				if last.Round > 2 {
					require.InDelta(t, 1000/roundSeconds, c.input.TotalRoundCount, 1)
				}
				c.commitTick(roundTime)
				c.trainRound(roundTime)
			}
			require.Equal(t, protocol.RunFinished, c.run.GetState())
			require.Equal(t, 1, last.RemainingRounds)
			require.InDelta(t, 1000, totalSeconds, roundSeconds/2)

			update := protocol.RunUpdate{Previous: c.run.Settings, Settings: c.run.Settings}
			update.Settings.DurationSeconds = 2000
			c.state.ApplyCommand(&round.Command{UpdateRun: &round.UpdateRun{Update: update}})
			require.InDelta(t, 0.5, c.openRound().Descriptor.Progress, 0.02)
		}
	}
}

func TestFirstRoundWithFixedStepsIsNoLargerAShareThanLaterOnes(t *testing.T) {
	for _, isPrivate := range []bool{false, true} {
		c := newConsortium(t, 6)
		c.run.Settings.DurationSeconds, c.run.Settings.TrainingSeconds, c.run.Settings.LocalSteps = 40, 0, 2
		if isPrivate {
			c.run.Settings.LocalSteps, c.run.Settings.Privacy = 0, protocol.Privacy{Epsilon: 8, Delta: 1e-7}
		}
		firstCount := c.openRound().Descriptor.RemainingRounds
		for c.run.Round != nil {
			c.trainRound(time.Second)
		}
		require.Equal(t, 40, c.run.TrainedRoundCount)
		require.GreaterOrEqual(t, firstCount, c.run.TrainedRoundCount)
	}
}

func TestPrivateRunCanBeExtendedOnlyBeforeItsLastRound(t *testing.T) {
	c := newConsortium(t, 6)
	c.run.Settings.Rounds, c.run.Settings.Privacy = 2, protocol.Privacy{Epsilon: 8, Delta: 1e-7}
	extendRun := func() int {
		update := protocol.RunUpdate{Previous: c.run.Settings, Settings: c.run.Settings}
		update.Settings.Rounds++
		c.state.ApplyCommand(&round.Command{UpdateRun: &round.UpdateRun{Update: update}})
		return c.run.Settings.Rounds
	}
	c.openRound()
	require.Equal(t, 3, extendRun())
	c.trainRound(time.Second)
	c.trainRound(time.Second)
	require.Equal(t, 1, c.run.Round.Descriptor.RemainingRounds)
	require.Equal(t, 3, extendRun())
	c.trainRound(time.Second)
	require.Equal(t, 3, extendRun())
	require.Equal(t, protocol.RunFinished, c.run.GetState())
}

func TestEmptyLastRoundIsRepeatedAsTheLastAfterAChangeOfItsLength(t *testing.T) {
	for durationSeconds, isLast := range map[float64]bool{60: true, 120: false} {
		c := newConsortium(t, 6)
		c.run.Settings.DurationSeconds, c.run.Settings.TrainingSeconds, c.run.Settings.PlannedClock = 60, 60, true
		require.Equal(t, 1, c.openRound().Descriptor.RemainingRounds)
		update := protocol.RunUpdate{Previous: c.run.Settings, Settings: c.run.Settings}
		update.Settings.DurationSeconds, update.Settings.TrainingSeconds = durationSeconds, 20
		require.Nil(t, c.state.ApplyCommand(&round.Command{UpdateRun: &round.UpdateRun{Update: update}}).Refusal)
		c.publishAtDeadline()
		require.EqualValues(t, 2, c.run.Round.Descriptor.Round)
		require.Equal(t, isLast, c.run.Round.Descriptor.RemainingRounds == 1)
	}
}

func TestEmptyRoundsAndTimeWithoutTrainersDoNotCountAsTrained(t *testing.T) {
	c := newConsortium(t, 6)
	c.openRound()
	c.publishAtDeadline()
	c.commitTick(5 * time.Second)
	c.state.ApplyCommand(&round.Command{RecordContacts: &round.RecordContacts{Absent: c.listRoster()}})
	c.commitTick(305 * time.Second)
	c.state.ApplyCommand(&round.Command{RecordContacts: &round.RecordContacts{Present: c.listRoster()}})
	c.commitTick(310 * time.Second)
	c.trainRound(313 * time.Second)
	require.Equal(t, 13*time.Second, c.run.TrainedTime)
}

func TestWaitingForMembersDoesNotUseUpTheDuration(t *testing.T) {
	const roundTime = 12600 * time.Millisecond
	newRun := func() *consortium {
		c := newConsortium(t, 8)
		c.run.Settings.DurationSeconds = 180
		c.openRound()
		c.trainRound(0)
		require.InDelta(t, roundTime.Seconds(), c.run.Round.Descriptor.RoundSeconds, 1e-9)
		return c
	}
	t.Run("half of the members are silent", func(t *testing.T) {
		c := newRun()
		for range 2 {
			c.submitUpdates([]uint32{1, 2, 3, 4}, 0)
			c.publishAtDeadline()
		}
		require.Equal(t, 2*roundTime, c.run.TrainedTime)
		for c.run.Round != nil {
			c.submitUpdates([]uint32{1, 2, 3, 4}, 0)
			c.commitTick(c.run.Round.Uploaders.Timeout)
			c.state.ApplyCommand(c.preparePublication(roundTime))
		}
		require.Equal(t, 14*roundTime, c.run.TrainedTime)
	})
	t.Run("half of the members have stopped", func(t *testing.T) {
		c := newRun()
		c.state.ApplyCommand(&round.Command{RecordContacts: &round.RecordContacts{Absent: []uint32{5, 6, 7, 8}}})
		c.submitUpdates([]uint32{1, 2, 3, 4}, 0)
		c.publishAtDeadline()
		require.Equal(t, roundTime, c.run.TrainedTime)
		c.submitUpdates([]uint32{1, 2, 3, 4}, 0)
		require.True(t, c.run.Round.Closed, "the next round does not wait for them")
	})
	t.Run("a member returns shortly before the deadline", func(t *testing.T) {
		c := newRun()
		c.state.ApplyCommand(&round.Command{RecordContacts: &round.RecordContacts{Absent: []uint32{5, 6, 7, 8}}})
		c.submitUpdates([]uint32{1, 2, 3, 4}, 0)
		for seconds := range 580 {
			c.commitTick(time.Duration(seconds+1) * time.Second)
		}
		c.state.ApplyCommand(&round.Command{RecordContacts: &round.RecordContacts{Present: []uint32{5}}})
		c.commitTick(589 * time.Second)
		c.trainRound(590 * time.Second)
		require.Equal(t, (14+10)*time.Second, c.run.TrainedTime, "110% of the planned length, and the time since the return")
	})
}

func TestADeltaTakesAtMostFourFifthsOfARoundOnTheSlowestLink(t *testing.T) {
	for _, overlap := range []bool{false, true} {
		for _, trainingSeconds := range []float64{0, 0.1} {
			c := newConsortium(t, 10)
			c.run.Settings.Overlap, c.run.Settings.TrainingSeconds = overlap, trainingSeconds
			c.recipe = func(recipe.Settings, recipe.State, recipe.RoundInput) protocol.Plan {
				return protocol.Plan{EntryLimit: testPlan.EntryLimit, ByteLimit: deltaSize / 20}
			}
			c.openRound()
			c.trainRound(0)
			const deltaSeconds = 10
			require.GreaterOrEqual(t, c.run.Round.Descriptor.RoundSeconds, deltaSeconds/0.8, "overlap %t, training_seconds %g", overlap, trainingSeconds)
		}
	}
}

func TestAnOutageBeforeAPublicationIsNotTrainingTime(t *testing.T) {
	c := newConsortium(t, 10)
	for sinceClose, expected := range map[time.Duration]time.Duration{time.Second: time.Second, 40 * time.Second: 5 * time.Second, time.Hour: 5 * time.Second} {
		run := *c.run
		run.Round = policy.PlanRound(c.state, c.run, sinceClose, digest.Digest{}, recipe.PlanRound)
		require.Equal(t, expected, policy.ComputeTrainedTime(&run, run.Round.Elapsed), sinceClose)
	}
}
