package member

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"sparsemerge/internal/platform/durable"
)

// A trainer that does not yet know whether it must request a discard holds back everything that the agent would send:
// see python/sparsemerge/agent/update_hold.py.
const (
	// The trainer has a shared flock on this file during the hold.
	holdLockFileName = "hold.lock"
	// This file exists while the trainer scans contracts that may have been withdrawn. It outlasts the trainer.
	pendingScanFileName = "scan-pending"
	// The trainer has a shared flock on this file while it monitors the contracts that the file lists. Without that lock,
	// nobody would notice a withdrawal before the next scan.
	trainedContractsFileName = "trained-contracts.v1.npy"
	// monitorTimeout is the age of that file's modification time, the monitor's heartbeat, at which a hold begins.
	monitorTimeout = 10 * time.Second
	// restrictionPollInterval is how soon a hold or a restriction ends a transfer.
	restrictionPollInterval = 50 * time.Millisecond
	// holdRetryInterval is how soon a held update is tried again.
	holdRetryInterval = 250 * time.Millisecond
)

var errSendingBlocked = errors.New("a contract may have been withdrawn")

// openLockFile requests write access, without which NFS refuses every exclusive flock: see flock(2).
func openLockFile(directory, name string) (*os.File, error) {
	return os.OpenFile(filepath.Join(directory, name), os.O_RDWR, 0)
}

// probeLock returns nil if the file exists without a lock, and syscall.EWOULDBLOCK if a process has one.
func (a *agent) probeLock(name string) error {
	a.holdProbeMutex.Lock() // Two probes would conflict with each other.
	defer a.holdProbeMutex.Unlock()
	file, err := openLockFile(a.directory, name)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return err
	}
	return syscall.Flock(int(file.Fd()), syscall.LOCK_UN) // A forked process can share the descriptor.
}

func (a *agent) isHoldLocked() bool {
	err := a.probeLock(holdLockFileName)
	return err != nil && !errors.Is(err, fs.ErrNotExist)
}

// listScanMarkers returns the names of the files that show a pending scan.
func (a *agent) listScanMarkers() (names []string) {
	if err := a.probeLock(trainedContractsFileName); !errors.Is(err, syscall.EWOULDBLOCK) && !errors.Is(err, fs.ErrNotExist) {
		names = append(names, trainedContractsFileName)
	}
	if _, err := os.Stat(filepath.Join(a.directory, pendingScanFileName)); !errors.Is(err, fs.ErrNotExist) {
		names = append(names, pendingScanFileName)
	}
	return names
}

func (a *agent) isScanPending() bool {
	return len(a.listScanMarkers()) > 0
}

// isMonitorStalled is true for a paused or blocked trainer, which keeps its locks but notices no withdrawal.
func (a *agent) isMonitorStalled() bool {
	info, err := os.Stat(filepath.Join(a.directory, trainedContractsFileName))
	return err == nil && time.Since(info.ModTime()).Abs() > monitorTimeout // isScanPending covers the errors.
}

// isHeld must precede a check of the restrictions, because a trainer requests a discard before it ends the hold.
func (a *agent) isHeld() bool {
	return a.isMonitorStalled() || a.isHoldLocked() || a.isScanPending()
}

// isSendingBlocked reports whether a hold, a restriction or the policy applies to what was trained so far.
func (a *agent) isSendingBlocked() bool {
	return a.isHeld() || isOutboxWithheld(a.directory, a.state.Load()) || a.checkPolicy() != nil
}

// convertAbandonedScan requests a discard if another trainer continues instead of the one whose scan is pending.
// The locks do not identify the trainer, because its request can outlast them.
func (a *agent) convertAbandonedScan() error {
	if a.isTrainerScanning.Load() || !a.isScanPending() || a.isHoldLocked() {
		return nil
	}
	for _, name := range a.listScanMarkers() { // The scan may have ended between the two checks.
		err := os.Rename(filepath.Join(a.directory, name), filepath.Join(a.directory, discardRequestFileName))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return durable.SyncDirectory(a.directory)
}

// restrictionState changes with each new restriction, also while the discard for an earlier one is due.
type restrictionState struct {
	addedCount                          uint64
	discardCount, discardRequestTime    int64
	isLost, isDeclined, requiresPrivacy bool
}

func (a *agent) readRestrictionState() restrictionState {
	current := a.state.Load()
	history, err := checkExclusions(a.directory, current)
	result := restrictionState{
		addedCount: history.AddedCount, isLost: err != nil, requiresPrivacy: readPrivacyStatus(a.directory, current).isAlwaysRequired(),
		isDeclined: a.checkPolicy() != nil,
	}
	if info, err := os.Stat(filepath.Join(a.directory, discardRequestFileName)); err == nil {
		result.discardRequestTime = info.ModTime().UnixNano()
	} else if !errors.Is(err, fs.ErrNotExist) {
		result.isLost = true
	}
	result.discardCount = a.discardCount.Load() // A discard increments it before it deletes the request.
	return result
}

// guardTransfer returns a context that ends at a hold or a new restriction. A transfer is repeated through an outage,
// so a check at its start is not enough. Call it before that check.
func (a *agent) guardTransfer(ctx context.Context) (context.Context, context.CancelCauseFunc) {
	guarded, cancel := context.WithCancelCause(ctx)
	initial := a.readRestrictionState()
	go func() {
		for guarded.Err() == nil {
			changed := a.changes.GetChannel()
			if a.isHeld() || a.readRestrictionState() != initial {
				cancel(errSendingBlocked)
			}
			select {
			case <-changed:
			case <-time.After(restrictionPollInterval):
			case <-guarded.Done():
			}
		}
	}()
	return guarded, cancel
}
