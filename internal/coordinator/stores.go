package coordinator

import (
	"context"
	"slices"
	"time"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/coordinator/stores"
	"sparsemerge/internal/format/placement"
	"sparsemerge/internal/platform/identity"
	"sparsemerge/internal/replica"
)

func (c *coordinator) newStoreSupervisor() *stores.Supervisor {
	return stores.NewSupervisor(stores.Config{
		Name: c.Credentials.Name, CountReplicas: c.countReplicas, ReadState: c.machine.readState, ListNodes: c.listNodes, ListSlowAddresses: c.pool.ListSlowAddresses, Logger: c.Logger,
		Exchange: func(ctx context.Context, address, name string, assignment placement.Assignment) (placement.Response, error) {
			if name == c.Credentials.Name {
				return placement.Response{Report: c.store.ApplyAssignment(assignment), Name: name, Address: address, Replica: c.Credentials.GetReplica()}, nil
			}
			return c.store.ExchangeAssignment(ctx, address, assignment)
		},
		TransferLeadership: func(ctx context.Context, names []string) error {
			var successors []uint64
			for _, voter := range c.node.GetStatus().Voters {
				if slices.Contains(names, identity.FormatNodeName(identity.RoleCoordinator, voter.ID)) {
					successors = append(successors, voter.ID)
				}
			}
			if len(successors) == 0 { // Those coordinators have been replaced.
				return nil
			}
			ctx, cancel := context.WithTimeout(ctx, leadershipTransferTimeout)
			defer cancel()
			return c.node.TransferLeadership(ctx, successors...)
		},
		CommitDirectory: func(ctx context.Context, next placement.Directory) error {
			_, err := c.log.executeCommand(ctx, &round.Command{SetStores: &round.SetStores{Directory: next}})
			return err
		},
	})
}

func (c *coordinator) newStoreTask() task {
	return task{name: "supervise stores", getInterval: func() time.Duration { return stores.StepInterval }, step: func(ctx context.Context) error {
		return c.stores.SuperviseStores(ctx, c.node.IsLeader() && c.machine.isUpgraded())
	}}
}

// listNodes implements stores.Config.ListNodes.
func (c *coordinator) listNodes() (names, successors map[string]string) {
	names, successors = map[string]string{}, map[string]string{}
	for _, aggregator := range c.pool.ListAggregators() {
		if aggregator.Healthy {
			names[aggregator.Address] = ""
		}
	}
	voters := c.node.GetStatus().Voters
	for _, voter := range voters {
		name := identity.FormatNodeName(identity.RoleCoordinator, voter.ID)
		names[voter.Address], successors[name] = name, ""
	}
	for _, voter := range voters {
		if name := identity.FormatNodeName(identity.RoleCoordinator, voter.ID); voter.Replaces != 0 { // It may have its predecessor's address.
			names[voter.Address], successors[identity.FormatNodeName(identity.RoleCoordinator, voter.Replaces)] = name, name
		}
	}
	return names, successors
}

// countReplicas follows the log's voters, because a wrong node.toml must not change which copies are a majority.
func (c *coordinator) countReplicas() int {
	return len(slices.DeleteFunc(c.node.GetStatus().Voters, func(voter replica.Voter) bool { return voter.Replaces != 0 }))
}

// countReachedStores returns placement.Report.ReachedStoreCount.
func (c *coordinator) countReachedStores() (count int) {
	directory := c.stores.GetDirectory()
	for _, aggregator := range c.pool.ListAggregators() {
		if aggregator.Healthy && slices.ContainsFunc(directory.Stores, func(store placement.Store) bool { return store.Address == aggregator.Address }) {
			count++
		}
	}
	return count
}

// canRetire implements replica.Config.CanRetire.
func (m *machine) canRetire(id uint64) bool {
	if !m.mutex.TryRLock() {
		return false
	}
	defer m.mutex.RUnlock()
	return m.earlierState == nil && m.state.Stores.CanRetire(identity.FormatNodeName(identity.RoleCoordinator, id))
}
