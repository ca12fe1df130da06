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
func (a *agent) needsExactVersion(view *timedView) bool {
	return view.RunState == protocol.RunFinished || a.trainer.getProfile().NeedsVersions
}

// synchronizeVersion advances the held version or preview towards the view's. Its commit causes the next call.
func (a *agent) synchronizeVersion(ctx context.Context, source model.PreviewSource, view *timedView) error {
	run, isExact := &a.state.Load().Run, a.needsExactVersion(view)
	held := run.Version
	if held != nil && held.Number == view.Version && held == a.verifiedVersion.Load() && (!isExact || !held.IsPreview) && !a.isCheckpointDue(run, held) {
		return nil
	}
	defer a.download.Store(nil)
	startTime, startBytes := time.Now(), a.bytesReceived.Load()
	change, err := downloadChange(ctx, source, held, view, isExact)
	if err != nil {
		return fmt.Errorf("download version %d: %w", view.Version, err)
	}
	transferTime := time.Since(startTime)
	next, err := a.advanceVersion(ctx, source, change, view, isExact)
	if err != nil {
		a.verifiedVersion.Store(nil) // Its vector was taken.
		return fmt.Errorf("download version %d: %w", view.Version, err)
	}
	receivedBytes, message := a.bytesReceived.Load()-startBytes, "version verified"
	if next.IsPreview {
		message = "preview verified"
	}
	a.logger.Info(message, "version", next.Number, "bytes", receivedBytes, "seconds", time.Since(startTime).Seconds())
	if change == nil {
		transferTime = time.Since(startTime)
	}
	a.recordDownload(receivedBytes, transferTime)
	return nil
}

// versionChange is a delta or a difference that applies to the held values. content is nil for an empty round.
type versionChange struct {
	model.Step
	isPreview bool
	content   []byte
}

// downloadChange returns nil if held needs no change, or if none is the cheapest way on. It leaves held available to the trainer.
func downloadChange(ctx context.Context, source model.PreviewSource, held *heldVersion, view *timedView, isExact bool) (change *versionChange, err error) {
	if held == nil || held.Number >= view.Version {
		return change, nil
	}
	if !isExact {
		change, err = findDifference(ctx, source, held, view)
	}
	if (isExact || isUnavailable(err)) && !held.IsPreview {
		change, err = findDelta(ctx, source, held, view)
	}
	if change != nil && err == nil {
		if err = checkManifest(change.Manifest, change.ManifestDigest, held, view); err == nil && change.Blob.Size > 0 {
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

func findDifference(ctx context.Context, source model.PreviewSource, held *heldVersion, view *timedView) (*versionChange, error) {
	step, err := model.FindPreviewStep(ctx, source, view.Run, &held.Number, view.Version)
	if err != nil || step.IsKeyframe {
		return nil, err
	}
	return &versionChange{Step: step, isPreview: true}, nil
}

func findDelta(ctx context.Context, source model.Source, held *heldVersion, view *timedView) (*versionChange, error) {
	if held.Number+model.ShortLag < view.Version {
		if plan, err := source.GetPlan(ctx, view.Run, view.Version, &held.Number); err != nil || plan.Checkpoint.Size > 0 {
			return nil, err
		}
	}
	manifest, manifestDigest, err := source.GetManifest(ctx, view.Run, held.Number+1)
	step := protocol.PreviewStep{From: held.Number, Version: manifest.Version, Blob: manifest.Delta}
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

// advanceVersion stores the result of change or, if that is nil, of a download that replaces the held values.
func (a *agent) advanceVersion(ctx context.Context, source model.PreviewSource, change *versionChange, view *timedView, isExact bool) (*heldVersion, error) {
	run := &a.state.Load().Run
	partitioning, err := codec.NewPartitioning(run.ParameterCount)
	if err != nil {
		return nil, err
	}
	weights := &model.Model{Run: run.ID, Partitioning: partitioning}
	if err := a.takeHeldVersion(run, weights); err != nil {
		a.logger.Warn("the stored version is unusable and is downloaded again", "error", err)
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
		next, err = a.downloadVersion(ctx, source, weights, view, isExact)
	}
	if err != nil {
		return nil, err
	}
	// A plan can lead past view. The held version must not be ahead of the view, which would look like a rollback of the cluster.
	if !a.waitUntil(ctx, func() bool { view = a.view.Load(); return view.Run != run.ID || view.Version >= next.Number }) {
		return nil, ctx.Err()
	}
	return next, a.storeVersion(run, *next, weights.Values, logEntry)
}

// downloadVersion replaces weights with a preview or a version that is no older than the held one.
func (a *agent) downloadVersion(ctx context.Context, source model.PreviewSource, weights *model.Model, view *timedView, isExact bool) (_ *heldVersion, err error) {
	held, minimumVersion := a.state.Load().Run.Version, uint32(0)
	if held != nil {
		minimumVersion = min(held.Number+1, view.Version)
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
	next := &heldVersion{Number: manifest.Version, Manifest: manifestDigest, Weights: weights.Weights, IsPreview: weights.IsPreview}
	return next, checkManifest(manifest, manifestDigest, held, view)
}

// checkManifest refuses a manifest that contradicts the view or the held version, if there is one.
func checkManifest(manifest protocol.Manifest, manifestDigest digest.Digest, held *heldVersion, view *timedView) error {
	switch {
	case manifest.Run == view.Run && manifest.Version == view.Version && manifestDigest != view.Manifest:
		return fmt.Errorf("manifest has digest %s, but the view names %s", manifestDigest, view.Manifest)
	case held == nil:
		return nil
	case manifest.Version <= held.Number && manifestDigest != held.Manifest, manifest.Version == held.Number+1 && manifest.Previous != held.Manifest:
		return fmt.Errorf("manifest follows %s as version %d, but this member has verified version %d with manifest %s",
			manifest.Previous, manifest.Version, held.Number, held.Manifest)
	}
	return nil
}
