package member

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"sparsemerge/internal/platform/durable"
)

// A trainer that does not yet know whether it must request a discard blocks everything that the agent would send:
// see python/sparsemerge/agent/send_barrier.py.
const (
	// The trainer has a shared flock on this file while it blocks sending.
	barrierLockFileName = "hold.lock"
	// This file exists while the trainer scans contracts that may have been withdrawn. It outlasts the trainer.
	pendingScanFileName = "scan-pending"
	// The trainer has a shared flock on this file while it monitors the contracts that the file lists. Without that lock,
	// nobody would notice a withdrawal before the next scan.
	trainedContractsFileName = "trained-contracts.v1.npy"
	// This file exists from an update without a delta until the monitor has checked the contracts again, and while the
	// monitor has excluded text left to compare.
	checkRequestFileName = "check-required"
	// monitorTimeout is the age of that file's modification time, the monitor's heartbeat, at which a barrier begins.
	monitorTimeout = 10 * time.Second
)

// sendBarrier reads the files by which the trainer of a run blocks sending.
type sendBarrier struct {
	directory  string
	probeMutex sync.Mutex
	// isTrainerScanning is whether the last request for a task had scanningParameter.
	isTrainerScanning atomic.Bool
}

// openLockFile requests write access, without which NFS refuses every exclusive flock: see flock(2).
func openLockFile(directory, name string) (*os.File, error) {
	return os.OpenFile(filepath.Join(directory, name), os.O_RDWR, 0)
}

// probeLock returns nil if the file exists without a lock, and syscall.EWOULDBLOCK if a process has one.
func (b *sendBarrier) probeLock(name string) error {
	b.probeMutex.Lock() // Two probes would conflict with each other.
	defer b.probeMutex.Unlock()
	file, err := openLockFile(b.directory, name)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return err
	}
	return syscall.Flock(int(file.Fd()), syscall.LOCK_UN) // A forked process can share the descriptor.
}

func (b *sendBarrier) isLocked() bool {
	err := b.probeLock(barrierLockFileName)
	return err != nil && !errors.Is(err, fs.ErrNotExist)
}

// listScanMarkers returns the names of the files that show a pending scan.
func (b *sendBarrier) listScanMarkers() (names []string) {
	if err := b.probeLock(trainedContractsFileName); !errors.Is(err, syscall.EWOULDBLOCK) && !errors.Is(err, fs.ErrNotExist) {
		names = append(names, trainedContractsFileName)
	}
	if _, err := os.Stat(filepath.Join(b.directory, pendingScanFileName)); !errors.Is(err, fs.ErrNotExist) {
		names = append(names, pendingScanFileName)
	}
	return names
}

func (b *sendBarrier) isScanPending() bool {
	return len(b.listScanMarkers()) > 0
}

// isMonitorStalled is true for a paused or blocked trainer, which keeps its locks but notices no withdrawal.
func (b *sendBarrier) isMonitorStalled() bool {
	info, err := os.Stat(filepath.Join(b.directory, trainedContractsFileName))
	return err == nil && time.Since(info.ModTime()).Abs() > monitorTimeout // isScanPending covers the errors.
}

// isActive must precede a check of the restrictions, because a trainer requests a discard before it ends the barrier.
func (b *sendBarrier) isActive() bool {
	return b.isMonitorStalled() || b.isLocked() || b.isScanPending()
}

// takeCheck reports whether an update may be taken from the residual, which each check of the monitor allows once.
// A trainer without a monitor has no checks.
func (b *sendBarrier) takeCheck() (bool, error) {
	if _, err := os.Stat(filepath.Join(b.directory, trainedContractsFileName)); errors.Is(err, fs.ErrNotExist) {
		return true, nil
	}
	file, err := os.OpenFile(filepath.Join(b.directory, checkRequestFileName), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if errors.Is(err, fs.ErrExist) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	return true, file.Close()
}

// convertAbandonedScan requests a discard if another trainer continues instead of the one whose scan is pending.
// The locks do not identify the trainer, because its request can outlast them.
func (b *sendBarrier) convertAbandonedScan() error {
	if b.isTrainerScanning.Load() || !b.isScanPending() || b.isLocked() {
		return nil
	}
	for _, name := range b.listScanMarkers() { // The scan may have ended between the two checks.
		err := os.Rename(filepath.Join(b.directory, name), filepath.Join(b.directory, discardRequestFileName))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return durable.SyncDirectory(b.directory)
}
