package coordinator

import (
	"net/http"
	"sync"
	"time"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/digest"
)

// leaseTimeout ends a lease that its operator no longer renews.
const leaseTimeout = 5 * time.Minute

// handleLease creates, renews or ends a lease.
func (c *coordinator) handleLease(call *apiCall) (any, error) {
	if id := call.request.PathValue("id"); call.request.Method == http.MethodDelete {
		c.leases.endLease(id)
	} else if !c.leases.renewLease(id) {
		c.machine.readState(func(state *round.State) { c.leaseBlobs(id, state) })
	}
	return acknowledged, nil
}

// leaseBlobs adds the blobs and updates of state to a lease. It requires the state's lock, so that no command drops them first.
func (c *coordinator) leaseBlobs(id string, state *round.State) (updates []digest.Digest) {
	c.leases.extendLease(id, c.node.GetStore().PinBlobs(state.ListBlobs()...))
	for _, run := range state.ListCurrentRuns() {
		names, release := c.payloads.addLease(run)
		updates = append(updates, names...)
		c.leases.extendLease(id, release)
	}
	return updates
}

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
