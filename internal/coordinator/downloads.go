package coordinator

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"net/http"
	"net/url"
	"time"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/identity"
	"sparsemerge/internal/platform/wait"
)

// downloadService serves the runs' specifications, manifests and versions.
type downloadService struct {
	machine  *machine
	keys     *keyring
	versions *versionSource
	runs     *runSupervisor
	caches   *cacheOrigin
}

// readRequestedVersion passes the run and the published version in the path, or else version 0, to visit.
func (d *downloadService) readRequestedVersion(call *apiCall, visit func(run *round.Run, version uint32) error) error {
	version, err := parseVersion(cmp.Or(call.request.PathValue("version"), "0"))
	if err != nil {
		return err
	}
	return d.machine.readRun(call.run, func(run *round.Run) error {
		if err := run.CheckPublished(version); err != nil {
			return err
		}
		return visit(run, version)
	})
}

// serveRunBlob serves the blob that find selects. If that digest is zero, it answers with the refusal of find.
func (d *downloadService) serveRunBlob(call *apiCall, find func(run *round.Run, version uint32) (digest.Digest, error)) (any, error) {
	var name digest.Digest
	err := d.readRequestedVersion(call, func(run *round.Run, version uint32) (refusal error) {
		name, refusal = find(run, version)
		return refusal
	})
	if name.IsZero() {
		return nil, err
	}
	return nil, d.caches.serveBlob(call, name)
}

func refuseExpiredBlob(kind string, version uint32) error {
	return protocol.NewRefusal(protocol.CodeGone, "version %d has no retained %s; request a download plan", version, kind)
}

// serveBlob keeps the file open while it is sent, so retention cannot cut a download short.
func (o *cacheOrigin) serveBlob(call *apiCall, name digest.Digest) error {
	file, err := o.node.OpenBlob(call.request.Context(), name)
	if err != nil {
		return err
	}
	defer file.Close()
	serveContent(call, name, o.limitDownload(call.peer.Role, file))
	return nil
}

func serveContent(call *apiCall, name digest.Digest, content io.ReadSeeker) {
	call.response.Header().Set("Content-Type", "application/octet-stream")
	call.response.Header().Set("ETag", `"`+name.String()+`"`)
	http.ServeContent(call.response, call.request, "", time.Time{}, content)
}

func (d *downloadService) handleSpecification(call *apiCall) (any, error) {
	return d.serveRunBlob(call, func(run *round.Run, version uint32) (digest.Digest, error) {
		return run.Specification, refuseExpiredBlob("specification", version)
	})
}

// handleManifest gives a member only its excerpt of a manifest that lists updates.
func (d *downloadService) handleManifest(call *apiCall) (any, error) {
	version, err := parseVersion(call.request.PathValue("version"))
	if err != nil {
		return nil, err
	}
	stored, err := d.versions.readManifest(call.request.Context(), call.run, version)
	if err != nil {
		return nil, err
	}
	if call.peer.Role == identity.RoleOperator || !stored.Manifest.HasDelta() {
		serveContent(call, stored.Digest, bytes.NewReader(stored.Content))
		return nil, nil
	}
	return d.keys.signExcerpt(stored, call.member)
}

func (d *downloadService) handleDelta(call *apiCall) (any, error) {
	return d.serveRunBlob(call, func(run *round.Run, version uint32) (digest.Digest, error) {
		return run.Retained.Deltas[version].Digest, refuseExpiredBlob("delta", version)
	})
}

func (d *downloadService) handleCheckpoint(call *apiCall) (any, error) {
	return d.serveRunBlob(call, func(run *round.Run, version uint32) (digest.Digest, error) {
		return run.Retained.Checkpoints[version].Digest, refuseExpiredBlob("checkpoint", version)
	})
}

// handleDownload serves only the blobs that the run lists or has leased for download. A member also knows the digests of manifests and updates.
func (d *downloadService) handleDownload(call *apiCall) (any, error) {
	return d.serveRunBlob(call, func(run *round.Run, _ uint32) (digest.Digest, error) {
		if name, err := call.parseDigest(); err == nil && d.caches.leases.admitDownload(run, name) {
			return name, nil
		}
		return digest.Digest{}, protocol.NewRefusal(protocol.CodeGone, "run %s retains no download %.80q; request a plan", run.ID, call.request.PathValue("digest"))
	})
}

// parseLocalVersion returns nil if the query does not name a version that the client holds.
//
//nolint:nilnil // Such a query is regular.
func parseLocalVersion(query url.Values) (*uint32, error) {
	if !query.Has("from") {
		return nil, nil
	}
	version, err := parseVersion(query.Get("from"))
	return &version, err
}

func (d *downloadService) handlePreviewPlan(call *apiCall) (any, error) {
	from, err := parseLocalVersion(call.request.URL.Query())
	if err != nil {
		return nil, err
	}
	var step protocol.PreviewStep
	err = d.readRequestedVersion(call, func(run *round.Run, _ uint32) (err error) {
		step, err = run.PlanPreviewStep(from)
		return err
	})
	return step, err
}

// handlePlan waits for the compressed checkpoint and the refinements of a run that has just finished, because all members then ask for them.
func (d *downloadService) handlePlan(call *apiCall) (any, error) {
	query := call.request.URL.Query()
	from, err := parseLocalVersion(query)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(call.request.Context(), viewTimeout)
	defer cancel()
	for {
		plan, isPending := protocol.DownloadPlan{}, false
		err := d.readRequestedVersion(call, func(run *round.Run, version uint32) (err error) {
			if query.Has(protocol.QueryCompressed) {
				plan, err = run.PlanCompressedDownload(version, from)
				isPending = run.IsCompressedCheckpointDue() && version == run.GetVersion() && plan.Checkpoint.Size > 0
				isPending = isPending || (from != nil && run.IsBackwardRefinementDue() && run.IsBackwardDownload(version, *from))
				return err
			}
			plan, err = run.PlanDownload(version, from)
			return err
		})
		if !isPending || !wait.SleepForDuration(ctx, minimumProposalDelay/2) {
			return plan, err
		}
	}
}

func (d *downloadService) handleCoordinateMap(call *apiCall) (any, error) {
	return d.serveRunBlob(call, func(run *round.Run, _ uint32) (digest.Digest, error) {
		return run.CoordinateMap, protocol.NewRefusal(protocol.CodeNotFound, "run %s has no coordinate map", run.ID)
	})
}
