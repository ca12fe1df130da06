package legacy

import (
	"maps"
	"slices"

	"sparsemerge/internal/coordinator/legacy/format6"
	"sparsemerge/internal/format/protocol"
)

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
	r.Retained.PruneVersions(r.GetVersion(), listVersions(r.Losses.findBestVersion(), r.Losses.Result)...)
}

// AddCheckpoint replicates a checkpoint, which lets older deltas be dropped.
type AddCheckpoint format6.AddCheckpoint

func (c *AddCheckpoint) applyTo(s *State, _ auditor) {
	if run := s.findRun(c.Run); run != nil {
		if last, _ := run.Retained.FindCheckpoint(run.GetVersion()); c.Version > last {
			run.Retained.Checkpoints[c.Version] = c.Checkpoint
		}
	}
}

// retainRound stores the updates of the newest version, and drops what the retention settings no longer keep. It pins the
// closed versions that may still become the result.
func (r *Run) retainRound(published *Round, countsEmptyRounds bool) {
	updates := []format6.RetainedUpdate{}
	for _, member := range slices.Sorted(maps.Keys(published.Saved)) {
		update := protocol.SavedUpdate{Member: member, Weight: published.Roster[member], Update: published.Saved[member].Digest}
		updates = append(updates, format6.RetainedUpdate{SavedUpdate: update})
	}
	r.Retained.Payloads[r.GetVersion()] = updates
	pinned := listVersions(r.findFallbackVersion(r.Losses.Trend))
	if votes := r.Losses.Votes; votes != nil {
		pinned = append(listVersions(votes.Tally.AcceptedVersion), r.selectFallbackVersion(votes.Tally))
	}
	r.Retained.ApplyRetention(r.GetVersion(), r.Settings, countsEmptyRounds, pinned...)
}

// listVersions omits the nil candidates.
func listVersions(candidates ...*uint32) (versions []uint32) {
	for _, candidate := range candidates {
		if candidate != nil {
			versions = append(versions, *candidate)
		}
	}
	return versions
}
