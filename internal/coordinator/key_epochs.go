package coordinator

import (
	"maps"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/identity"
)

// verifyKeyEpochs returns the chain of only the given epochs.
func (o *operatorService) verifyKeyEpochs(epochs ...protocol.SignedKeyEpoch) (protocol.KeyChain, error) {
	first := protocol.KeyChain{ClusterKey: o.credentials.Keys.ClusterKey, Authority: o.credentials.AuthorityDigest}
	return first.AddEpochs(protocol.KeyEpochs{Authority: o.credentials.GetAuthorityCertificate(), Epochs: epochs})
}

func listSignedEpochs(state *round.State) []protocol.SignedKeyEpoch {
	epochs := make([]protocol.SignedKeyEpoch, len(state.KeyEpochs))
	for index, epoch := range state.KeyEpochs {
		epochs[index] = epoch.Signed
	}
	return epochs
}

func (o *operatorService) handleKeyEpochs(*apiCall) (any, error) {
	epochs := protocol.KeyEpochs{Authority: o.credentials.GetAuthorityCertificate()}
	o.machine.readState(func(state *round.State) { epochs.Epochs = listSignedEpochs(state) })
	return epochs, nil
}

func (o *operatorService) handleSigningKeyState(*apiCall) (any, error) {
	response := protocol.SigningKeyState{Coordinators: o.peers.listCoordinators()}
	o.machine.readState(func(state *round.State) {
		response.Epoch, response.Key, response.LastManifests = state.GetKeyEpoch().Number, state.GetKeyEpoch().Key, state.ListLastManifests()
		response.IsRotationDue, response.Revocations = state.IsKeyRotationDue, maps.Clone(state.Revocations)
	})
	return response, nil
}

func (o *operatorService) handleAddKeyEpoch(call *apiCall, signed protocol.SignedKeyEpoch) (any, error) {
	chain, err := o.verifyKeyEpochs(signed)
	if err != nil {
		return nil, protocol.NewRefusal(protocol.CodeMalformed, "%v", err)
	}
	epoch := round.KeyEpoch{KeyEpoch: chain.GetNewestEpoch(), Signed: signed}
	// The epoch of a later restore could not supersede one from the future.
	if now := identity.GetWallTime(); epoch.Number > uint64(now.Add(identity.ClockTolerance).UnixMilli()) {
		return nil, protocol.NewRefusal(protocol.CodeMalformed, "the epoch's number is %d, expected about the Unix time %d ms; check the clocks", epoch.Number, now.UnixMilli())
	}
	return o.executeOperatorCommand(call, &round.Command{AddKeyEpoch: &round.AddKeyEpoch{Epoch: epoch}})
}
