package coordinator

import (
	"cmp"
	"context"
	"maps"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"sparsemerge/internal/client"
	"sparsemerge/internal/coordinator/mergepool"
	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/coordinator/stores"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/identity"
	"sparsemerge/internal/platform/monitoring"
	"sparsemerge/internal/replica"
	"sparsemerge/internal/store"
)

const peerReportTimeout = time.Second

// statusService reports on the replica, and on the cluster.
type statusService struct {
	Config
	machine  *machine
	node     *replica.Node
	log      *commandLog
	peers    *peerSet
	keys     *keyring
	members  *memberTracker
	pool     *mergepool.Pool
	ownStore *store.Store
	stores   *stores.Supervisor
}

// getReport returns what this replica knows without a quorum.
func (s *statusService) getReport() protocol.ReplicaReport {
	status := s.node.GetStatus()
	report := protocol.ReplicaReport{
		Replica: protocol.ReplicaStatus{
			ID: status.ID, Address: s.Node.Address, Role: status.Role, Leader: status.Leader, Term: status.Term,
			CommitIndex: status.CommitIndex, AppliedIndex: status.AppliedIndex, Recovering: status.Recovering,
			AwaitedPeers: status.AwaitedPeers, DiskError: status.DiskError, CertificateExpiry: s.Credentials.GetExpiry(),
			MissingBlobCount: status.MissingBlobCount, LostBlobCount: status.LostBlobCount, UnrevokedIDs: s.machine.listUnrevokedIDs(status.RetiredIDs),
			FailingSources: status.FailingSources, AwaitsUpgrade: !s.machine.isUpgraded(), IsAwaitingSigningKey: s.keys.isAwaitingSigningKey(),
		},
		Aggregators: s.pool.ListAggregators(),
	}
	report.ContactSeconds = s.members.getContactSeconds()
	return report
}

// collectReports asks every replica about itself, and about its links to the others.
func (s *statusService) collectReports(ctx context.Context) []protocol.ReplicaReport {
	voters := s.node.GetStatus().Voters
	reports, unreachableIDs := make([]protocol.ReplicaReport, len(voters)), make([][]uint64, len(voters))
	var group sync.WaitGroup
	for index, voter := range voters {
		if voter.ID == s.Node.ID {
			reports[index] = s.getReport()
			continue
		}
		group.Go(func() {
			var err error
			if reports[index], unreachableIDs[index], err = s.fetchReport(ctx, voter.Address); err != nil {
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

func (s *statusService) fetchReport(ctx context.Context, address string) (report protocol.ReplicaReport, unreachableIDs []uint64, err error) {
	reportContext, cancel := context.WithTimeout(ctx, peerReportTimeout)
	defer cancel()
	if report, err = client.NewClient(client.Config{HTTP: s.peers.client}).GetReplicaReport(reportContext, address); err != nil {
		return report, nil, err
	}
	linkContext, cancel := context.WithTimeout(ctx, peerReportTimeout+peerQueryTimeout)
	defer cancel()
	err = s.peers.callPeer(linkContext, address, routeUnreachablePeers, nil, &unreachableIDs)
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
func (s *statusService) handleStatus(call *apiCall) (_ any, err error) {
	ctx := call.request.Context()
	var selected protocol.RunID
	query := url.Values{queryNotes: {""}}
	s.machine.readState(func(state *round.State) {
		var run *round.Run
		if run, err = state.SelectRun(call.request.URL.Query().Get(protocol.ParameterRun)); run != nil {
			selected, query[protocol.ParameterExperiment] = run.ID, []string{run.Experiment}
		}
	})
	if err != nil {
		return nil, err
	}
	var peers []peerResponse
	var storeStatus []protocol.StoreStatus
	var reports []protocol.ReplicaReport
	if !call.request.URL.Query().Has(protocol.ParameterStateOnly) {
		var group sync.WaitGroup
		group.Go(func() { peers = s.peers.queryPeers(ctx, query) })
		group.Go(func() { storeStatus = s.stores.ListStatus(ctx) })
		reports = s.collectReports(ctx)
		group.Wait()
	}
	var status protocol.Status
	s.machine.readState(func(state *round.State) {
		run, _ := state.FindRun(selected) // It is nil before the first production run.
		status = state.GetStatus(run, s.machine.getElapsedTime)
	})
	status.Stores = storeStatus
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
		if report.Replica.Role == "leader" || (status.Aggregators == nil && report.Replica.ID == s.Node.ID) {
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
	if call.peer.Role != identity.RoleOperator {
		removeMemberStatistics(status.Members)
	}
	return status, nil
}

// removeMemberStatistics removes the values that derive from a member's data. A refusal's message can quote an update's norm.
func removeMemberStatistics(members []protocol.MemberStatus) {
	for index := range members {
		member := &members[index]
		member.LossGain, member.TokenCount, member.Refusals = nil, 0, maps.Clone(member.Refusals) // The state shares the map.
		for code, refusals := range member.Refusals {
			refusals.LastMessage = ""
			member.Refusals[code] = refusals
		}
	}
}

// newMetricsHandler serves this replica's view, which needs no quorum.
func (s *statusService) newMetricsHandler(requestDurations prometheus.Collector) handler {
	return serveHandler(monitoring.NewHandler(s.Credentials, requestDurations, monitoring.NewCoordinatorCollector(func() monitoring.CoordinatorSnapshot {
		snapshot := monitoring.CoordinatorSnapshot{Report: s.getReport(), HasQuorum: s.log.isConnected.Load(), StoreAvailability: map[string]bool{}}
		s.machine.readState(func(state *round.State) {
			snapshot.Status = state.GetStatus(state.GetCurrentRun(""), s.machine.getElapsedTime)
		})
		_, snapshot.BlobBytes = s.node.GetStore().GetUsage()
		snapshot.BlobBytes += s.ownStore.GetReport().ByteCount
		for _, listed := range s.stores.GetDirectory().Stores {
			snapshot.StoreAvailability[listed.Name] = !listed.IsUnavailable
		}
		return snapshot
	})))
}
