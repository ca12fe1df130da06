package operator

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"slices"
	"sync"
	"time"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/operator/provision"
	"sparsemerge/internal/platform/config"
	"sparsemerge/internal/platform/identity"
	"sparsemerge/internal/platform/wait"
)

const (
	pollInterval = 50 * time.Millisecond
	probeTimeout = 3 * time.Second
)

// probeReplicas asks each coordinator of the cluster file about itself.
func (o *Operator) probeReplicas(ctx context.Context) []protocol.ReplicaReport {
	return o.probeServers(ctx, o.Cluster.Coordinators)
}

func (o *Operator) probeServers(ctx context.Context, coordinators []config.Server) []protocol.ReplicaReport {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	reports := make([]protocol.ReplicaReport, len(coordinators))
	var group sync.WaitGroup
	for index, server := range coordinators {
		group.Go(func() {
			report, err := o.Client.GetReplicaReport(ctx, server.Address)
			if err != nil {
				report.Replica = protocol.ReplicaStatus{ID: server.ID, Address: server.Address, Error: err.Error()}
			}
			reports[index] = report
		})
	}
	group.Wait()
	return reports
}

// FindLeader waits until a replica reports that it leads, and returns its id.
func (o *Operator) FindLeader(ctx context.Context) (leader uint64, err error) {
	err = waitUntilSuccess(ctx, func() error {
		var term uint64
		for _, report := range o.probeReplicas(ctx) {
			if replica := report.Replica; replica.Leader == replica.ID && replica.Term > term {
				leader, term = replica.ID, replica.Term
			}
		}
		if leader == 0 {
			return errors.New("no coordinator is the leader")
		}
		return nil
	})
	return leader, err
}

// WaitUntilHealthy waits until every coordinator of the cluster file serves linearizable reads and knows every
// aggregator as healthy from a heartbeat after this call. The cluster then tolerates the loss of a node.
// It also calls updateDirectory and rotateKeyIfDue. Those can take long, so the check that decides the result follows them.
func (o *Operator) WaitUntilHealthy(ctx context.Context) error {
	err := waitUntilSuccess(ctx, func() error {
		if _, err := o.checkReplicas(ctx, math.MaxInt64); err != nil {
			return err
		}
		return o.updateDirectory(ctx)
	})
	if err == nil {
		err = o.rotateKeyIfDue(ctx)
	}
	if err != nil {
		return err
	}
	start := time.Now()
	return waitUntilSuccess(ctx, func() error {
		lostBlobCount, err := o.checkReplicas(ctx, time.Since(start))
		if lostBlobCount > 0 { // No wait restores them, and a failure would block every restart and replacement.
			slog.Warn("every coordinator has lost some blobs; see `sparsemerge status`", "lost_blob_count", lostBlobCount)
		}
		return err
	})
}

// updateDirectory stores the revocations in the cluster directory, because those of replaced coordinators must outlast a restore,
// and signs them if the directory has the authority's key.
// It returns only client.ErrUnreachable, and logs the errors that no retry resolves.
func (o *Operator) updateDirectory(ctx context.Context) error {
	revocations, err := o.Client.GetRevocations(ctx)
	if errors.Is(err, client.ErrUnreachable) {
		return err
	}
	if err == nil {
		err = provision.StoreRevocations(o.Directory, o.Cluster, revocations)
	}
	if err != nil {
		slog.Warn("the revocations are not stored in the cluster directory", "error", err)
	}
	if len(revocations) > 0 {
		if err = o.signRevocations(revocations); err == nil {
			_, err = o.Client.GetRevocations(ctx) // delivers the signatures to a coordinator, whose peers copy them
		}
		if errors.Is(err, client.ErrUnreachable) {
			return err
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) { // authority/ may be kept offline
			slog.Warn("the coordinators have not received the signed revocations", "error", err)
		}
	}
	return nil
}

// OmitRemovedAggregators returns a copy without the aggregators that another command has removed from the cluster file.
func (o *Operator) OmitRemovedAggregators() *Operator {
	current := *o
	if cluster, err := provision.LoadCluster(o.Directory); err == nil {
		current.Cluster.Aggregators = slices.DeleteFunc(slices.Clone(o.Cluster.Aggregators), func(server config.Server) bool {
			return !slices.ContainsFunc(cluster.Aggregators, func(listed config.Server) bool { return listed.ID == server.ID })
		})
	}
	return &current
}

func (o *Operator) checkReplicas(ctx context.Context, maximumSilence time.Duration) (lostBlobCount int, _ error) {
	o = o.OmitRemovedAggregators()
	reports := o.probeReplicas(ctx)
	isUpgrading := slices.ContainsFunc(reports, func(report protocol.ReplicaReport) bool { return report.Replica.AwaitsUpgrade })
	for _, report := range reports {
		lostBlobCount = max(lostBlobCount, report.Replica.LostBlobCount)
		if err := o.checkReplica(ctx, report, maximumSilence, isUpgrading); err != nil {
			return 0, fmt.Errorf("coordinator %d at %s: %w", report.Replica.ID, report.Replica.Address, err)
		}
	}
	return lostBlobCount, nil
}

