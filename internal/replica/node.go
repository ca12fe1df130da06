// Package replica replicates a state machine and its blobs with Raft. It knows nothing of rounds.
//
// A committed command has its blobs fsynced on a majority of the voters. A replica with an old or empty disk
// catches up before it votes or answers. The protocol is in package consensus; this package supplies the
// clock, the disk and the network.
package replica

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"sparsemerge/internal/platform/durable"
	"sparsemerge/internal/replica/blob"
	"sparsemerge/internal/replica/consensus"
	"sparsemerge/internal/replica/transport"
	"sparsemerge/internal/replica/wal"
)

const (
	defaultSnapshotEntryCount = 2048
	defaultSnapshotBlobBytes  = 256 << 20
)

type (
	// StateMachine is the replicated application state.
	StateMachine = consensus.StateMachine
	// Status describes a replica as it sees itself and its peers.
	Status = consensus.Status
	// Voter describes one member of the cluster.
	Voter = consensus.Voter
)

var (
	// ErrUnavailable reports that a request has an unknown outcome and can be repeated, here or on another replica.
	ErrUnavailable = consensus.ErrUnavailable
	// ErrInvalidReplacement reports a permanent refusal of ReplaceVoter.
	ErrInvalidReplacement = consensus.ErrInvalidReplacement
	// ErrNotRecovering reports OverrideRecovery on a replica that is not recovering.
	ErrNotRecovering = consensus.ErrNotRecovering

	errStopped = fmt.Errorf("%w: it has stopped", ErrUnavailable)
)

// Config configures one replica.
type Config struct {
	ID uint64
	// Peers maps the initial voters to their host:port. The replicated membership supersedes it.
	Peers map[uint64]string
	// ClusterID is stored in DataDirectory, so that no other cluster can use that directory.
	ClusterID string
	// Join marks a replica that ReplaceVoter adds to an existing cluster.
	Join          bool
	DataDirectory string
	// RuntimeDirectory holds the runtime marker. It must not be copied or restored with DataDirectory.
	RuntimeDirectory string
	// Client reaches the peers over HTTPS. It must have no overall timeout. BlobClient, if set, is the same with its own connections.
	Client, BlobClient *http.Client
	// IsReplica reports whether the other end of a connection has an unrevoked certificate of replica id.
	IsReplica func(connection *tls.ConnectionState, id uint64) bool
	// CountConfirmations returns the number of peers whose revocations Client has recently received.
	CountConfirmations func() int
	// HealthPath is requested from each peer for those confirmations.
	HealthPath   string
	StateMachine StateMachine
	// CanRetire, if set, delays the end of a replacement until it returns true for the old voter. It must not block.
	CanRetire func(id uint64) bool
	// OnLeaderChange, if set, follows each change of Status.Leader. It must not block.
	OnLeaderChange func()
	Logger         *slog.Logger

	// SnapshotEntryCount is the number of entries between snapshots; 0 selects 2048.
	// A snapshot is also taken once the entries refer to 256 MiB of blobs.
	SnapshotEntryCount uint64
	// ScrubInterval is the time between two verifications of all blobs; 0 selects one hour.
	ScrubInterval time.Duration
}

// Node is one replica. Its methods are safe for concurrent use.
type Node struct {
	config    Config
	lock      io.Closer
	log       *wal.Log
	store     *blob.Store
	transport *transport.Transport

	// core and waiters belong to the event loop. Other goroutines reach them through events.
	core    *consensus.Core
	waiters map[uint64]chan<- consensus.Result
	events  chan func()
	stopped chan struct{}
	reads   readQueue

	lastRequestID atomic.Uint64
	status        atomic.Pointer[Status]
	probeError    atomic.Pointer[error]
	isLowOnSpace  atomic.Bool
	workers       sync.WaitGroup
}

