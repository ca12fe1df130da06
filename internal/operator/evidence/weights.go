package evidence

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"slices"

	"sparsemerge/internal/client/model"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/format/weights"
	"sparsemerge/internal/learning/recipe"
)

// verifyWeights recomputes every version from the checkpoint on, with the directory as the source, and returns the number
// of their previews, which it recomputes too.
func (v *verifier) verifyWeights(ctx context.Context) (previewCount int, _ error) {
	version, err := model.NewModel(v.Run, v.partitioning.GetParameterCount())
	if err != nil {
		return 0, err
	}
	for _, manifest := range v.listManifests(v.BaseVersion) {
		if err := version.SynchronizeVersion(ctx, v, manifest.Version); err != nil {
			return 0, err
		}
		if err := v.verifyPreview(ctx, version, manifest); err != nil {
			return 0, fmt.Errorf("preview of version %d: %w", manifest.Version, err)
		}
		if !manifest.Preview.IsZero() {
			previewCount++
		}
	}
	return previewCount, nil
}

// verifyPreview checks the grids too, because coarse ones would make members train from another model than the version.
func (v *verifier) verifyPreview(ctx context.Context, version *model.Model, manifest protocol.Manifest) error {
	preview := manifest.Preview
	if manifest.Version > v.BaseVersion {
		expected := v.manifests[manifest.Version-1].Preview.Grids
		if manifest.HasDelta() {
			norm, err := v.computeDeltaNorm(ctx, manifest)
			if err != nil {
				return err
			}
			expected = recipe.ChoosePreviewGrids(manifest.Plan, expected, float64(manifest.GetFactor())*norm, v.partitioning.GetParameterCount())
		}
		if !slices.Equal(preview.Grids, expected) {
			return fmt.Errorf("it has the grids %g, but its plan, its delta and the previous grids give %g", preview.Grids, expected)
		}
	}
	if preview.IsZero() {
		return nil
	}
	if actual := weights.RoundVersion(version.Partitioning, nil, version.Values, preview.Grids); actual != preview.Weights {
		return fmt.Errorf("it has digest %s, but the rounding of the version has %s", preview.Weights, actual)
	}
	return nil
}

// GetManifest implements model.Source.
func (v *verifier) GetManifest(ctx context.Context, _ protocol.RunID, version uint32) (protocol.Manifest, digest.Digest, error) {
	return v.manifests[version].Manifest, v.manifests[version].Digest, ctx.Err()
}

// GetPlan implements model.Source. A checkpoint is verified by its weights digest, so any non-zero name serves.
func (v *verifier) GetPlan(context.Context, protocol.RunID, uint32, *uint32) (protocol.DownloadPlan, error) {
	return protocol.DownloadPlan{BaseVersion: v.BaseVersion, Checkpoint: protocol.BlobReference{Digest: v.manifests[v.BaseVersion].Weights}}, nil
}

// OpenCheckpoint implements model.Source.
func (v *verifier) OpenCheckpoint(context.Context, protocol.RunID, protocol.DownloadPlan) (io.ReadCloser, error) {
	return os.Open(v.getPath(checkpointFile))
}

// OpenDelta implements model.Source.
func (v *verifier) OpenDelta(_ context.Context, manifest protocol.Manifest) (io.ReadCloser, error) {
	content, err := readVerifiedFile(v.getDeltaPath(manifest.Version), manifest.Delta.Digest)
	if err != nil {
		return nil, fmt.Errorf("read delta: %w", err)
	}
	return io.NopCloser(bytes.NewReader(content)), nil
}
