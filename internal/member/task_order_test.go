package member

import (
	"log/slog"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
)

// A task can name the version after the held one, and a member with an empty disk starts from a keyframe that is older still.
func TestTaskOfALaggingMemberNamesNoOlderVersionThanAnEarlierTaskCould(t *testing.T) {
	a := &agent{tensorDirectory: t.TempDir(), cluster: client.NewClient(client.Config{}), logger: slog.New(slog.DiscardHandler)}
	a.state.Store(new(state))
	require.NoError(t, os.WriteFile(a.getSpecificationPath(new(runState)), nil, 0o600))
	for _, test := range []struct {
		viewVersion, heldVersion, expected uint32
	}{{23, 21, 0}, {24, 22, 23}, {26, 23, 23}, {27, 25, 25}} {
		view := client.View{
			View:  protocol.View{Version: test.viewVersion, Manifest: digest.Digest{1}, RoundOpen: true, RunState: protocol.RunRunning},
			Round: &protocol.Descriptor{Round: test.viewVersion + 1, Overlap: true},
		}
		view.Member.Weight = 1
		require.NoError(t, a.publishView(view, nil))
		current := &state{Run: runState{Version: &heldVersion{Number: test.heldVersion}}}
		a.verifiedVersion.Store(current.Run.Version)
		var actual uint32
		if task := a.describeTask(a.view.Load(), current, ModePipelined); task != nil {
			actual = task.Version
		}
		require.Equal(t, test.expected, actual, "%+v", test)
	}
}