// OpenNode locks the data directory and loads the replica. Run starts it and releases the lock.
func OpenNode(config Config) (_ *Node, err error) {
	if _, isListed := config.Peers[config.ID]; config.ID == 0 || !isListed && !config.Join {
		return nil, fmt.Errorf("replica ID %d is not one of the initial voters %v, and Join is not set", config.ID, config.Peers)
	}
	if relative, err := filepath.Rel(config.DataDirectory, config.RuntimeDirectory); config.RuntimeDirectory == "" || err == nil && filepath.IsLocal(relative) {
		return nil, fmt.Errorf("runtime directory %q must lie outside the data directory %q, or a restored disk would look current",
			config.RuntimeDirectory, config.DataDirectory)
	}
	if config.SnapshotEntryCount == 0 {
		config.SnapshotEntryCount = defaultSnapshotEntryCount
	}
	if config.ScrubInterval == 0 {
		config.ScrubInterval = time.Hour
	}
	n := &Node{
		config:  config,
		waiters: make(map[uint64]chan<- consensus.Result),
		events:  make(chan func(), maximumEventBatch),
		stopped: make(chan struct{}),
		reads:   readQueue{started: make(chan *readBatch, 1)},
	}
	n.lastRequestID.Store(rand.Uint64())
	if err := durable.MakeDirectory(config.DataDirectory); err != nil {
		return nil, err
	}
	if n.lock, err = durable.LockDirectory(config.DataDirectory); err != nil {
		return nil, err
	}
	if err := n.loadDisk(); err != nil {
		return nil, errors.Join(err, n.closeFiles())
	}
	n.transport = transport.NewTransport(transport.Config{
		ID: config.ID, Client: config.Client, BlobClient: cmp.Or(config.BlobClient, config.Client), Store: n.store, Logger: config.Logger, Receiver: eventReceiver{n},
		IsReplica: config.IsReplica, HasLease: n.HasLease, HealthPath: config.HealthPath,
		GetExtraTimeout: func() time.Duration { return n.status.Load().ExtraTimeout },
	})
	n.publishStatus()
	return n, nil
}

func (n *Node) loadDisk() (err error) {
	config := n.config
	if n.store, err = blob.OpenStore(filepath.Join(config.DataDirectory, "blobs")); err != nil {
		return err
	}
	var state wal.State
	if n.log, state, err = wal.OpenLog(config.ID, config.DataDirectory, config.RuntimeDirectory, config.Logger); err != nil {
		return err
	}
	if err := n.log.ClaimForCluster(config.ClusterID, config.Logger); err != nil {
		return err
	}
	n.core, err = consensus.NewCore(consensus.Config{
		ID: config.ID, Peers: config.Peers, Join: config.Join,
		Disk: state.Disk, Marker: state.Marker, IsTruncated: state.IsTruncated, Blobs: n.store,
		IsFailingSource:    func(peer uint64) bool { return n.transport.IsFailingSource(peer) },
		IsLowOnSpace:       n.isLowOnSpace.Load,
		CanRetire:          func(id uint64) bool { return config.CanRetire == nil || config.CanRetire(id) },
		SnapshotEntryCount: config.SnapshotEntryCount, SnapshotBlobBytes: defaultSnapshotBlobBytes,
		Random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), Logger: config.Logger,
	})
	return err
}

func (n *Node) closeFiles() (err error) {
	if n.log != nil {
		err = n.log.Close()
	}
	return errors.Join(err, n.lock.Close())
}

// NewHandler serves the peers under /v1/raft/. The caller must admit only coordinators.
func (n *Node) NewHandler() http.Handler {
	return n.transport.NewHandler()
}

// GetStore returns the local blobs. A blob that neither the log nor a pin refers to is deleted after 10 s.
func (n *Node) GetStore() *blob.Store {
	return n.store
}

// IsLeader reports whether this replica believes that it is the leader.
func (n *Node) IsLeader() bool {
	return n.status.Load().Leader == n.config.ID
}

// GetStatus returns the current status without waiting for the disk or the network.
func (n *Node) GetStatus() Status {
	status := *n.status.Load()
	if err := n.probeError.Load(); err != nil && *err != nil && status.DiskError == "" {
		status.DiskError = (*err).Error()
	}
	voters := make([]Voter, len(status.Voters))
	for index, voter := range status.Voters {
		voter.Reachable = voter.ID == status.ID || n.transport.IsReachable(voter.ID)
		voters[index] = voter
		if voter.Reachable && n.transport.IsFailingSource(voter.ID) {
			status.FailingSources = append(status.FailingSources, voter.ID)
		}
	}
	status.Voters = voters
	if status.Recovering && !n.HasLease() { // The reachable peers' answers are refused only for lack of the others.
		status.AwaitedPeers = slices.DeleteFunc(slices.Clone(status.AwaitedPeers), n.transport.IsReachable)
	}
	return status
}

func (n *Node) publishStatus() {
	status := n.core.GetStatus()
	if previous := n.status.Swap(&status); previous != nil && previous.Leader != status.Leader && n.config.OnLeaderChange != nil {
		n.config.OnLeaderChange()
	}
}

// postEvent runs event in the event loop, unless ctx ends or the replica stops first.
func (n *Node) postEvent(ctx context.Context, event func()) error {
	select {
	case n.events <- event:
		return nil
	case <-n.stopped:
		return errStopped
	case <-ctx.Done():
		return ctx.Err()
	}
}

// notifyCore is postEvent for a notification that has no meaning once the replica has stopped.
func (n *Node) notifyCore(event func()) {
	_ = n.postEvent(context.Background(), event)
}
