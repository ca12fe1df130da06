package coordinator

import (
	"context"
	"sync"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/placement"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/replica"
	"sparsemerge/internal/store"
)

// payloadReader reads whole updates from the stores, and keeps those of the backups in progress from expiring.
type payloadReader struct {
	machine *machine
	node    *replica.Node
	local   *store.Store

	mutex  sync.Mutex
	leases map[*payloadLease]bool
}

type payloadLease struct {
	rounds   placement.RoundRange
	payloads map[digest.Digest]placement.Payload
}

// addLease requires the state's lock. It returns the payloads of run that name a store.
func (r *payloadReader) addLease(run *round.Run) (names []digest.Digest, release func()) {
	lease := &payloadLease{rounds: placement.RoundRange{Run: run.ID, First: run.GetVersion() + 1, Last: run.GetVersion() + 1}, payloads: map[digest.Digest]placement.Payload{}}
	for _, payload := range run.ListPayloads(0) {
		if len(payload.Stores) > 0 {
			names, lease.payloads[payload.Digest], lease.rounds.First = append(names, payload.Digest), payload, min(lease.rounds.First, payload.Round)
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.leases[lease] = true
	return names, func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		delete(r.leases, lease)
	}
}

func (r *payloadReader) listLeases() (rounds []placement.RoundRange) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for lease := range r.leases {
		rounds = append(rounds, lease.rounds)
	}
	return rounds
}

// findPayload reports whether name is an update that the stores keep. It searches the state only if no lease has the name.
func (r *payloadReader) findPayload(name digest.Digest) (directory placement.Directory, payload placement.Payload, isFound bool) {
	r.mutex.Lock()
	for lease := range r.leases {
		if payload, isFound = lease.payloads[name]; isFound {
			break
		}
	}
	r.mutex.Unlock()
	r.machine.readState(func(state *round.State) {
		if directory = state.Stores; !isFound {
			payload, _ = state.FindPayload(name)
		}
	})
	return directory, payload, len(payload.Stores) > 0
}

// readPayload returns the verified codec payload of a saved update.
func (r *payloadReader) readPayload(ctx context.Context, update digest.Digest) (content []byte, err error) {
	if directory, payload, isFound := r.findPayload(update); isFound {
		content, err = r.local.ReadPayload(ctx, directory, payload)
	} else {
		content, err = r.node.ReadBlob(ctx, update)
	}
	return content[min(len(content), protocol.UpdateOverhead):], err
}
