package coordinator

import (
	"context"
	"errors"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/identity"
)

// upgradeState raises a state below requiredVersion to round.FormatVersion, or refuses with CodeConflict while a replica
// may be of an earlier release.
func (c *coordinator) upgradeState(ctx context.Context, requiredVersion int) error {
	var isUpgraded, isEmpty bool
	readState := func(state *round.State) {
		isUpgraded, isEmpty = state.FormatVersion >= requiredVersion, state.Audit.LastSequence == 0
	}
	if c.machine.readState(readState); isUpgraded {
		return nil
	}
	if err := c.waitForBarrier(ctx); err != nil {
		return err
	}
	if c.machine.readState(readState); isUpgraded {
		return nil
	}
	if err := checkPeerReleases(c.queryPeers(ctx), isEmpty); err != nil {
		return err
	}
	// A cluster that is erased and used again must not repeat the numbers that the operator's directory has recorded.
	upgrade := &round.Upgrade{CommandCount: uint64(identity.GetWallTime().UnixMicro())}
	if _, err := c.replicateCommand(ctx, &round.Command{FormatVersion: round.FormatVersion, Upgrade: upgrade}, nil); err != nil {
		return err
	}
	return c.waitForBarrier(ctx)
}

// upgradeWhenPossible is the leader's task that completes a rolling upgrade.
func (c *coordinator) upgradeWhenPossible(ctx context.Context) error {
	if err := c.upgradeState(ctx, round.FormatVersion); protocol.GetCode(err) != protocol.CodeConflict {
		return err
	}
	return nil
}

func checkPeerReleases(peers []peerResponse, isEmpty bool) error {
	for _, peer := range peers {
		// A cluster without data does not wait for a replica that is down.
		if errors.Is(peer.err, errEarlierRelease) || (peer.err != nil && !isEmpty) {
			return protocol.NewRefusal(protocol.CodeConflict, "this request needs every coordinator to run the new release; "+
				"upgrade, start or replace coordinator %d: %v", peer.id, peer.err)
		}
	}
	return nil
}
