package member

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"time"

	"sparsemerge/internal/client"
	"sparsemerge/internal/client/model"
	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
)

// synchronizeVersion advances the held version towards the view's. Its commit causes the next call.
func (a *agent) synchronizeVersion(ctx context.Context, source model.CatchUpSource, view *timedView) error {
	run := &a.state.Load().Run
	held := run.Version
	if held != nil && held.Number == view.Version && held == a.verifiedVersion.Load() && !a.isCheckpointDue(run, held) {
		return nil
	}
	defer a.download.Store(nil)
	startTime, startLocalTime, startBytes := time.Now(), a.localTime.getTotal(), a.bytesReceived.Load()
	partitioning, err := codec.NewPartitioning(run.ParameterCount)
	if err != nil {
		return err
	}
	weights := &model.Model{Run: run.ID, Partitioning: partitioning}
	delta, err := a.downloadDelta(ctx, source, weights, held, view)
	if err != nil {
		return fmt.Errorf("download version %d: %w", view.Version, err)
	}
	next, err := a.advanceVersion(ctx, source, weights, delta, view)
	if err != nil {
		a.verifiedVersion.Store(nil) // Its vector was taken.
		return fmt.Errorf("download version %d: %w", view.Version, err)
	}
	removeFile(filepath.Join(a.tensorDirectory, run.getPartialVersionName()))
	receivedBytes := a.bytesReceived.Load() - startBytes
	a.logger.Info("version verified", "version", next.Number, "bytes", receivedBytes, "seconds", time.Since(startTime).Seconds())
	if held != nil && next.Number == held.Number+1 {
		localTime := a.localTime.getTotal() - startLocalTime
		a.recordDownload(receivedBytes, time.Since(startTime)-localTime)
	}
	if next.Number >= a.view.Load().Version {
		a.link = linkState{}
		a.needsLongerRounds.Store(false)
	}
	return nil
}

// versionDelta leads from the held version to the next. content is nil for an empty round.
type versionDelta struct {
	manifest       protocol.Manifest
	manifestDigest digest.Digest
	content        []byte
}

// downloadDelta returns nil if held needs no delta, or if the deltas are too large or no longer retained. It leaves the
// held version available to the trainer.
//
//nolint:nilnil // No delta is a regular result.
func (a *agent) downloadDelta(ctx context.Context, source model.Source, weights *model.Model, held *heldVersion, view *timedView) (*versionDelta, error) {
	if held == nil || held.Number >= view.Version {
		return nil, nil
	}
	manifest, manifestDigest, err := source.GetManifest(ctx, view.Run, held.Number+1)
	if err == nil {
		err = checkManifest(manifest, manifestDigest, held, view)
	}
	if err != nil || weights.IsChainTooLarge(manifest, view.Version) {
		return nil, err
	}
	delta := &versionDelta{manifest: manifest, manifestDigest: manifestDigest}
	if manifest.HasDelta() {
		if delta.content, err = a.readDelta(ctx, source, manifest); protocol.GetCode(err) == protocol.CodeGone {
			return nil, nil
		}
	}
	return delta, err
}

func (a *agent) readDelta(ctx context.Context, source model.Source, manifest protocol.Manifest) ([]byte, error) {
	reader, err := source.OpenDelta(ctx, manifest)
	if err != nil {
		return nil, err
	}
	defer func() { _ = reader.Close() }()
	content := bytes.NewBuffer(make([]byte, 0, manifest.Delta.Size))
	progress := client.ByteCounter(func(int) { a.setVersionProgress(manifest.Version, int64(content.Len()), manifest.Delta.Size) })
	_, err = io.Copy(io.MultiWriter(content, progress), reader)
	return content.Bytes(), err
}

// advanceVersion stores the version after delta or, if that is nil, a version that is at least the view's.
func (a *agent) advanceVersion(ctx context.Context, source model.CatchUpSource, weights *model.Model, delta *versionDelta, view *timedView) (*heldVersion, error) {
	run := &a.state.Load().Run
	if err := a.takeHeldVersion(run, weights); err != nil {
		a.logger.Warn("the stored version is unusable and is downloaded again", "error", err)
	}
	next, content, err := run.Version, []byte(nil), error(nil)
	if weights.Valid && delta != nil {
		manifest := delta.manifest
		factors := append(slices.Clone(next.DeltaFactors), manifest.GetFactor())
		next = &heldVersion{Number: manifest.Version, Manifest: delta.manifestDigest, Weights: manifest.Weights, DeltaFactors: factors}
		content, err = delta.content, weights.ApplyDelta(manifest, bytes.NewReader(delta.content))
	} else if !weights.Valid || weights.Version != view.Version {
		next, err = a.downloadVersion(ctx, source, weights, run)
	}
	if err != nil {
		return nil, err
	}
	return next, a.storeVersion(run, *next, weights.Values, content)
}

// downloadVersion replaces weights with the newest version.
func (a *agent) downloadVersion(ctx context.Context, source model.CatchUpSource, weights *model.Model, run *runState) (*heldVersion, error) {
	err := weights.CatchUp(ctx, source, filepath.Join(a.tensorDirectory, run.getPartialVersionName()), func(version uint32, valueCount int) {
		a.setVersionProgress(version, 4*int64(valueCount), 4*int64(run.ParameterCount))
	})
	if err != nil {
		return nil, err
	}
	var view *timedView
	// The held version must not be ahead of the view, which would look like a rollback of the cluster.
	if !a.waitUntil(ctx, func() bool { view = a.view.Load(); return view.Run != run.ID || view.Version >= weights.Version }) {
		return nil, ctx.Err()
	}
	manifest, manifestDigest, err := source.GetManifest(ctx, run.ID, weights.Version)
	if err != nil {
		return nil, err
	}
	return &heldVersion{Number: manifest.Version, Manifest: manifestDigest, Weights: manifest.Weights}, checkManifest(manifest, manifestDigest, run.Version, view)
}

// checkManifest refuses a manifest that contradicts the view or the held version, if there is one.
func checkManifest(manifest protocol.Manifest, manifestDigest digest.Digest, held *heldVersion, view *timedView) error {
	switch {
	case manifest.Run == view.Run && manifest.Version >= view.Version && manifestDigest != view.Manifest:
		return fmt.Errorf("manifest has digest %s, but the view names %s", manifestDigest, view.Manifest)
	case held == nil:
		return nil
	case manifest.Version <= held.Number && manifestDigest != held.Manifest, manifest.Version == held.Number+1 && manifest.Previous != held.Manifest:
		return fmt.Errorf("manifest follows %s as version %d, but this member has verified version %d with manifest %s",
			manifest.Previous, manifest.Version, held.Number, held.Manifest)
	}
	return nil
}
