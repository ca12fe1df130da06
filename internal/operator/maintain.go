package operator

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/operator/provision"
	"sparsemerge/internal/platform/config"
	"sparsemerge/internal/platform/identity"
)

// RestartNodes calls restart for each node, only while all nodes are healthy, in the order of an upgrade: the
// followers, the leader, and then the aggregators. It returns the nodes in that order.
func (o *Operator) RestartNodes(ctx context.Context, restart func(provision.Node) error) ([]provision.Node, error) {
	if err := o.WaitUntilHealthy(ctx); err != nil {
		return nil, fmt.Errorf("no node was restarted, because the cluster is not healthy: %w", err)
	}
	leader, err := o.FindLeader(ctx)
	if err != nil {
		return nil, err
	}
	nodes := o.ListNodes()
	getPriority := func(node provision.Node) int {
		switch {
		case node.Role != identity.RoleCoordinator:
			return 2
		case node.Server.ID == leader:
			return 1
		}
		return 0
	}
	slices.SortStableFunc(nodes, func(left, right provision.Node) int { return getPriority(left) - getPriority(right) })
	for _, node := range nodes {
		slog.Info("restarting", "node", node.Name, "address", node.Address)
		if err := restart(node); err != nil {
			return nil, fmt.Errorf("restart %s: %w", node.Name, err)
		}
		if err := o.WaitUntilHealthy(ctx); err != nil {
			return nil, fmt.Errorf("the cluster is not healthy after the restart of %s: %w", node.Name, err)
		}
	}
	return nodes, nil
}

// ExpandCommand replaces {role}, {id} and {host} in each argument with the values of node.
func ExpandCommand(arguments []string, node provision.Node) []string {
	replacer := strings.NewReplacer("{role}", string(node.Role), "{id}", strconv.FormatUint(node.Server.ID, 10), "{host}", node.Server.ListHosts()[0])
	expanded := make([]string, len(arguments))
	for index, argument := range arguments {
		expanded[index] = replacer.Replace(argument)
	}
	return expanded
}

// ReplaceCoordinator replaces voter oldID with server, in the cluster and in the cluster directory.
func (o *Operator) ReplaceCoordinator(ctx context.Context, oldID uint64, server config.Server) (provision.Node, error) {
	revocations, err := provision.ReadRevocations(o.Directory, o.Cluster)
	if err != nil {
		return provision.Node{}, err
	}
	committed, _ := o.fetchRevocations(ctx)
	revocations, _ = revocations.ComputeUnion(committed)
	status, err := o.Client.GetStatus(ctx)
	if err != nil {
		return provision.Node{}, err
	}
	members := make(map[uint64]string)
	for _, replica := range status.Replicas {
		members[replica.ID] = replica.Address
	}
	return provision.ReplaceCoordinator(o.Directory, oldID, server, members, revocations, func(newID uint64) error {
		return o.Client.ReplaceReplica(ctx, protocol.ReplicaReplacement{OldID: oldID, NewID: newID, Address: server.Address})
	})
}

// OverrideRecovery makes coordinator id stop waiting for unreachable peers. It needs the authority's key.
func (o *Operator) OverrideRecovery(ctx context.Context, id uint64) error {
	server, err := provision.FindCoordinator(o.Cluster, id)
	if err != nil {
		return err
	}
	certificate, err := provision.IssueOverrideCertificate(o.Directory, o.Cluster)
	if err != nil {
		return err
	}
	tlsConfig := o.Credentials.GetClientTLSForRole(identity.RoleCoordinator)
	tlsConfig.GetClientCertificate, tlsConfig.Certificates = nil, []tls.Certificate{certificate}
	httpClient := client.NewHTTPClient(tlsConfig, client.TransportOptions{UseEnvironmentProxy: true})
	revocations, err := json.Marshal(o.Credentials.GetRevocations())
	if err != nil {
		return err
	}
	httpClient.Transport = revocationSender{httpClient.Transport, string(revocations)}
	return client.NewClient(client.Config{HTTP: httpClient}).OverrideRecovery(ctx, server.Address)
}

// revocationSender informs a coordinator that cannot ask a majority for the revocations.
type revocationSender struct {
	transport   http.RoundTripper
	revocations string
}

func (s revocationSender) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	request.Header.Set(protocol.HeaderRevocations, s.revocations)
	return s.transport.RoundTrip(request)
}

// addRevocations commits revocations, and stores them in the cluster directory.
func (o *Operator) addRevocations(ctx context.Context, revocations protocol.Revocations) error {
	if err := o.Client.AddRevocations(ctx, revocations); err != nil {
		return err
	}
	o.Credentials.AddRevocations(revocations)
	if err := provision.StoreRevocations(o.Directory, o.Cluster, revocations); err != nil {
		return err
	}
	committed, isKnown := o.fetchRevocations(ctx)
	if !isKnown {
		return nil
	}
	err := provision.StoreRevocations(o.Directory, o.Cluster, committed)
	if _, isMissing := committed.ComputeUnion(revocations); err == nil && isMissing {
		return errors.New("a revoked coordinator has acknowledged the request; repeat the command")
	}
	return err
}

// IsFormerCoordinator reports whether name is that of a coordinator which the cluster file no longer lists.
func (o *Operator) IsFormerCoordinator(name string) bool {
	id, err := strconv.ParseUint(strings.TrimPrefix(name, string(identity.RoleCoordinator)+"-"), 10, 64)
	return err == nil && name == identity.FormatNodeName(identity.RoleCoordinator, id) &&
		!slices.ContainsFunc(o.Cluster.Coordinators, func(server config.Server) bool { return server.ID == id }) &&
		slices.ContainsFunc(o.Cluster.Coordinators, func(server config.Server) bool { return server.ID > id })
}

