package coordinator

import (
	"context"
	"encoding/json"
	"math"
	"slices"

	"sparsemerge/internal/codec"
	"sparsemerge/internal/digest"
	"sparsemerge/internal/protocol"
	"sparsemerge/internal/round"
	"sparsemerge/internal/weights"
)

func (c *coordinator) handleCreateRun(exchange *exchange) (any, error) {
	ctx := exchange.request.Context()
	var request protocol.RunRequest
	if err := exchange.readJSON(&request); err != nil {
		return nil, err
	}
	if err := request.Validate(); err != nil {
		return nil, err
	}
	blobs, release, err := c.pinStagedBlobs(request.Specification, request.Checkpoint)
	if err != nil {
		return nil, err
	}
	defer release()
	partitioning, err := c.readPartitioning(ctx, request.Specification)
	if err != nil {
		return nil, err
	}
	manifest := protocol.Manifest{
		FormatVersion: protocol.ManifestFormatVersion, Run: request.Run, Specification: request.Specification, Scale: 1, Updates: []protocol.SavedUpdate{},
	}
	if manifest.Weights, err = c.inspectCheckpoint(ctx, partitioning, request.Checkpoint); err != nil {
		return nil, err
	}
	signed, err := c.signManifest(manifest)
	if err != nil {
		return nil, err
	}
	parameterCount := partitioning.ParameterCount()
	create := &round.CreateRun{Request: request, ParameterCount: parameterCount, CheckpointSize: weights.GetCheckpointSize(parameterCount), Manifest: signed.Digest}
	return c.executeOperatorCommand(exchange, &round.Command{CreateRun: create}, append(blobs, signed)...)
}

// readPartitioning validates a staged specification and returns its partitioning.
func (c *coordinator) readPartitioning(ctx context.Context, name digest.Digest) (*codec.Partitioning, error) {
	content, err := c.node.ReadBlob(ctx, name)
	if err != nil {
		return nil, err
	}
	var specification protocol.Specification
	if err := json.Unmarshal(content, &specification); err != nil {
		return nil, protocol.Refuse(protocol.CodeMalformed, "decode specification: %v", err)
	}
	if specification.FormatVersion != protocol.SpecificationFormatVersion {
		return nil, protocol.Refuse(protocol.CodeMalformed, "specification has format version %d, expected %d",
			specification.FormatVersion, protocol.SpecificationFormatVersion)
	}
	partitioning, err := c.getPartitioning(specification.ParameterCount)
	if err != nil {
		return nil, protocol.Refuse(protocol.CodeMalformed, "specification: %v", err)
	}
	return partitioning, nil
}

// inspectCheckpoint validates a staged checkpoint and returns its weights digest.
func (c *coordinator) inspectCheckpoint(ctx context.Context, partitioning *codec.Partitioning, name digest.Digest) (digest.Digest, error) {
	file, err := c.node.OpenBlob(ctx, name)
	if err != nil {
		return digest.Digest{}, err
	}
	defer file.Close()
	values := make([]float32, partitioning.ParameterCount())
	if err := weights.ReadCheckpoint(file, values); err != nil {
		return digest.Digest{}, protocol.Refuse(protocol.CodeMalformed, "initial checkpoint: %v", err)
	}
	if index := slices.IndexFunc(values, func(value float32) bool { return !(math.Abs(float64(value)) <= math.MaxFloat32) }); index >= 0 {
		return digest.Digest{}, protocol.Refuse(protocol.CodeMalformed, "initial weight %d is %g, expected a finite value", index, values[index])
	}
	return weights.ComputeDigest(partitioning, values), nil
}
