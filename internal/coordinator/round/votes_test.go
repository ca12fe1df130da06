package round

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/testbed/knownbug"
)

// trainVersions publishes versions up to lastVersion. Each member reports each of them, unless getLoss returns 0.
func (f *lossFixture) trainVersions(lastVersion uint32, getLoss func(member, version uint32) float64) {
	for version := f.run.GetVersion(); ; version++ {
		for _, member := range f.state.Members {
			if loss := getLoss(member.ID, version); loss > 0 {
				f.reportLoss(member.ID, version, loss, 3)
			}
		}
		if version == lastVersion {
			return
		}
		f.publishVersion(false)
	}
}

func computeHealthyLoss(_, version uint32) float64 { return 3 - float64(version)/100 }

func computeLossWithDamage(damagedVersion uint32, damagedLoss float64) func(member, version uint32) float64 {
	return func(member, version uint32) float64 {
		if version >= damagedVersion {
			return damagedLoss
		}
		return computeHealthyLoss(member, version)
	}
}

func TestMissingReportsDoNotConfirmTheLastVersion(t *testing.T) {
	for name, test := range map[string]struct {
		evaluatorCount, lastReportedVersion, lastVersion uint32
		expected                                         protocol.RunResult
	}{
		"outage":                      {5, 9, 10, protocol.RunResult{Version: 9, LastVersion: 10, IsLastUnconfirmed: true}},
		"outage after a long gap":     {5, 64, 127, protocol.RunResult{Version: 64, LastVersion: 127, IsLastUnconfirmed: true}},
		"nobody evaluates":            {0, 10, 10, protocol.RunResult{Version: 10, LastVersion: 10}},
		"a minority evaluates":        {2, 9, 10, protocol.RunResult{Version: 10, LastVersion: 10}},
		"the evaluations ended early": {5, 5, 100, protocol.RunResult{Version: 100, LastVersion: 100}},
	} {
		f := newLossFixture(5)
		f.trainVersions(test.lastVersion, func(member, version uint32) float64 {
			if member > test.evaluatorCount || version > test.lastReportedVersion {
				return 0
			}
			return computeHealthyLoss(member, version)
		})
		require.Equal(t, test.expected, f.finishRun(t), name)
	}
}

// The members from evaluatorCount+1 on never report.
func TestOneRiseDoesNotDiscardARunWithNonEvaluators(t *testing.T) {
	for _, test := range []struct{ memberCount, evaluatorCount, damagedVersion, expectedVersion uint32 }{
		{5, 3, 99, 10}, {3, 2, 99, 10}, {5, 3, 8, 7}, {9, 5, 8, 7},
	} {
		f := newLossFixture(int(test.memberCount))
		f.trainVersions(10, func(member, version uint32) float64 {
			if member > test.evaluatorCount {
				return 0
			} else if member == 1 {
				return 3 + float64(version)/1000
			}
			return computeLossWithDamage(test.damagedVersion, 4)(member, version)
		})
		require.Equal(t, test.expectedVersion, f.finishRun(t).Version, "%+v", test)
	}
}

func TestAcceptanceByAMinorityDoesNotEndTheWaitForFirstReports(t *testing.T) {
	f := newLossFixture(5)
	f.publishVersion(false)
	for index, loss := range []float64{2, 2, 9} {
		f.reportLoss(uint32(index+1), 1, loss, 3)
	}
	awaited, _ := f.run.ListAwaitedVoters()
	require.Equal(t, map[uint32]bool{4: false, 5: false}, awaited)
	f.reportLoss(4, 1, 9, 3)
	f.reportLoss(5, 1, 9, 3)
	require.Zero(t, f.finishRun(t).Version)
}

// Members 1 and 2 hide the damage, and are most of the evaluators until members 4 and 5 report version 8.
func TestLateFirstReportsKeepAMinorityFromMovingTheBestVersion(t *testing.T) {
	f := newLossFixture(5)
	f.trainVersions(40, func(member, version uint32) float64 {
		if member <= 2 {
			return computeHealthyLoss(member, version)
		} else if member > 3 && (version == 0 || version%8 != 0) {
			return 0
		}
		return computeLossWithDamage(3, 9)(member, version)
	})
	require.EqualValues(t, 2, f.finishRun(t).Version)
}

