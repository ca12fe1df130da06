package policy_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/coordinator/policy"
	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
)

// evaluatedRun drives a run through the commands of a cluster. Members are numbered from 1, and the base loss is 3.
type evaluatedRun struct {
	t     *testing.T
	state *round.State
	run   *round.Run
}

func newEvaluatedRun(t *testing.T, memberCount uint32) *evaluatedRun {
	state := round.NewState()
	for id := uint32(1); id <= memberCount; id++ {
		state.Members = append(state.Members, &round.Member{ID: id, Name: fmt.Sprint(id), State: protocol.MemberActive})
	}
	settings := protocol.GetDefaultRunSettings()
	settings.Rounds, settings.DurationSeconds = 1e6, 0
	state.ApplyCommand(&round.Command{CreateRun: &round.CreateRun{Request: protocol.RunRequest{Settings: settings}}})
	e := &evaluatedRun{t: t, state: state}
	state, err := round.ParseState(e.encodeSnapshot()) // It indexes the members by name.
	require.NoError(t, err)
	return &evaluatedRun{t: t, state: state, run: state.GetCurrentRun("")}
}

func (e *evaluatedRun) encodeSnapshot() []byte {
	snapshot, err := e.state.EncodeSnapshot()
	require.NoError(e.t, err)
	return snapshot
}

func (e *evaluatedRun) recordSelection() {
	e.state.ApplyCommand(&round.Command{RecordSelection: policy.PlanSelection(e.run)})
}

// publishVersion completes a round that saves every member in contact, or none if isEmpty.
func (e *evaluatedRun) publishVersion(isEmpty bool) {
	command := &round.Publish{Round: e.run.GetVersion() + 1}
	e.run.Round = &round.Round{Descriptor: protocol.Descriptor{Round: command.Round}, Roster: map[uint32]uint32{}, Saved: map[uint32]round.SavedUpdate{}, Closed: true}
	for _, member := range e.state.Members {
		if participant := e.run.Participants[member.ID]; e.run.AdmitsMember(member) {
			if e.run.Round.Roster[member.ID] = 1; !isEmpty && !participant.IsAbsent {
				e.run.Round.Saved[member.ID], command.Delta.Digest = round.SavedUpdate{}, digest.Digest{1}
				participant.SavedCount, participant.LastSavedRound = participant.SavedCount+1, command.Round
				e.run.Participants[member.ID] = participant
			}
		}
	}
	command.Publication.SavedCount = len(e.run.Round.Saved)
	e.state.ApplyCommand(&round.Command{Publish: command})
	e.state.ApplyCommand(&round.Command{AddCheckpoint: &round.AddCheckpoint{Version: command.Round}})
}

func (e *evaluatedRun) reportLoss(member, version uint32, loss, baseLoss float64) (isStored bool) {
	command := &round.Command{Evaluate: &round.Evaluate{Member: member, Evaluation: protocol.Evaluation{Version: version, Loss: loss, BaseLoss: baseLoss}}}
	_, isStored = e.state.PreviewCommand(command)
	e.state.ApplyCommand(command)
	return isStored
}

// trainVersions publishes versions up to lastVersion. Each member reports each of them, unless getLoss returns 0.
func (e *evaluatedRun) trainVersions(lastVersion uint32, getLoss func(member, version uint32) float64) {
	for version := e.run.GetVersion(); ; version++ {
		for _, member := range e.state.Members {
			if loss := getLoss(member.ID, version); loss > 0 {
				e.reportLoss(member.ID, version, loss, 3)
			}
		}
		if e.recordSelection(); version == lastVersion {
			return
		}
		e.publishVersion(false)
	}
}

func (e *evaluatedRun) markAbsent(members ...uint32) {
	e.state.ApplyCommand(&round.Command{RecordContacts: &round.RecordContacts{Absent: members}})
}

func (e *evaluatedRun) stopRun() {
	e.state.ApplyCommand(&round.Command{ControlRun: &round.ControlRun{Action: protocol.ActionStop}})
	e.recordSelection()
}

func (e *evaluatedRun) recordTimeout() {
	command := policy.PlanSelection(e.run)
	command.IsUndecided = !command.IsDecided
	e.state.ApplyCommand(&round.Command{RecordSelection: command})
}

