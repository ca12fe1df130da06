package coordinator

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"sparsemerge/internal/client"
	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/protocol"
)

const peerReportTimeout = time.Second

func (c *coordinator) listCoordinators() []string {
	var addresses []string
	for _, voter := range c.node.GetStatus().Voters {
		addresses = append(addresses, voter.Address)
	}
	return addresses
}

// getReport returns what this replica knows without a quorum.
func (c *coordinator) getReport() protocol.ReplicaReport {
	status := c.node.GetStatus()
	report := protocol.ReplicaReport{
		Replica: protocol.ReplicaStatus{
			ID: status.ID, Address: c.Node.Address, Role: status.Role, Leader: status.Leader, Term: status.Term,
			CommitIndex: status.CommitIndex, AppliedIndex: status.AppliedIndex, Recovering: status.Recovering,
			AwaitedPeers: status.AwaitedPeers, DiskError: status.DiskError, CertificateExpiry: c.Credentials.GetExpiry(),
			MissingBlobCount: status.MissingBlobCount, LostBlobCount: status.LostBlobCount, UnrevokedIDs: c.listUnrevokedIDs(status.RetiredIDs),
			FailingSources: status.FailingSources, AwaitsUpgrade: !c.machine.isUpgraded(), IsAwaitingSigningKey: c.isAwaitingSigningKey(),
		},
		Aggregators: c.pool.ListAggregators(),
	}
	report.ContactSeconds, report.RequiredLinkMbit = c.members.getActivity()
	return report
}

// collectReports asks every replica about itself, and about its links to the others.
func (c *coordinator) collectReports(ctx context.Context) []protocol.ReplicaReport {
	voters := c.node.GetStatus().Voters
	reports, unreachableIDs := make([]protocol.ReplicaReport, len(voters)), make([][]uint64, len(voters))
	var group sync.WaitGroup
	for index, voter := range voters {
		if voter.ID == c.Node.ID {
			reports[index] = c.getReport()
			continue
		}
		group.Go(func() {
			var err error
			if reports[index], unreachableIDs[index], err = c.fetchReport(ctx, voter.Address); err != nil {
				reports[index].Replica = protocol.ReplicaStatus{ID: voter.ID, Address: voter.Address, Error: err.Error()}
			}
		})
	}
	group.Wait()
	for index, voter := range voters {
		replica := &reports[index].Replica
		replica.Replaces = voter.Replaces
		for sourceIndex, ids := range unreachableIDs {
			if replica.Error == "" && slices.Contains(ids, voter.ID) {
				replica.UnreachableFrom = append(replica.UnreachableFrom, voters[sourceIndex].ID)
			}
		}
	}
	return reports
}

func (c *coordinator) fetchReport(ctx context.Context, address string) (report protocol.ReplicaReport, unreachableIDs []uint64, err error) {
	reportContext, cancel := context.WithTimeout(ctx, peerReportTimeout)
	defer cancel()
	if report, err = client.NewClient(client.Config{HTTP: c.peerClient}).GetReplicaReport(reportContext, address); err != nil {
		return report, nil, err
	}
	linkContext, cancel := context.WithTimeout(ctx, peerReportTimeout+peerQueryTimeout)
	defer cancel()
	err = c.callPeer(linkContext, address, routeUnreachablePeers, &unreachableIDs)
	return report, unreachableIDs, err
}

// markMissingHeartbeats sets MissingAt of each aggregator that is healthy.
func markMissingHeartbeats(aggregators []protocol.AggregatorStatus, reports []protocol.ReplicaReport) {
	for index, aggregator := range aggregators {
		isHealthy := func(other protocol.AggregatorStatus) bool {
			return other.Address == aggregator.Address && other.Healthy
		}
		for _, report := range reports {
			if aggregator.Healthy && report.Replica.Error == "" && !report.Replica.Recovering && !slices.ContainsFunc(report.Aggregators, isHealthy) {
				aggregators[index].MissingAt = append(aggregators[index].MissingAt, report.Replica.ID)
			}
		}
	}
}

// getStatus combines the local state with the replicas' reports. The state is current only after a barrier.
func (c *coordinator) getStatus(ctx context.Context) (status protocol.Status) {
	var readiness map[uint32]protocol.Readiness
	var group sync.WaitGroup
	group.Go(func() { readiness = c.collectReadiness(ctx) })
	var stores []protocol.StoreStatus
	group.Go(func() { stores = c.stores.ListStatus(ctx) })
	reports := c.collectReports(ctx)
	group.Wait()
	c.machine.readWithClock(func(state *round.State, elapsed time.Duration) {
		status = state.GetStatus(elapsed)
		status.IsKeyRotationDue, status.Stores = state.IsKeyRotationDue, stores
	})
	for index, member := range status.Members {
		status.Members[index].Readiness = cmp.Or(readiness[member.ID], protocol.ReadinessIdle)
	}
	for _, report := range reports {
		status.Replicas = append(status.Replicas, report.Replica)
		// Only the leader learns that an aggregator is slow or wrong.
		if report.Replica.Role == "leader" || (status.Aggregators == nil && report.Replica.ID == c.Node.ID) {
			status.Aggregators = report.Aggregators
		}
		for index := range status.Members {
			member := &status.Members[index]
			if seconds, found := report.ContactSeconds[member.ID]; found && (member.LastContactSeconds == nil || seconds < *member.LastContactSeconds) {
				member.LastContactSeconds, member.RequiredLinkMbit = &seconds, report.RequiredLinkMbit[member.ID]
			}
		}
	}
	markMissingHeartbeats(status.Aggregators, reports)
	return status
}

func (c *coordinator) handleStatus(call *apiCall) (any, error) {
	return c.getStatus(call.request.Context()), nil
}