func TestOnlyAMemberWithSeveralUpdatesAndNoReportHasSkippedEvaluation(t *testing.T) {
	f := newLossFixture(2)
	f.reportLoss(1, 0, 3, 3)
	for savedCount := range 40 {
		require.False(t, f.run.HasSkippedEvaluation(1))
		require.Equal(t, savedCount >= 3, f.run.HasSkippedEvaluation(2), "%d saved updates", savedCount)
		f.publishVersion(false)
	}
}

func TestEmptyLastRoundNeedsNoEvaluation(t *testing.T) {
	f := newLossFixture(3)
	f.trainVersions(4, computeHealthyLoss)
	f.publishVersion(true)
	awaited, _ := f.run.ListAwaitedVoters()
	require.Empty(t, awaited)
	require.Equal(t, protocol.RunResult{Version: 5, LastVersion: 5}, f.finishRun(t))
}

func TestUntrainedRunAwaitsNoEvaluation(t *testing.T) {
	f := newLossFixture(3)
	f.publishVersion(true)
	awaited, _ := f.run.ListAwaitedVoters()
	require.Empty(t, awaited)
}

func TestMembersThatDoNotTrainCannotPauseARun(t *testing.T) {
	for name, createCommand := range map[string]func(member uint32) *Command{
		"withdrawn": func(member uint32) *Command { return &Command{Withdraw: &Withdraw{Member: member}} },
		"idle": func(member uint32) *Command {
			return &Command{RecordContacts: &RecordContacts{Absent: []uint32{member}}}
		},
	} {
		f := newLossFixture(10)
		for member := range uint32(4) {
			f.state.ApplyCommand(createCommand(member + 1))
		}
		f.trainVersions(24, func(member, version uint32) float64 {
			if member <= 4 {
				return 3 + float64(version)
			} else if version%4 == 0 {
				return computeHealthyLoss(member, version)
			}
			return 0
		})
		require.False(t, f.run.Paused, name)
		require.EqualValues(t, 24, f.finishRun(t).Version, name)
	}
}

func TestRemovedMembersTakeTheirReportsAlongAndAreNotAwaited(t *testing.T) {
	for _, action := range []protocol.MemberAction{protocol.ActionRevoke, protocol.ActionSuspend} {
		f := newLossFixture(9)
		f.trainVersions(1, computeHealthyLoss)
		f.trainVersions(6, func(member, _ uint32) float64 {
			if member <= 4 {
				return 9
			}
			return 0
		})
		for member := range 4 {
			f.state.ApplyCommand(&Command{ChangeMember: &ChangeMember{Name: fmt.Sprint(member + 1), Action: action}})
		}
		f.publishVersion(false)
		require.Nil(t, f.run.Losses.getRegression())
		awaited, requiredCount := f.run.ListAwaitedVoters()
		require.Equal(t, map[uint32]bool{5: true, 6: true, 7: true, 8: true, 9: true}, awaited)
		require.Equal(t, 3, requiredCount)
	}
}

func TestOneEarlyReportIsNoBaselineForOthers(t *testing.T) {
	f := newLossFixture(10)
	f.reportLoss(1, 0, 0, 1000)
	f.publishVersion(true)
	f.trainVersions(12, computeHealthyLoss)
	require.False(t, f.run.Paused)
	require.EqualValues(t, 12, f.finishRun(t).Version)
}

// Eight members join six after version 10.
func TestMajorityOfNewcomers(t *testing.T) {
	for name, test := range map[string]struct {
		getFirstLoss    func(member, version uint32) float64
		lateLoss        float64
		isPaused        bool
		expectedVersion uint32
	}{
		"smaller gain":                       {computeHealthyLoss, 2.99, false, 40},
		"adapter does not suit them yet":     {computeHealthyLoss, 3.5, false, 40},
		"damage before they join":            {computeLossWithDamage(10, 2.99), 2.99, false, 9},
		"severe damage just after they join": {computeLossWithDamage(11, 9), 9, true, 10},
	} {
		f := newLossFixture(6)
		f.trainVersions(10, test.getFirstLoss)
		f.publishVersion(false)
		for range 8 {
			f.addMember()
		}
		f.trainVersions(40, func(member, version uint32) float64 {
			if member <= 6 {
				return test.getFirstLoss(member, version)
			}
			return test.lateLoss - float64(version)/1000
		})
		require.Equal(t, test.isPaused, f.run.Paused, name)
		require.Equal(t, test.expectedVersion, f.finishRun(t).Version, name)
	}
}

