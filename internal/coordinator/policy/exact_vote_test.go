package policy_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/coordinator/policy"
	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/testbed/knownbug"
)

// reportScores sends evaluation for each of members, and lets the leader select after each.
func (e *evaluatedRun) reportScores(evaluation protocol.Evaluation, members ...uint32) {
	evaluation.BaseLoss = 3
	for _, member := range members {
		e.state.ApplyCommand(&round.Command{Evaluate: &round.Evaluate{Member: member, Evaluation: evaluation}})
		e.recordSelection()
	}
}

var sevenMembers = []uint32{1, 2, 3, 4, 5, 6, 7}

// nominateFirstVersion returns a run of 7 members, in which the previews of the first 4 have nominated version 1.
func nominateFirstVersion(t *testing.T) *evaluatedRun {
	e := newEvaluatedRun(t, 7)
	e.reportScores(protocol.Evaluation{Loss: 3}, sevenMembers...)
	e.publishVersion(false)
	e.reportScores(protocol.Evaluation{Version: 1, Loss: 2, IsPreview: true}, 1, 2, 3, 4)
	return e
}

func TestActiveRunDoesNotDeliverANominee(t *testing.T) {
	e := nominateFirstVersion(t)
	require.Equal(t, protocol.RunResult{LastVersion: 1, IsUndecided: true, UnconfirmedVersion: 1, IsLastUnconfirmed: true}, e.run.GetResult())
	e.reportScores(protocol.Evaluation{Version: 1, Loss: 2}, 1, 2, 3, 4)
	require.Equal(t, protocol.RunResult{Version: 1, LastVersion: 1}, e.run.GetResult())
}

func TestLastVersionWithTheWeightsOfTheNomineeNeedsAVote(t *testing.T) {
	e := nominateFirstVersion(t)
	e.stopRun()
	e.reportScores(protocol.Evaluation{Version: 1, Loss: 2, Degradation: 1.5}, sevenMembers...)
	e.requireResult(0, false)
}

func TestRejectionOfTheLastVersionDoesNotConfirmTheNominee(t *testing.T) {
	for degradation, expectedVersion := range map[float64]uint32{0: 1, 1.5: 0} {
		e := nominateFirstVersion(t)
		e.publishVersion(false)
		e.stopRun()
		e.reportScores(protocol.Evaluation{Version: 2, Loss: 4}, sevenMembers...)
		e.reportScores(protocol.Evaluation{Version: 1, Loss: 2, Degradation: degradation}, 1, 2, 3)
		require.True(t, e.run.IsResultPending())
		e.reportScores(protocol.Evaluation{Version: 1, Loss: 2, Degradation: degradation}, 7)
		e.requireResult(expectedVersion, false)
	}
}

func TestVotersThatSkippedTheBestVersionNeitherNominateNorAcceptAnother(t *testing.T) {
	e := nominateFirstVersion(t)
	e.publishVersion(false)
	e.reportScores(protocol.Evaluation{Version: 2, Loss: 1, IsPreview: true}, 1)
	e.reportScores(protocol.Evaluation{Version: 2, Loss: 2.9, IsPreview: true}, sevenMembers...)
	e.stopRun()
	e.reportScores(protocol.Evaluation{Version: 2, Loss: 1}, 1)
	e.reportScores(protocol.Evaluation{Version: 2, Loss: 2.9}, sevenMembers...)
	require.True(t, e.run.IsResultPending())
	e.reportScores(protocol.Evaluation{Version: 1, Loss: 2}, sevenMembers...)
	e.requireResult(1, false)
}

func TestOnlyTheExactNomineeIsComparedWithTheLastVersion(t *testing.T) {
	for _, test := range []struct {
		nomineeLoss, lastLoss float64
		expectedVersion       uint32
	}{{2, 1.9, 2}, {2.015, 2.02, 2}, {1.9, 1.95, 1}} {
		e := nominateFirstVersion(t)
		e.publishVersion(false)
		e.stopRun()
		e.reportScores(protocol.Evaluation{Version: 2, Loss: test.lastLoss, IsPreview: true}, sevenMembers...)
		e.reportScores(protocol.Evaluation{Version: 2, Loss: test.lastLoss}, sevenMembers...)
		e.reportScores(protocol.Evaluation{Version: 1, Loss: test.nomineeLoss}, 1, 2, 3)
		require.True(t, e.run.IsResultPending())
		e.reportScores(protocol.Evaluation{Version: 1, Loss: test.nomineeLoss}, 4)
		e.requireResult(test.expectedVersion, false)
	}
}

func TestConfirmedVersionBeatsANomineeWithABetterPreview(t *testing.T) {
	for _, lastLoss := range []float64{2.1, 2.5} {
		e := nominateFirstVersion(t)
		e.reportScores(protocol.Evaluation{Version: 1, Loss: 2}, 1, 2, 3, 4)
		e.publishVersion(false)
		e.reportScores(protocol.Evaluation{Version: 2, Loss: 1.9, IsPreview: true}, sevenMembers...)
		e.publishVersion(false)
		e.stopRun()
		e.reportScores(protocol.Evaluation{Version: 3, Loss: lastLoss}, sevenMembers...)
		e.reportScores(protocol.Evaluation{Version: 2, Loss: 2.2}, 7, 6, 5, 4, 3, 2, 1)
		e.requireResult(1, false)
	}
}

