package round

import (
	"maps"
	"slices"
	"time"

	"sparsemerge/internal/format/protocol"
)

// journal/previews.md has the reasons for these values.
const (
	minimumKeyframeInterval = 4
	// These bound the number of keyframes whose blobs are kept, with all later differences.
	minimumKeyframeCount = 5
	maximumKeyframeCount = 16
)

// addPreview records the difference that leads to the newest version's preview, or that it has none.
func (r *Run) addPreview(difference *protocol.BlobReference) {
	if version := r.GetVersion(); difference != nil {
		r.Retained.Previews = append(slices.Clip(r.Retained.Previews), protocol.PreviewStep{From: version - 1, Version: version, Blob: *difference})
	} else {
		r.Retained.Previews = nil
	}
}

// ListKeyframes returns the retained keyframes, newest first.
func (r *Run) ListKeyframes() (keyframes []protocol.PreviewStep) {
	for _, step := range slices.Backward(r.Retained.Previews) {
		if step.IsKeyframe {
			keyframes = append(keyframes, step)
		}
	}
	return keyframes
}

// IsKeyframeDue reports whether the newest version's preview needs a keyframe: one follows each turn of all partitions.
func (r *Run) IsKeyframeDue() bool {
	if r.Round == nil || len(r.Retained.Previews) == 0 {
		return false
	}
	keyframes := r.ListKeyframes()
	return len(keyframes) == 0 || int(r.GetVersion()-keyframes[0].Version) >= r.getKeyframeInterval()
}

func (r *Run) getKeyframeInterval() int {
	return max(minimumKeyframeInterval, r.Round.Descriptor.Plan.PartitionPeriod)
}

// CountNeededKeyframes returns how many keyframes span twice the download of one on the slowest link. A new member then
// completes its keyframe, and still finds the differences that lead on from it.
func (r *Run) CountNeededKeyframes(transferTime time.Duration) int {
	if r.Round == nil || len(r.RecentRoundTimes) == 0 {
		return minimumKeyframeCount
	}
	var total time.Duration
	for _, roundTime := range r.RecentRoundTimes {
		total += roundTime
	}
	interval := total / time.Duration(len(r.RecentRoundTimes)) * time.Duration(r.getKeyframeInterval())
	return int(min(max(2+2*transferTime/interval, minimumKeyframeCount), maximumKeyframeCount))
}

// AddKeyframe replicates a keyframe, and the differences to it from earlier ones.
type AddKeyframe struct {
	Run   protocol.RunID         `json:"run"`
	Steps []protocol.PreviewStep `json:"steps"`
	// RetainedCount is the result of CountNeededKeyframes.
	RetainedCount int `json:"retained_count,omitzero"`
}

func (c *AddKeyframe) computeDecision(s *State, _ *Command) (decision, error) {
	run, err := s.FindRun(c.Run)
	if err != nil {
		return decision{}, err
	}
	version, keyframes := c.Steps[0].Version, run.ListKeyframes()
	index := slices.IndexFunc(run.Retained.Previews, func(step protocol.PreviewStep) bool { return step.Version == version })
	if index < 0 || (len(keyframes) > 0 && keyframes[0].Version >= version) {
		return decision{}, nil
	}
	return newEffect(func(auditor) {
		run.Retained.Previews = slices.Insert(run.Retained.Previews, index, c.Steps...)
		retainedCount := max(c.RetainedCount, minimumKeyframeCount)
		if keyframes := run.ListKeyframes(); len(keyframes) >= retainedCount {
			oldest := keyframes[retainedCount-1].Version
			run.Retained.Previews = slices.DeleteFunc(run.Retained.Previews, func(step protocol.PreviewStep) bool { return step.Version < oldest })
		}
	}), nil
}

// PlanPreviewStep returns the first step of the way with the fewest bytes from the preview of *from, or from nothing, to the newest.
func (r *Run) PlanPreviewStep(from *uint32) (first protocol.PreviewStep, _ error) {
	remainingBytes, isFound, firstBytes := map[uint32]int64{r.GetVersion(): 0}, false, int64(0)
	for _, step := range slices.Backward(r.Retained.Previews) {
		size, leadsToNewest := remainingBytes[step.Version]
		if size += step.Blob.Size; !leadsToNewest || (from != nil && step.Version <= *from) {
			continue
		}
		if known, isKnown := remainingBytes[step.From]; !step.IsKeyframe && (!isKnown || size < known) {
			remainingBytes[step.From] = size
		}
		if isUsable := step.IsKeyframe || (from != nil && step.From == *from); isUsable && (!isFound || size < firstBytes) {
			first, isFound, firstBytes = step, true, size
		}
	}
	if !isFound {
		return first, protocol.NewRefusal(protocol.CodeGone, "no retained previews lead to version %d; request a download plan", r.GetVersion())
	}
	return first, nil
}

// GetRoundDownload returns what members download to advance to version: the difference of the previews, or else the delta.
func (r *Run) GetRoundDownload(version uint32) protocol.BlobReference {
	for _, step := range slices.Backward(r.Retained.Previews) {
		if step.Version == version && step.From+1 == version && !step.IsKeyframe {
			return step.Blob
		}
	}
	return r.Retained.Deltas[version]
}

