package coordinator

import (
	"cmp"
	"crypto/rand"
	"slices"

	"sparsemerge/internal/coordinator/legacy"
	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
)

func (c *coordinator) handleBackup(call *apiCall) (_ any, err error) {
	var backup protocol.Backup
	c.machine.readState(func(state *round.State) {
		backup.Blobs = append(c.leaseBlobs(cmp.Or(call.request.URL.Query().Get(protocol.QueryLease), rand.Text()), state), state.ListBlobs()...)
		backup.State, err = state.EncodeSnapshot()
	})
	if err != nil {
		return nil, err
	}
	copied, err := round.ParseState(backup.State)
	if err != nil {
		return nil, err
	}
	copied.RemoveStores()
	backup.State, err = copied.EncodeSnapshot()
	return backup, err
}

func (c *coordinator) handleRestore(call *apiCall) (any, error) {
	var backup protocol.Backup
	if err := call.readJSON(&backup); err != nil {
		return nil, err
	}
	state, err := legacy.ParseBackup(backup.State)
	if err != nil {
		return nil, protocol.NewRefusal(protocol.CodeMalformed, "backup: %v", err)
	}
	isLost := func(name digest.Digest) bool { return slices.Contains(backup.LostBlobs, name) }
	blobs, release, err := c.pinStagedBlobs(slices.DeleteFunc(state.ListBlobs(), isLost)...)
	if err != nil {
		return nil, err
	}
	defer release()
	keys, err := c.verifyKeyEpochs(listSignedEpochs(state)...)
	if err != nil {
		return nil, protocol.NewRefusal(protocol.CodeConflict, "the backup is from a cluster with another authority: %v", err)
	}
	for _, run := range state.Runs {
		blob := run.FindManifestBlob(0)
		if isLost(blob.Digest) {
			continue
		}
		stored, err := c.versions.manifests.ReadManifest(call.request.Context(), blob, 0)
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
	return c.executeOperatorCommand(call, &round.Command{Restore: &round.Restore{State: backup.State}}, blobs...)
}
