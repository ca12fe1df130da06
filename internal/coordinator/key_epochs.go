package coordinator

import (
	"maps"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/identity"
)

// verifyKeyEpochs returns the chain of only the given epochs.
func (c *coordinator) verifyKeyEpochs(epochs ...protocol.SignedKeyEpoch) (protocol.KeyChain, error) {
	first := protocol.KeyChain{ClusterKey: c.Credentials.Keys.ClusterKey, Authority: c.Credentials.AuthorityDigest}
	return first.AddEpochs(protocol.KeyEpochs{Authority: c.Credentials.GetAuthorityCertificate(), Epochs: epochs})
}

func listSignedEpochs(state *round.State) []protocol.SignedKeyEpoch {
	epochs := make([]protocol.SignedKeyEpoch, len(state.KeyEpochs))
	for index, epoch := range state.KeyEpochs {
		epochs[index] = epoch.Signed
	}
	return epochs
}

func (c *coordinator) handleKeyEpochs(*apiCall) (any, error) {
	epochs := protocol.KeyEpochs{Authority: c.Credentials.GetAuthorityCertificate()}
	c.machine.readState(func(state *round.State) { epochs.Epochs = listSignedEpochs(state) })
	return epochs, nil
}

func (c *coordinator) handleSigningKeyState(*apiCall) (any, error) {
	response := protocol.SigningKeyState{Coordinators: c.peers.listCoordinators()}
	c.machine.readState(func(state *round.State) {
		response.Epoch, response.Key, response.LastManifests = state.GetKeyEpoch().Number, state.GetKeyEpoch().Key, state.ListLastManifests()
		response.IsRotationDue, response.Revocations = state.IsKeyRotationDue, maps.Clone(state.Revocations)
	})
	return response, nil
}

func (c *coordinator) handleAddKeyEpoch(call *apiCall) (any, error) {
	var signed protocol.SignedKeyEpoch
	if err := call.readJSON(&signed); err != nil {
		return nil, err
	}
	chain, err := c.verifyKeyEpochs(signed)
	if err != nil {
		return nil, protocol.NewRefusal(protocol.CodeMalformed, "%v", err)
	}
	epoch := round.KeyEpoch{KeyEpoch: chain.GetNewestEpoch(), Signed: signed}
	// The epoch of a later restore could not supersede one from the future.
	if now := identity.GetWallTime(); epoch.Number > uint64(now.Add(identity.ClockTolerance).UnixMilli()) {
		return nil, protocol.NewRefusal(protocol.CodeMalformed, "the epoch's number is %d, expected about the Unix time %d ms; check the clocks", epoch.Number, now.UnixMilli())
	}
	return c.executeOperatorCommand(call, &round.Command{AddKeyEpoch: &round.AddKeyEpoch{Epoch: epoch}})
}
