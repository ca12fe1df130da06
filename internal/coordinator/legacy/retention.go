package legacy

import (
	"maps"
	"slices"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
)

// Retained lists, by version, the blobs of a run that the retention settings still keep.
type Retained struct {
	Checkpoints map[uint32]protocol.BlobReference `json:"checkpoints"`
	// Deltas has a zero reference for an empty round.
	Deltas   map[uint32]protocol.BlobReference `json:"deltas"`
	Payloads map[uint32][]protocol.SavedUpdate `json:"payloads"`
}

func newRetained(initial protocol.BlobReference) Retained {
	return Retained{
		Checkpoints: map[uint32]protocol.BlobReference{0: initial},
		Deltas:      map[uint32]protocol.BlobReference{},
		Payloads:    map[uint32][]protocol.SavedUpdate{},
	}
}

func (r *Run) listBlobs() []digest.Digest {
	blobs := append(slices.Clone(r.Manifests), r.Specification, r.CoordinateMap)
	for _, references := range []map[uint32]protocol.BlobReference{r.Retained.Checkpoints, r.Retained.Deltas} {
		for _, reference := range references {
			blobs = append(blobs, reference.Digest)
		}
	}
	for _, updates := range r.Retained.Payloads {
		for _, update := range updates {
			blobs = append(blobs, update.Update)
		}
	}
	if r.Round != nil {
		for _, saved := range r.Round.Saved {
			blobs = append(blobs, saved.Digest)
		}
		for _, pending := range r.Round.Pending {
			blobs = append(blobs, pending.Update.Digest)
		}
	}
	return blobs
}

// retainRound stores the updates of the newest version, and drops what the retention settings no longer keep.
func (r *Run) retainRound(round *Round, countsEmptyRounds bool) {
	version := r.GetVersion()
	r.Retained.Payloads[version] = round.ListUpdates()
	// findBase returns the version that precedes the newest by count rounds. Without countsEmptyRounds, it skips empty ones.
	findBase := func(count uint32) uint32 {
		base := version
		for ; count > 0 && base > 0; base-- {
			if delta, isRetained := r.Retained.Deltas[base]; countsEmptyRounds || !isRetained || !delta.Digest.IsZero() {
				count--
			}
		}
		return base
	}
	payloadBase := findBase(r.Settings.PayloadRetention)
	maps.DeleteFunc(r.Retained.Payloads, func(number uint32, _ []protocol.SavedUpdate) bool { return number <= payloadBase })
	// Only a version whose loss is final is pinned; the others are within VersionRetention.
	r.Retained.pruneVersions(findBase(r.Settings.VersionRetention), r.listPinnedVersions()...)
}

// listPinnedVersions returns the closed versions that may still become the result.
func (r *Run) listPinnedVersions() []*uint32 {
	if votes := r.Losses.Votes; votes != nil {
		return []*uint32{new(r.selectFallbackVersion(votes.Tally)), votes.Tally.AcceptedVersion}
	}
	return []*uint32{r.findFallbackVersion(r.Losses.Trend)}
}

// archiveRun drops everything that a finished run does not need to export its result, its last and its best version.
func (r *Run) archiveRun() {
	if r.Losses.Votes != nil || r.Losses.Trend.Revision > 1 {
		r.Losses.Result = new(r.GetResult().Version)
	}
	if votes := r.Losses.Votes; votes != nil {
		r.Losses.closeVersions(r.GetVersion() + 1)
		r.Losses.Votes = &Votes{}
		if !votes.Tally.IsMostlyPublic() {
			r.Losses.Votes.Tally.BestVersion = votes.Tally.BestVersion
		}
	} else if r.Losses.Trend.Revision > 0 {
		r.Losses.Trend = r.Losses.getRecentTrend()
	}
	r.Losses.finalizeVersions(r.GetVersion() + 1)
	clear(r.Retained.Payloads)
	clear(r.Participants)
	r.Screening = Screening{}
	r.Retained.pruneVersions(r.GetVersion(), r.Losses.findBestVersion(), r.Losses.Result)
}

// findCheckpoint returns the newest version up to limit that has a checkpoint.
func (r *Retained) findCheckpoint(limit uint32) (version uint32) {
	for candidate := range r.Checkpoints {
		if candidate <= limit && candidate >= version {
			version = candidate
		}
	}
	return version
}

// pruneVersions keeps what rebuilds every version from oldest on, and each pinned version that is not nil.
func (r *Retained) pruneVersions(oldest uint32, pinned ...*uint32) {
	base := r.findCheckpoint(oldest)
	pinnedCheckpoints, pinnedDeltas := map[uint32]bool{}, map[uint32]bool{}
	for _, version := range pinned {
		if version == nil {
			continue
		}
		checkpoint := r.findCheckpoint(*version)
		pinnedCheckpoints[checkpoint] = true
		for delta := checkpoint + 1; delta <= *version; delta++ {
			pinnedDeltas[delta] = true
		}
	}
	maps.DeleteFunc(r.Checkpoints, func(version uint32, _ protocol.BlobReference) bool {
		return version < base && !pinnedCheckpoints[version]
	})
	maps.DeleteFunc(r.Deltas, func(version uint32, _ protocol.BlobReference) bool { return version <= base && !pinnedDeltas[version] })
}

// CheckPublished refuses a version that does not exist.
func (r *Run) CheckPublished(version uint32) error {
	if version > r.GetVersion() {
		return protocol.NewRefusal(protocol.CodeNotFound, "version %d does not exist; the newest is %d", version, r.GetVersion())
	}
	return nil
}

// GetLastCheckpoint returns the newest version that has a replicated checkpoint.
func (r *Run) GetLastCheckpoint() uint32 {
	version := r.Retained.findCheckpoint(r.GetVersion())
	return version
}

// AddCheckpoint replicates a checkpoint, which lets older deltas be dropped.
type AddCheckpoint struct {
	Run        protocol.RunID         `json:"run"`
	Version    uint32                 `json:"version"`
	Checkpoint protocol.BlobReference `json:"checkpoint"`
}

func (c *AddCheckpoint) computeDecision(s *State, _ *Command) (decision, error) {
	run, err := s.FindRun(c.Run)
	if err != nil || c.Version <= run.GetLastCheckpoint() {
		return decision{}, err
	}
	return newEffect(func(auditor) { run.Retained.Checkpoints[c.Version] = c.Checkpoint }), nil
}
