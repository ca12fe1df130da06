package coordinator

import (
	"context"
	"crypto/tls"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/identity"
)

// isReplica reports whether the other end of a connection has a valid certificate of coordinator id.
func isReplica(credentials *identity.Credentials, connection *tls.ConnectionState, id uint64) bool {
	peer := credentials.IdentifyPeer(connection)
	return peer.Role == identity.RoleCoordinator && peer.Name == identity.FormatNodeName(peer.Role, id)
}

func (o *operatorService) handleGetRevocations(*apiCall) (any, error) {
	var revocations protocol.Revocations
	o.machine.readState(func(state *round.State) { revocations, _ = state.Revocations.ComputeUnion(nil) })
	return revocations, nil
}

// handleAddRevocations refuses a cutoff that would also revoke the caller or later renewals, so the holder of an older
// operator certificate cannot revoke a newer one.
func (o *operatorService) handleAddRevocations(call *apiCall, revocations protocol.Revocations) (any, error) {
	if revocations.IsRevoked(call.request.TLS.PeerCertificates[0]) {
		return nil, protocol.NewRefusal(protocol.CodeConflict, "the request would revoke its own certificate; issue a new one first")
	}
	for name, cutoff := range revocations {
		if now := identity.GetWallTime(); cutoff.After(now) {
			return nil, protocol.NewRefusal(protocol.CodeMalformed, "the cutoff of %q is %s, expected at most the current time %s; check the clocks", name, cutoff, now)
		}
	}
	return o.executeOperatorCommand(call, &round.Command{RevokeCertificates: &round.RevokeCertificates{Revocations: revocations}})
}

// listUnrevokedIDs returns those of retiredIDs whose revocation is due.
func (m *machine) listUnrevokedIDs(retiredIDs []uint64) (ids []uint64) {
	m.readState(func(state *round.State) {
		for _, id := range retiredIDs {
			if name := identity.FormatNodeName(identity.RoleCoordinator, id); state.Revocations[name].Before(identity.PermanentCutoff) {
				ids = append(ids, id)
			}
		}
	})
	return ids
}

// revokeRetiredReplicas completes a replacement. Until a replica is retired, a quorum may need it.
// It also commits again the stored revocations that the state has lost in a restore.
func (c *coordinator) revokeRetiredReplicas(ctx context.Context) error {
	due := protocol.Revocations{}
	c.machine.readState(func(state *round.State) {
		for name, cutoff := range c.Credentials.GetCommittedRevocations() {
			if state.Revocations[name].Before(cutoff) {
				due[name] = cutoff
			}
		}
	})
	for _, id := range c.machine.listUnrevokedIDs(c.node.GetStatus().RetiredIDs) {
		// With one replica, the learner of a cancelled replacement has the only copy of its payloads until it is drained.
		name, directory := identity.FormatNodeName(identity.RoleCoordinator, id), c.stores.GetDirectory()
		if listed, _ := directory.FindStore(name); directory.ReplicaCount > 1 || directory.CanRetire(name) || listed.IsUnavailable {
			due[name] = identity.PermanentCutoff
		}
	}
	if len(due) == 0 {
		return nil
	}
	_, err := c.log.executeCommand(ctx, &round.Command{RevokeCertificates: &round.RevokeCertificates{Revocations: due}})
	return err
}
