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
	hasDeletedPayload := func(lastVersion uint32) bool {
		for version := uint32(3); version < lastVersion; version++ {
			if paths, _ := filepath.Glob(filepath.Join(f.cluster.Directory, "*", "data", "payloads", "*", "*", getUpdate(version).Update.String())); len(paths) == 0 {
				return true
			}
		}
		return false
	}
	// Each replica grants the lease by itself, and a late one also covers the rounds until then.
	for version, deadline := uint32(4), time.Now().Add(time.Minute); !hasDeletedPayload(version); version++ {
		require.True(t, time.Now().Before(deadline), "no payload without a lease was deleted")
		time.Sleep(time.Second)
		f.publishVersion(version + 1)
	}

	require.Contains(t, backup.Blobs, getUpdate(1).Update)
	content, err := source.OpenBlob(f.getContext(), getUpdate(1).Update)
	require.NoError(t, err)
	defer content.Close()
	_, err = io.Copy(io.Discard, content) // The reader verifies the digest.
	require.NoError(t, err)
}
