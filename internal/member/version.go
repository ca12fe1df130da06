package member

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"sparsemerge/internal/client"
	"sparsemerge/internal/client/model"
	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
)

// needsExactVersion reports whether a preview does not suffice: the run has finished, or the trainer evaluates versions only.
func (s *runStore) needsExactVersion(view *timedView) bool {
	return view.RunState == protocol.RunFinished || s.trainer.getProfile().NeedsVersions
}

// synchronizeVersion advances the local version or preview towards the view's. Its commit causes the next call.
func (d *downloader) synchronizeVersion(ctx context.Context, view *timedView) error {
	run, isExact := &d.store.getState().Run, d.store.needsExactVersion(view)
	local := run.Version
	if local != nil && local.Number == view.Version && local == d.versions.verified.Load() && (!isExact || !local.IsPreview) && !d.versions.isCheckpointDue(run, local) {
		return nil
	}
	return d.resumable.runDownload(run.ID, view.Version, func(source model.PreviewSource) error { return d.takeStep(ctx, source, view, isExact) })
}

// takeStep stores the next version or preview on the way to the view's.
func (d *downloader) takeStep(ctx context.Context, source model.PreviewSource, view *timedView, isExact bool) error {
	local := d.store.getState().Run.Version
	startTime, startBytes := time.Now(), d.store.link.bytesReceived.Load()
	change, err := downloadChange(ctx, source, local, view, isExact)
	if err != nil {
		return fmt.Errorf("download version %d: %w", view.Version, err)
	}
	transferTime := time.Since(startTime)
	next, err := d.advanceVersion(ctx, source, change, view, isExact)
	if err != nil {
		d.versions.verified.Store(nil) // Its vector was taken.
		return fmt.Errorf("download version %d: %w", view.Version, err)
	}
	receivedBytes, message := d.store.link.bytesReceived.Load()-startBytes, "version verified"
	if next.IsPreview {
		message = "preview verified"
	}
	if change == nil {
		transferTime = time.Since(startTime)
	}
	d.store.logger.Info(message, "version", next.Number, "bytes", receivedBytes, "seconds", time.Since(startTime).Seconds(), "transfer_seconds", transferTime.Seconds())
	d.recordDownload(receivedBytes, transferTime)
	return nil
}

// versionChange is a delta or a difference that applies to the local values. content is nil for an empty round.
type versionChange struct {
	model.Step
	isPreview bool
	content   []byte
}

// downloadChange returns nil if local needs no change, or if none is the cheapest way on. It leaves local available to the trainer.
func downloadChange(ctx context.Context, source model.PreviewSource, local *localVersion, view *timedView, isExact bool) (change *versionChange, err error) {
	if local == nil || local.Number >= view.Version {
		return change, nil
	}
	if !isExact || (local.IsPreview && view.RunState == protocol.RunFinished) { // A refinement starts from the last preview.
		change, err = findDifference(ctx, source, local, view)
	}
	if (isExact || isUnavailable(err)) && !local.IsPreview {
		change, err = findDelta(ctx, source, local, view)
	}
	if change != nil && err == nil {
		if err = checkManifest(change.Manifest, change.ManifestDigest, local, view); err == nil && change.Blob.Size > 0 {
			change.content, err = readChange(ctx, source, change)
		}
	}
	if isUnavailable(err) {
		change, err = nil, nil
	}
	return change, err
}

// isUnavailable reports whether the cluster lacks one way to a version, as it lacks previews until it is upgraded.
func isUnavailable(err error) bool {
	return protocol.GetCode(err) == protocol.CodeGone || errors.Is(err, client.ErrUnknownRoute)
}

func findDifference(ctx context.Context, source model.PreviewSource, local *localVersion, view *timedView) (*versionChange, error) {
	step, err := model.FindPreviewStep(ctx, source, view.Run, &local.Number, view.Version)
	if err != nil || step.IsKeyframe {
		return nil, err
	}
	return &versionChange{Step: step, isPreview: true}, nil
}

func findDelta(ctx context.Context, source model.Source, local *localVersion, view *timedView) (*versionChange, error) {
	if local.Number+model.ShortLag < view.Version {
		if plan, err := source.GetPlan(ctx, view.Run, view.Version, &local.Number); err != nil || plan.Checkpoint.Size > 0 {
			return nil, err
		}
	}
	manifest, manifestDigest, err := source.GetManifest(ctx, view.Run, local.Number+1)
	step := protocol.PreviewStep{From: local.Number, Version: manifest.Version, Blob: manifest.Delta}
	return &versionChange{Step: model.Step{PreviewStep: step, Manifest: manifest, ManifestDigest: manifestDigest}}, err
}

