package coordinator

import (
	"context"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/replica"
)

// archiveManifests commits every archive that is due. An upgraded or restored run can have many.
func (c *coordinator) archiveManifests(ctx context.Context) (err error) {
	for err == nil {
		var command round.ArchiveManifests
		var names []digest.Digest
		c.machine.readState(func(state *round.State) {
			for _, run := range state.Runs {
				if names = c.versions.manifests.SelectDueManifests(run); names != nil {
					command.Run, command.FirstVersion = run.ID, run.GetArchivedManifestCount()
					return
				}
			}
		})
		if names == nil {
			return nil
		}
		var content []byte
		if command.ManifestBlob, content, err = c.versions.manifests.BuildArchive(ctx, command.FirstVersion, names); err != nil {
			return err
		}
		var blobs []replica.Blob
		if command.IsArchive() {
			blobs = append(blobs, replica.Blob{Digest: command.Digest, Content: content})
		}
		_, err = c.log.executeCommand(ctx, &round.Command{ArchiveManifests: &command}, blobs...)
	}
	return err
}
