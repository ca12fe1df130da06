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
func TestBarrierLockPermitsAWriteLock(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, barrierLockFileName), nil, 0o600))
	file, err := openLockFile(directory, barrierLockFileName)
	require.NoError(t, err)
	defer func() { _ = file.Close() }()
	require.NoError(t, syscall.FcntlFlock(file.Fd(), syscall.F_SETLK, &syscall.Flock_t{Type: syscall.F_WRLCK}))
}

func TestLockAndPendingScanEachBlockTransfers(t *testing.T) {
	t.Parallel()
	barrier := &sendBarrier{directory: t.TempDir()}
	require.False(t, barrier.isActive())
	lock, err := os.Create(filepath.Join(barrier.directory, barrierLockFileName))
	require.NoError(t, err)
	defer func() { _ = lock.Close() }()
	require.False(t, barrier.isActive())
	require.NoError(t, syscall.Flock(int(lock.Fd()), syscall.LOCK_SH))
	require.True(t, barrier.isActive())
	require.NoError(t, syscall.Flock(int(lock.Fd()), syscall.LOCK_UN))
	require.False(t, barrier.isActive())
	require.NoError(t, os.WriteFile(filepath.Join(barrier.directory, pendingScanFileName), nil, 0o600))
	require.True(t, barrier.isActive())
}

func TestUnmonitoredContractsBlockTransfersUntilAnotherTrainerContinues(t *testing.T) {
	t.Parallel()
	barrier := &sendBarrier{directory: t.TempDir()}
	discardPath := filepath.Join(barrier.directory, discardRequestFileName)
	lock, err := os.Create(filepath.Join(barrier.directory, "trained-contracts.v1.npy"))
	require.NoError(t, err)
	defer func() { _ = lock.Close() }()
	require.NoError(t, syscall.Flock(int(lock.Fd()), syscall.LOCK_SH))
	require.False(t, barrier.isActive())
	require.NoError(t, barrier.convertAbandonedScan())
	require.NoFileExists(t, discardPath)

	require.NoError(t, syscall.Flock(int(lock.Fd()), syscall.LOCK_UN))
	require.True(t, barrier.isActive())
	require.NoError(t, os.WriteFile(filepath.Join(barrier.directory, pendingScanFileName), nil, 0o600))
	require.NoError(t, barrier.convertAbandonedScan())
	require.FileExists(t, discardPath)
	require.False(t, barrier.isActive())
}

func TestMonitorWithoutHeartbeatBlocksTransfersAndCausesNoDiscard(t *testing.T) {
	t.Parallel()
	barrier := &sendBarrier{directory: t.TempDir()}
	lock, err := os.Create(filepath.Join(barrier.directory, trainedContractsFileName))
	require.NoError(t, err)
	defer func() { _ = lock.Close() }()
	require.NoError(t, syscall.Flock(int(lock.Fd()), syscall.LOCK_SH))
	for age, expected := range map[time.Duration]bool{2 * monitorTimeout: true, -time.Hour: true, 0: false} {
		require.NoError(t, os.Chtimes(lock.Name(), time.Time{}, time.Now().Add(-age)))
		require.Equal(t, expected, barrier.isActive(), age)
		require.NoError(t, barrier.convertAbandonedScan())
		require.NoFileExists(t, filepath.Join(barrier.directory, discardRequestFileName))
	}
}
