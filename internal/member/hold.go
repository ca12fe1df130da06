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
	// restrictionPollInterval is how soon a hold or a restriction ends a transfer.
	restrictionPollInterval = 50 * time.Millisecond
	// holdRetryInterval is how soon a held update is tried again.
	holdRetryInterval = 250 * time.Millisecond
)

var errSendingBlocked = errors.New("a contract may have been withdrawn")

// openHoldLock requests write access, without which NFS refuses every exclusive flock: see flock(2).
func openHoldLock(directory string) (*os.File, error) {
	return os.OpenFile(filepath.Join(directory, holdLockFileName), os.O_RDWR, 0)
}

func (a *agent) isHoldLocked() bool {
	a.holdProbeMutex.Lock() // Two probes would conflict with each other.
	defer a.holdProbeMutex.Unlock()
	file, err := openHoldLock(a.directory)
	if err != nil {
		return !errors.Is(err, fs.ErrNotExist)
	}
	defer func() { _ = file.Close() }()
	return syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) != nil
}

func (a *agent) isScanPending() bool {
	_, err := os.Stat(filepath.Join(a.directory, pendingScanFileName))
	return !errors.Is(err, fs.ErrNotExist)
}

// isHeld must precede a check of the restrictions, because a trainer requests a discard before it ends the hold.
func (a *agent) isHeld() bool {
	return a.isHoldLocked() || a.isScanPending()
}

// isSendingBlocked reports whether a hold or a restriction applies to what was trained so far.
func (a *agent) isSendingBlocked() bool {
	return a.isHeld() || isOutboxWithheld(a.directory, a.state.Load())
}

// convertAbandonedScan requests a discard if another trainer continues after one that did not finish its scan.
func (a *agent) convertAbandonedScan() error {
	if !a.isScanPending() || a.isHoldLocked() {
		return nil
	}
	err := os.Rename(filepath.Join(a.directory, pendingScanFileName), filepath.Join(a.directory, discardRequestFileName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return durable.SyncDirectory(a.directory)
}

// guardTransfer returns a context that ends at a hold or a new restriction. A transfer is repeated through an outage,
// so a check at its start is not enough. Call it before that check.
func (a *agent) guardTransfer(ctx context.Context) (context.Context, context.CancelCauseFunc) {
	guarded, cancel := context.WithCancelCause(ctx)
	discardCount, wasWithheld := a.discardCount.Load(), isOutboxWithheld(a.directory, a.state.Load())
	go func() {
		for guarded.Err() == nil {
			changed := a.changes.GetChannel()
			isHeld, isWithheld := a.isHeld(), isOutboxWithheld(a.directory, a.state.Load())
			if isHeld || (isWithheld && !wasWithheld) || a.discardCount.Load() != discardCount {
				cancel(errSendingBlocked)
			}
			wasWithheld = isWithheld
			select {
			case <-changed:
			case <-time.After(restrictionPollInterval):
			case <-guarded.Done():
			}
		}
	}()
	return guarded, cancel
}
