package coordinator

import (
	"bytes"
	"io"
	"net/http"
	"time"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/identity"
)

// refuseRestoredRun refuses a member's request whose path names a restored run. The backup may predate versions and
// receipts that the member has seen.
func (c *coordinator) refuseRestoredRun(call *apiCall) (refusal error) {
	if id, err := call.parseRun(); err == nil { // The route's handler refuses a malformed or unknown id.
		c.machine.readState(func(state *round.State) {
			if run, err := state.FindRun(id); err == nil && run.Ending == protocol.RunRestored {
				refusal = protocol.NewRefusal(protocol.CodeNotFound, "run %s ended when the cluster was restored from a backup", id)
			}
		})
	}
	return refusal
}

// readRequestedVersion passes the run and the published version in the path to visit.
func (c *coordinator) readRequestedVersion(call *apiCall, visit func(run *round.Run, version uint32) error) error {
	id, err := call.parseRun()
	if err != nil {
		return err
	}
	var version uint32
	if text := call.request.PathValue("version"); text != "" {
		if version, err = parseVersion(text); err != nil {
			return err
		}
	}
	return c.machine.readRun(id, func(run *round.Run) error {
		if err := run.CheckPublished(version); err != nil {
			return err
		}
		return visit(run, version)
	})
}

// serveVersionBlob serves the blob that find selects. A zero digest means that it is not retained.
func (c *coordinator) serveVersionBlob(call *apiCall, kind string, find func(run *round.Run, version uint32) digest.Digest) (any, error) {
	var name digest.Digest
	err := c.readRequestedVersion(call, func(run *round.Run, version uint32) error {
		if name = find(run, version); name.IsZero() {
			return protocol.NewRefusal(protocol.CodeGone, "version %d has no retained %s; request a download plan", version, kind)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return nil, c.serveBlob(call, name)
}

// serveBlob keeps the file open while it is sent, so retention cannot cut a download short.
func (c *coordinator) serveBlob(call *apiCall, name digest.Digest) error {
	file, err := c.node.OpenBlob(call.request.Context(), name)
	if err != nil {
		return err
	}
	defer file.Close()
	serveContent(call, name, file)
	return nil
}

func serveContent(call *apiCall, name digest.Digest, content io.ReadSeeker) {
	call.response.Header().Set("Content-Type", "application/octet-stream")
	call.response.Header().Set("ETag", `"`+name.String()+`"`)
	http.ServeContent(call.response, call.request, "", time.Time{}, content)
}

func (c *coordinator) handleSpecification(call *apiCall) (any, error) {
	return c.serveVersionBlob(call, "specification", func(run *round.Run, _ uint32) digest.Digest { return run.Specification })
}

// handleManifest gives a member only its excerpt of a manifest that lists updates.
func (c *coordinator) handleManifest(call *apiCall) (any, error) {
	var id protocol.RunID
	var version uint32
	if err := c.readRequestedVersion(call, func(run *round.Run, requested uint32) error {
		id, version = run.ID, requested
		return nil
	}); err != nil {
		return nil, err
	}
	stored, err := c.readManifest(call.request.Context(), id, version)
	if err != nil {
		return nil, err
	}
	if call.peer.Role == identity.RoleOperator || !stored.Manifest.HasDelta() {
		serveContent(call, stored.Digest, bytes.NewReader(stored.Content))
		return nil, nil
	}
	signed, err := signMessage(c, protocol.NewManifestExcerpt(stored.Manifest, stored.Digest, call.member))
	return protocol.ExcerptResponse{Excerpt: &signed}, err
}

func (c *coordinator) handleDelta(call *apiCall) (any, error) {
	return c.serveVersionBlob(call, "delta", func(run *round.Run, version uint32) digest.Digest { return run.Retained.Deltas[version].Digest })
}

func (c *coordinator) handleCheckpoint(call *apiCall) (any, error) {
	return c.serveVersionBlob(call, "checkpoint", func(run *round.Run, version uint32) digest.Digest {
		return run.Retained.Checkpoints[version].Digest
	})
}

func (c *coordinator) handlePlan(call *apiCall) (any, error) {
	var from *uint32
	if query := call.request.URL.Query(); query.Has("from") {
		version, err := parseVersion(query.Get("from"))
		if err != nil {
			return nil, err
		}
		from = &version
	}
	var plan protocol.DownloadPlan
	err := c.readRequestedVersion(call, func(run *round.Run, version uint32) (err error) {
		plan, err = run.PlanDownload(version, from)
		if err == nil && call.peer.Role == identity.RoleOperator && call.request.URL.Query().Has(protocol.QueryLease) {
			c.leaseBlobs(run.ListPlanBlobs(plan, version))
		}
		return err
	})
	return plan, err
}
