package coordinator

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"runtime/debug"
	"slices"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/format/weights"
	"sparsemerge/internal/learning/recipe"
)

func (o *operatorService) handleCreateRun(call *apiCall, request protocol.RunRequest) (_ any, err error) {
	ctx, stagedNames := call.request.Context(), []digest.Digest{request.Specification, request.Checkpoint}
	defer func() {
		if err != nil && ctx.Err() == nil { // After a refusal, the operator stages the blobs again or gives up.
			for _, name := range stagedNames {
				o.stagedPins.releasePin(name)
			}
		}
	}()
	if err := call.checkProtocolLevel(); err != nil {
		return nil, err
	}
	if err := request.ValidateFields(); err != nil {
		return nil, err
	}
	blobs, release, err := o.pinStagedBlobs(stagedNames...)
	if err != nil {
		return nil, err
	}
	defer release()
	specification, subject, err := o.readSpecification(ctx, request.Specification)
	if err != nil {
		return nil, err
	}
	if specification.HasCoordinateMap() {
		stagedNames = append(stagedNames, specification.CoordinateMap.Digest)
		coordinateMap, release, err := o.pinStagedBlobs(specification.CoordinateMap.Digest)
		if err != nil {
			return nil, err
		}
		defer release()
		if size := o.node.GetStore().GetSize(specification.CoordinateMap.Digest); size != specification.CoordinateMap.Size {
			return nil, protocol.NewRefusal(protocol.CodeMalformed,
				"the coordinate map has %d bytes, but the specification states %d", size, specification.CoordinateMap.Size)
		}
		blobs = append(blobs, coordinateMap...)
	}
	partitioning, err := codec.GetPartitioning(specification.ParameterCount)
	if err != nil {
		return nil, protocol.NewRefusal(protocol.CodeMalformed, "specification: %v", err)
	}
	values, err := o.readInitialValues(ctx, request.Checkpoint, specification.ParameterCount)
	if err != nil {
		return nil, err
	}
	manifest := protocol.Manifest{
		FormatVersion: protocol.ManifestFormatVersion, Run: request.Run, Specification: request.Specification,
		Weights: weights.ComputeDigest(partitioning, values), Scale: 1, Updates: []protocol.SavedUpdate{},
	}
	signed, keyEpoch, err := o.keys.signManifest(manifest)
	if err != nil {
		return nil, err
	}
	shapes := map[string][]int{}
	for _, tensor := range specification.Tensors {
		shapes[tensor.Name] = tensor.Shape
	}
	create := &round.CreateRun{
		Request: request, Subject: subject, ParameterCount: len(values), CheckpointSize: weights.GetCheckpointSize(len(values)),
		Manifest: signed.Digest, Recipe: recipe.CreateState(values, shapes, specification.HasCoordinateMap()),
		CoordinateMap: specification.CoordinateMap.Digest, CoordinateMapSize: specification.CoordinateMap.Size,
	}
	create.Recipe.EarlierRoundCount = specification.EarlierRoundCount
	var compressedSize byteCounter
	if o.node.GetStore().CheckFreeSpace(2*create.CheckpointSize) != nil { // Otherwise it fits, and is not worth encoding twice.
		if err := cmp.Or(weights.WriteCompressedCheckpoint(&compressedSize, values), o.node.GetStore().CheckFreeSpace(int64(compressedSize))); err != nil {
			return nil, fmt.Errorf("store the compressed checkpoint: %w", err)
		}
	}
	derived := &derivedBlobs{node: o.node}
	defer derived.releaseBlobs()
	derived.storeBlob(&create.Compressed, func(writer io.Writer) error { return weights.WriteCompressedCheckpoint(writer, values) })
	if err := derived.syncs.Wait(); err != nil {
		return nil, err
	}
	debug.FreeOSMemory() // The weights cache is about to allocate as much as values took.
	if err := o.waitForReplacedResult(ctx, request); err != nil {
		return nil, err
	}
	return o.executeOperatorCommand(call, &round.Command{CreateRun: create, KeyEpoch: keyEpoch}, append(blobs, signed, derived.listBlobs()[0])...)
}

// byteCounter counts and discards what is written to it.
type byteCounter int64

func (c *byteCounter) Write(content []byte) (int, error) {
	*c += byteCounter(len(content))
	return len(content), nil
}

// waitForReplacedResult waits for the result of the run that request replaces, because that ends its evaluations.
func (o *operatorService) waitForReplacedResult(ctx context.Context, request protocol.RunRequest) error {
	var pending protocol.RunID
	o.machine.readState(func(state *round.State) {
		if run, _ := state.FindReplacedRun(request); run != nil && run.ID != request.Run && isResultPending(run) {
			pending = run.ID
		}
	})
	if pending.IsZero() {
		return nil
	}
	return o.results.waitForResult(ctx, pending)
}

// readSpecification returns a validated specification.
func (o *operatorService) readSpecification(ctx context.Context, name digest.Digest) (specification protocol.Specification, subject protocol.Subject, _ error) {
	content, err := o.node.ReadBlob(ctx, name)
	if err != nil {
		return specification, subject, err
	}
	if err := json.Unmarshal(content, &specification); err != nil {
		return specification, subject, protocol.NewRefusal(protocol.CodeMalformed, "decode specification: %v", err)
	}
	subject, err = protocol.ParseSubject(content)
	return specification, subject, cmp.Or(specification.ValidateFields(), err)
}

// readInitialValues returns the validated content of a staged checkpoint.
func (o *operatorService) readInitialValues(ctx context.Context, name digest.Digest, parameterCount int) ([]float32, error) {
	file, err := o.node.OpenBlob(ctx, name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	values := make([]float32, parameterCount)
	if err := weights.ReadCheckpoint(file, values); err != nil {
		return nil, protocol.NewRefusal(protocol.CodeMalformed, "initial checkpoint: %v", err)
	}
	if index := slices.IndexFunc(values, func(value float32) bool { return !(math.Abs(float64(value)) <= math.MaxFloat32) }); index >= 0 {
		return nil, protocol.NewRefusal(protocol.CodeMalformed, "initial weight %d is %g, expected a finite value", index, values[index])
	}
	return values, nil
}
