package protocol

import (
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/weights"
)

// Routes for a member that follows previews.
const (
	// RoutePreviewPlan takes ?from=VERSION if the member holds that version's preview. Its response is the first PreviewStep
	// of the cheapest way to the newest preview, or CodeGone if only the exact version leads there.
	RoutePreviewPlan Route = "GET /v1/runs/{run}/preview-plan"
	// RouteDownload returns the blob of a PreviewStep, a compressed checkpoint or a refinement, and supports Range.
	RouteDownload Route = "GET /v1/runs/{run}/downloads/{digest}"
)

// Preview is the rounding of a version from which members train. It depends only on the versions so far and their plans.
type Preview struct {
	Grids weights.Grids `json:"grids"`
	// Weights is the weights digest of the rounded values.
	Weights digest.Digest `json:"weights"`
	// Difference leads here from the previous version's preview, or from that version if it has none. It is absent in an empty round.
	Difference BlobReference `json:"difference,omitzero"`
}

// IsZero reports whether the version has no preview.
func (p Preview) IsZero() bool { return len(p.Grids) == 0 }

// PreviewStep is a difference that leads from the preview of From to that of Version. A keyframe starts from zeros instead.
type PreviewStep struct {
	IsKeyframe bool   `json:"is_keyframe,omitzero"`
	From       uint32 `json:"from,omitzero"`
	Version    uint32 `json:"version"`
	// Blob is absent for an empty round.
	Blob BlobReference `json:"blob,omitzero"`
}
