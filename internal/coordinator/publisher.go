package coordinator

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"log/slog"
	"math"
	"time"

	"sparsemerge/internal/coordinator/mergepool"
	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/learning/recipe"
	"sparsemerge/internal/platform/monitoring"
	"sparsemerge/internal/replica"
)

// publisher is the leader's task that merges and publishes closed rounds. The result depends only on
// the committed round, so a new leader that repeats the work produces the same manifest.
type publisher struct {
	run     *runMachine
	log     *commandLog
	keys    *keyring
	merger  *mergepool.Merger
	weights *weightsCache
	logger  *slog.Logger
	// prepared is kept until it is committed, because the weights cache has already advanced to it.
	prepared *publication
	// prefetched is the job that the aggregators were last told about.
	prefetched mergepool.Job
}

type publication struct {
	command round.Publish
	// manifest is signed for each attempt to commit it, because the signing key can change in between.
	manifest protocol.Manifest
	blobs    []replica.Blob
}

// unpublishedRound is a copy of what the publisher needs from the state.
type unpublishedRound struct {
	isClosed    bool
	job         mergepool.Job
	manifest    protocol.Manifest
	outcome     recipe.MergeOutcome
	uploadBytes int
}

func readUnpublishedRound(run *round.Run) *unpublishedRound {
	descriptor := run.Round.Descriptor
	current := &unpublishedRound{
		isClosed: run.Round.Closed,
		job:      mergepool.Job{ID: fmt.Sprintf("%s/%d", run.ID, descriptor.Round), ParameterCount: run.ParameterCount},
		manifest: protocol.Manifest{
			FormatVersion: protocol.ManifestFormatVersion, Run: run.ID, Version: descriptor.Round, Specification: run.Specification,
			Previous: descriptor.BaseManifest, Plan: descriptor.Plan, Scale: 1, Updates: run.Round.ListUpdates(),
		},
		outcome: recipe.MergeOutcome{
			Plan: descriptor.Plan, SavedCount: len(run.Round.Saved),
			QuorumCount: descriptor.QuorumCount, RosterCount: descriptor.RosterCount,
		},
	}
	for _, update := range current.manifest.Updates {
		saved := run.Round.Saved[update.Member]
		current.job.Payloads = append(current.job.Payloads, saved.GetPayload(descriptor.Round, update.Member))
		current.job.Checksum += saved.Checksum
		current.uploadBytes = max(current.uploadBytes, saved.Size)
	}
	current.outcome.SavedWeight, current.outcome.RosterWeight = current.manifest.GetSavedWeight(), run.Round.GetRosterWeight()
	return current
}

func (p *publisher) advanceRound(ctx context.Context) error {
	var current *unpublishedRound
	p.run.readRun(func(state *round.State, run *round.Run) {
		if run.Round != nil {
			current = readUnpublishedRound(run)
			current.job.ChecksumKey, current.job.Directory = p.keys.getChecksumKey(run.Round), state.Stores
			if outcome := current.outcome; outcome.SavedCount > 0 {
				current.manifest.Quorum = protocol.Quorum{RosterCount: outcome.RosterCount, QuorumCount: outcome.QuorumCount, RosterWeight: outcome.RosterWeight}
			}
		}
	})
	if current == nil {
		return nil
	}
	if current.isClosed {
		return p.publishRound(ctx, current)
	}
	if current.job.ID != p.prefetched.ID || len(current.job.Payloads) != len(p.prefetched.Payloads) {
		p.prefetched = current.job
		p.merger.PrefetchJob(ctx, current.job)
	}
	return nil
}

func (p *publisher) publishRound(ctx context.Context, current *unpublishedRound) (err error) {
	if p.prepared == nil || p.prepared.command.Round != current.manifest.Version {
		if p.prepared, err = p.prepareVersion(ctx, current); err != nil {
			return fmt.Errorf("prepare version %d: %w", current.manifest.Version, err)
		}
	}
	signed, keyEpoch, err := p.keys.signManifest(p.prepared.manifest)
	if err != nil {
		return fmt.Errorf("sign version %d: %w", current.manifest.Version, err)
	}
	command := p.prepared.command
	command.Manifest = signed.Digest
	prepareTime := addNextRound(p.run, &command)
	start := time.Now()
	if _, err := p.log.executeCommand(ctx, &round.Command{Publish: &command, KeyEpoch: keyEpoch}, append(p.prepared.blobs, signed)...); err != nil {
		return fmt.Errorf("publish version %d: %w", command.Round, err)
	}
	p.prepared = nil
	p.logger.Info("published version", "version", command.Round, "saved_count", command.Publication.SavedCount,
		"delta_bytes", command.Delta.Size, "preview_bytes", command.Publication.PreviewBytes, "scale", command.Publication.Scale, "merge_seconds", command.Publication.MergeSeconds,
		"prepare_seconds", prepareTime.Seconds(), "commit_seconds", monitoring.ObservePhase("version_commit", start).Sub(start).Seconds())
	return nil
}

