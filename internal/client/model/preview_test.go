package model_test

import (
	"bytes"
	"context"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/client/model"
	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/format/weights"
)

// A keyframe's digest comes from an unsigned plan, so only the manifest's digest of the weights reveals a forged one.
func TestPreviewIsValidOnlyWithTheWeightsOfItsManifest(t *testing.T) {
	partitioning, err := codec.NewPartitioning(3)
	require.NoError(t, err)
	grids := weights.Grids{1}
	preview := protocol.Preview{Grids: grids, Weights: weights.RoundVersion(partitioning, nil, []float32{1, 2, 3}, grids)}
	for lastValue, isValid := range map[float32]bool{3: true, 4: false} {
		parts, err := weights.EncodeDifference(partitioning, []float32{1, 2, lastValue}, grids, nil, nil)
		require.NoError(t, err)
		content := slices.Concat(parts...)
		step := model.Step{Manifest: protocol.Manifest{Preview: preview}}
		step.IsKeyframe, step.Blob.Size = true, int64(len(content))
		held := &model.Model{Partitioning: partitioning, Values: make([]float32, 3)}
		err = held.ApplyStep(t.Context(), nil, step, bytes.NewReader(content))
		if require.Equal(t, isValid, held.Valid); isValid {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, "but its manifest states")
		}
	}
}

// expiringSource plans a keyframe that it no longer has.
type expiringSource struct{ model.Source }

func (expiringSource) GetPreviewStep(context.Context, protocol.RunID, *uint32) (protocol.PreviewStep, error) {
	return protocol.PreviewStep{IsKeyframe: true, Version: 9, Blob: protocol.BlobReference{Size: 1}}, nil
}

func (expiringSource) GetManifest(context.Context, protocol.RunID, uint32) (protocol.Manifest, digest.Digest, error) {
	return protocol.Manifest{Preview: protocol.Preview{Grids: weights.Grids{1}, Weights: digest.Digest{1}}}, digest.Digest{}, nil
}

func (expiringSource) OpenDownload(context.Context, protocol.RunID, protocol.BlobReference) (io.ReadCloser, error) {
	return nil, protocol.NewRefusal(protocol.CodeGone, "request a plan")
}

// CodeGone would make the agent download the exact version.
func TestExpiredKeyframeDoesNotMeanThatTheRunHasNoPreviews(t *testing.T) {
	err := new(model.Model).SynchronizePreview(t.Context(), expiringSource{}, 0, 9)
	require.ErrorContains(t, err, "expired during its download")
	require.Empty(t, protocol.GetCode(err))
}
