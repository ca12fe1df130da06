package member

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/member/outbox"
)

func TestWaitingTrainerGetsItsTaskBeforeAnUpdateIsTaken(t *testing.T) {
	for name, test := range map[string]struct {
		localVersion, taskRound uint32
		isExpected              bool
	}{
		"the task is ready":                     {localVersion: 5, taskRound: 5},
		"the task was issued":                   {localVersion: 5, taskRound: 6, isExpected: true},
		"the version is missing":                {localVersion: 4, taskRound: 5, isExpected: true},
		"the version is missing, as in round 5": {localVersion: 4, taskRound: 4},
	} {
		view := &timedView{View: client.View{
			View:  protocol.View{Version: 5, Manifest: digest.Digest{5}, RoundOpen: true, RunState: protocol.RunRunning},
			Round: &protocol.Descriptor{Round: 6, Overlap: true},
		}}
		view.Member.Weight = 1
		local := &localVersion{Number: test.localVersion, Manifest: digest.Digest{byte(test.localVersion)}}
		task := &issuedTask{Descriptor: protocol.Descriptor{Round: test.taskRound}}
		current := &state{Run: runState{Version: local, Task: task, Residual: new(storedResidual), Account: outbox.Account{LastUpdateRound: 5}}}
		a := newTestAgent(t, current, nil)
		for _, path := range []string{a.store.getSpecificationPath(&current.Run), a.store.getPath(&current.Run, kindVersion, uint64(local.Number))} {
			require.NoError(t, os.WriteFile(path, nil, 0o600))
		}
		a.tasks.versions.verified.Store(local)
		a.store.trainer.recordRequest(true)
		a.store.trainer.beginTaskRequest(ModeBlocking)
		require.Equal(t, test.isExpected, a.updates.isUpdateUseful(current, view), name)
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
