package coordinator

import (
	"context"
	"io"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
)

// These methods implement model.Source on the replica's own state and blobs.

func (c *coordinator) GetManifest(ctx context.Context, id protocol.RunID, version uint32) (protocol.Manifest, digest.Digest, error) {
	stored, err := c.readManifest(ctx, id, version)
	return stored.Manifest, stored.Digest, err
}

func (c *coordinator) GetPlan(_ context.Context, id protocol.RunID, version uint32, from *uint32) (plan protocol.DownloadPlan, err error) {
	err = c.machine.readRun(id, func(run *round.Run) (err error) {
		plan, err = run.PlanDownload(version, from)
		return err
	})
	return plan, err
}

func (c *coordinator) OpenDelta(ctx context.Context, manifest protocol.Manifest) (io.ReadCloser, error) {
	return c.node.OpenBlob(ctx, manifest.Delta.Digest)
}

func (c *coordinator) OpenCheckpoint(ctx context.Context, _ protocol.RunID, plan protocol.DownloadPlan) (io.ReadCloser, error) {
	return c.node.OpenBlob(ctx, plan.Checkpoint.Digest)
}
