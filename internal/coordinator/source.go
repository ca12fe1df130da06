package coordinator

import (
	"context"
	"io"

	"sparsemerge/internal/coordinator/manifests"
	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/replica"
)

// versionSource implements model.Source on the replica's own state and blobs.
type versionSource struct {
	machine   *machine
	node      *replica.Node
	manifests *manifests.Store
}

func (s *versionSource) readManifest(ctx context.Context, id protocol.RunID, version uint32) (manifests.Stored, error) {
	var blob round.ManifestBlob
	if err := s.machine.readRun(id, func(run *round.Run) (err error) {
		if err = run.CheckPublished(version); err == nil {
			blob = run.FindManifestBlob(version)
		}
		return err
	}); err != nil {
		return manifests.Stored{}, err
	}
	return s.manifests.ReadManifest(ctx, blob, version)
}

func (s *versionSource) GetManifest(ctx context.Context, id protocol.RunID, version uint32) (protocol.Manifest, digest.Digest, error) {
	stored, err := s.readManifest(ctx, id, version)
	return stored.Manifest, stored.Digest, err
}

func (s *versionSource) GetPlan(_ context.Context, id protocol.RunID, version uint32, from *uint32) (plan protocol.DownloadPlan, err error) {
	err = s.machine.readRun(id, func(run *round.Run) (err error) {
		plan, err = run.PlanDownload(version, from)
		return err
	})
	return plan, err
}

func (s *versionSource) OpenDelta(ctx context.Context, manifest protocol.Manifest) (io.ReadCloser, error) {
	return s.node.OpenBlob(ctx, manifest.Delta.Digest)
}

func (s *versionSource) OpenCheckpoint(ctx context.Context, _ protocol.RunID, plan protocol.DownloadPlan) (io.ReadCloser, error) {
	return s.node.OpenBlob(ctx, plan.Checkpoint.Digest)
}