func (o *Operator) checkReplica(ctx context.Context, report protocol.ReplicaReport, maximumSilence time.Duration, isUpgrading bool) error {
	switch replica := report.Replica; {
	case replica.Error != "":
		return errors.New(replica.Error)
	case replica.DiskError != "":
		return errors.New(replica.DiskError)
	case replica.Recovering:
		return fmt.Errorf("still recovering, awaited peers %v", replica.AwaitedPeers)
	case replica.MissingBlobCount > 0:
		return fmt.Errorf("still fetching %d missing blobs", replica.MissingBlobCount)
	case len(replica.FailingSources) > 0:
		return fmt.Errorf("blob transfers from coordinators %v fail", replica.FailingSources)
	case replica.IsAwaitingSigningKey:
		return errors.New("no peer has sent it the signing key; if none has that, run `sparsemerge cluster rotate-key`")
	case replica.Leader == 0:
		return errors.New("no leader is known")
	}
	for _, server := range o.Cluster.Aggregators {
		isHealthy := func(status protocol.AggregatorStatus) bool {
			return status.Address == server.Address && status.Healthy && status.SilenceSeconds <= maximumSilence.Seconds()
		}
		for _, status := range report.Aggregators {
			if status.Address == server.Address && status.Problem != "" {
				return fmt.Errorf("aggregator %d at %s: %s", server.ID, server.Address, status.Problem)
			}
		}
		if !slices.ContainsFunc(report.Aggregators, isHealthy) {
			return fmt.Errorf("no heartbeat from aggregator %d at %s", server.ID, server.Address)
		}
	}
	selected := o.Client.SelectReplica(report.Replica.Address, 1)
	view, err := selected.GetView(ctx, "")
	if err != nil && report.Replica.AwaitsUpgrade { // The upgrade of the next coordinator must not wait for this one to serve.
		return selected.CheckReadiness(ctx)
	}
	if err != nil {
		return err
	}
	if expected := o.Cluster.ListCoordinators(); !slices.Equal(slices.Sorted(slices.Values(view.Coordinators)), slices.Sorted(slices.Values(expected))) {
		return fmt.Errorf("its peers are %v, but the cluster file lists %v; a replacement is in progress, or the file is outdated; "+
			"only `sparsemerge cluster replace-coordinator` changes a coordinator's address", view.Coordinators, expected)
	}
	status, err := selected.GetStatus(ctx)
	if err != nil {
		return err
	}
	for _, peer := range status.Replicas { // Two followers need their link once the leader stops.
		if peer.Error != "" {
			return fmt.Errorf("it cannot reach coordinator %d at %s: %s", peer.ID, peer.Address, peer.Error)
		}
	}
	// An upgraded leader sends no assignment until the last coordinator has restarted. No store deletes a payload without one.
	if err := o.checkStores(status.Stores); err != nil && !isUpgrading {
		return err
	}
	// The first report may be from before the replacement that the view shows as complete.
	if report, err = o.Client.GetReplicaReport(ctx, report.Replica.Address); err == nil && len(report.Replica.UnrevokedIDs) > 0 {
		return fmt.Errorf("the replaced coordinators %v are not revoked yet", report.Replica.UnrevokedIDs)
	}
	return err
}

// checkStores requires that every store of the cluster file has all payloads that it should have.
func (o *Operator) checkStores(stores []protocol.StoreStatus) error {
	for _, node := range o.ListNodes() {
		index := slices.IndexFunc(stores, func(store protocol.StoreStatus) bool { return store.Name == node.Name })
		isStore := node.Role == identity.RoleCoordinator || node.Server.Replica != 0
		if index < 0 && isStore && stores != nil { // A coordinator of release 0.5.0 or earlier has no such list.
			return fmt.Errorf("the leader has not registered the store of %s yet", node.Name)
		}
		if index >= 0 && stores[index].Problem != "" {
			return fmt.Errorf("the store of %s is incomplete: %s", node.Name, stores[index].Problem)
		}
		if index >= 0 && len(stores[index].UnreachablePeers) > 0 {
			return fmt.Errorf("the store of %s cannot reach those of %v", node.Name, stores[index].UnreachablePeers)
		}
	}
	return nil
}

// waitUntilSuccess repeats check until it succeeds. If ctx ends first, the error names the last failure.
func waitUntilSuccess(ctx context.Context, check func() error) error {
	var lastError error
	for {
		err := check()
		if err == nil {
			return nil
		}
		if ctx.Err() == nil || lastError == nil {
			lastError = err
		}
		if !wait.SleepForDuration(ctx, pollInterval) {
			return fmt.Errorf("%w\nlast check: %w", context.Cause(ctx), lastError)
		}
	}
}
