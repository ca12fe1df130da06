package coordinator_test

import (
	"io"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
)

func TestBackupOutlastsTheRetentionOfItsPayloads(t *testing.T) {
	t.Parallel()
	f := startRun(t, 1, func(settings *protocol.RunSettings) { settings.Rounds, settings.PayloadRetention = 10_000, 1 })
	f.publishVersion(1)
	lease, err := f.cluster.Operator.Client.LeaseBlobs(t.Context())
	require.NoError(t, err)
	defer lease.EndLease()
	backup, source, err := lease.OpenBackup(f.getContext())
	require.NoError(t, err)
	for version := uint32(2); version <= 4; version++ {
		f.publishVersion(version)
	}
	getUpdate := func(version uint32) protocol.SavedUpdate {
		manifest, _, err := f.cluster.Operator.Client.GetManifest(f.getContext(), f.run, version)
		require.NoError(t, err)
		return manifest.Updates[0]
	}
	unleased := getUpdate(3).Update.String()
	require.Eventually(t, func() bool {
		paths, _ := filepath.Glob(filepath.Join(f.cluster.Directory, "*", "data", "payloads", "*", "*", unleased))
		return len(paths) == 0
	}, time.Minute, 100*time.Millisecond)

	require.Contains(t, backup.Blobs, getUpdate(1).Update)
	content, err := source.OpenBlob(f.getContext(), getUpdate(1).Update)
	require.NoError(t, err)
	defer content.Close()
	_, err = io.Copy(io.Discard, content) // The reader verifies the digest.
	require.NoError(t, err)
}
