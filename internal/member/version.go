package member

import (
	"bytes"
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"sparsemerge/internal/client/model"
	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
)

// chainCommitInterval is how long the agent applies deltas before it stores a version, from which a restart continues.
const chainCommitInterval = time.Second

// synchronizeVersion advances the held version towards the view's. Its commit causes the next call.
func (a *agent) synchronizeVersion(ctx context.Context, source model.CatchUpSource, view *timedView) error {
	run := &a.state.Load().Run
	held := run.Version
	if held != nil && held.Number == view.Version && held == a.verifiedVersion.Load() && !a.isCheckpointDue(held) {
		return nil
	}
	defer a.download.Store(nil)
	startTime, startBytes := time.Now(), a.bytesReceived.Load()
	partitioning, err := codec.NewPartitioning(run.ParameterCount)
	if err != nil {
		return err
	}
	weights := &model.Model{Run: run.ID, Partitioning: partitioning, Values: allocateVector(run.ParameterCount)}
	if held != nil {
		if err := a.loadHeldVersion(run, weights); err != nil {
			a.logger.Warn("the stored version is unusable and is downloaded again", "error", err)
		} else if held.Number == view.Version {
			return a.storeVersion(run, *held, weights.Values, nil)
		}
	}
	recorder := &deltaRecorder{CatchUpSource: source, deltas: map[uint32]*bytes.Buffer{}, onProgress: a.setVersionProgress}
	next, err := a.downloadVersion(ctx, recorder, weights, run, view)
	if err != nil {
		a.verifiedVersion.Store(nil) // The stored file may be the cause.
		return fmt.Errorf("download version %d: %w", view.Version, err)
	}
	if err := a.storeVersion(run, *next, weights.Values, recorder.deltas); err != nil {
		return err
	}
	removeFile(filepath.Join(a.tensorDirectory, run.getPartialVersionName()))
	receivedBytes := a.bytesReceived.Load() - startBytes
	a.logger.Info("version verified", "version", next.Number, "bytes", receivedBytes, "seconds", time.Since(startTime).Seconds())
	if held != nil && next.Number == held.Number+1 {
		a.recordDownload(receivedBytes, time.Since(startTime))
	}
	if next.Number >= a.view.Load().Version {
		a.link = linkState{}
		a.needsLongerRounds.Store(false)
	}
	return nil
}

// downloadVersion advances weights by deltas or, if those are too large or no longer retained, replaces them.
func (a *agent) downloadVersion(ctx context.Context, source model.CatchUpSource, weights *model.Model, run *runState, view *timedView) (*heldVersion, error) {
	if weights.Valid {
		if next, err := applyDeltas(ctx, source, weights, run.Version, view); next != run.Version || err != nil {
			return next, err
		}
	}
	err := weights.CatchUp(ctx, source, filepath.Join(a.tensorDirectory, run.getPartialVersionName()), func(version uint32, valueCount int) {
		a.setVersionProgress(version, 4*int64(valueCount), 4*int64(run.ParameterCount))
	})
	if err != nil {
		return nil, err
	}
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

// applyDeltas returns the version that it reached, which is held if no delta is usable.
func applyDeltas(ctx context.Context, source model.Source, weights *model.Model, held *heldVersion, view *timedView) (*heldVersion, error) {
	for startTime := time.Now(); held.Number < view.Version && time.Since(startTime) < chainCommitInterval; {
		manifest, manifestDigest, err := source.GetManifest(ctx, view.Run, held.Number+1)
		if err == nil {
			err = checkManifest(manifest, manifestDigest, held, view)
		}
		if err != nil || weights.IsChainTooLarge(manifest, view.Version) {
			return held, err
		}
		if err := weights.ApplyDelta(ctx, source, manifest); protocol.GetCode(err) == protocol.CodeGone && weights.Valid {
			break
		} else if err != nil {
			return nil, err
		}
		var factor float32
		if manifest.HasDelta() {
			factor = manifest.GetFactor()
		}
		held = &heldVersion{Number: manifest.Version, Manifest: manifestDigest, Weights: manifest.Weights, DeltaFactors: append(slices.Clone(held.DeltaFactors), factor)}
	}
	return held, nil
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
