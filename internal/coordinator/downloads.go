package coordinator

import (
	"bytes"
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

// readRequestedVersion passes the run and the published version in the path to visit.
func (d *downloadService) readRequestedVersion(call *apiCall, visit func(run *round.Run, version uint32) error) error {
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
	return d.machine.readRun(id, func(run *round.Run) error {
		if err := run.CheckPublished(version); err != nil {
			return err
		}
		return visit(run, version)
	})
}

// serveVersionBlob serves the blob that find selects. A zero digest means that it is not retained.
func (d *downloadService) serveVersionBlob(call *apiCall, kind string, find func(run *round.Run, version uint32) digest.Digest) (any, error) {
	var name digest.Digest
	err := d.readRequestedVersion(call, func(run *round.Run, version uint32) error {
		if name = find(run, version); name.IsZero() {
			return protocol.NewRefusal(protocol.CodeGone, "version %d has no retained %s; request a download plan", version, kind)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return nil, d.caches.serveBlob(call, name)
}

// serveBlob keeps the file open while it is sent, so retention cannot cut a download short.
func (o *cacheOrigin) serveBlob(call *apiCall, name digest.Digest) error {
	file, err := o.node.OpenBlob(call.request.Context(), name)
	if err != nil {
		return err
	}
	defer file.Close()
	serveContent(call, name, o.limitDownload(file))
	return nil
}

func serveContent(call *apiCall, name digest.Digest, content io.ReadSeeker) {
	call.response.Header().Set("Content-Type", "application/octet-stream")
	call.response.Header().Set("ETag", `"`+name.String()+`"`)
	http.ServeContent(call.response, call.request, "", time.Time{}, content)
}

func (d *downloadService) handleSpecification(call *apiCall) (any, error) {
	return d.serveVersionBlob(call, "specification", func(run *round.Run, _ uint32) digest.Digest { return run.Specification })
}

// handleManifest gives a member only its excerpt of a manifest that lists updates.
func (d *downloadService) handleManifest(call *apiCall) (any, error) {
	var id protocol.RunID
	var version uint32
	if err := d.readRequestedVersion(call, func(run *round.Run, requested uint32) error {
		id, version = run.ID, requested
		return nil
	}); err != nil {
		return nil, err
	}
	stored, err := d.versions.readManifest(call.request.Context(), id, version)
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
	return d.serveVersionBlob(call, "delta", func(run *round.Run, version uint32) digest.Digest { return run.Retained.Deltas[version].Digest })
}

func (d *downloadService) handleCheckpoint(call *apiCall) (any, error) {
	return d.serveVersionBlob(call, "checkpoint", func(run *round.Run, version uint32) digest.Digest {
		return run.Retained.Checkpoints[version].Digest
	})
}

// handleDownload serves only the blobs that the run lists for download. A member also knows the digests of manifests and updates.
func (d *downloadService) handleDownload(call *apiCall) (any, error) {
	var blob protocol.BlobReference
	if err := d.readRequestedVersion(call, func(run *round.Run, _ uint32) error {
		for _, blob = range run.ListDownloads() {
			if blob.Digest.String() == call.request.PathValue("digest") {
				return nil
			}
		}
		return protocol.NewRefusal(protocol.CodeGone, "run %s retains no download %.80q; request a plan", run.ID, call.request.PathValue("digest"))
	}); err != nil {
		return nil, err
	}
	return nil, d.caches.serveBlob(call, blob.Digest)
}

// parseHeldVersion returns nil if the query does not name a version that the client holds.
//
//nolint:nilnil // Such a query is regular.
func parseHeldVersion(query url.Values) (*uint32, error) {
	if !query.Has("from") {
		return nil, nil
	}
	version, err := parseVersion(query.Get("from"))
	return &version, err
}

func (d *downloadService) handlePreviewPlan(call *apiCall) (any, error) {
	from, err := parseHeldVersion(call.request.URL.Query())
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

// handlePlan waits for the compressed checkpoint of a run that has just finished, because all members then ask for it.
func (d *downloadService) handlePlan(call *apiCall) (any, error) {
	query := call.request.URL.Query()
	from, err := parseHeldVersion(query)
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
	var name digest.Digest
	err := d.readRequestedVersion(call, func(run *round.Run, _ uint32) error {
		if name = run.CoordinateMap; name.IsZero() {
			return protocol.NewRefusal(protocol.CodeNotFound, "run %s has no coordinate map", run.ID)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return nil, d.caches.serveBlob(call, name)
}
