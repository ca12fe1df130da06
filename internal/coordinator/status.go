package coordinator

import (
	"cmp"
	"context"
	"maps"
	"net/url"
	"slices"
	"sync"
	"time"

	"sparsemerge/internal/client"
	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/protocol"
)

const peerReportTimeout = time.Second

// getReport returns what this replica knows without a quorum.
func (c *coordinator) getReport() protocol.ReplicaReport {
	status := c.node.GetStatus()
	report := protocol.ReplicaReport{
		Replica: protocol.ReplicaStatus{
			ID: status.ID, Address: c.Node.Address, Role: status.Role, Leader: status.Leader, Term: status.Term,
			CommitIndex: status.CommitIndex, AppliedIndex: status.AppliedIndex, Recovering: status.Recovering,
			AwaitedPeers: status.AwaitedPeers, DiskError: status.DiskError, CertificateExpiry: c.Credentials.GetExpiry(),
			MissingBlobCount: status.MissingBlobCount, LostBlobCount: status.LostBlobCount, UnrevokedIDs: c.listUnrevokedIDs(status.RetiredIDs),
			FailingSources: status.FailingSources, AwaitsUpgrade: !c.machine.isUpgraded(), IsAwaitingSigningKey: c.keys.isAwaitingSigningKey(),
		},
		Aggregators: c.pool.ListAggregators(),
	}
	report.ContactSeconds = c.members.getContactSeconds()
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
	if report, err = client.NewClient(client.Config{HTTP: c.peers.client}).GetReplicaReport(reportContext, address); err != nil {
		return report, nil, err
	}
	linkContext, cancel := context.WithTimeout(ctx, peerReportTimeout+peerQueryTimeout)
	defer cancel()
	err = c.peers.callPeer(linkContext, address, routeUnreachablePeers, nil, &unreachableIDs)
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

// handleStatus combines the local state with the replicas' reports.
func (c *coordinator) handleStatus(call *apiCall) (_ any, err error) {
	ctx := call.request.Context()
	var selected protocol.RunID
	query := url.Values{queryNotes: {""}}
	c.machine.readState(func(state *round.State) {
		var run *round.Run
		if run, err = state.SelectRun(call.request.URL.Query().Get(protocol.ParameterRun)); run != nil {
			selected, query[protocol.ParameterExperiment] = run.ID, []string{run.Experiment}
		}
	})
	if err != nil {
		return nil, err
	}
	var peers []peerResponse
	var group sync.WaitGroup
	group.Go(func() { peers = c.peers.queryPeers(ctx, query) })
	var stores []protocol.StoreStatus
	group.Go(func() { stores = c.stores.ListStatus(ctx) })
	reports := c.collectReports(ctx)
	group.Wait()
	var status protocol.Status
	c.machine.readState(func(state *round.State) {
		run, _ := state.FindRun(selected) // It is nil before the first production run.
		status = state.GetStatus(run, c.machine.getElapsedTime)
	})
	status.Stores = stores
	readiness, notes := mergeReadiness(peers), map[uint32]memberNote{}
	for _, peer := range peers {
		maps.Copy(notes, peer.Notes)
	}
	for index := range status.Members {
		member := &status.Members[index]
		member.Readiness = cmp.Or(readiness[member.ID], protocol.ReadinessIdle)
		member.RequiredLinkMbit, member.IdleReason = notes[member.ID].RequiredLinkMbit, notes[member.ID].IdleReason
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
				member.LastContactSeconds = &seconds
			}
		}
	}
	markMissingHeartbeats(status.Aggregators, reports)
	return status, nil
}
