package coordinator

import (
	"cmp"
	"context"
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
			FailingSources: status.FailingSources,
		},
		Aggregators: c.pool.ListAggregators(),
	}
	report.ContactSeconds, report.RequiredLinkMbit = c.members.getActivity()
	return report
}

// collectReports asks every replica about itself.
func (c *coordinator) collectReports(ctx context.Context) []protocol.ReplicaReport {
	ctx, cancel := context.WithTimeout(ctx, peerReportTimeout)
	defer cancel()
	voters := c.node.GetStatus().Voters
	reports := make([]protocol.ReplicaReport, len(voters))
	var group sync.WaitGroup
	for index, voter := range voters {
		if voter.ID == c.Node.ID {
			reports[index] = c.getReport()
			continue
		}
		group.Go(func() {
			var err error
			peer := client.NewClient(client.Config{HTTP: c.peerClient})
			if reports[index], err = peer.GetReplicaReport(ctx, voter.Address); err != nil {
				reports[index].Replica = protocol.ReplicaStatus{ID: voter.ID, Address: voter.Address, Error: err.Error()}
			}
		})
	}
	group.Wait()
	for index, voter := range voters {
		reports[index].Replica.Replaces = voter.Replaces
	}
	return reports
}

// getStatus combines the local state with the replicas' reports. The state is current only after a barrier.
func (c *coordinator) getStatus(ctx context.Context) (status protocol.Status) {
	var readiness map[uint32]protocol.Readiness
	var group sync.WaitGroup
	group.Go(func() { readiness = c.collectReadiness(ctx) })
	reports := c.collectReports(ctx)
	group.Wait()
	c.machine.readWithClock(func(state *round.State, elapsed time.Duration) { status = state.GetStatus(elapsed) })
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
	return status
}

func (c *coordinator) handleStatus(call *apiCall) (any, error) {
	return c.getStatus(call.request.Context()), nil
}
