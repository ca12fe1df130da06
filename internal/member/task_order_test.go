package member

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
)

// A task can name the version after the held one, and a member with an empty disk starts from a keyframe that is older still.
func TestTaskOfALaggingMemberNamesNoOlderVersionThanAnEarlierTaskCould(t *testing.T) {
	a := newTestAgent(t, new(state), nil)
	require.NoError(t, os.WriteFile(a.store.getSpecificationPath(new(runState)), nil, 0o600))
	for _, test := range []struct {
		viewVersion, localVersion, expected uint32
	}{{23, 21, 0}, {24, 22, 23}, {26, 23, 23}, {27, 25, 25}} {
		view := client.View{
			View:  protocol.View{Version: test.viewVersion, Manifest: digest.Digest{1}, RoundOpen: true, RunState: protocol.RunRunning},
			Round: &protocol.Descriptor{Round: test.viewVersion + 1, Overlap: true},
		}
		view.Member.Weight, view.Member.StateMark = 1, new(protocol.StateMark)
		require.NoError(t, a.publishView(t.Context(), view, nil))
		current := &state{Run: runState{Version: &localVersion{Number: test.localVersion}}}
		a.tasks.versions.verified.Store(current.Run.Version)
		var actual uint32
		if task := a.tasks.describeTask(a.store.view.Load(), current, ModePipelined); task != nil {
			actual = task.Version
		}
		require.Equal(t, test.expected, actual, "%+v", test)
	}
}
