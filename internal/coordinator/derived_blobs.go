package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"sparsemerge/internal/client/model"
	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/format/weights"
	"sparsemerge/internal/platform/monitoring"
	"sparsemerge/internal/replica"
)

const minimumProposalDelay = 100 * time.Millisecond

// keyframeSpans are the distances, in keyframes, of the earlier ones from which a difference leads to a new keyframe.
// That from the last one would be as large as the rounds' differences together.
var keyframeSpans = []int{2, 4}

// derivation is a kind of blob that every replica builds from its weights, with the same bytes, and the leader then commits.
type derivation struct {
	name  string
	isDue func(run *round.Run) bool
	build func(ctx context.Context, built *derivedBlobs, version *model.Model) error
	// maximumDelay, unless 0, bounds the time from the build to the proposal.
	maximumDelay time.Duration
	// built is nil unless blobs await their command.
	built *derivedBlobs
}

// derivedBlobs are stored and pinned on this replica.
type derivedBlobs struct {
	node    *replica.Node
	command round.Command
	// references point into command, and are set once syncs has ended.
	references []*protocol.BlobReference
	syncs      errgroup.Group
	releases   sync.Map
	// proposeAt leaves the other replicas time to build the same bytes, so that they need not fetch them.
	proposeAt time.Time
}

// storeBlob returns after write, before the fsync, which therefore delays no publication.
func (d *derivedBlobs) storeBlob(reference *protocol.BlobReference, write func(io.Writer) error) {
	written := make(chan struct{})
	signalWrite := sync.OnceFunc(func() { close(written) })
	d.references = append(d.references, reference)
	d.syncs.Go(func() (err error) {
		defer signalWrite()
		var release func()
		if reference.Digest, reference.Size, release, err = d.node.GetStore().PutStream(func(writer io.Writer) error {
			defer signalWrite()
			return write(writer)
		}); err == nil {
			d.releases.Store(reference, release)
		}
		return err
	})
	<-written
}

func (d *derivedBlobs) listBlobs() (blobs []replica.Blob) {
	for _, reference := range d.references {
		blobs = append(blobs, replica.Blob{Digest: reference.Digest})
	}
	return blobs
}

func (d *derivedBlobs) releaseBlobs() {
	for _, release := range d.releases.Range {
		release.(func())()
	}
}

// versionFollower is the task that applies each published version to the weights cache, and derives the blobs that are due.
type versionFollower struct {
	weights     *weightsCache
	run         *runMachine
	log         *commandLog
	logger      *slog.Logger
	derivations []*derivation
}

func newVersionFollower(run *runMachine, log *commandLog, weights *weightsCache, logger *slog.Logger) *versionFollower {
	f := &versionFollower{weights: weights, run: run, log: log, logger: logger}
	f.derivations = []*derivation{
		{name: "keyframe", isDue: (*round.Run).IsKeyframeDue, build: f.buildKeyframe},
		{name: "checkpoint", isDue: (*round.Run).IsCheckpointDue, build: buildCheckpoint},
		// A request for a plan awaits these blobs only for viewTimeout, and then gets a larger download.
		{name: "compressed checkpoint", isDue: (*round.Run).IsCompressedCheckpointDue, build: f.buildCompressedCheckpoint, maximumDelay: viewTimeout / 6},
		{name: "backward refinement", isDue: (*round.Run).IsBackwardRefinementDue, build: f.buildBackwardRefinement, maximumDelay: viewTimeout / 6},
	}
	return f
}

func (f *versionFollower) getInterval() time.Duration {
	if slices.ContainsFunc(f.derivations, func(kind *derivation) bool { return kind.built != nil }) {
		return minimumProposalDelay
	}
	return time.Second
}

func (f *versionFollower) followVersions(ctx context.Context) error {
	var parameterCount int
	var version uint32
	var due []*derivation
	f.run.readRun(func(state *round.State, run *round.Run) {
		parameterCount, version = run.ParameterCount, run.GetVersion()
		for _, kind := range f.derivations {
			if kind.built != nil && !f.isProposable(state, kind.built) {
				kind.built.releaseBlobs()
				kind.built = nil
			}
			if kind.built == nil && kind.isDue(run) {
				due = append(due, kind)
			}
		}
	})
	// A replica that is not connected may be replaying its log, and would rebuild versions that have long been superseded.
	if parameterCount > 0 && f.log.isConnected.Load() {
		if err := f.advanceWeights(ctx, parameterCount, version, due); err != nil {
			return err
		}
	}
	for _, kind := range f.derivations {
		if built := kind.built; built != nil && f.log.node.IsLeader() && time.Now().After(built.proposeAt) {
			if keyframe := built.command.AddKeyframe; keyframe != nil {
				f.run.readRun(func(_ *round.State, run *round.Run) {
					keyframe.RetainedCount = run.CountNeededKeyframes(getTransferTime(run, keyframe.Steps[0].Blob.Size))
				})
			}
			if _, err := f.log.executeCommand(ctx, new(built.command), built.listBlobs()...); err != nil {
				return err
			}
			for _, blob := range built.references {
				f.logger.Info("replicated a derived blob", "kind", kind.name, "version", version, "bytes", blob.Size)
			}
		}
	}
	return nil
}

// releaseBlobs ends the pins of the blobs that were not committed. No step may follow.
func (f *versionFollower) releaseBlobs() {
	for _, kind := range f.derivations {
		if kind.built != nil {
			kind.built.releaseBlobs()
		}
	}
}

