package member

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
)

func TestResultIsRefusedUnlessItsRunIsFinishedOrReplaced(t *testing.T) {
	run, nextRun := protocol.RunID{1}, protocol.RunID{2}
	for name, test := range map[string]struct {
		view         protocol.View
		expectedCode protocol.Code
	}{
		"finished":                           {protocol.View{Run: run, RunState: protocol.RunFinished, Version: 3}, ""},
		"replaced":                           {protocol.View{Run: nextRun, RunState: protocol.RunRunning}, ""},
		"running":                            {protocol.View{Run: run, RunState: protocol.RunRunning, Version: 3}, protocol.CodeConflict},
		"extended":                           {protocol.View{Run: run, RunState: protocol.RunFinished, Version: 5}, protocol.CodeConflict},
		"replaced by a run of other members": {protocol.View{RunState: protocol.RunNone}, ""},
	} {
		require.Equal(t, test.expectedCode, protocol.GetCode(checkResult(run, protocol.RunResult{Version: 2, LastVersion: 3}, test.view)), name)
	}
}
