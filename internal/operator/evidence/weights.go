package evidence

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"

	"sparsemerge/internal/client/model"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
)

// verifyWeights recomputes every version from the checkpoint on, as a member would, with the directory as the source.
func (v *verifier) verifyWeights(ctx context.Context) error {
	weights, err := model.NewModel(v.Run, v.parameterCount)
	if err != nil {
		return err
	}
	return weights.SynchronizeVersion(ctx, v, v.Version)
}

// GetManifest implements model.Source.
func (v *verifier) GetManifest(ctx context.Context, _ protocol.RunID, version uint32) (protocol.Manifest, digest.Digest, error) {
	return v.manifests[version], v.digests[version], ctx.Err()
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
