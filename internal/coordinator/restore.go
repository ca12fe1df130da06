package coordinator

import (
	"slices"

	"sparsemerge/internal/coordinator/legacy"
	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
)

func (o *operatorService) handleRestore(call *apiCall, backup protocol.Backup) (any, error) {
	state, err := legacy.ParseBackup(backup.State)
	if err != nil {
		return nil, protocol.NewRefusal(protocol.CodeMalformed, "backup: %v", err)
	}
	isLost := func(name digest.Digest) bool { return slices.Contains(backup.LostBlobs, name) }
	blobs, release, err := o.pinStagedBlobs(slices.DeleteFunc(state.ListBlobs(), isLost)...)
	if err != nil {
		return nil, err
	}
	defer release()
	keys, err := o.verifyKeyEpochs(listSignedEpochs(state)...)
	if err != nil {
		return nil, protocol.NewRefusal(protocol.CodeConflict, "the backup is from a cluster with another authority: %v", err)
	}
	for _, run := range state.Runs {
		blob := run.FindManifestBlob(0)
		if isLost(blob.Digest) {
			continue
		}
		stored, err := o.versions.manifests.ReadManifest(call.request.Context(), blob, 0)
		if err != nil {
			return nil, err
		}
		if _, err := protocol.ParseManifest(keys, stored.Content); err != nil {
			return nil, protocol.NewRefusal(protocol.CodeConflict, "the backup is from a cluster with another signing key: %v", err)
		}
	}
	if backup.State, err = state.EncodeSnapshot(); err != nil {
		return nil, err
	}
	return o.executeOperatorCommand(call, &round.Command{Restore: &round.Restore{State: backup.State}}, blobs...)
}
