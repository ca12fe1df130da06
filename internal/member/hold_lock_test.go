package member

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// NFS implements an exclusive flock as this byte-range lock.
func TestHoldLockPermitsAWriteLock(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, holdLockFileName), nil, 0o600))
	file, err := openLockFile(directory, holdLockFileName)
	require.NoError(t, err)
	defer func() { _ = file.Close() }()
	require.NoError(t, syscall.FcntlFlock(file.Fd(), syscall.F_SETLK, &syscall.Flock_t{Type: syscall.F_WRLCK}))
}

func TestLockAndPendingScanEachHoldTransfers(t *testing.T) {
	t.Parallel()
	a := &agent{directory: t.TempDir()}
	require.False(t, a.isHeld())
	lock, err := os.Create(filepath.Join(a.directory, holdLockFileName))
	require.NoError(t, err)
	defer func() { _ = lock.Close() }()
	require.False(t, a.isHeld())
	require.NoError(t, syscall.Flock(int(lock.Fd()), syscall.LOCK_SH))
	require.True(t, a.isHeld())
	require.NoError(t, syscall.Flock(int(lock.Fd()), syscall.LOCK_UN))
	require.False(t, a.isHeld())
	require.NoError(t, os.WriteFile(filepath.Join(a.directory, pendingScanFileName), nil, 0o600))
	require.True(t, a.isHeld())
}

func TestUnmonitoredContractsHoldTransfersUntilAnotherTrainerContinues(t *testing.T) {
	t.Parallel()
	a := &agent{directory: t.TempDir()}
	discardPath := filepath.Join(a.directory, discardRequestFileName)
	lock, err := os.Create(filepath.Join(a.directory, "trained-contracts.v1.npy"))
	require.NoError(t, err)
	defer func() { _ = lock.Close() }()
	require.NoError(t, syscall.Flock(int(lock.Fd()), syscall.LOCK_SH))
	require.False(t, a.isHeld())
	require.NoError(t, a.convertAbandonedScan())
	require.NoFileExists(t, discardPath)

	require.NoError(t, syscall.Flock(int(lock.Fd()), syscall.LOCK_UN))
	require.True(t, a.isHeld())
	require.NoError(t, os.WriteFile(filepath.Join(a.directory, pendingScanFileName), nil, 0o600))
	require.NoError(t, a.convertAbandonedScan())
	require.FileExists(t, discardPath)
	require.False(t, a.isHeld())
}

func TestMonitorWithoutHeartbeatHoldsTransfersAndCausesNoDiscard(t *testing.T) {
	t.Parallel()
	a := &agent{directory: t.TempDir()}
	lock, err := os.Create(filepath.Join(a.directory, trainedContractsFileName))
	require.NoError(t, err)
	defer func() { _ = lock.Close() }()
	require.NoError(t, syscall.Flock(int(lock.Fd()), syscall.LOCK_SH))
	for age, expected := range map[time.Duration]bool{2 * monitorTimeout: true, -time.Hour: true, 0: false} {
		require.NoError(t, os.Chtimes(lock.Name(), time.Time{}, time.Now().Add(-age)))
		require.Equal(t, expected, a.isHeld(), age)
		require.NoError(t, a.convertAbandonedScan())
		require.NoFileExists(t, filepath.Join(a.directory, discardRequestFileName))
	}
}
