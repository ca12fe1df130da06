package operator

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"sparsemerge/internal/coordinator/health"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/operator/provision"
	"sparsemerge/internal/platform/config"
	"sparsemerge/internal/platform/identity"
)

// partitionProbeTimeout bounds the delay that the probe of a hung coordinator adds to a report.
const partitionProbeTimeout = time.Second

// Reporter produces the reports of `sparsemerge status` and of the status page. It is safe for concurrent use.
type Reporter struct {
	operator *Operator
	// voters are the coordinators in the last status. They differ from those of an outdated cluster file.
	voters atomic.Pointer[[]config.Server]
}

// NewReporter returns a reporter that follows changes of the cluster file and of the coordinators.
func (o *Operator) NewReporter() *Reporter {
	return &Reporter{operator: o}
}

// GetReport returns the status of the run that selector names, with its warnings. If no quorum answers before ctx ends, it returns that error together
// with a report of what each replica knows by itself. After any other error, the report is nil.
func (r *Reporter) GetReport(ctx context.Context, selector string) (*health.Report, error) {
	cluster, err := provision.LoadCluster(r.operator.Directory)
	if err != nil {
		return nil, err
	}
	addresses := cluster.ListOperatorAddresses()
	if voters := r.voters.Load(); voters != nil {
		cluster.Coordinators = *voters
		addresses = slices.Compact(slices.Sorted(slices.Values(append(addresses, cluster.ListCoordinators()...))))
	}
	status, err := r.getFirstStatus(ctx, addresses, selector)
	if err != nil && protocol.IsConclusive(err) {
		return nil, err
	}
	if err == nil {
		var voters []config.Server
		for _, replica := range status.Replicas {
			voters = append(voters, config.Server{ID: replica.ID, Address: replica.Address})
		}
		r.voters.Store(&voters)
	} else {
		for _, report := range r.operator.probeServers(context.WithoutCancel(ctx), cluster.Coordinators) {
			status.Replicas = append(status.Replicas, report.Replica)
		}
	}
	observation := health.Observation{Status: status, HasQuorum: err == nil, Time: identity.GetWallTime(), OperatorCertificateExpiry: r.operator.Credentials.GetExpiry()}
	observation.ClientRole = string(r.operator.Credentials.Role)
	if observation.HasQuorum {
		observation.PartitionedIDs = r.probeVoters(context.WithoutCancel(ctx), status.Replicas)
	}
	for _, aggregator := range cluster.Aggregators {
		observation.AggregatorAddresses = append(observation.AggregatorAddresses, aggregator.Address)
	}
	if run, exists := status.GetSelectedRun(); exists {
		stored, err := r.operator.readCurve(run.ID)
		observation.Curve, observation.CurveError = stored.Curve, err
	}
	return new(health.NewReport(observation)), err
}

// probeVoters asks each replica directly. It returns the ids of those that answer this machine, but not the coordinator that
// sent the status. It also sets the flags of replicas that a coordinator of an earlier release omits.
func (r *Reporter) probeVoters(ctx context.Context, replicas []protocol.ReplicaStatus) (partitionedIDs []uint64) {
	var servers []config.Server
	for _, replica := range replicas {
		servers = append(servers, config.Server{ID: replica.ID, Address: replica.Address})
	}
	ctx, cancel := context.WithTimeout(ctx, partitionProbeTimeout)
	defer cancel()
	for index, report := range r.operator.probeServers(ctx, servers) {
		switch replica, probed := &replicas[index], report.Replica; {
		case probed.Error != "" || probed.ID != replica.ID:
		case replica.Error != "":
			partitionedIDs = append(partitionedIDs, replica.ID)
		default:
			replica.AwaitsUpgrade, replica.IsAwaitingSigningKey = probed.AwaitsUpgrade, probed.IsAwaitingSigningKey
		}
	}
	return partitionedIDs
}

// getFirstStatus asks all addresses at once, so that a hung coordinator does not delay the answer.
func (r *Reporter) getFirstStatus(ctx context.Context, addresses []string, selector string) (_ protocol.Status, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		status protocol.Status
		err    error
	}
	answers := make(chan answer, len(addresses))
	for _, address := range addresses {
		go func() {
			status, err := r.operator.Client.SelectReplica(address, attemptLimit).GetRunStatus(ctx, selector)
			answers <- answer{status, err}
		}()
	}
	for range addresses {
		received := <-answers
		if err = received.err; protocol.IsConclusive(err) {
			return received.status, err
		}
	}
	return protocol.Status{}, err
}
