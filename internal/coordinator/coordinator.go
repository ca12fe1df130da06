// Package coordinator is one replica of the coordinator service: the HTTP API, admission of updates and, on the
// leader, deadlines and the publication of versions.
package coordinator

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"sparsemerge/internal/client"
	"sparsemerge/internal/coordinator/manifests"
	"sparsemerge/internal/coordinator/mergepool"
	"sparsemerge/internal/coordinator/stores"
	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/format/shard"
	"sparsemerge/internal/merging"
	"sparsemerge/internal/platform/config"
	"sparsemerge/internal/platform/httpserver"
	"sparsemerge/internal/platform/identity"
	"sparsemerge/internal/replica"
	"sparsemerge/internal/store"
)

const (
	leadershipTransferTimeout = 2 * time.Second
)

// Config configures one replica.
type Config struct {
	Node        config.Node
	Credentials *identity.Credentials
	Logger      *slog.Logger
}

type coordinator struct {
	Config
	machine    *machine
	node       *replica.Node
	pool       *mergepool.Pool
	worker     *merging.Worker
	caches     *cacheOrigin
	store      *store.Store
	intake     *store.Intake
	stores     *stores.Supervisor
	payloads   *payloadReader
	peerClient *http.Client

	requestDurations *prometheus.HistogramVec

	// isConnected is true while the latest linearizable read barrier of probeQuorum succeeded.
	isConnected atomic.Bool
	// wasLeader is the role at that time.
	wasLeader  atomic.Bool
	members    memberTracker
	contacts   contactTracker
	counts     refusalCounts
	weights    weightsCache
	leases     blobLeases
	stagedPins stagedPins
	manifests  *manifests.Store
	// signingKeys holds the private keys in signingKeyDirectory, by public key.
	signingKeys sync.Map
}

// RunService serves one replica until ctx ends or the replica fails.
func RunService(ctx context.Context, settings Config) error {
	go adjustGarbageCollection(ctx)
	c, err := openCoordinator(settings)
	if err != nil {
		return err
	}
	// The replica outlives ctx until it has transferred its leadership.
	serving, stopServing := context.WithCancel(context.WithoutCancel(ctx))
	defer stopServing()
	group, serving := errgroup.WithContext(serving)
	group.Go(func() error { return c.node.RunLoop(serving) })
	group.Go(func() error {
		return httpserver.ServeNode(serving, c.Node.Listen, c.Credentials, c.newHandler(), c.Logger)
	})
	group.Go(func() error { c.store.RunTasks(serving); return nil })
	c.startTasks(serving, group)

	select {
	case <-serving.Done():
	case <-ctx.Done():
		transferContext, cancel := context.WithTimeout(serving, leadershipTransferTimeout)
		defer cancel()
		if err := c.node.TransferLeadership(transferContext); err != nil {
			c.Logger.Info("stopping without a leadership transfer", "error", err)
		}
		stopServing()
	}
	return group.Wait()
}

func openCoordinator(settings Config) (c *coordinator, err error) {
	if name, expected := settings.Credentials.Name, identity.FormatNodeName(identity.RoleCoordinator, settings.Node.ID); name != expected {
		return nil, fmt.Errorf("%s has the certificate of %s, expected that of %s; copy it from the cluster directory", identity.IdentityFile, name, expected)
	}
	c = &coordinator{
		Config: settings, machine: newMachine(settings.Credentials.CommitRevocations), requestDurations: newRequestDurations(),
		peerClient: settings.newHTTPClient(identity.RoleCoordinator),
	}
	c.node, err = replica.OpenNode(replica.Config{
		ID: c.Node.ID, Peers: c.Node.Coordinators, Join: c.Node.Join, ClusterID: c.Credentials.AuthorityDigest.String(),
		DataDirectory: c.Node.DataDirectory, RuntimeDirectory: c.Node.RuntimeDirectory,
		Client: c.peerClient, StateMachine: c.machine, CanRetire: c.machine.canRetire, Logger: c.Logger,
		IsReplica: c.isReplica, CountConfirmations: c.Credentials.CountConfirmations, HealthPath: protocol.RouteHealth.FormatPath(),
	})
	if err != nil {
		return nil, fmt.Errorf("open replica %d: %w", c.Node.ID, err)
	}
	if c.manifests, err = manifests.NewStore(c.node, c.node.GetStore().GetSize); err != nil {
		return nil, err
	}
	c.weights.source = c
	if err := c.openStore(); err != nil {
		return nil, err
	}
	c.loadSigningKeys()
	c.pool = mergepool.NewPool(mergepool.PoolConfig{
		Client: c.newHTTPClient(identity.RoleAggregator), SelfAddress: c.Node.Address, Logger: c.Logger,
		ReadPayload: c.payloads.readPayload, ProbeAggregator: c.probeAggregator, Worker: c.worker, IsLeader: c.node.IsLeader,
	})
	c.caches, err = newCacheOrigin(c)
	return c, err
}

// newHTTPClient returns a client that accepts only servers with the given role.
func (c Config) newHTTPClient(role identity.Role) *http.Client {
	return c.Credentials.EnforceRevocations(client.NewHTTPClient(c.Credentials.GetClientTLSForRole(role), client.TransportOptions{Proxy: c.Node.Proxy}))
}

// openStore opens the coordinator's own store.
func (c *coordinator) openStore() (err error) {
	c.payloads = &payloadReader{machine: c.machine, node: c.node, leases: map[*payloadLease]bool{}}
	peers := c.Credentials.EnforceRevocations(client.NewHTTPClient(c.Credentials.GetClientTLS(), client.TransportOptions{Proxy: c.Node.Proxy}))
	c.store, err = store.OpenStore(store.Config{
		DataDirectory: c.Node.DataDirectory, Credentials: c.Credentials, Logger: c.Logger, OpenBlob: c.node.GetStore().OpenFile, ListLeases: c.payloads.listLeases,
		Client: peers,
	})
	c.worker = &merging.Worker{Name: c.Credentials.Name, Client: peers, OpenPayload: c.store.OpenPayload}
	c.payloads.local, c.intake = c.store, store.NewIntake(c.store)
	c.stores = c.newStoreSupervisor()
	return err
}

// getPartitioning returns the partitioning for parameterCount.
func (c *coordinator) getPartitioning(parameterCount int) (*codec.Partitioning, error) {
	return c.worker.GetPartitioning(shard.Assignment{ParameterCount: parameterCount})
}
