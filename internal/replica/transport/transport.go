// Package transport carries messages and blobs between replicas over HTTPS.
//
// Each replica reads one long-lived response per peer and lane. Blobs use other connections, so bulk data
// never delays a heartbeat. Every peer has its own queues and goroutines, and SendMessage never blocks, so a paused
// or unreachable peer delays no other.
package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/replica/blob"
	"sparsemerge/internal/replica/consensus"
)

const (
	streamPath = "/v1/raft/stream"
	blobsPath  = "/v1/raft/blobs"
	offersPath = "/v1/raft/offers"
)

var errClosed = fmt.Errorf("%w: it has stopped", consensus.ErrUnavailable)

// Receiver takes the transport's notifications. They mean the same as the methods of consensus.Core.
type Receiver interface {
	ReceiveMessage(message consensus.Message)
	RefuseMessage(message consensus.Message)
	ReportDisconnect(peer uint64)
	ReportLostBlob(name digest.Digest, err error)
}

// Config configures the transport of one replica.
type Config struct {
	ID uint64
	// BlobClient carries only ranges and samples, so that its few connections keep their large windows.
	Client, BlobClient *http.Client
	Store              *blob.Store
	Receiver           Receiver
	Logger             *slog.Logger
	// IsReplica reports whether the other end of a connection has an unrevoked certificate of replica id.
	IsReplica func(connection *tls.ConnectionState, id uint64) bool
	// HasLease reports whether a later call of IsReplica applies every complete revocation.
	HasLease func() bool
	// GetExtraTimeout returns what an overload adds to the timeouts for a peer's messages.
	GetExtraTimeout func() time.Duration
	// HealthPath is a path that every running peer answers with status 200.
	HealthPath string
}

// Transport is safe for concurrent use.
type Transport struct {
	config Config
	// lifetime ends with Close, which then waits for workers.
	lifetime context.Context
	cancel   context.CancelFunc
	workers  sync.WaitGroup

	bufferedBytes, rangeSlots *semaphore.Weighted
	// buffers maps the digest of each blob that DistributeBlob is writing to a pointer to its content.
	buffers     sync.Map
	fetches     singleflight.Group
	ownedRanges *lru.Cache[rangeID, func() rangeResult]

	mutex     sync.Mutex
	addresses map[uint64]string
	peers     map[uint64]*peer
}

// NewTransport returns a transport without peers.
func NewTransport(config Config) *Transport {
	lifetime, cancel := context.WithCancel(context.Background())
	ownedRanges, _ := lru.New[rangeID, func() rangeResult](relayedRangeCount) // Only a size below 1 fails.
	return &Transport{
		config: config, lifetime: lifetime, cancel: cancel,
		bufferedBytes: semaphore.NewWeighted(maximumBufferedBytes), rangeSlots: semaphore.NewWeighted(maximumRangeCount),
		peers: make(map[uint64]*peer), ownedRanges: ownedRanges,
	}
}

// Close ends all connections and waits until the transport no longer writes to the store.
func (t *Transport) Close() {
	t.mutex.Lock()
	t.cancel()
	t.mutex.Unlock()
	t.workers.Wait()
}

// addWorker registers work that Close waits for. Unless it returns false, the caller must call t.workers.Done.
func (t *Transport) addWorker() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.lifetime.Err() != nil {
		return false
	}
	t.workers.Add(1)
	return true
}

// NewHandler serves the requests of the peers.
func (t *Transport) NewHandler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET "+streamPath, t.adaptHandler(t.serveStream))
	mux.Handle("GET "+blobsPath+"/{digest}", t.adaptHandler(t.requireLease(t.serveBlob)))
	mux.Handle("POST "+offersPath+"/{digest}", t.adaptHandler(t.requireLease(t.serveOffer)))
	mux.Handle("POST "+offersPath, t.adaptHandler(t.requireLease(t.serveCommandOffer)))
	mux.Handle("POST "+samplePath, t.adaptHandler(t.requireLease(t.serveSample)))
	return mux
}

// peerHandler returns an error only before it has written a response.
type peerHandler func(writer http.ResponseWriter, request *http.Request, from uint64) error

// requireLease checks the certificate again, because the confirmation that grants the lease may revoke it.
func (t *Transport) requireLease(handle peerHandler) peerHandler {
	return func(writer http.ResponseWriter, request *http.Request, from uint64) error {
		if !t.config.HasLease() || !t.config.IsReplica(request.TLS, from) {
			return fmt.Errorf("no majority of the voters has confirmed the certificate of replica %d", from)
		}
		return handle(writer, request, from)
	}
}