// CompressedCheckpoint is a second copy of the version that members download whole: the first, and the last of a finished run.
type CompressedCheckpoint struct {
	Run     protocol.RunID         `json:"run,omitzero"`
	Version uint32                 `json:"version"`
	Blob    protocol.BlobReference `json:"blob"`
	// Refinement leads to Version from its preview.
	Refinement protocol.BlobReference `json:"refinement,omitzero"`
}

func (c *CompressedCheckpoint) computeDecision(s *State, _ *Command) (decision, error) {
	run, err := s.FindRun(c.Run)
	if err != nil || run.IsArchived || c.Version <= run.Retained.CompressedEnd.Version {
		return decision{}, err
	}
	return newEffect(func(auditor) {
		run.Retained.CompressedEnd = CompressedCheckpoint{Version: c.Version, Blob: c.Blob, Refinement: c.Refinement}
	}), nil
}

// IsCompressedCheckpointDue reports whether the run has finished with a version that its members hold only as a preview.
func (r *Run) IsCompressedCheckpointDue() bool {
	return r.Ending == protocol.RunFinished && len(r.Retained.Previews) > 0 && r.Retained.CompressedEnd.Version < r.GetVersion()
}

// BackwardRefinement leads from the last version of a finished run to the best, with which the voters compare it.
type BackwardRefinement struct {
	Run     protocol.RunID         `json:"run,omitzero"`
	From    uint32                 `json:"from"`
	Version uint32                 `json:"version"`
	Blob    protocol.BlobReference `json:"blob"`
}

func (c *BackwardRefinement) computeDecision(s *State, _ *Command) (decision, error) {
	run, err := s.FindRun(c.Run)
	if err != nil || !run.IsBackwardRefinementDue() || !run.IsBackwardDownload(c.Version, c.From) {
		return decision{}, err
	}
	return newEffect(func(auditor) {
		run.Retained.BackwardRefinement = BackwardRefinement{From: c.From, Version: c.Version, Blob: c.Blob}
	}), nil
}

// IsBackwardDownload reports whether version is the best and from the last, in a run whose vote needs both.
func (r *Run) IsBackwardDownload(version, from uint32) bool {
	isOpen := r.Ending == protocol.RunFinished && !r.IsArchived && !r.HasResult() && len(r.Retained.Previews) > 0
	return isOpen && from == r.GetVersion() && version == r.Evaluation.GetSelection().BestVersion &&
		version > r.Evaluation.StartVersion && version < r.findLastTrainedVersion()
}

// IsBackwardRefinementDue reports whether the voters lack a refinement to the best version. The last version's blobs precede it.
func (r *Run) IsBackwardRefinementDue() bool {
	stored := r.Retained.BackwardRefinement
	return r.IsBackwardDownload(r.Evaluation.GetSelection().BestVersion, r.GetVersion()) &&
		!r.IsBackwardDownload(stored.Version, stored.From) && !r.IsCompressedCheckpointDue()
}

// PlanCompressedDownload is PlanDownload for a client that also reads compressed checkpoints.
func (r *Run) PlanCompressedDownload(version uint32, from *uint32) (protocol.DownloadPlan, error) {
	plan, err := r.PlanDownload(version, from)
	for _, checkpoint := range []CompressedCheckpoint{{Blob: r.Retained.CompressedStart}, r.Retained.CompressedEnd} {
		planSize, _ := r.Retained.getChainSize(plan.BaseVersion, version)
		chainSize, hasChain := r.Retained.getChainSize(checkpoint.Version, version)
		if hasChain && checkpoint.Version <= version && checkpoint.Blob.Size > 0 && checkpoint.Blob.Size+chainSize < plan.Checkpoint.Size+planSize {
			plan = protocol.DownloadPlan{BaseVersion: checkpoint.Version, Checkpoint: checkpoint.Blob, IsCompressed: true}
		}
	}
	chainSize, _ := r.Retained.getChainSize(plan.BaseVersion, version)
	if end := r.Retained.CompressedEnd; end.Version == version && end.Refinement.Size < plan.Checkpoint.Size+chainSize {
		plan.Refinement = end.Refinement
	}
	if backward := r.Retained.BackwardRefinement; from != nil && backward.From == *from && backward.Version == version && backward.Blob.Size < plan.Checkpoint.Size+chainSize {
		plan.BackwardRefinement = backward.Blob
	}
	return plan, err
}

// ListDownloads returns the retained previews, deltas and checkpoints, all of which any member may download.
func (r *Run) ListDownloads() []protocol.BlobReference {
	blobs := []protocol.BlobReference{r.Retained.CompressedStart, r.Retained.CompressedEnd.Blob, r.Retained.CompressedEnd.Refinement, r.Retained.BackwardRefinement.Blob}
	for _, step := range r.Retained.Previews {
		blobs = append(blobs, step.Blob)
	}
	blobs = slices.AppendSeq(slices.AppendSeq(blobs, maps.Values(r.Retained.Checkpoints)), maps.Values(r.Retained.Deltas))
	return slices.DeleteFunc(blobs, func(blob protocol.BlobReference) bool { return blob.Size == 0 })
}