func TestRefutationOutlastsAnExtensionAndADelayedNomination(t *testing.T) {
	e := nominateFirstVersion(t)
	delayed := policy.PlanSelection(e.run)
	e.run.Settings.Rounds = 2
	e.publishVersion(false)
	e.reportScores(protocol.Evaluation{Version: 2, Loss: 4}, sevenMembers...)
	e.reportScores(protocol.Evaluation{Version: 1, Loss: 2, Degradation: 1.5}, 4, 5, 6, 7)
	update := protocol.RunUpdate{Previous: e.run.Settings, Settings: e.run.Settings}
	update.Settings.Rounds = 10
	require.Nil(t, e.state.ApplyCommand(&round.Command{UpdateRun: &round.UpdateRun{Update: update}}).Refusal)
	e.state.ApplyCommand(&round.Command{RecordSelection: delayed})
	require.Equal(t, protocol.RunResult{LastVersion: 2, IsLastUnconfirmed: true}, e.run.GetResult())
	require.Zero(t, e.run.Evaluation.Selection.BestVersion)
}

func TestReinvitedAndReinstatedMembersRemainVotersOfAFinishedRun(t *testing.T) {
	e := nominateFirstVersion(t)
	e.stopRun()
	for _, name := range []string{"4", "5"} {
		e.state.ApplyCommand(&round.Command{Invite: &round.Invite{Invitations: []protocol.InvitationRequest{{Name: name, Reinvite: true}}}})
	}
	for _, action := range []protocol.MemberAction{protocol.ActionSuspend, protocol.ActionReinstate} {
		for _, name := range []string{"6", "7"} {
			e.state.ApplyCommand(&round.Command{ChangeMember: &round.ChangeMember{Name: name, Action: action}})
		}
	}
	e.reportScores(protocol.Evaluation{Version: 1, Loss: 2}, 1, 2, 3)
	require.True(t, e.run.IsResultPending())
	e.reportScores(protocol.Evaluation{Loss: 3}, 7)
	e.reportScores(protocol.Evaluation{Version: 1, Loss: 2}, 7)
	e.requireResult(1, false)
}

func TestDecisionIsDroppedIfAVoterIsSuspendedAfterItsPlanning(t *testing.T) {
	e := nominateFirstVersion(t)
	e.stopRun()
	e.reportScores(protocol.Evaluation{Version: 1, Loss: 2}, 1, 2, 3)
	e.reportLoss(4, 1, 2, 3)
	decision := policy.PlanSelection(e.run)
	require.True(t, decision.IsDecided)
	e.state.ApplyCommand(&round.Command{ChangeMember: &round.ChangeMember{Name: "4", Action: protocol.ActionSuspend}})
	e.state.ApplyCommand(&round.Command{RecordSelection: decision})
	require.True(t, e.run.IsResultPending())
}

func TestReportsRenewOnlyWhatRemainsOfTheWait(t *testing.T) {
	e := nominateFirstVersion(t)
	e.stopRun()
	for index, wait := range []round.VoteWait{{Elapsed: time.Minute}, {Elapsed: time.Hour, IsExpired: true}} {
		command := policy.PlanSelection(e.run)
		command.Wait, command.IsUndecided = wait, true
		e.state.ApplyCommand(&round.Command{RecordSelection: command})
		e.reportScores(protocol.Evaluation{Version: 1, Loss: 2}, uint32(index+1))
		require.Equal(t, !wait.IsExpired, e.run.IsResultPending())
		require.Equal(t, wait.Elapsed, e.run.Evaluation.FinalVote.Wait.Elapsed)
	}
}

func TestEvaluationsThatOutlastTheOpenVersionsSelectTheBestAndPause(t *testing.T) {
	const interval = 18
	e := newEvaluatedRun(t, 7)
	for index, loss := range []float64{3, 2, 2.5, 2.5, 2.5} {
		require.False(t, e.run.Paused)
		for range interval {
			e.publishVersion(false)
		}
		e.reportScores(protocol.Evaluation{Version: uint32(index * interval), Loss: loss}, sevenMembers...)
	}
	require.True(t, e.run.Paused)
	require.EqualValues(t, interval, e.run.GetResult().Version)
}

// The members are too slow to evaluate a version during the run. At its end they evaluate each version that they are asked for.
func TestShortRunWhoseLastVersionIsRejectedDeliversAnEarlierOne(t *testing.T) {
	const lastVersion = 10
	e := newEvaluatedRun(t, 7)
	e.reportScores(protocol.Evaluation{Loss: 3}, sevenMembers...)
	for range lastVersion {
		e.publishVersion(false)
	}
	e.stopRun()
	e.reportScores(protocol.Evaluation{Version: lastVersion, Loss: 4}, sevenMembers...)
	for range lastVersion {
		for _, member := range sevenMembers {
			if version, isMissing := e.run.FindCandidate(member); isMissing {
				e.reportScores(protocol.Evaluation{Version: version, Loss: 3 - float64(version)/10}, member)
			}
		}
	}
	require.False(t, e.run.IsResultPending())
	require.Less(t, e.run.GetResult().Version, uint32(lastVersion))
	var err error
	if e.run.GetResult().Version == 0 {
		err = errors.New("the result is the start, although versions 1 to 9 are better")
	}
	knownbug.ExpectFailure(t, "A run that lasts under 20 evaluations of most members can deliver its start", err)
}
