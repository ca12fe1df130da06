package coordinator

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"errors"
	"net/http"
	"slices"
	"time"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/replica"
	"sparsemerge/internal/replica/consensus"
	"sparsemerge/internal/store"
)

// exportService gives the operator copies of the state, its blobs, the updates and the audit log.
type exportService struct {
	machine  *machine
	node     *replica.Node
	payloads *payloadReader
	caches   *cacheOrigin
	leases   blobLeases
}

func (e *exportService) handleBackup(call *apiCall) (_ any, err error) {
	var backup protocol.Backup
	e.machine.readState(func(state *round.State) {
		backup.Blobs = append(e.leaseBlobs(cmp.Or(call.request.URL.Query().Get(protocol.QueryLease), rand.Text()), state), state.ListBlobs()...)
		backup.State, err = state.EncodeSnapshot()
	})
	if err != nil {
		return nil, err
	}
	copied, err := round.ParseState(backup.State)
	if err != nil {
		return nil, err
	}
	copied.RemoveStores()
	backup.State, err = copied.EncodeSnapshot()
	return backup, err
}

func (e *exportService) handleGetBlob(call *apiCall) (any, error) {
	name, err := call.parseDigest()
	if err != nil {
		return nil, err
	}
	if e.node.GetStore().HasBlob(name) && e.caches.serveBlob(call, name) == nil { // This spares a search of all payloads.
		return nil, nil //nolint:nilnil // The response is written.
	}
	if directory, payload, isPayload := e.payloads.findPayload(name); isPayload {
		content, err := e.payloads.local.ReadPayload(call.request.Context(), directory, payload)
		if err == nil {
			call.response.Header().Set("Content-Type", "application/octet-stream")
			http.ServeContent(call.response, call.request, "", time.Time{}, bytes.NewReader(content))
		}
		if errors.Is(err, store.ErrLost) {
			if _, _, isPayload = e.payloads.findPayload(name); isPayload { // Otherwise it has just expired, which a retry reports.
				err = protocol.NewRefusal(protocol.CodeNotFound, "every store has lost update %s; see `sparsemerge status`", name)
			}
		}
		return nil, err
	}
	err = e.caches.serveBlob(call, name)
	if err != nil {
		e.machine.readState(func(state *round.State) {
			if !slices.Contains(state.ListBlobs(), name) {
				err = protocol.NewRefusal(protocol.CodeGone, "blob %s is unknown or no longer retained", name)
			} else if errors.Is(err, consensus.ErrNoCopy) {
				err = protocol.NewRefusal(protocol.CodeNotFound, "every coordinator has lost blob %s; see `sparsemerge status`", name)
			}
		})
	}
	return nil, err
}

// handleLease creates, renews or ends a lease.
func (e *exportService) handleLease(call *apiCall) (any, error) {
	if id := call.request.PathValue("id"); call.request.Method == http.MethodDelete {
		e.leases.endLease(id)
	} else if !e.leases.renewLease(id) {
		e.machine.readState(func(state *round.State) { e.leaseBlobs(id, state) })
	}
	return acknowledged, nil
}

// leaseBlobs adds the blobs and updates of state to a lease. It requires the state's lock, so that no command drops them first.
func (e *exportService) leaseBlobs(id string, state *round.State) (updates []digest.Digest) {
	e.leases.extendLease(id, e.node.GetStore().PinBlobs(state.ListBlobs()...))
	for _, run := range state.ListCurrentRuns() {
		names, release := e.payloads.addLease(run)
		updates = append(updates, names...)
		e.leases.extendLease(id, release)
	}
	return updates
}
