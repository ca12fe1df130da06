package coordinator

import (
	"context"
	"errors"
	"fmt"

	"sparsemerge/internal/coordinator/legacy"
	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/platform/identity"
)

// applyEarlierCommand applies a command of an earlier release. Its proposer runs that release, and computes the result itself.
func (m *machine) applyEarlierCommand(content []byte) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.earlierState == nil {
		return nil
	}
	isRestore, err := m.earlierState.ApplyCommand(content)
	if err != nil {
		return err
	}
	if isRestore {
		_, m.unlistedBlobs, _ = m.earlierState.TakeSnapshot() // The next snapshot reports an error.
	}
	m.addRevocations(m.earlierState.GetRevocations())
	return nil
}

func (m *machine) restoreEarlierSnapshot(content []byte) error {
	state, err := legacy.ParseMachine(content)
	if err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.state, m.earlierState = round.NewState(), state
	m.addRevocations(state.GetRevocations())
	return nil
}

// convertEarlierState requires m.mutex.
func (m *machine) convertEarlierState() {
	if m.earlierState == nil {
		return
	}
	state, err := m.earlierState.ConvertState()
	if err != nil {
		panic(fmt.Sprintf("convert the state to format version %d: %v", round.FormatVersion, err))
	}
	m.state, m.earlierState = state, nil
	m.observeChange(true)
}

func (m *machine) isUpgraded() bool {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.earlierState == nil
}

// upgradeState returns once the state has round.FormatVersion. It fails while a replica runs an earlier release.
func (l *commandLog) upgradeState(ctx context.Context) error {
	if l.machine.isUpgraded() {
		return nil
	}
	if err := l.waitForBarrier(ctx); err != nil || l.machine.isUpgraded() {
		return err
	}
	if err := checkPeerReleases(l.peers.queryPeers(ctx, nil)); err != nil {
		return err
	}
	// A cluster that is erased and used again must not repeat the numbers of its earlier commands.
	upgrade := &round.Upgrade{CommandCount: uint64(identity.GetWallTime().UnixMicro())}
	if _, err := l.replicateCommand(ctx, &round.Command{FormatVersion: round.FormatVersion, Upgrade: upgrade}, nil); err != nil {
		return err
	}
	return l.waitForBarrier(ctx)
}

// upgradeOrResign is the leader's task. Until the upgrade only replicas of an earlier release can run rounds, so one of them must lead.
func (l *commandLog) upgradeOrResign(ctx context.Context) error {
	err := l.upgradeState(ctx)
	if !errors.Is(err, errEarlierRelease) {
		return err
	}
	var successors []uint64
	for _, peer := range l.peers.queryPeers(ctx, nil) {
		if errors.Is(peer.err, errEarlierRelease) {
			successors = append(successors, peer.id)
		}
	}
	if len(successors) == 0 {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, leadershipTransferTimeout)
	defer cancel()
	return l.node.TransferLeadership(ctx, successors...)
}

// checkPeerReleases does not wait for a minority that is down. If it returns with an earlier release, it stops at the upgrade's entry.
func checkPeerReleases(peers []peerResponse) error {
	var failures []error
	for _, peer := range peers {
		if peer.err != nil {
			failures = append(failures, fmt.Errorf("coordinator %d: %w", peer.id, peer.err))
		}
	}
	if err := errors.Join(failures...); errors.Is(err, errEarlierRelease) || 2*len(failures) >= len(peers) {
		return fmt.Errorf("this coordinator serves once the others run its release; upgrade or start %w", err)
	}
	return nil
}
