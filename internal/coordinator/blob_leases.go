package coordinator

import (
	"slices"
	"sync"
	"time"

	"sparsemerge/internal/format/digest"
)

// leaseBlobs requires the state's lock, so that it precedes any command that could drop the blobs.
func (c *coordinator) leaseBlobs(names []digest.Digest) {
	c.backupLeases.addLease(names, backupIdleTimeout, c.node.GetStore().PinBlobs(names...))
}

// blobLeases keeps the blobs of backups and exports in progress, which the state may no longer refer to.
type blobLeases struct {
	mutex  sync.Mutex
	leases []*blobLease // oldest first
}

// blobLease ends once each of its blobs has been used, or none of them has been in use for its timeout.
type blobLease struct {
	unused    map[digest.Digest]bool
	userCount int
	timeout   time.Duration
	timer     *time.Timer
	release   func()
}

// addLease takes over release, which unpins names.
func (l *blobLeases) addLease(names []digest.Digest, timeout time.Duration, release func()) {
	lease := &blobLease{unused: make(map[digest.Digest]bool), timeout: timeout, release: release}
	for _, name := range names {
		lease.unused[name] = true
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.leases = append(l.leases, lease)
	lease.timer = time.AfterFunc(timeout, func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if lease.userCount == 0 {
			l.endLease(lease)
		}
	})
}

// startUse renews the leases of a blob. The caller must call finish, with false if it may need the blob again.
// A use counts only for the oldest lease, so the newest of concurrent commands keeps its blobs until all have finished.
func (l *blobLeases) startUse(name digest.Digest) (finish func(isComplete bool)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var used []*blobLease
	for _, lease := range l.leases {
		if lease.unused[name] {
			lease.userCount++
			used = append(used, lease)
		}
	}
	return func(isComplete bool) {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		for _, lease := range used {
			lease.userCount--
			lease.timer.Reset(lease.timeout)
			if isComplete && lease.unused[name] {
				delete(lease.unused, name)
				isComplete = false
			}
			if len(lease.unused) == 0 {
				l.endLease(lease)
			}
		}
	}
}

// endLease requires l.mutex.
func (l *blobLeases) endLease(lease *blobLease) {
	lease.timer.Stop()
	lease.release()
	l.leases = slices.DeleteFunc(l.leases, func(other *blobLease) bool { return other == lease })
}