// requireResult ends the run. Its result must outlast the creation of the next run, and be downloadable.
func (e *evaluatedRun) requireResult(expectedVersion uint32, isUndecided bool) {
	e.t.Helper()
	e.stopRun()
	require.Equal(e.t, isUndecided, e.run.IsResultPending())
	e.recordTimeout()
	require.Nil(e.t, e.state.ApplyCommand(&round.Command{CreateRun: &round.CreateRun{Request: protocol.RunRequest{Run: protocol.RunID{1}}}}).Refusal)
	result := e.run.GetResult()
	require.Equal(e.t, expectedVersion, result.Version)
	require.Equal(e.t, isUndecided, result.IsUndecided)
	_, err := e.run.PlanDownload(result.Version, nil)
	require.NoError(e.t, err)
}

func computeHealthyLoss(_, version uint32) float64 { return 3 - float64(version)/1000 }

func TestMissingReportsLeaveTheResultUndecidedAtTheBestVersion(t *testing.T) {
	for _, test := range []struct{ evaluatorCount, lastReportedVersion, expected uint32 }{{5, 99, 99}, {5, 5, 5}, {2, 100, 0}, {0, 100, 0}} {
		e := newEvaluatedRun(t, 5)
		e.trainVersions(100, func(member, version uint32) float64 {
			if member > test.evaluatorCount || version > test.lastReportedVersion {
				return 0
			}
			return computeHealthyLoss(member, version)
		})
		e.requireResult(test.expected, true)
	}
}

func TestEmptyRoundsNeedNoEvaluation(t *testing.T) {
	for _, trainedCount := range []uint32{0, 5} {
		e := newEvaluatedRun(t, 3)
		if trainedCount > 0 {
			e.trainVersions(trainedCount, computeHealthyLoss)
		}
		e.publishVersion(true)
		e.requireResult(trainedCount+1, false)
	}
}

func TestLateReportsDecideAnUndecidedResultButChangeNoOther(t *testing.T) {
	e := newEvaluatedRun(t, 3)
	e.trainVersions(4, computeHealthyLoss)
	e.publishVersion(false)
	e.stopRun()
	e.recordTimeout()
	require.False(t, e.run.IsResultPending())
	e.reportLoss(1, 5, 9, 3)
	require.True(t, e.run.IsResultPending(), "the other trainers may have been restarted too")
	e.recordTimeout()
	e.reportLoss(1, 5, 9, 3.5)
	require.False(t, e.run.IsResultPending(), "one member must not delay the next run repeatedly")
	e.reportLoss(2, 5, 9, 3)
	e.reportLoss(3, 5, 9, 3)
	e.recordSelection()
	for member := uint32(1); member <= 3; member++ {
		e.reportLoss(member, 0, 4, 4)
		e.reportLoss(member, 5, 1, 4)
	}
	e.requireResult(4, false)
}

func TestNewSampleMovesTheWholeCurve(t *testing.T) {
	e := newEvaluatedRun(t, 1)
	e.trainVersions(40, computeHealthyLoss)
	e.publishVersion(false)
	e.reportLoss(1, 41, 3.75, 4)
	points := e.run.ListLossPoints()
	require.Equal(t, []float64{4, 3.75}, []float64{points[0].Loss, points[len(points)-1].Loss})
}

func TestLossesOnDifferentSamplesAreNeverCompared(t *testing.T) {
	for lastLoss, expected := range map[float64]uint32{3.7: 41, 3.9: 40} {
		e := newEvaluatedRun(t, 1)
		e.trainVersions(40, computeHealthyLoss)
		e.publishVersion(false)
		e.reportLoss(1, 41, lastLoss, 4)
		for _, earlier := range []protocol.Evaluation{{Version: 40, Loss: 3.8}, {Version: 0, Loss: 4}} {
			version, isMissing := e.run.FindCandidate(1)
			require.True(t, isMissing)
			require.Equal(t, earlier.Version, version)
			_, err := e.run.PlanDownload(version, nil)
			require.NoError(t, err)
			require.True(t, e.reportLoss(1, version, earlier.Loss, 4))
		}
		e.requireResult(expected, false)
	}
}

