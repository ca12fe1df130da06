package coordinator

import (
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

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
	name, err := c.node.GetStore().PutBlob([]byte("checkpoint"))
	require.NoError(t, err)
	isReleased := false
	c.weights.checkpoint = &localCheckpoint{release: func() { isReleased = true }}
	c.weights.checkpoint.Version, c.weights.checkpoint.Checkpoint.Digest = math.MaxUint32, name
	require.NoError(t, c.followVersions(t.Context()))
	require.NotNil(t, c.weights.checkpoint)

	require.NoError(t, os.WriteFile(filepath.Join(directory, "blobs", name.String()[:1], name.String()), []byte("damaged"), 0o600))
	_, err = c.node.GetStore().ReadBlob(name) // as a peer's fetch does
	require.ErrorIs(t, err, blob.ErrCorrupt)
	require.NoError(t, c.followVersions(t.Context()))
	require.Nil(t, c.weights.checkpoint)
	require.True(t, isReleased)
}