func TestRisesOfDifferentSizesAreARegression(t *testing.T) {
	f := newLossFixture(5)
	f.trainVersions(8, func(member, version uint32) float64 {
		if version < 5 {
			return computeHealthyLoss(member, version)
		}
		return 3 + []float64{0.1, 0.2, 1, 2, 4}[member-1]
	})
	require.True(t, f.run.Paused)
	require.EqualValues(t, 4, f.finishRun(t).Version)
}

func TestLongerRetentionDoesNotReopenDeletedVersions(t *testing.T) {
	f := newLossFixture(1)
	f.run.Settings.VersionRetention = 2
	f.trainVersions(10, func(_, _ uint32) float64 { return 0 })
	f.run.Settings.VersionRetention = 20
	f.reportLoss(1, 3, 2, 3)
	require.Empty(t, f.run.Losses.ListPoints())
}

// The one honest report of version 0 cannot be told from that of TestOneEarlyReportIsNoBaselineForOthers.
func TestDamageBeforeMostMembersFirstReportIsNotDelivered(t *testing.T) {
	f := newLossFixture(3)
	f.reportLoss(1, 0, 2, 3)
	f.publishVersion(false)
	f.trainVersions(5, computeLossWithDamage(1, 2.5))
	knownbug.ExpectFailure(t, "Damage before most members' first evaluation is delivered unless it is worse than the base model", checkResult(f.finishRun(t), 0))
}

func TestPrivateRunDoesNotDeliverSmallDamage(t *testing.T) {
	f := newLossFixture(3)
	f.run.Settings.Privacy.Epsilon = 8
	f.run.Losses.Votes.Tally.IsPrivate = true
	f.trainVersions(21, computeLossWithDamage(21, 2.85))
	knownbug.ExpectFailure(t, "A private run's result is chosen on one short public text", checkResult(f.finishRun(t), 20))
}

// These reports cannot be told from one honest report of damage and two false ones.
func TestOneRiseDoesNotDiscardRoundsWhileOtherTrainersAreDown(t *testing.T) {
	f := newLossFixture(5)
	f.trainVersions(10, func(member, version uint32) float64 {
		if member == 1 {
			return 3 + float64(version)/1000
		} else if member > 3 && version > 1 {
			return 0
		}
		return computeHealthyLoss(member, version)
	})
	knownbug.ExpectFailure(t, "Where many members do not report and the others disagree, the result can be the wrong version", checkResult(f.finishRun(t), 10))
}

// These reports cannot be told from two false reports of damage and an honest one.
func TestDamageThatMostEvaluatorsReportIsNotDelivered(t *testing.T) {
	f := newLossFixture(5)
	f.trainVersions(40, func(member, version uint32) float64 {
		if member == 1 {
			return computeHealthyLoss(member, version)
		} else if member > 3 {
			return 0
		}
		return computeLossWithDamage(10, 4)(member, version)
	})
	knownbug.ExpectFailure(t, "Where many members do not report and the others disagree, the result can be the wrong version", checkResult(f.finishRun(t), 9))
}

func checkResult(result protocol.RunResult, expectedVersion uint32) error {
	if result.Version != expectedVersion {
		return fmt.Errorf("the result is version %d, expected %d", result.Version, expectedVersion)
	}
	return nil
}

// The honest members' losses differ by chance, so the false reports complete a majority in most versions.
func TestAlmostHalfOfTheMembersCannotPauseANoisyPlateau(t *testing.T) {
	var pausedSeeds []uint64
	for seed := range uint64(60) {
		f, random, versionNoise := newLossFixture(100), rand.New(rand.NewPCG(seed, 1)), 0.0
		f.trainVersions(40, func(member, version uint32) float64 {
			if member == 1 {
				versionNoise = 0.004 * random.NormFloat64()
			}
			if member <= 49 {
				return 3 + float64(version)
			}
			return 2.5 + versionNoise + 0.015*random.NormFloat64()
		})
		if f.run.Paused {
			pausedSeeds = append(pausedSeeds, seed)
		}
	}
	var err error
	if len(pausedSeeds) > 0 {
		err = fmt.Errorf("the seeds %v paused", pausedSeeds)
	}
	knownbug.ExpectFailure(t, "Almost half of the members can pause a run whose loss no longer falls", err)
}
