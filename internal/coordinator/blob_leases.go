package coordinator

import (
	"sync"
	"time"
)

// leaseTimeout ends a lease that its operator no longer renews.
const leaseTimeout = 5 * time.Minute

// blobLeases keeps the blobs of backups and exports in progress, which the state may no longer refer to.
type blobLeases struct {
	mutex  sync.Mutex
	leases map[string]*blobLease
}

type blobLease struct {
	timer    *time.Timer
	releases []func()
}

// extendLease calls release at the end of the lease id, which it creates if necessary.
func (l *blobLeases) extendLease(id string, release func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.leases == nil {
		l.leases = map[string]*blobLease{}
	}
	if l.leases[id] == nil {
		l.leases[id] = &blobLease{timer: time.AfterFunc(leaseTimeout, func() { l.endLease(id) })}
	}
	l.leases[id].releases = append(l.leases[id].releases, release)
}

func (l *blobLeases) renewLease(id string) (exists bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.leases[id] != nil && l.leases[id].timer.Reset(leaseTimeout)
}

func (l *blobLeases) endLease(id string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if lease := l.leases[id]; lease != nil {
		delete(l.leases, id)
		lease.timer.Stop()
		for _, release := range lease.releases {
			release()
		}
	}
}
