// Package coordinator is one replica of the coordinator service: the HTTP API, admission of updates and, on the
// leader, deadlines and the publication of versions.
package coordinator

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net/http"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"sparsemerge/internal/client"
	"sparsemerge/internal/coordinator/manifests"
	"sparsemerge/internal/coordinator/mergepool"
	"sparsemerge/internal/coordinator/stores"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/merging"
	"sparsemerge/internal/platform/config"
	"sparsemerge/internal/platform/httpserver"
	"sparsemerge/internal/platform/identity"
	"sparsemerge/internal/platform/tcp"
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

	pacer *tcp.Pacer
}

// coordinator connects the parts of a replica. Each of them has only the parts that it uses.
type coordinator struct {
	Config
	machine  *machine
	node     *replica.Node
	log      *commandLog
	peers    *peerSet
	keys     *keyring
	versions *versionSource
	refusals *refusalLog
	results  *resultService
	runs     *runSupervisor
	pool     *mergepool.Pool
	worker   *merging.Worker
	caches   *cacheOrigin
	store    *store.Store
	stores   *stores.Supervisor
	payloads *payloadReader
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
		return httpserver.ServeNode(serving, c.Node.Listen, c.pacer, c.Credentials, c.newHandler(), c.Logger)
	})
	group.Go(func() error { c.store.RunTasks(serving); return nil })
	group.Go(func() error {
		runTasks(serving, c.log, c.Logger, c.listTasks())
		c.runs.tasks.Wait()
		return nil
	})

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
	settings.pacer = tcp.NewPacer(settings.Node.GetPacedMbit(true))
	c = &coordinator{Config: settings, machine: newMachine(settings.Credentials.CommitRevocations)}
	c.peers = &peerSet{ownID: c.Node.ID, client: c.newHTTPClient(identity.RoleCoordinator), contacts: &contactTracker{machine: c.machine}}
	c.node, err = replica.OpenNode(replica.Config{
		ID: c.Node.ID, Peers: c.Node.Coordinators, Join: c.Node.Join, ClusterID: c.Credentials.AuthorityDigest.String(),
		DataDirectory: c.Node.DataDirectory, RuntimeDirectory: c.Node.RuntimeDirectory,
		Client: c.peers.client, BlobClient: c.newHTTPClient(identity.RoleCoordinator),
		StateMachine: c.machine, CanRetire: c.machine.canRetire, OnLeaderChange: c.machine.progress.NotifySubscribers, Logger: c.Logger,
		IsReplica:          func(connection *tls.ConnectionState, id uint64) bool { return isReplica(c.Credentials, connection, id) },
		CountConfirmations: c.Credentials.CountConfirmations, HealthPath: protocol.RouteHealth.FormatPath(),
	})
	if err != nil {
		return nil, fmt.Errorf("open replica %d: %w", c.Node.ID, err)
	}
	c.peers.node = c.node
	c.log = &commandLog{machine: c.machine, node: c.node, peers: c.peers}
	c.keys = &keyring{credentials: c.Credentials, directory: filepath.Join(c.Node.DataDirectory, signingKeyDirectory), machine: c.machine, peers: c.peers}
	c.versions, c.refusals = &versionSource{machine: c.machine, node: c.node, log: c.log}, &refusalLog{log: c.log}
	c.results = &resultService{machine: c.machine, log: c.log, peers: c.peers}
	if c.versions.manifests, err = manifests.NewStore(c.node, c.node.GetStore().GetSize); err != nil {
		return nil, err
	}
	if err := c.openStore(); err != nil {
		return nil, err
	}
	c.keys.loadSigningKeys(c.Logger)
	c.pool = mergepool.NewPool(mergepool.PoolConfig{
		Client: c.newHTTPClient(identity.RoleAggregator), SelfAddress: c.Node.Address, Logger: c.Logger,
		ReadPayload: c.payloads.readPayload, ProbeAggregator: c.probeAggregator, Worker: c.worker, IsLeader: c.node.IsLeader,
		FindExclusion: c.machine.findExclusion,
	})
	c.stores = c.newStoreSupervisor()
	c.runs = &runSupervisor{
		log: c.log, peers: c.peers, keys: c.keys, versions: c.versions, pool: c.pool, logger: c.Logger, services: map[protocol.RunID]*runService{},
	}
	c.caches, err = newCacheOrigin(c)
	return c, err
}

// newHTTPClient returns a client that accepts only servers with the given role.
func (c Config) newHTTPClient(role identity.Role) *http.Client {
	return c.Credentials.EnforceRevocations(client.NewHTTPClient(c.Credentials.GetClientTLSForRole(role), client.TransportOptions{Proxy: c.Node.Proxy, DialContext: c.pacer.Dial}))
}

// openStore opens the coordinator's own store.
func (c *coordinator) openStore() (err error) {
	c.payloads = &payloadReader{machine: c.machine, node: c.node, leases: map[*payloadLease]bool{}}
	peers := c.Credentials.EnforceRevocations(client.NewHTTPClient(c.Credentials.GetClientTLS(), client.TransportOptions{Proxy: c.Node.Proxy, DialContext: c.pacer.Dial}))
	c.store, err = store.OpenStore(store.Config{
		DataDirectory: c.Node.DataDirectory, Credentials: c.Credentials, Logger: c.Logger, OpenBlob: c.node.GetStore().OpenFile, ListLeases: c.payloads.listLeases,
		CountReachedStores: c.countReachedStores, Client: peers, LinkMbit: c.Node.GetPacedMbit(true),
	})
	c.worker = &merging.Worker{Name: c.Credentials.Name, Client: peers, OpenPayload: c.store.OpenPayload}
	c.payloads.local = c.store
	return err
}

// listTasks returns the tasks of the whole cluster. Those of a run are in runService.
func (c *coordinator) listTasks() []task {
	return []task{
		{name: "probe quorum", step: c.log.probeQuorum, getInterval: func() time.Duration { return quorumProbeInterval }},
		{name: "count refusals", step: c.refusals.flushCounts},
		newMembershipTask(c.machine, c.peers),
		c.newStoreTask(),
		{name: "record exclusions", step: c.recordExclusions, followsProgress: true},
		{name: "request signing key", step: c.keys.requestSigningKey, followsProgress: true},
		{name: "resign without the signing key", step: c.keys.resignWithoutSigningKey},
		{name: "supervise runs", step: c.runs.superviseRuns, followsProgress: true},
		{name: "record selection", isLeaderOnly: true, step: c.results.recordSelections, followsProgress: true, events: c.machine.evaluations},
		{name: "upgrade state", isLeaderOnly: true, step: c.log.upgradeOrResign, followsProgress: true},
		{name: "revoke retired replicas", isLeaderOnly: true, step: c.revokeRetiredReplicas, followsProgress: true},
		{name: "store revocations", step: func(context.Context) error { c.Credentials.RetryRevocationWrites(); return nil }},
		{name: "archive audit log", isLeaderOnly: true, step: c.log.archiveAudit},
		{name: "archive manifests", isLeaderOnly: true, step: c.versions.archiveManifests},
	}
}