// prepareVersion merges the round and computes its manifest.
func (p *publisher) prepareVersion(ctx context.Context, current *unpublishedRound) (*publication, error) {
	start := time.Now()
	prepared := &publication{manifest: current.manifest}
	manifest, command := &prepared.manifest, &prepared.command
	previous, _, err := p.weights.source.GetManifest(ctx, manifest.Run, manifest.Version-1)
	if err != nil {
		return nil, err
	}
	manifest.Weights, manifest.Preview = previous.Weights, protocol.Preview{Grids: previous.Preview.Grids, Weights: previous.Preview.Weights}
	var merged mergepool.Result
	scale := manifest.Scale
	if len(manifest.Updates) > 0 {
		if merged, err = p.merger.MergeJob(ctx, current.job); err != nil {
			return nil, err
		}
		command.Publication.MergeSeconds = monitoring.ObservePhase("merge", start).Sub(start).Seconds()
		current.outcome.SumNorm = math.Sqrt(merged.SquaredNorm)
		scale, manifest.FactorBits = recipe.ComputeRoundScale(current.outcome), recipe.ChooseFactorBits(manifest.Plan)
		manifest.Scale = recipe.TruncateScale(current.outcome, scale, manifest.FactorBits)
		deltaNorm := float64(manifest.GetFactor()) * current.outcome.SumNorm
		manifest.Preview = protocol.Preview{Grids: recipe.ChoosePreviewGrids(manifest.Plan, previous.Preview.Grids, deltaNorm, len(merged.Sums))}
		if err := p.applySums(ctx, prepared, merged.Sums, previous); err != nil {
			return nil, err
		}
	}
	command.Run, command.Round, command.Delta = manifest.Run, manifest.Version, manifest.Delta
	if !manifest.Preview.IsZero() {
		command.Preview = &manifest.Preview.Difference
	}
	command.Publication = protocol.Publication{
		SavedCount: len(manifest.Updates), Scale: scale, DeltaBytes: manifest.Delta.Size, PreviewBytes: manifest.Preview.Difference.Size,
		UploadBytes: current.uploadBytes, MergeSeconds: command.Publication.MergeSeconds, EntryCounts: merged.EntryCounts,
	}
	return prepared, nil
}

// applySums completes the manifest with the delta, the weights and the preview.
func (p *publisher) applySums(ctx context.Context, prepared *publication, sums []int32, previous protocol.Manifest) error {
	manifest := &prepared.manifest
	distribute := func(name digest.Digest, content []byte) (protocol.BlobReference, error) {
		blob, err := p.log.node.StartDistribution(ctx, replica.Blob{Digest: name, Content: content})
		prepared.blobs = append(prepared.blobs, blob)
		return protocol.BlobReference{Digest: blob.Digest, Size: int64(len(content))}, err
	}
	partitioning, err := codec.GetPartitioning(len(sums))
	if err != nil {
		return err
	}
	startTime := time.Now()
	// The delta's transfer is the longest step, and needs its digest. So it is hashed while it is encoded.
	delta, hash := bytes.NewBuffer(make([]byte, 0, previous.Delta.Size*5/4)), sha256.New()
	if err := codec.WriteDelta(io.MultiWriter(delta, hash), partitioning, sums); err != nil {
		return err
	}
	// The delta travels to the other replicas' disks while this one applies it.
	if manifest.Delta, err = distribute(digest.Digest(hash.Sum(nil)), delta.Bytes()); err != nil {
		return err
	}
	startTime = monitoring.ObservePhase("delta_encoding", startTime)
	defer func() { monitoring.ObservePhase("weight_digests", startTime) }()
	return p.weights.addSums(ctx, manifest, sums, previous.Preview.Grids, func(difference [][]byte) (err error) {
		if startTime = monitoring.ObservePhase("preview_encoding", startTime); difference != nil {
			content := bytes.Join(difference, nil)
			manifest.Preview.Difference, err = distribute(digest.ComputeSHA256(content), content)
		}
		// The caches fill during the hashing and the commit, while their links are idle.
		p.run.preparedDownload.Store(&protocol.PreviewStep{Version: manifest.Version, Blob: cmp.Or(manifest.Preview.Difference, manifest.Delta)})
		p.run.machine.wakeWatchers()
		return err
	})
}