func TestReportsOfOneMemberAreBounded(t *testing.T) {
	e, storedCount := newEvaluatedRun(t, 1), 0
	for index := range 100 {
		if e.reportLoss(1, 0, 3, float64(1+index%2)) {
			storedCount++
		}
	}
	require.Equal(t, 8, storedCount)
	e.publishVersion(false)
	e.trainVersions(600, computeHealthyLoss)
	require.LessOrEqual(t, len(e.run.Evaluation.Reports[1].Scores), 19)
	require.False(t, e.reportLoss(1, 500, 3, 3))
	require.Len(t, e.run.Evaluation.Curve, 500)
}

func TestAbsentMembersKeepTheirVotes(t *testing.T) {
	for _, isAway := range []bool{false, true} {
		e := newEvaluatedRun(t, 8)
		e.trainVersions(2, computeHealthyLoss)
		for member := uint32(5); member <= 8; member++ {
			if e.markAbsent(member); isAway {
				e.state.ApplyCommand(&round.Command{Withdraw: &round.Withdraw{Member: member, IsDecline: true, IsAway: true}})
			}
		}
		e.trainVersions(40, func(member, version uint32) float64 {
			if member > 4 {
				return 0
			}
			return computeHealthyLoss(member, version)
		})
		e.requireResult(2, true)
	}
}

func TestVotersOfAnOpenExperimentAreTheMembersThatOptIn(t *testing.T) {
	for name, c := range map[string]struct {
		experiment      string
		members         round.MemberSet
		optedInCount    uint32
		expectedVersion uint32
	}{
		"open experiment":          {experiment: "x", optedInCount: 2, expectedVersion: 10},
		"later voters fall silent": {experiment: "x", optedInCount: 4},
		"experiment with members":  {experiment: "x", members: round.NewMemberSet([]uint32{1, 2, 3, 4, 5}), optedInCount: 2},
		"production":               {optedInCount: 2},
	} {
		t.Run(name, func(t *testing.T) {
			e := newEvaluatedRun(t, 5)
			e.run.Experiment, e.run.Members = c.experiment, c.members
			e.markAbsent(3, 4, 5)
			for member := uint32(3); member <= 5; member++ { // As after an earlier experiment with this name.
				e.state.ApplyCommand(&round.Command{Withdraw: &round.Withdraw{Member: member, IsDecline: true, IsAway: true}})
			}
			e.trainVersions(10, func(member, version uint32) float64 {
				if member <= 2 || (member <= c.optedInCount && version == 3) {
					return computeHealthyLoss(member, version)
				}
				return 0
			})
			e.stopRun()
			e.recordTimeout()
			result := e.run.GetResult()
			require.Equal(t, c.expectedVersion == 0, result.IsUndecided)
			if !result.IsUndecided {
				require.Equal(t, c.expectedVersion, result.Version)
			}
		})
	}
}

func TestOutageGivesAMinorityNoMajority(t *testing.T) {
	e := newEvaluatedRun(t, 5)
	e.trainVersions(2, computeHealthyLoss)
	e.publishVersion(false)
	e.markAbsent(3, 4, 5)
	for range 40 {
		e.publishVersion(true)
		e.reportLoss(1, e.run.GetVersion(), 9, 3)
		e.reportLoss(2, e.run.GetVersion(), 9, 3)
		e.recordSelection()
	}
	require.False(t, e.run.Paused)
	e.requireResult(2, true)
}