func readChange(ctx context.Context, source model.PreviewSource, change *versionChange) (_ []byte, err error) {
	var reader io.ReadCloser
	if change.isPreview {
		reader, err = source.OpenDownload(ctx, change.Manifest.Run, change.Blob)
	} else {
		reader, err = source.OpenDelta(ctx, change.Manifest)
	}
	if err != nil {
		return nil, err
	}
	defer func() { _ = reader.Close() }()
	content := bytes.NewBuffer(make([]byte, 0, change.Blob.Size+bytes.MinRead))
	_, err = content.ReadFrom(reader)
	return content.Bytes(), err
}

// advanceVersion stores the result of change or, if that is nil, of a download that replaces the local values.
func (d *downloader) advanceVersion(ctx context.Context, source model.PreviewSource, change *versionChange, view *timedView, isExact bool) (*localVersion, error) {
	run := &d.store.getState().Run
	partitioning, err := codec.NewPartitioning(run.ParameterCount)
	if err != nil {
		return nil, err
	}
	weights := &model.Model{Run: run.ID, Partitioning: partitioning}
	if err := d.versions.takeLocalVersion(run, weights); err != nil {
		d.store.logger.Warn("the stored version is unusable and is downloaded again", "error", err)
	}
	next, logEntry := run.Version, []byte(nil)
	switch {
	case weights.Valid && change != nil:
		if change.isPreview {
			err = weights.ApplyStep(ctx, source, change.Step, bytes.NewReader(change.content))
		} else {
			err = weights.ApplyDelta(change.Manifest, bytes.NewReader(change.content))
		}
		next, logEntry = next.appendChange(change, weights.Weights)
	case !weights.Valid || weights.Version != view.Version || (isExact && weights.IsPreview):
		next, err = d.downloadVersion(ctx, source, weights, view, isExact)
	}
	if err != nil {
		return nil, err
	}
	// A plan can lead past view. The local version must not be ahead of the view, which would look like a rollback of the cluster.
	if !d.store.waitUntil(ctx, func() bool { view = d.store.view.Load(); return view.Run != run.ID || view.Version >= next.Number }) {
		return nil, ctx.Err()
	}
	return next, d.versions.storeVersion(run, *next, weights.Values, logEntry)
}

// downloadVersion replaces weights with a preview or a version that is no older than the local one.
func (d *downloader) downloadVersion(ctx context.Context, source model.PreviewSource, weights *model.Model, view *timedView, isExact bool) (_ *localVersion, err error) {
	local, minimumVersion := d.store.getState().Run.Version, uint32(0)
	if local != nil {
		minimumVersion = min(local.Number+1, view.Version)
	}
	if !isExact {
		err = weights.SynchronizePreview(ctx, source, minimumVersion, view.Version)
	}
	if isExact || isUnavailable(err) {
		err = weights.SynchronizeVersion(ctx, source, view.Version)
	}
	if err != nil {
		return nil, err
	}
	manifest, manifestDigest, err := source.GetManifest(ctx, weights.Run, weights.Version)
	if err != nil {
		return nil, err
	}
	next := &localVersion{Number: manifest.Version, Manifest: manifestDigest, Weights: weights.Weights, IsPreview: weights.IsPreview}
	return next, checkManifest(manifest, manifestDigest, local, view)
}

// checkManifest refuses a manifest that contradicts the view or the local version, if there is one.
func checkManifest(manifest protocol.Manifest, manifestDigest digest.Digest, local *localVersion, view *timedView) error {
	switch {
	case manifest.Run == view.Run && manifest.Version == view.Version && manifestDigest != view.Manifest:
		return fmt.Errorf("manifest has digest %s, but the view names %s", manifestDigest, view.Manifest)
	case local == nil:
		return nil
	case manifest.Version <= local.Number && manifestDigest != local.Manifest, manifest.Version == local.Number+1 && manifest.Previous != local.Manifest:
		return fmt.Errorf("manifest follows %s as version %d, but this member has verified version %d with manifest %s",
			manifest.Previous, manifest.Version, local.Number, local.Manifest)
	}
	return nil
}
