package coordinator

import (
	"context"
	"errors"
	"fmt"

	"sparsemerge/internal/coordinator/legacy"
	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/platform/identity"
)

// releaseQueryCount exceeds 1 because a running replica can miss peerQueryTimeout. A stopped one refuses each connection at once.
const releaseQueryCount = 5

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
	_, err := l.attemptUpgrade(ctx)
	return err
}

// attemptUpgrade is upgradeState, and returns the replicas of an earlier release with its error.
func (l *commandLog) attemptUpgrade(ctx context.Context) (earlierIDs []uint64, _ error) {
	if l.machine.isUpgraded() {
		return nil, nil
	}
	if err := l.waitForBarrier(ctx); err != nil || l.machine.isUpgraded() {
		return nil, err
	}
	if earlierIDs, err := checkPeerReleases(ctx, func() []peerResponse { return l.peers.queryPeers(ctx, nil) }); err != nil {
		return earlierIDs, err
	}
	// A cluster that is erased and used again must not repeat the numbers of its earlier commands.
	upgrade := &round.Upgrade{CommandCount: uint64(identity.GetWallTime().UnixMicro())}
	if _, err := l.replicateCommand(ctx, &round.Command{FormatVersion: round.FormatVersion, Upgrade: upgrade}, nil); err != nil {
		return nil, err
	}
	return nil, l.waitForBarrier(ctx)
}

// upgradeOrResign is the leader's task. Until the upgrade only replicas of an earlier release can run rounds, so one of them must lead.
func (l *commandLog) upgradeOrResign(ctx context.Context) error {
	earlierIDs, err := l.attemptUpgrade(ctx)
	if len(earlierIDs) == 0 {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, leadershipTransferTimeout)
	defer cancel()
	return l.node.TransferLeadership(ctx, earlierIDs...)
}

// checkPeerReleases does not wait for a minority that fails releaseQueryCount queries. If that returns with an earlier release,
// it stops at the upgrade's entry.
func checkPeerReleases(ctx context.Context, queryPeers func() []peerResponse) (earlierIDs []uint64, _ error) {
	for range releaseQueryCount {
		peers := queryPeers()
		var failures []error
		for _, peer := range peers {
			if peer.err != nil {
				failures = append(failures, fmt.Errorf("coordinator %d: %w", peer.id, peer.err))
			}
			if errors.Is(peer.err, errEarlierRelease) {
				earlierIDs = append(earlierIDs, peer.id)
			}
		}
		if len(earlierIDs) > 0 || 2*len(failures) >= len(peers) {
			return earlierIDs, fmt.Errorf("this coordinator serves once the others run its release; upgrade or start %w", errors.Join(failures...))
		}
		if len(failures) == 0 {
			break
		}
	}
	return nil, ctx.Err() // A canceled query does not show that its peer is down.
}
