package coordinator

import (
	"context"
	"io"

	"golang.org/x/sync/singleflight"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
)

// These methods implement model.Source on the replica's own state and blobs.

func (c *coordinator) GetManifest(ctx context.Context, id protocol.RunID, version uint32) (manifest protocol.Manifest, name digest.Digest, err error) {
	err = c.machine.readRun(id, func(run *round.Run) error {
		if err := run.CheckPublished(version); err != nil {
			return err
		}
		name = run.Manifests[version]
		return nil
	})
	if err != nil {
		return manifest, name, err
	}
	if cached, found := c.manifests.Get(name); found {
		return cached, name, nil
	}
	select {
	case loaded := <-manifestLoads.DoChan(name.String(), func() (any, error) { return c.loadManifest(name) }):
		return loaded.Val.(protocol.Manifest), name, loaded.Err
	case <-ctx.Done():
		return manifest, name, ctx.Err()
	}
}

// manifestLoads lets the requests that all members make for a new manifest share one parse of it.
var manifestLoads singleflight.Group

func (c *coordinator) loadManifest(name digest.Digest) (protocol.Manifest, error) {
	ctx, cancel := context.WithTimeout(context.Background(), commitTimeout)
	defer cancel()
	content, err := c.node.ReadBlob(ctx, name)
	if err != nil {
		return protocol.Manifest{}, err
	}
	manifest, err := protocol.DecodeManifest(content)
	if err == nil {
		c.manifests.Add(name, manifest)
	}
	return manifest, err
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