// isProposable is false for a damaged blob too, which is built again because no peer need have it.
func (f *versionFollower) isProposable(state *round.State, built *derivedBlobs) bool {
	_, changesState := state.PreviewCommand(&built.command)
	return changesState && !slices.ContainsFunc(built.listBlobs(), func(blob replica.Blob) bool { return !f.log.node.GetStore().HasBlob(blob.Digest) })
}

// advanceWeights brings the cache to version, and builds the blobs that are due.
func (f *versionFollower) advanceWeights(ctx context.Context, parameterCount int, version uint32, due []*derivation) error {
	var start time.Time
	var buildErrors []error
	err := f.weights.readVersion(ctx, f.run.id, parameterCount, version, func(newest *model.Model) error {
		start = time.Now()
		for _, kind := range due {
			kind.built = &derivedBlobs{node: f.log.node}
			buildErrors = append(buildErrors, kind.build(ctx, kind.built, newest))
		}
		return nil
	})
	for index, buildError := range buildErrors {
		kind := due[index]
		buildError = errors.Join(buildError, kind.built.syncs.Wait())
		delay := 2*time.Since(start) + minimumProposalDelay
		if kind.built.proposeAt = monitoring.ObservePhase("derived_blobs", start).Add(min(delay, cmp.Or(kind.maximumDelay, delay))); buildError != nil {
			kind.built.releaseBlobs()
			kind.built, err = nil, fmt.Errorf("store a checkpoint or keyframe of version %d: %w", version, buildError)
		}
	}
	return err
}

func buildCheckpoint(_ context.Context, built *derivedBlobs, version *model.Model) error {
	built.command.AddCheckpoint = &round.AddCheckpoint{Run: version.Run, Version: version.Version}
	built.storeBlob(&built.command.AddCheckpoint.Checkpoint, func(writer io.Writer) error { return weights.WriteCheckpoint(writer, version.Values) })
	return nil
}

func (f *versionFollower) buildCompressedCheckpoint(ctx context.Context, built *derivedBlobs, version *model.Model) error {
	manifest, _, err := f.weights.source.GetManifest(ctx, version.Run, version.Version)
	if err != nil {
		return err
	}
	checkpoint := &round.CompressedCheckpoint{Run: version.Run, Version: version.Version}
	built.command.AddCompressedCheckpoint = checkpoint
	built.storeBlob(&checkpoint.Blob, func(writer io.Writer) error { return weights.WriteCompressedCheckpoint(writer, version.Values) })
	built.storeBlob(&checkpoint.Refinement, func(writer io.Writer) error {
		return weights.WriteRefinement(version.Partitioning, writer, version.Values, manifest.Preview.Grids)
	})
	return nil
}

func (f *versionFollower) buildBackwardRefinement(ctx context.Context, built *derivedBlobs, last *model.Model) error {
	refinement := &round.BackwardRefinement{Run: last.Run, From: last.Version}
	f.run.readRun(func(_ *round.State, run *round.Run) { refinement.Version = run.Evaluation.GetSelection().BestVersion })
	built.command.AddBackwardRefinement = refinement
	best := &model.Model{Run: last.Run, Partitioning: last.Partitioning, Values: make([]float32, len(last.Values))}
	if err := best.SynchronizeVersion(ctx, f.weights.source, refinement.Version); err != nil {
		return err
	}
	built.storeBlob(&refinement.Blob, func(writer io.Writer) error {
		return weights.WriteBackwardRefinement(last.Partitioning, writer, best.Values, last.Values)
	})
	return nil
}

func (f *versionFollower) buildKeyframe(ctx context.Context, built *derivedBlobs, version *model.Model) error {
	var keyframes []protocol.PreviewStep
	if err := f.log.machine.readRun(version.Run, func(run *round.Run) error { keyframes = run.ListKeyframes(); return nil }); err != nil {
		return err
	}
	built.command.AddKeyframe = &round.AddKeyframe{Run: version.Run, Steps: make([]protocol.PreviewStep, 0, 1+len(keyframeSpans))}
	err := f.addStep(ctx, built, version, nil)
	for _, span := range keyframeSpans {
		if err == nil && span <= len(keyframes) {
			err = f.addStep(ctx, built, version, &keyframes[span-1])
		}
	}
	return err
}

// addStep stores the difference from keyframe, or from zeros, to the preview of version.
func (f *versionFollower) addStep(ctx context.Context, built *derivedBlobs, version *model.Model, keyframe *protocol.PreviewStep) error {
	manifest, _, err := f.weights.source.GetManifest(ctx, version.Run, version.Version)
	if err != nil {
		return err
	}
	step := protocol.PreviewStep{IsKeyframe: keyframe == nil, Version: version.Version}
	var base io.ReadCloser
	var baseManifest protocol.Manifest
	if keyframe != nil {
		if baseManifest, _, err = f.weights.source.GetManifest(ctx, version.Run, keyframe.Version); err != nil {
			return err
		}
		if base, err = f.log.node.OpenBlob(ctx, keyframe.Blob.Digest); err != nil {
			return nil //nolint:nilerr // If every replica has lost the keyframe, members take the other steps.
		}
		defer base.Close()
		step.From = keyframe.Version
	}
	parts, err := weights.EncodeDifference(version.Partitioning, version.Values, manifest.Preview.Grids, base, baseManifest.Preview.Grids)
	if err != nil {
		return err
	}
	command := built.command.AddKeyframe
	command.Steps = append(command.Steps, step)
	built.storeBlob(&command.Steps[len(command.Steps)-1].Blob, func(writer io.Writer) error { _, err := (*net.Buffers)(&parts).WriteTo(writer); return err })
	return nil
}