func TestMembersThatHaveLeftTheRunHaveNoVote(t *testing.T) {
	for name, removeMember := range map[string]func(e *evaluatedRun, member uint32){
		"withdrawn": func(e *evaluatedRun, member uint32) {
			e.state.ApplyCommand(&round.Command{Withdraw: &round.Withdraw{Member: member}})
		},
		"suspended": func(e *evaluatedRun, member uint32) {
			e.state.ApplyCommand(&round.Command{ChangeMember: &round.ChangeMember{Name: fmt.Sprint(member), Action: protocol.ActionSuspend}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			e := newEvaluatedRun(t, 5)
			for _, member := range []uint32{3, 4, 5} {
				removeMember(e, member)
			}
			e.trainVersions(10, func(member, version uint32) float64 {
				if member > 2 {
					return 3 + float64(version)
				}
				return computeHealthyLoss(member, version)
			})
			require.False(t, e.run.Paused)
			e.requireResult(10, false)
		})
	}
}

func TestLateReportsOfSomeVersionsPauseTheRunAndSelectTheResult(t *testing.T) {
	const delay = 5
	e := newEvaluatedRun(t, 8)
	for range delay {
		e.publishVersion(false)
	}
	for version := uint32(0); !e.run.Paused; version++ {
		require.LessOrEqual(t, version, uint32(224))
		for member := uint32(1); member <= 8; member++ {
			if loss := computeHealthyLoss(member, version); member <= 2 || version <= 200 && version%8 == 0 {
				e.reportLoss(member, version, loss, 3)
			} else if version%8 == 0 {
				e.reportLoss(member, version, 3, 3)
			}
		}
		e.recordSelection()
		e.publishVersion(false)
	}
	require.Equal(t, &protocol.LossRegression{Version: 224, ReferenceVersion: 200, Increase: 3 - computeHealthyLoss(0, 200), CausedPause: true},
		e.state.GetStatus(e.state.GetCurrentRun(""), func(*round.Run) time.Duration { return 0 }).Runs[0].LossRegression)
	for member := uint32(3); member <= 8; member++ {
		e.reportLoss(member, e.run.GetVersion(), 3, 3)
	}
	e.requireResult(200, false)
}

// The noise is that of the run with 400 members.
func TestPlateauOfThousandsOfVersionsDoesNotPause(t *testing.T) {
	e, random, versionNoise := newEvaluatedRun(t, 20), rand.New(rand.NewPCG(1, 2)), 0.0
	e.trainVersions(3000, func(member, _ uint32) float64 {
		if member == 1 {
			versionNoise = 0.003 * random.NormFloat64()
		}
		return 2.5 + versionNoise + 0.013*random.NormFloat64()
	})
	require.False(t, e.run.Paused)
}

func TestRestoreKeepsARecordedResultAndComputesNoOther(t *testing.T) {
	for _, isRecorded := range []bool{true, false} {
		e := newEvaluatedRun(t, 3)
		e.trainVersions(2, computeHealthyLoss)
		e.publishVersion(false)
		e.stopRun()
		e.reportLoss(1, 3, 2, 3)
		if e.reportLoss(2, 3, 2, 3); isRecorded {
			e.recordSelection()
		}
		restored := round.NewState()
		require.Nil(t, restored.ApplyCommand(&round.Command{Restore: &round.Restore{State: e.encodeSnapshot()}}).Refusal)
		e.state, e.run = restored, restored.GetCurrentRun("")
		e.recordSelection()
		require.Equal(t, !isRecorded, e.run.GetResult().IsUndecided)
		require.Equal(t, map[bool]uint32{true: 3, false: 2}[isRecorded], e.run.GetResult().Version)
	}
}

// A member asks for its candidates once, after its report on the last version, and then waits for the result.
func TestReferenceOfTheResultStaysAfterAVoterHasAskedForIt(t *testing.T) {
	e := newEvaluatedRun(t, 1)
	e.reportLoss(1, 0, 3, 3)
	for index, loss := range []float64{2.8, 2.801} {
		e.publishVersion(false)
		evaluation := protocol.Evaluation{Version: uint32(index + 1), Loss: loss, BaseLoss: 3, IsPreview: true}
		e.state.ApplyCommand(&round.Command{Evaluate: &round.Evaluate{Member: 1, Evaluation: evaluation}})
		e.recordSelection()
	}
	e.publishVersion(false)
	e.stopRun()
	e.reportLoss(1, 3, 2.803, 3)
	e.recordSelection()
	candidate, isMissing := e.run.FindCandidate(1)
	require.True(t, isMissing)
	require.EqualValues(t, 1, candidate)
	e.reportLoss(1, candidate, 2.802, 3) // The exact version is slightly worse than the next preview.
	e.recordSelection()
	e.requireResult(3, false)
}
