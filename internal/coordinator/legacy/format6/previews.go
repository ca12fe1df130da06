package format6

import (
	"maps"
	"slices"

	"sparsemerge/internal/format/protocol"
)

// journal/previews.md has the reasons for these values.
const (
	// retainedKeyframeCount is the number of keyframes whose blobs are kept, with all later differences.
	retainedKeyframeCount = 5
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

// AddKeyframe replicates a keyframe, and the differences to it from earlier ones.
type AddKeyframe struct {
	Run   protocol.RunID         `json:"run"`
	Steps []protocol.PreviewStep `json:"steps"`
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
		if keyframes := run.ListKeyframes(); len(keyframes) >= retainedKeyframeCount {
			oldest := keyframes[retainedKeyframeCount-1].Version
			run.Retained.Previews = slices.DeleteFunc(run.Retained.Previews, func(step protocol.PreviewStep) bool { return step.Version < oldest })
		}
	}), nil
}

// CompressedCheckpoint is a second copy of the version that members download whole: the first, and the last of a finished run.
type CompressedCheckpoint struct {
	Run     protocol.RunID         `json:"run,omitzero"`
	Version uint32                 `json:"version"`
	Blob    protocol.BlobReference `json:"blob"`
}

func (c *CompressedCheckpoint) computeDecision(s *State, _ *Command) (decision, error) {
	run, err := s.FindRun(c.Run)
	if err != nil || run.IsArchived || c.Version <= run.Retained.CompressedEnd.Version {
		return decision{}, err
	}
	return newEffect(func(auditor) { run.Retained.CompressedEnd = CompressedCheckpoint{Version: c.Version, Blob: c.Blob} }), nil
}

// ListDownloads returns the retained previews, deltas and checkpoints, all of which any member may download.
func (r *Run) ListDownloads() []protocol.BlobReference {
	blobs := []protocol.BlobReference{r.Retained.CompressedStart, r.Retained.CompressedEnd.Blob}
	for _, step := range r.Retained.Previews {
		blobs = append(blobs, step.Blob)
	}
	blobs = slices.AppendSeq(slices.AppendSeq(blobs, maps.Values(r.Retained.Checkpoints)), maps.Values(r.Retained.Deltas))
	return slices.DeleteFunc(blobs, func(blob protocol.BlobReference) bool { return blob.Size == 0 })
}
