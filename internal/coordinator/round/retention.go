package round

import (
	"maps"
	"slices"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
)

// emptyRoundLimit bounds the empty rounds that the retention settings do not count, and so their entries in Retained.
const emptyRoundLimit = 4096

// Retained lists, by version, the blobs of a run that the retention settings still keep.
type Retained struct {
	Checkpoints map[uint32]protocol.BlobReference `json:"checkpoints"`
	// Deltas has a zero reference for an empty round.
	Deltas   map[uint32]protocol.BlobReference `json:"deltas"`
	Payloads map[uint32][]RetainedUpdate       `json:"payloads"`
	// Previews is sorted by version, and empty if the newest version has no preview.
	Previews []protocol.PreviewStep `json:"previews,omitempty"`
	// CompressedStart holds version 0.
	CompressedStart    protocol.BlobReference `json:"compressed_start,omitzero"`
	CompressedEnd      CompressedCheckpoint   `json:"compressed_end,omitzero"`
	BackwardRefinement BackwardRefinement     `json:"backward_refinement,omitzero"`
}

// NewRetained returns the blobs of a run at version 0.
func NewRetained(initial, compressed protocol.BlobReference) Retained {
	return Retained{
		CompressedStart: compressed,
		Checkpoints:     map[uint32]protocol.BlobReference{0: initial},
		Deltas:          map[uint32]protocol.BlobReference{},
		Payloads:        map[uint32][]RetainedUpdate{},
	}
}

func (r *Run) listBlobs() []digest.Digest {
	blobs := append(slices.Clone(r.Manifests), r.Specification, r.CoordinateMap)
	for _, blob := range r.ArchivedManifests {
		blobs = append(blobs, blob.Digest)
	}
	for _, reference := range r.ListDownloads() {
		blobs = append(blobs, reference.Digest)
	}
	for _, payload := range r.ListPayloads(0) {
		if len(payload.Stores) == 0 {
			blobs = append(blobs, payload.Digest)
		}
	}
	return blobs
}

// retainRound stores the updates of the newest version, and drops what the retention settings no longer keep.
func (r *Run) retainRound(round *Round) {
	r.Retained.Payloads[r.GetVersion()] = round.listRetainedUpdates()
	r.applyRetention()
}

func (r *Run) applyRetention() {
	r.Retained.ApplyRetention(r.GetVersion(), r.Settings, append(r.Evaluation.listPinnedVersions(), r.GetResult().Version)...)
}

// ApplyRetention drops what settings do not keep at version, except the pinned versions.
func (r *Retained) ApplyRetention(version uint32, settings protocol.RunSettings, pinned ...uint32) {
	// findBase returns the version that precedes the newest by count rounds.
	findBase := func(count uint32) uint32 {
		base := version
		for emptyCount := 0; count > 0 && base > 0; base-- {
			if delta, isRetained := r.Deltas[base]; isRetained && delta.Digest.IsZero() && emptyCount < emptyRoundLimit {
				emptyCount++
			} else {
				count--
			}
		}
		return base
	}
	payloadBase := findBase(settings.PayloadRetention)
	maps.DeleteFunc(r.Payloads, func(number uint32, _ []RetainedUpdate) bool { return number <= payloadBase })
	r.PruneVersions(findBase(settings.VersionRetention), pinned...)
}

// archiveRun drops everything that a finished run does not need to export its result, its last and its best version.
func (r *Run) archiveRun() {
	r.Evaluation.Result, r.IsArchived = new(r.GetResult()), true
	r.closeVersions(r.GetVersion() + 1)
	clear(r.Evaluation.Voters)
	clear(r.Evaluation.Reports)
	clear(r.Evaluation.SampleCounts)
	clear(r.Retained.Payloads)
	r.Retained.Previews, r.Retained.CompressedStart, r.Retained.CompressedEnd.Refinement = nil, protocol.BlobReference{}, protocol.BlobReference{}
	r.Retained.BackwardRefinement = BackwardRefinement{}
	clear(r.Participants)
	clear(r.TaskRecords)
	r.Screening = Screening{}
	r.Retained.PruneVersions(r.GetVersion(), r.Evaluation.GetSelection().BestVersion, r.Evaluation.Result.Version)
}

// decideWeightDeletion decides protocol.ActionDeleteWeights.
func (r *Run) decideWeightDeletion() (decision, error) {
	switch {
	case !r.IsArchived:
		return decision{}, protocol.NewRefusal(protocol.CodeConflict,
			"cannot delete the weights of run %q (%s), because no later run has replaced it; pass an id of `sparsemerge run list`", r.Name, r.ID)
	case len(r.Retained.Checkpoints) == 0:
		return decision{}, nil
	}
	return newEffect(r.deleteWeights), nil
}

