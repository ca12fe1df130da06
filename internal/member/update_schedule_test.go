package member

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/member/outbox"
)

// newReferenceRound returns an agent with version 4 that was saved in round 5, and the view of round 6 of the reference run.
// An upload at slowest_link_mbit takes 2.56 s. The member's last delta is from round 5, and is not in its update.
func newReferenceRound(t *testing.T, mode TrainerMode, uploadTime time.Duration) (*runAgent, *state, *timedView) {
	view := &timedView{receiveTime: time.Now(), View: client.View{
		View: protocol.View{
			Version: 5, Manifest: digest.Digest{5}, RoundOpen: true, RunState: protocol.RunRunning, RemainingSeconds: 600, SlowestLinkMbit: 5, TargetSeconds: 3, LastTargetSeconds: 4.3,
		},
		Round: &protocol.Descriptor{Round: 6, BaseVersion: 5, Overlap: true, TrainingSeconds: 5, RoundSeconds: 5, Plan: protocol.Plan{ByteLimit: 1_600_000}},
	}}
	view.Member.Weight = 1
	local := &localVersion{Number: 4, Manifest: digest.Digest{4}}
	current := &state{Run: runState{
		Version: local, Residual: new(storedResidual), Task: &issuedTask{Sequence: 2, Descriptor: protocol.Descriptor{Round: 5}, LocalVersion: 3}, AcceptedDelta: &deltaIdentity{Round: 5},
		Account: outbox.Account{AcceptedSequence: 2, SavedSequence: 1, LastUpdateRound: 5, LastSavedRound: 5},
	}}
	a := newTestAgent(t, current, nil)
	for _, path := range []string{a.store.getSpecificationPath(&current.Run), a.store.getPath(&current.Run, kindVersion, 4), a.store.getPath(&current.Run, kindVersion, 5)} {
		require.NoError(t, os.WriteFile(path, nil, 0o600))
	}
	a.tasks.versions.verified.Store(local)
	a.marks.viewedMark.Store(new(current.getMark()))
	a.store.trainer.recordRequest(true)
	a.store.trainer.beginTaskRequest(mode)
	a.planner.RecordSubmission(400 * time.Millisecond)
	a.planner.RecordUpload(view.View, uploadTime, view.Round.Plan.ByteLimit, 0)
	a.planner.SetStepSeconds(1)
	return a, current, view
}

// The round has no time for a step before the upload, or for the version that a blocking trainer needs before that.
func TestMemberOnTheSlowestLinkUploadsAtTheOpeningAndStillGetsATask(t *testing.T) {
	for _, mode := range []TrainerMode{ModePipelined, ModeBlocking} {
		a, current, view := newReferenceRound(t, mode, 3*time.Second)
		require.True(t, a.updates.isUpdateUseful(current, view), mode)
		require.LessOrEqual(t, a.planner.PlanUpload(view.View, 0), time.Duration(0))

		run := &current.Run
		require.NoError(t, run.FillOutbox(outbox.Update{Round: 6}))
		run.Version.Number, run.Version.Manifest = 5, view.Manifest
		require.NotNil(t, a.tasks.describeTask(view, current, mode), mode)
		require.True(t, a.tasks.isDeltaForNextRound(run, view, mode))
		require.InDelta(t, 3.9, a.planner.PlanNextDelta(view.View, 0).Seconds(), 1e-6)
		run.AcceptedDelta.Round = 6
		require.Nil(t, a.tasks.describeTask(view, current, mode), "a round has one delta")
	}
}

func TestTrainerOnStandbyKeepsItsChangeOnlyIfTheNextUpdateWaitsForIt(t *testing.T) {
	for uploadTime, isStandby := range map[time.Duration]bool{time.Second: true, 3 * time.Second: false} {
		a, current, view := newReferenceRound(t, ModePipelined, uploadTime)
		view.Member.IsStandby = true
		require.Equal(t, isStandby, a.tasks.describeTask(view, current, ModePipelined).IsStandby)
	}
}

func TestMemberWithAnEarlyTargetWaitsForItsDelta(t *testing.T) {
	a, _, view := newReferenceRound(t, ModePipelined, time.Second)
	view.TargetSeconds = 1.3
	require.InDelta(t, 0.5, a.planner.PlanTraining(view.View, 0).Seconds(), 1e-6)
	require.InDelta(t, 4.3+0.15-1.4, a.planner.PlanUpload(view.View, 0).Seconds(), 1e-6)
}

// A step of 15 s spans three rounds, so the delta for the task of round 5 arrives in round 8.
func TestMemberInALongStepSendsForFourRoundsAfterTheArrivalOfItsDelta(t *testing.T) {
	a, current, view := newReferenceRound(t, ModePipelined, 2*time.Second)
	run := &current.Run
	a.planner.SetStepSeconds(15)
	run.AcceptanceRound, run.Task = 8, &issuedTask{Sequence: 3, Descriptor: protocol.Descriptor{Round: 8, BaseVersion: 7}, LocalVersion: 7}
	for round, isExpected := range map[uint32]bool{9: true, 11: true, 12: true, 13: false} {
		view.Version, view.Round.Round = round-1, round
		require.Equal(t, isExpected, a.updates.isUpdateExpected(run, view), "round %d", round)
	}
}

func TestPrivateRoundGetsAnUpdateWithoutADeltaOnlyDuringAStepThatFollowsATimeout(t *testing.T) {
	for _, test := range []struct {
		epsilon             float64
		timeoutCount        int
		hasTask, isExpected bool
	}{{0, 0, false, true}, {8, 0, false, false}, {8, 0, true, false}, {8, 1, false, false}, {8, 1, true, true}} {
		view := &timedView{View: client.View{
			View:  protocol.View{Version: 5, RoundOpen: true, RunState: protocol.RunRunning},
			Round: &protocol.Descriptor{Round: 6, Overlap: true},
		}}
		view.Member.Weight, view.Member.TimeoutCount, view.Round.Privacy.Epsilon = 1, test.timeoutCount, test.epsilon
		local := &localVersion{Number: 5}
		current := &state{Run: runState{Version: local, Residual: new(storedResidual), Account: outbox.Account{AcceptedSequence: 1}}}
		if test.hasTask {
			current.Run.Task = &issuedTask{Sequence: 2}
		}
		a := newTestAgent(t, current, nil)
		a.tasks.versions.verified.Store(local)
		a.store.trainer.recordRequest(true)
		require.Equal(t, test.isExpected, a.updates.isUpdateUseful(current, view), "%+v", test)
	}
}
