package coordinator

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/client/model"
	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/replica"
	"sparsemerge/internal/replica/blob"
)

// No peer need have the checkpoint, so a leader that kept it would never add another.
func TestDamagedUnproposedCheckpointIsDiscarded(t *testing.T) {
	directory := t.TempDir()
	c := &coordinator{machine: newMachine(nil)}
	var err error
	c.node, err = replica.OpenNode(replica.Config{
		ID: 1, Peers: map[uint64]string{1: "127.0.0.1:1"}, ClusterID: "test", DataDirectory: directory, RuntimeDirectory: t.TempDir(),
		Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	c.machine.state.Runs = []*round.Run{{Manifests: make([]digest.Digest, 2), Settings: protocol.GetDefaultRunSettings()}}
	follower := newVersionFollower(newRunMachine(c.machine, c.machine.state.Runs[0]), &commandLog{machine: c.machine, node: c.node}, nil, nil)
	built := &derivedBlobs{node: c.node}
	require.NoError(t, buildCheckpoint(t.Context(), built, &model.Model{Version: 1, Values: []float32{1}}))
	require.NoError(t, built.syncs.Wait())
	name := built.command.AddCheckpoint.Checkpoint.Digest
	follower.derivations[1].built = built
	require.NoError(t, follower.followVersions(t.Context()))
	require.NotNil(t, follower.derivations[1].built)

	require.NoError(t, os.WriteFile(filepath.Join(directory, "blobs", name.String()[:1], name.String()), []byte("damaged"), 0o600))
	_, err = c.node.GetStore().ReadBlob(name) // as a peer's fetch does
	require.ErrorIs(t, err, blob.ErrCorrupt)
	require.NoError(t, follower.followVersions(t.Context()))
	require.Nil(t, follower.derivations[1].built)
}
