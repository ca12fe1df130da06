package wal

import (
	"log/slog"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/replica/consensus"
)

func TestMarkerOutlastsFailedWriteOfRecovery(t *testing.T) {
	d := newDirectories(t)
	writeEntries(t, d)
	log, _ := d.openLog(t)
	write := newWrite(4, 2, 4)
	write.Recovered = false
	require.NoError(t, log.file.Close())
	require.Error(t, log.PersistWrite(write))
	_, state := d.openLog(t)
	require.NotNil(t, state.Marker)
}

func TestDamageBeforeLastRecordIsReportedUntilTheNextWrite(t *testing.T) {
	d := newDirectories(t)
	sizes := writeEntries(t, d)
	content, err := os.ReadFile(d.getLogPath())
	require.NoError(t, err)
	content[sizes[0]+checksumSize+7] ^= 1 // the size of the second record
	require.NoError(t, os.WriteFile(d.getLogPath(), content, 0o600))
	_, state := d.openLog(t)
	require.True(t, state.IsTruncated)
	log, state := d.openLog(t)
	require.True(t, state.IsTruncated)

	require.NoError(t, log.PersistWrite(newWrite(4, 2, 2)))
	require.NoError(t, log.PersistWrite(newWrite(5, 2, 3)))
	_, state = d.openLog(t)
	require.False(t, state.IsTruncated)
	require.Equal(t, []byte{1, 4, 5}, readEntryData(t, state))

	require.NoError(t, os.Truncate(d.getLogPath(), log.size-1))
	_, state = d.openLog(t)
	require.False(t, state.IsTruncated, "an interrupted write")
	require.Equal(t, consensus.WriteID{Epoch: 7, Sequence: 4}, state.Disk.WriteID)
}

func TestReadErrorAfterFirstRecordLeavesTruncatedLog(t *testing.T) {
	d := newDirectories(t)
	sizes := writeEntries(t, d)
	openUntil := func(offset int) (*Log, State, error) {
		return openLogWithReader(1, d.data, d.runtime, slog.New(slog.DiscardHandler), func(path string) ([]byte, error) {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			return content[:offset], syscall.EIO
		})
	}
	_, _, err := openUntil(sizes[0] - 1)
	require.ErrorIs(t, err, syscall.EIO)

	log, state, err := openUntil(sizes[1]) // at a record boundary, so only the error shows the damage
	require.NoError(t, err)
	defer log.Close()
	require.True(t, state.IsTruncated)
	require.Equal(t, []byte{1, 2}, readEntryData(t, state))
	require.NoError(t, log.PersistWrite(newWrite(4, 2, 3)))
	_, state = d.openLog(t)
	require.Equal(t, []byte{1, 2, 4}, readEntryData(t, state))
}

func TestLogOfAnotherClusterIsRefused(t *testing.T) {
	d := newDirectories(t)
	claimLog := func(clusterID string) error {
		log, _ := d.openLog(t)
		return log.ClaimForCluster(clusterID, slog.New(slog.DiscardHandler))
	}
	writeEntries(t, d)
	require.NoError(t, claimLog("trial"), "a log of an earlier release")
	require.NoError(t, claimLog("trial"))
	require.ErrorContains(t, claimLog("production"), "belongs to the cluster with the id trial")
	require.NoError(t, os.Remove(d.getLogPath()))
	require.NoError(t, claimLog("production"))
}
