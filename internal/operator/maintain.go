package operator

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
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
	status, err := o.Client.GetStatus(ctx)
	if err != nil {
		return provision.Node{}, err
	}
	members := make(map[uint64]string)
	for _, replica := range status.Replicas {
		members[replica.ID] = replica.Address
	}
	return provision.ReplaceCoordinator(o.Directory, oldID, server, members, func(newID uint64) error {
		return o.Client.ReplaceReplica(ctx, protocol.ReplicaReplacement{OldID: oldID, NewID: newID, Address: server.Address})
	})
}

// OverrideRecovery makes coordinator id stop waiting for unreachable peers. It needs the authority's key.
func (o *Operator) OverrideRecovery(ctx context.Context, id uint64) error {
	server, err := provision.FindCoordinator(o.Cluster, id)
	if err != nil {
		return err
	}
	certificate, err := provision.IssueOverrideCertificate(o.Directory)
	if err != nil {
		return err
	}
	tlsConfig := o.Credentials.GetClientTLSForRole(identity.RoleCoordinator)
	tlsConfig.GetClientCertificate, tlsConfig.Certificates = nil, []tls.Certificate{certificate}
	httpClient := client.NewHTTPClient(tlsConfig, client.TransportOptions{UseEnvironmentProxy: true})
	revocations, err := o.encodeStoredRevocations()
	if err != nil {
		return err
	}
	httpClient.Transport = revocationSender{httpClient.Transport, revocations}
	return client.NewClient(client.Config{HTTP: httpClient}).OverrideRecovery(ctx, server.Address)
}

// encodeStoredRevocations returns what addRevocations has stored, as the value of protocol.HeaderRevocations.
func (o *Operator) encodeStoredRevocations() (string, error) {
	var union protocol.Revocations
	for _, node := range o.ListNodes()[:len(o.Cluster.Coordinators)] {
		stored, err := identity.ReadRevocations(node.Directory)
		if err != nil {
			return "", err
		}
		union, _ = union.ComputeUnion(stored)
	}
	content, err := json.Marshal(union)
	return string(content), err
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

// addRevocations commits revocations, and stores them in the directories from which coordinators are installed again.
func (o *Operator) addRevocations(ctx context.Context, revocations protocol.Revocations) error {
	if err := o.Client.AddRevocations(ctx, revocations); err != nil {
		return err
	}
	o.Credentials.AddRevocations(revocations) // The response has supplied the earlier ones.
	for _, node := range o.ListNodes()[:len(o.Cluster.Coordinators)] {
		if err := identity.StoreRevocations(node.Directory, o.Credentials.GetRevocations()); err != nil {
			return err
		}
	}
	return nil
}

// RemoveAggregator revokes the certificates of an aggregator and removes it from the cluster file.
func (o *Operator) RemoveAggregator(ctx context.Context, id uint64) (provision.Node, error) {
	return provision.RemoveAggregator(o.Directory, id, func(name string, cutoff time.Time) error {
		return o.addRevocations(ctx, protocol.Revocations{name: cutoff})
	})
}

// RevokeCertificates issues a new certificate for name and revokes all earlier ones.
func (o *Operator) RevokeCertificates(ctx context.Context, name string) (protocol.Revocations, error) {
	cutoff, err := provision.ReissueCertificate(o.Directory, o.Cluster, name)
	if err != nil {
		return nil, err
	}
	// The operator's own certificate may be the one that was replaced.
	reopened, err := OpenDirectory(o.Directory)
	if err != nil {
		return nil, err
	}
	revocations := protocol.Revocations{name: cutoff}
	if err := reopened.addRevocations(ctx, revocations); err != nil {
		return nil, fmt.Errorf("the earlier certificates of %s may still be valid; repeat the command: %w", name, err)
	}
	if err := reopened.waitForRevocation(ctx, name); err != nil {
		return nil, fmt.Errorf("a node that has missed the revocation may still obey the earlier certificates of %s; "+
			"start the other coordinators and repeat the command: %w", name, err)
	}
	return revocations, nil
}

// waitForRevocation returns once a majority of the coordinators, not counting name, has applied all committed
// revocations, and every lease from before that has expired.
func (o *Operator) waitForRevocation(ctx context.Context, name string) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	others := slices.DeleteFunc(o.ListNodes(), func(node provision.Node) bool { return node.Role != identity.RoleCoordinator || node.Name == name })
	results := make(chan error, len(others))
	for _, node := range others {
		go func() {
			_, err := o.Client.SelectReplica(node.Address, 0).GetRevocations(ctx) // The request starts with a read barrier.
			results <- err
		}()
	}
	for range min(len(o.Cluster.Coordinators)/2+1, len(others)) {
		if err := <-results; err != nil {
			return err
		}
	}
	time.Sleep(identity.LeaseDuration)
	return nil
}