func (r *Run) deleteWeights(log auditor) {
	clear(r.Retained.Checkpoints)
	clear(r.Retained.Deltas)
	r.Contributions, r.Activity.Members = nil, nil
	r.Retained.CompressedEnd, r.CoordinateMap, r.CoordinateMapSize = CompressedCheckpoint{}, digest.Digest{}, 0
	log(protocol.AuditRecord{Event: protocol.EventRunControlled, Run: r.ID, Detail: string(protocol.ActionDeleteWeights)})
}

// FindCheckpoint returns the newest version up to limit that has a checkpoint.
func (r *Retained) FindCheckpoint(limit uint32) (version uint32, found bool) {
	for candidate := range r.Checkpoints {
		if candidate <= limit && candidate >= version {
			version, found = candidate, true
		}
	}
	return version, found
}

// PruneVersions keeps what rebuilds every version from oldest on, and each pinned version.
func (r *Retained) PruneVersions(oldest uint32, pinned ...uint32) {
	base, _ := r.FindCheckpoint(oldest)
	pinnedCheckpoints, pinnedDeltas := map[uint32]bool{}, map[uint32]bool{}
	for _, version := range pinned {
		checkpoint, _ := r.FindCheckpoint(version)
		pinnedCheckpoints[checkpoint] = true
		for delta := checkpoint + 1; delta <= version; delta++ {
			pinnedDeltas[delta] = true
		}
	}
	maps.DeleteFunc(r.Checkpoints, func(version uint32, _ protocol.BlobReference) bool {
		return version < base && !pinnedCheckpoints[version]
	})
	maps.DeleteFunc(r.Deltas, func(version uint32, _ protocol.BlobReference) bool { return version <= base && !pinnedDeltas[version] })
}

// getChainSize returns the size of the deltas from version from to version to, if all of them are retained.
func (r *Retained) getChainSize(from, to uint32) (size int64, isRetained bool) {
	for version := to; version > from; version-- {
		delta, found := r.Deltas[version]
		if !found {
			return 0, false
		}
		size += delta.Size
	}
	return size, true
}

// CheckPublished refuses a version that does not exist.
func (r *Run) CheckPublished(version uint32) error {
	if version > r.GetVersion() {
		return protocol.NewRefusal(protocol.CodeNotFound, "version %d does not exist; the newest is %d", version, r.GetVersion())
	}
	return nil
}

// PlanDownload returns the cheaper of the delta chain from version *from and the newest usable checkpoint.
func (r *Run) PlanDownload(version uint32, from *uint32) (protocol.DownloadPlan, error) {
	if err := r.CheckPublished(version); err != nil {
		return protocol.DownloadPlan{}, err
	}
	base, hasCheckpoint := r.Retained.FindCheckpoint(version)
	size, hasChain := r.Retained.getChainSize(base, version)
	plan, isUsable := protocol.DownloadPlan{BaseVersion: base, Checkpoint: r.Retained.Checkpoints[base]}, hasCheckpoint && hasChain
	if from != nil && *from <= version {
		if chainSize, isRetained := r.Retained.getChainSize(*from, version); isRetained && (!isUsable || chainSize <= plan.Checkpoint.Size+size) {
			return protocol.DownloadPlan{BaseVersion: *from}, nil
		}
	}
	if len(r.Retained.Checkpoints) == 0 {
		return plan, protocol.NewRefusal(protocol.CodeGone, "run %q has no weights, because the operator has deleted them; use an export or a backup", r.Name)
	}
	if !isUsable {
		return plan, protocol.NewRefusal(protocol.CodeGone, "version %d is older than version_retention (%d rounds)", version, r.Settings.VersionRetention)
	}
	return plan, nil
}

// GetLastCheckpoint returns the newest version that has a replicated checkpoint.
func (r *Run) GetLastCheckpoint() uint32 {
	version, _ := r.Retained.FindCheckpoint(r.GetVersion())
	return version
}

// IsCheckpointDue reports whether the newest version needs a checkpoint. That of a finished run does not.
func (r *Run) IsCheckpointDue() bool {
	return r.Ending != protocol.RunFinished && r.GetVersion() >= r.GetLastCheckpoint()+r.Settings.CheckpointInterval
}

// AddCheckpoint replicates a checkpoint, which lets older deltas be dropped.
type AddCheckpoint struct {
	Run        protocol.RunID         `json:"run"`
	Version    uint32                 `json:"version"`
	Checkpoint protocol.BlobReference `json:"checkpoint"`
}

func (c *AddCheckpoint) computeDecision(s *State, _ *Command) (decision, error) {
	run, err := s.FindRun(c.Run)
	if err != nil || run.IsArchived || c.Version <= run.GetLastCheckpoint() {
		return decision{}, err
	}
	return newEffect(func(auditor) { run.Retained.Checkpoints[c.Version] = c.Checkpoint }), nil
}
