package wal

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/platform/durable/durabletest"
)

func readAfterPowerLoss(t *testing.T, disk *durabletest.Disk) []byte {
	_, state := directories{data: disk.CopySyncedState(), runtime: t.TempDir()}.openLog(t)
	return readEntryData(t, state)
}

func TestEveryWriteSurvivesPowerLoss(t *testing.T) {
	disk := durabletest.NewDisk(t)
	log, _ := directories{data: disk.Directory, runtime: t.TempDir()}.openLog(t)
	for sequence := uint64(1); sequence <= 3; sequence++ {
		require.NoError(t, log.PersistWrite(newWrite(sequence, 1, sequence)))
		require.Equal(t, []byte{1, 2, 3}[:sequence], readAfterPowerLoss(t, disk))
	}
}

// A process that is killed before its fsync leaves records that its successor reads and acknowledges.
func TestOpenSyncsWhatItReads(t *testing.T) {
	source, disk := newDirectories(t), durabletest.NewDisk(t)
	writeEntries(t, source)
	require.NoError(t, os.CopyFS(disk.Directory, os.DirFS(source.data)))
	directories{data: disk.Directory, runtime: t.TempDir()}.openLog(t)
	require.Equal(t, []byte{1, 2, 3}, readAfterPowerLoss(t, disk))
}
