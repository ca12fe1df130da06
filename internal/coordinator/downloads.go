package coordinator

import (
	"net/http"
	"time"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/identity"
)

// readRequestedVersion passes the run and the published version in the path to visit.
func (c *coordinator) readRequestedVersion(exchange *exchange, visit func(run *round.Run, version uint32) error) error {
	id, err := exchange.parseRun()
	if err != nil {
		return err
	}
	var version uint32
	if text := exchange.request.PathValue("version"); text != "" {
		if version, err = parseVersion(text); err != nil {
			return err
		}
	}
	return c.machine.readRun(id, func(run *round.Run) error {
		if run.Ending == protocol.RunRestored && exchange.peer.Role == identity.RoleMember {
			return protocol.Refuse(protocol.CodeNotFound, "run %s ended when the cluster was restored from a backup", id)
		}
		if err := run.CheckPublished(version); err != nil {
			return err
		}
		return visit(run, version)
	})
}

// serveVersionBlob serves the blob that find selects. A zero digest means that it is not retained.
func (c *coordinator) serveVersionBlob(exchange *exchange, kind string, find func(run *round.Run, version uint32) digest.Digest) (any, error) {
	var name digest.Digest
	err := c.readRequestedVersion(exchange, func(run *round.Run, version uint32) error {
		if name = find(run, version); name.IsZero() {
			return protocol.Refuse(protocol.CodeGone, "version %d has no retained %s; request a download plan", version, kind)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return nil, c.serveBlob(exchange, name)
}

// serveBlob keeps the file open while it is sent, so retention cannot cut a download short.
func (c *coordinator) serveBlob(exchange *exchange, name digest.Digest) error {
	file, err := c.node.OpenBlob(exchange.request.Context(), name)
	if err != nil {
		return err
	}
	defer file.Close()
	exchange.response.Header().Set("Content-Type", "application/octet-stream")
	exchange.response.Header().Set("ETag", `"`+name.String()+`"`)
	http.ServeContent(exchange.response, exchange.request, "", time.Time{}, file)
	return nil
}

func (c *coordinator) handleSpecification(exchange *exchange) (any, error) {
	return c.serveVersionBlob(exchange, "specification", func(run *round.Run, _ uint32) digest.Digest { return run.Specification })
}

func (c *coordinator) handleManifest(exchange *exchange) (any, error) {
	if exchange.peer.Role == identity.RoleMember && exchange.request.URL.Query().Has(protocol.QueryMaximumUpdates) {
		if response, err := c.signExcerpt(exchange); err != nil || response.Excerpt != nil {
			return response, err
		}
	}
	return c.serveVersionBlob(exchange, "manifest", func(run *round.Run, version uint32) digest.Digest { return run.Manifests[version] })
}

// signExcerpt returns no excerpt if the requested manifest is within the member's limit.
func (c *coordinator) signExcerpt(exchange *exchange) (response protocol.ExcerptResponse, err error) {
	var id protocol.RunID
	var version uint32
	var limit int
	if err := c.readRequestedVersion(exchange, func(run *round.Run, requested uint32) (err error) {
		id, version = run.ID, requested
		limit, err = parseQueryInteger(exchange.request, protocol.QueryMaximumUpdates, 0, protocol.MaximumMemberCount)
		return err
	}); err != nil {
		return response, err
	}
	manifest, name, err := c.GetManifest(exchange.request.Context(), id, version)
	if err != nil || len(manifest.Updates) <= limit {
		return response, err
	}
	signed, err := protocol.Sign(c.Credentials.SigningKey, protocol.NewManifestExcerpt(manifest, name, exchange.member))
	return protocol.ExcerptResponse{Excerpt: &signed}, err
}

func (c *coordinator) handleDelta(exchange *exchange) (any, error) {
	return c.serveVersionBlob(exchange, "delta", func(run *round.Run, version uint32) digest.Digest { return run.Retained.Deltas[version].Digest })
}

func (c *coordinator) handleCheckpoint(exchange *exchange) (any, error) {
	return c.serveVersionBlob(exchange, "checkpoint", func(run *round.Run, version uint32) digest.Digest {
		return run.Retained.Checkpoints[version].Digest
	})
}

func (c *coordinator) handlePlan(exchange *exchange) (any, error) {
	var from *uint32
	if query := exchange.request.URL.Query(); query.Has("from") {
		version, err := parseVersion(query.Get("from"))
		if err != nil {
			return nil, err
		}
		from = &version
	}
	var plan protocol.DownloadPlan
	err := c.readRequestedVersion(exchange, func(run *round.Run, version uint32) (err error) {
		plan, err = run.PlanDownload(version, from)
		return err
	})
	return plan, err
}