// IsOnlyCoordinator reports whether name is the coordinator of a cluster that has no other.
func (o *Operator) IsOnlyCoordinator(name string) bool {
	return len(o.Cluster.Coordinators) == 1 && o.ListNodes()[0].Name == name
}

// prepareRevocation returns the cutoff for name. It issues a new certificate unless name is a former coordinator.
func (o *Operator) prepareRevocation(ctx context.Context, name string) (time.Time, error) {
	if !o.IsFormerCoordinator(name) {
		return provision.ReissueCertificate(o.Directory, o.Cluster, name)
	}
	status, err := o.Client.GetStatus(ctx)
	if err != nil {
		return time.Time{}, err
	}
	for _, replica := range status.Replicas {
		if identity.FormatNodeName(identity.RoleCoordinator, replica.ID) == name {
			return time.Time{}, fmt.Errorf("a quorum may still need %s; it is revoked as soon as its replacement votes", name)
		}
	}
	return provision.GetNextValidityStart(o.Directory)
}

// RemoveAggregator waits until the other stores of its replica have an aggregator's payloads, revokes its certificates, and
// removes it from the cluster file.
func (o *Operator) RemoveAggregator(ctx context.Context, id uint64) (provision.Node, error) {
	return provision.RemoveAggregator(o.Directory, id, func(name string, cutoff time.Time) error {
		if err := waitUntilSuccess(ctx, func() error { return o.drainStore(ctx, id, name) }); err != nil {
			return err
		}
		if err := o.addRevocations(ctx, protocol.Revocations{name: cutoff}); err != nil {
			return err
		}
		return o.waitForRevocation(ctx, name) // Its cache serves members until its lease expires.
	})
}

// RevokeCertificates revokes all certificates of name. It first issues a new one unless name is a former coordinator.
// It then replaces a signing key that name has, except for the only coordinator, which first needs its new certificate.
func (o *Operator) RevokeCertificates(ctx context.Context, name string) (_ protocol.Revocations, err error) {
	cutoff, err := o.prepareRevocation(ctx, name)
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil && !o.IsFormerCoordinator(name) {
			err = fmt.Errorf("%w\nif the cluster already refuses %s, copy the new identity.pem from the cluster directory to its machine", err, name)
		}
	}()
	// The operator's own certificate may be the one that was replaced.
	reopened, err := OpenDirectory(o.Directory)
	if err != nil {
		return nil, err
	}
	revocations := protocol.Revocations{name: cutoff}
	if err := reopened.addRevocations(ctx, revocations); err != nil {
		return nil, fmt.Errorf("the earlier certificates of %s may still be valid; repeat the command: %w", name, err)
	}
	// Without authority/, only a former coordinator can be revoked, and the revocation stays unsigned.
	if err := reopened.signRevocations(revocations); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if err := reopened.waitForRevocation(ctx, name); err != nil {
		return nil, fmt.Errorf("a node that has missed the revocation may still obey the earlier certificates of %s; "+
			"this machine must reach enough coordinators that reach the leader; start the other coordinators, finish any replacement, and repeat the command: %w", name, err)
	}
	if protocol.IsCoordinatorName(name) && !o.IsOnlyCoordinator(name) {
		if err := reopened.rotateKeyIfDue(ctx); err != nil {
			return nil, fmt.Errorf("%s is revoked, but may still have the signing key; run `sparsemerge cluster rotate-key`: %w", name, err)
		}
	}
	return revocations, nil
}

// drainStore returns nil once the cluster no longer needs the disk of an aggregator.
func (o *Operator) drainStore(ctx context.Context, id uint64, name string) error {
	status, err := o.Client.GetStatus(ctx)
	if err != nil {
		return err
	}
	index := slices.IndexFunc(status.Stores, func(store protocol.StoreStatus) bool { return store.Name == name })
	if index >= 0 && !status.Stores[index].IsDrained {
		return cmp.Or(o.Client.DrainStore(ctx, name),
			fmt.Errorf("the other stores of replica %d do not have its payloads yet; see `sparsemerge status`, and repeat the command. "+
				"If that replica's coordinator is down, first start or replace it", status.Stores[index].Replica))
	}
	if index >= 0 && status.Stores[index].Problem == "" {
		return nil
	}
	return checkRemainingStores(slices.DeleteFunc(status.Stores, func(store protocol.StoreStatus) bool {
		return !slices.ContainsFunc(o.Cluster.Aggregators, func(server config.Server) bool { return server.ID == id && server.Replica == store.Replica })
	}))
}

// checkRemainingStores returns nil if the stores of one replica show that they have the payloads of one that does not answer.
func checkRemainingStores(stores []protocol.StoreStatus) error {
	for _, store := range stores {
		if count := store.MissingCount + store.LostCount; count > 0 {
			return fmt.Errorf("it does not answer, and may have the only copy of %d payloads; start it, or repeat the command once their rounds have expired. "+
				"Those of an ended run expire when `sparsemerge run continue` or `sparsemerge run create` replaces it", count)
		}
		if store.Problem != "" && !store.IsLeaving && !store.IsAbandoned {
			return fmt.Errorf("it does not answer, and %s cannot confirm that it has its payloads: %s", store.Name, store.Problem)
		}
	}
	return nil
}
