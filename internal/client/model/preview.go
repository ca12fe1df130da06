package model

import (
	"context"
	"errors"
	"fmt"
	"io"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/format/weights"
)

// ShortLag is the number of versions up to which no plan is requested, because each round's download is the cheapest way.
const ShortLag = 4

// PreviewSource also provides the previews of runs.
type PreviewSource interface {
	Source
	// GetPreviewStep returns the first step to the newest preview for a holder of the preview of *from, or of nothing if from is nil.
	GetPreviewStep(ctx context.Context, run protocol.RunID, from *uint32) (protocol.PreviewStep, error)
	OpenDownload(ctx context.Context, run protocol.RunID, blob protocol.BlobReference) (io.ReadCloser, error)
}

// Step is a step between previews, with the manifest of its version.
type Step struct {
	protocol.PreviewStep
	Manifest       protocol.Manifest
	ManifestDigest digest.Digest
}

// FindPreviewStep returns the first step from version *from, or from nothing, to the preview of newestVersion or a later one.
// It fails with CodeGone if only the exact version leads there.
func FindPreviewStep(ctx context.Context, source PreviewSource, run protocol.RunID, from *uint32, newestVersion uint32) (step Step, err error) {
	isShort := from != nil && *from+ShortLag >= newestVersion
	if isShort {
		step.From, step.Version = *from, *from+1
	} else if step.PreviewStep, err = source.GetPreviewStep(ctx, run, from); err != nil {
		return step, err
	} else if from != nil && step.Version <= *from || !step.IsKeyframe && (from == nil || step.From != *from) {
		return step, fmt.Errorf("the preview plan's step from version %d to %d does not lead on from the held version", step.From, step.Version)
	}
	if step.Manifest, step.ManifestDigest, err = source.GetManifest(ctx, run, step.Version); err == nil && step.Manifest.Preview.IsZero() {
		err = protocol.NewRefusal(protocol.CodeGone, "version %d has no preview", step.Version)
	}
	if isShort {
		step.Blob = step.Manifest.Preview.Difference
	}
	return step, err
}

// SynchronizePreview takes steps until the model holds the preview of minimumVersion or a later one.
func (m *Model) SynchronizePreview(ctx context.Context, source PreviewSource, minimumVersion, newestVersion uint32) error {
	for !m.Valid || m.Version < minimumVersion {
		var from *uint32
		if m.Valid {
			from = &m.Version
		}
		step, err := FindPreviewStep(ctx, source, m.Run, from, newestVersion)
		if err != nil {
			return err
		}
		if err := m.downloadStep(ctx, source, step); step.IsKeyframe && protocol.GetCode(err) == protocol.CodeGone {
			// The chain omits err, because a newer keyframe exists, which CodeGone would deny.
			return fmt.Errorf("the keyframe of version %d expired during its download: %s", step.Version, err.Error())
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (m *Model) downloadStep(ctx context.Context, source PreviewSource, step Step) (err error) {
	var content io.ReadCloser
	if step.Blob.Size > 0 {
		if content, err = source.OpenDownload(ctx, m.Run, step.Blob); err != nil {
			return err
		}
		defer content.Close()
	}
	return m.ApplyStep(ctx, source, step, content)
}

// ApplyStep moves the model to the preview of the step's version, and verifies it against the manifest. Unless the step is a
// keyframe, the model holds step.From or its preview. content is not read for an empty round.
func (m *Model) ApplyStep(ctx context.Context, source Source, step Step, content io.Reader) (err error) {
	if step.IsKeyframe {
		clear(m.Values)
	} else if !m.IsPreview {
		held, _, err := source.GetManifest(ctx, m.Run, m.Version)
		if err != nil {
			return err
		}
		m.Weights = weights.RoundVersion(m.Partitioning, m.Values, m.Values, held.Preview.Grids)
	}
	m.Valid, m.IsPreview, m.Version = false, true, step.Version
	if step.Blob.Size > 0 {
		if m.Weights, err = weights.ApplyDifference(m.Partitioning, m.Values, content, step.Manifest.Preview.Grids); err != nil {
			return fmt.Errorf("apply the preview of version %d: %w", step.Version, err)
		}
	}
	if m.Valid = m.Weights == step.Manifest.Preview.Weights; !m.Valid {
		return fmt.Errorf("the preview of version %d has digest %s, but its manifest states %s", step.Version, m.Weights, step.Manifest.Preview.Weights)
	}
	return nil
}

// errUnusableRefinement means that a repetition would fail too, so the plan's checkpoint replaces the refinement.
var errUnusableRefinement = errors.New("the refinement is gone, or does not lead to its version")

// applyRefinement moves the values, which are the preview of version or a later version, to version.
func (m *Model) applyRefinement(ctx context.Context, source Source, version uint32, refinement protocol.BlobReference) error {
	manifest, _, err := source.GetManifest(ctx, m.Run, version)
	if err != nil {
		return err
	}
	content, err := source.OpenCheckpoint(ctx, m.Run, protocol.DownloadPlan{BaseVersion: version, Checkpoint: refinement, IsCompressed: true})
	if protocol.GetCode(err) == protocol.CodeGone {
		return errUnusableRefinement
	} else if err != nil {
		return fmt.Errorf("download the refinement of version %d: %w", version, err)
	}
	defer content.Close()
	m.Valid = false
	if actual, err := weights.ApplyRefinement(m.Partitioning, m.Values, content); err != nil || m.setVersion(manifest, actual) != nil {
		return errUnusableRefinement
	}
	return nil
}