// adaptHandler checks the parameters "from" and "to" of a request. The latter matters when a replacement
// takes over the address of a retired replica.
func (t *Transport) adaptHandler(handle peerHandler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		query := request.URL.Query()
		from, err := strconv.ParseUint(query.Get("from"), 10, 64)
		if err != nil || from == t.config.ID || query.Get("to") != strconv.FormatUint(t.config.ID, 10) {
			http.Error(writer, fmt.Sprintf("expected a request from a peer to replica %d", t.config.ID), http.StatusMisdirectedRequest)
			return
		}
		if !t.config.IsReplica(request.TLS, from) {
			http.Error(writer, fmt.Sprintf("from=%d does not match the client certificate", from), http.StatusForbidden)
			return
		}
		if err = errClosed; t.addWorker() {
			defer t.workers.Done()
			defer interruptOnCancel(t.lifetime, writer)()
			err = handle(writer, request, from)
		}
		switch {
		case errors.Is(err, blob.ErrNotFound), errors.Is(err, blob.ErrCorrupt):
			http.Error(writer, err.Error(), http.StatusNotFound)
		case errors.Is(err, blob.ErrWriteFailed):
			http.Error(writer, err.Error(), http.StatusInsufficientStorage)
		case err != nil:
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		}
	})
}

// callPeer returns a response with a 2xx status. The caller must close its body.
func (t *Transport) callPeer(ctx context.Context, target *peer, method, path string, query url.Values, body io.Reader) (*http.Response, error) {
	query.Set("from", strconv.FormatUint(t.config.ID, 10))
	query.Set("to", strconv.FormatUint(target.id, 10))
	location := url.URL{Scheme: "https", Host: target.address, Path: path, RawQuery: query.Encode()}
	request, err := http.NewRequestWithContext(ctx, method, location.String(), body)
	if err != nil {
		return nil, err
	}
	client := t.config.Client
	if path == samplePath || strings.HasPrefix(path, blobsPath) {
		client = t.config.BlobClient
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	if !t.config.IsReplica(response.TLS, target.id) {
		defer response.Body.Close()
		return nil, fmt.Errorf("the server at %s has no valid certificate of replica %d", target.address, target.id)
	}
	if response.StatusCode >= http.StatusMultipleChoices {
		defer response.Body.Close()
		text, _ := io.ReadAll(io.LimitReader(response.Body, 512)) // the status is the error; the text only explains it
		err := fmt.Errorf("replica %d %w with %s: %q", target.id, errRefused, response.Status, text)
		switch response.StatusCode {
		case http.StatusNotFound:
			err = fmt.Errorf("%w: %w", errNotOnPeer, err)
		case http.StatusInsufficientStorage:
			err = fmt.Errorf("%w: %w", errPeerDiskFailed, err)
		}
		return nil, err
	}
	return response, nil
}

// SetAddresses sets the replicas to stay connected with. The map includes this replica and must not change.
func (t *Transport) SetAddresses(addresses map[uint64]string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.addresses = addresses
	for id, address := range addresses {
		if id != t.config.ID {
			t.connectPeer(id, address)
		}
	}
}

// IsReachable reports whether a message from the peer has arrived within about the last second.
func (t *Transport) IsReachable(id uint64) bool {
	found := t.findPeer(id)
	return found != nil && found.getSession().Err() == nil
}

// HasReachablePeer reports whether this replica has a lease and IsReachable is true for any member.
func (t *Transport) HasReachablePeer() bool {
	return len(t.listReachableMembers()) > 0
}

func (t *Transport) findPeer(id uint64) *peer {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.peers[id]
}

// listReachablePeers returns the replicas with which blobs may be exchanged. Their messages are obeyed too, whether or
// not this replica's membership, which may be obsolete, lists them.
func (t *Transport) listReachablePeers() []*peer {
	if !t.config.HasLease() {
		return nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.DeleteFunc(slices.Collect(maps.Values(t.peers)), func(candidate *peer) bool { return candidate.getSession().Err() != nil })
}

// listReachableMembers omits the peers that are not members, such as a replaced one.
func (t *Transport) listReachableMembers() []*peer {
	peers := t.listReachablePeers()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.DeleteFunc(peers, func(candidate *peer) bool { return t.addresses[candidate.id] == "" })
}
