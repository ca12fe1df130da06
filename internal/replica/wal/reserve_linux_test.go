package wal

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sys/unix"

	"sparsemerge/internal/operator/localcluster/clustertest"
)

func TestLogAcceptsEntriesAndSnapshotsOnAFullDisk(t *testing.T) {
	const diskSize = 32 << 20
	d := newDirectories(t)
	clustertest.SkipIfUnavailable(t, "a small file system needs root", unix.Mount("tmpfs", d.data, "tmpfs", 0, "size=32m"))
	t.Cleanup(func() { require.NoError(t, unix.Unmount(d.data, unix.MNT_DETACH)) })
	writeEntries(t, d)
	for sequence := uint64(4); sequence <= 9; sequence++ {
		log, _ := d.openLog(t)
		require.ErrorIs(t, os.WriteFile(filepath.Join(d.data, "filler"), make([]byte, diskSize), 0o600), unix.ENOSPC)
		write := newWrite(sequence, 1, sequence)
		if sequence%2 == 0 {
			write.Snapshot = &raftpb.Snapshot{Data: make([]byte, 1<<20), Metadata: &raftpb.SnapshotMetadata{Index: new(sequence - 1), Term: new(uint64(1))}}
		}
		require.NoError(t, log.PersistWrite(write))
	}
	_, state := d.openLog(t)
	require.Equal(t, []byte{8, 9}, readEntryData(t, state))
	require.False(t, state.IsTruncated)
}
