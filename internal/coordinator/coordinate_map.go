package coordinator

import (
	"context"
	"io"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/replica"
)

// pinCoordinateMap keeps the staged coordinate map of a new run until release is called.
func (c *coordinator) pinCoordinateMap(ctx context.Context, reference protocol.BlobReference) (_ replica.Blob, release func(), err error) {
	blobs, release, err := c.pinStagedBlobs(reference.Digest)
	if err != nil {
		return replica.Blob{}, nil, err
	}
	if err := c.checkCoordinateMapSize(ctx, reference); err != nil {
		release()
		return replica.Blob{}, nil, err
	}
	return blobs[0], release, nil
}

func (c *coordinator) checkCoordinateMapSize(ctx context.Context, reference protocol.BlobReference) error {
	file, err := c.node.OpenBlob(ctx, reference.Digest)
	if err != nil {
		return err
	}
	defer file.Close()
	size, err := file.Seek(0, io.SeekEnd)
	if err == nil && size != reference.Size {
		return protocol.NewRefusal(protocol.CodeMalformed, "the coordinate map has %d bytes, but the specification states %d", size, reference.Size)
	}
	return err
}

func (c *coordinator) handleCoordinateMap(call *apiCall) (any, error) {
	var name digest.Digest
	err := c.readRequestedVersion(call, func(run *round.Run, _ uint32) error {
		if name = run.CoordinateMap; name.IsZero() {
			return protocol.NewRefusal(protocol.CodeNotFound, "run %s has no coordinate map", run.ID)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return nil, c.serveBlob(call, name)
}
