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
		heldVersion, taskRound uint32
		isExpected             bool
	}{
		"the task is ready":                     {heldVersion: 5, taskRound: 5},
		"the task was issued":                   {heldVersion: 5, taskRound: 6, isExpected: true},
		"the version is missing":                {heldVersion: 4, taskRound: 5, isExpected: true},
		"the version is missing, as in round 5": {heldVersion: 4, taskRound: 4},
	} {
		view := &timedView{View: client.View{
			View:  protocol.View{Version: 5, Manifest: digest.Digest{5}, RoundOpen: true, RunState: protocol.RunRunning},
			Round: &protocol.Descriptor{Round: 6, Overlap: true},
		}}
		view.Member.Weight = 1
		held := &heldVersion{Number: test.heldVersion, Manifest: digest.Digest{byte(test.heldVersion)}}
		task := &issuedTask{Descriptor: protocol.Descriptor{Round: test.taskRound}}
		current := &state{Run: runState{Version: held, Task: task, Residual: new(storedResidual), Account: outbox.Account{LastUpdateRound: 5}}}
		a := &agent{tensorDirectory: t.TempDir()}
		for _, path := range []string{a.getSpecificationPath(&current.Run), a.getPath(&current.Run, kindVersion, uint64(held.Number))} {
			require.NoError(t, os.WriteFile(path, nil, 0o600))
		}
		a.state.Store(current)
		a.verifiedVersion.Store(held)
		a.trainer.recordRequest(true)
		a.trainer.beginTaskRequest(ModeBlocking)
		require.Equal(t, test.isExpected, a.isUpdateUseful(current, view), name)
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
		held := &heldVersion{Number: 5}
		current := &state{Run: runState{Version: held, Residual: new(storedResidual), Account: outbox.Account{AcceptedSequence: 1}}}
		if test.hasTask {
			current.Run.Task = &issuedTask{Sequence: 2}
		}
		a := new(agent)
		a.state.Store(current)
		a.verifiedVersion.Store(held)
		a.trainer.recordRequest(true)
		require.Equal(t, test.isExpected, a.isUpdateUseful(current, view), "%+v", test)
	}
}
