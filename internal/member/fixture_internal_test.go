package member

import (
	"cmp"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/client"
)

// newTestAgent returns the idle agent of a directory without a database. cluster may be nil.
func newTestAgent(t testing.TB, current *state, cluster *client.Client) *runAgent {
	store := newStateStore(t.TempDir(), current)
	shared := &agent{config: new(liveConfig), store: store, marks: &markTracker{store: store}}
	require.NoError(t, Config{FormatVersion: formatVersion, Coordinators: []string{"coordinator"}}.saveConfig(store.directory))
	loaded, err := LoadConfig(store.directory)
	require.NoError(t, err)
	shared.config.Store(&loaded)
	shared.marks.viewedMark.Store(new(current.getMark()))
	run := newRunStore(store, "")
	require.NoError(t, run.cleanDirectory())
	run.logger = slog.New(slog.DiscardHandler)
	return shared.newRunAgent(run, newRetryLoops(run), cmp.Or(cluster, client.NewClient(client.Config{})))
}
