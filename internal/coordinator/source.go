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
	log       *commandLog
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

// archiveManifests commits every archive that is due. An upgraded or restored run can have many.
func (s *versionSource) archiveManifests(ctx context.Context) (err error) {
	for err == nil {
		var command round.ArchiveManifests
		var names []digest.Digest
		s.machine.readState(func(state *round.State) {
			for _, run := range state.Runs {
				if names = s.manifests.SelectDueManifests(run); names != nil {
					command.Run, command.FirstVersion = run.ID, run.GetArchivedManifestCount()
					return
				}
			}
		})
		if names == nil {
			return nil
		}
		var content []byte
		if command.ManifestBlob, content, err = s.manifests.BuildArchive(ctx, command.FirstVersion, names); err != nil {
			return err
		}
		var blobs []replica.Blob
		if command.IsArchive() {
			blobs = append(blobs, replica.Blob{Digest: command.Digest, Content: content})
		}
		_, err = s.log.executeCommand(ctx, &round.Command{ArchiveManifests: &command}, blobs...)
	}
	return err
}
