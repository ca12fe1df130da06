package replica

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/platform/identity"
	"sparsemerge/internal/platform/tcp"
)

const (
	testTimeout   = 60 * time.Second
	bulkWriteSize = 8 << 10
)

// listMachine is a list of distinct blob digests, of which it retains the last retainedCount.
type listMachine struct {
	retainedCount int
	mutex         sync.Mutex
	names         []digest.Digest
}

func (m *listMachine) ApplyCommand(command []byte) []byte {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !slices.Contains(m.names, digest.Digest(command)) {
		m.names = append(m.names, digest.Digest(command))
	}
	return command
}

func (m *listMachine) TakeSnapshot() ([]byte, []digest.Digest, error) {
	names := m.listNames()
	data, err := json.Marshal(names)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return data, names[max(0, len(names)-m.retainedCount):], err
}

func (m *listMachine) RestoreSnapshot(data []byte) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return json.Unmarshal(data, &m.names)
}

func (m *listMachine) listNames() []digest.Digest {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Clone(m.names)
}

// testReplica keeps its listener and directories across restarts.
type testReplica struct {
	config      Config
	server      *httptest.Server
	credentials *identity.Credentials
	node        atomic.Pointer[Node]
	machine     *listMachine
	stop        func()
	// isolation is write-locked while the replica's connections carry no bytes in either direction.
	isolation sync.RWMutex
	// receivedBytes counts the blob content in the responses to the replica, except those that failed and must be repeated.
	receivedBytes atomic.Int64
	// openOfferCount counts the replica's offers that have no response yet.
	openOfferCount atomic.Int64
	// beforeBulkWrite, unless nil, precedes each write of at least bulkWriteSize bytes, which only blobs cause.
	beforeBulkWrite atomic.Pointer[func() error]
}

// testCluster runs replicas in one process on loopback TLS sockets.
type testCluster struct {
	t             testing.TB
	authority     *identity.Authority
	replicas      map[uint64]*testReplica
	peers         map[uint64]string
	retainedCount int
	// pacer, unless nil, paces the responses of all replicas together.
	pacer *tcp.Pacer
}

func newTestCluster(t testing.TB, voterCount uint64) *testCluster {
	return newPacedTestCluster(t, voterCount, nil)
}

func newPacedTestCluster(t testing.TB, voterCount uint64, pacer *tcp.Pacer) *testCluster {
	authority, err := identity.CreateAuthority(t.TempDir())
	require.NoError(t, err)
	cluster := &testCluster{t: t, authority: authority, replicas: map[uint64]*testReplica{}, peers: map[uint64]string{}, retainedCount: 1 << 30, pacer: pacer}
	for id := range voterCount {
		cluster.peers[id+1] = cluster.addReplica(id+1, false).server.Listener.Addr().String()
	}
	return cluster
}

func startTestCluster(t testing.TB, voterCount uint64) *testCluster {
	cluster := newTestCluster(t, voterCount)
	cluster.startAll()
	return cluster
}

func (c *testCluster) issueCredentials(id uint64) *identity.Credentials {
	directory := c.t.TempDir()
	require.NoError(c.t, c.authority.IssueCredentials(directory, identity.Subject{
		Name: identity.FormatNodeName(identity.RoleCoordinator, id), Role: identity.RoleCoordinator, Hosts: []string{"127.0.0.1"}, Lifetime: time.Hour,
	}))
	credentials, err := identity.LoadCredentials(directory)
	require.NoError(c.t, err)
	return credentials
}

func (c *testCluster) addReplica(id uint64, join bool) *testReplica {
	credentials := c.issueCredentials(id)
	replica := &testReplica{credentials: credentials, stop: func() {}}
	replica.server = httptest.NewUnstartedServer(credentials.PublishRevocations(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if node := replica.node.Load(); node == nil {
			writer.WriteHeader(http.StatusServiceUnavailable)
		} else if request.URL.Path != node.config.HealthPath {
			node.NewHandler().ServeHTTP(writer, request)
		}
	})))
	replica.server.Config.ErrorLog = log.New(io.Discard, "", 0)
	replica.server.Listener = tls.NewListener(c.pacer.PaceListener(observedListener{replica.server.Listener, replica}), credentials.GetServerTLS())
	replica.server.Config.ConnContext = func(ctx context.Context, connection net.Conn) context.Context {
		tcp.IdentifyClient(connection, nil)
		return tcp.WithConnection(ctx, connection)
	}
	replica.server.Start()
	httpTransport := &http.Transport{
		TLSClientConfig:     credentials.GetClientTLS(),
		MaxIdleConnsPerHost: 64,
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			connection, err := new(net.Dialer).DialContext(ctx, network, address)
			if err != nil {
				return nil, err
			}
			return observedConnection{connection, replica}, nil
		},
	}
	directory := c.t.TempDir()
	logOutput := io.Discard // a benchmark always prints its log
	if _, isTest := c.t.(*testing.T); isTest {
		logOutput = c.t.Output()
	}
	replica.config = Config{
		ID: id, ClusterID: "test", Peers: c.peers, Join: join, SnapshotEntryCount: 16, HealthPath: "/healthz",
		DataDirectory: filepath.Join(directory, "data"), RuntimeDirectory: filepath.Join(directory, "runtime"),
		Client: credentials.EnforceRevocations(&http.Client{Transport: httpTransport}), CountConfirmations: credentials.CountConfirmations,
		IsReplica: func(connection *tls.ConnectionState, peerID uint64) bool {
			return credentials.IdentifyPeer(connection).Name == identity.FormatNodeName(identity.RoleCoordinator, peerID)
		},
		Logger: slog.New(slog.NewTextHandler(logOutput, nil)).With("replica", id),
	}
	replica.config.Client.Transport = countingTransport{replica.config.Client.Transport.(closableTransport), replica}
	c.replicas[id] = replica
	c.t.Cleanup(func() {
		replica.stop()
		httpTransport.CloseIdleConnections()
		replica.server.CloseClientConnections()
		replica.server.Close()
	})
	return replica
}

func (c *testCluster) startReplica(id uint64) *Node {
	replica := c.replicas[id]
	replica.machine = &listMachine{retainedCount: c.retainedCount}
	replica.config.StateMachine = replica.machine
	node, err := OpenNode(replica.config)
	require.NoError(c.t, err)
	ctx, cancel := context.WithCancel(context.Background())
	finished := make(chan error)
	go func() { finished <- node.RunLoop(ctx) }()
	replica.node.Store(node)
	replica.stop = sync.OnceFunc(func() {
		replica.node.Store(nil)
		cancel()
		require.NoError(c.t, <-finished)
	})
	return node
}

func (c *testCluster) startAll() {
	for id := range c.replicas {
		c.startReplica(id)
	}
	for id := range c.replicas {
		c.waitForStatus(id, func(status Status) bool { return status.Ready })
	}
}

func (c *testCluster) getNode(id uint64) *Node {
	return c.replicas[id].node.Load()
}

func (c *testCluster) waitForStatus(id uint64, isExpected func(Status) bool) Status {
	c.t.Helper()
	for deadline := time.Now().Add(testTimeout); ; time.Sleep(5 * time.Millisecond) {
		status := c.getNode(id).GetStatus()
		if isExpected(status) {
			return status
		}
		require.True(c.t, time.Now().Before(deadline), "replica %d has the status %+v", id, status)
	}
}

// findRoles returns the leader that replica 1 knows, and the other replicas.
func (c *testCluster) findRoles() (leader uint64, followers []uint64) {
	leader = c.waitForStatus(1, func(status Status) bool { return status.Leader != 0 }).Leader
	for id := range c.replicas {
		if id != leader {
			followers = append(followers, id)
		}
	}
	return leader, followers
}

// isolateReplica stops all traffic of a replica without closing a connection.
func (c *testCluster) isolateReplica(id uint64) (heal func()) {
	c.replicas[id].isolation.Lock()
	heal = sync.OnceFunc(c.replicas[id].isolation.Unlock)
	c.t.Cleanup(heal)
	return heal
}

func newRandomBlob(size int) Blob {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8(digest.ComputeSHA256(fmt.Append(nil, rand.Uint64()))).Read(content)
	return Blob{Digest: digest.ComputeSHA256(content), Content: content}
}

// retryWhileUnavailable repeats request as a client does.
func (c *testCluster) retryWhileUnavailable(request func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(c.t.Context(), testTimeout)
	defer cancel()
	for {
		if err := request(ctx); !errors.Is(err, ErrUnavailable) {
			return err
		}
		time.Sleep(10 * time.Millisecond)
	}
}

func (c *testCluster) submitBlob(id uint64, submitted Blob) error {
	return c.retryWhileUnavailable(func(ctx context.Context) error {
		result, err := c.getNode(id).SubmitCommand(ctx, submitted.Digest[:], submitted)
		if err == nil && !slices.Equal(result, submitted.Digest[:]) {
			return fmt.Errorf("result %x belongs to another command", result)
		}
		return err
	})
}

func (c *testCluster) submitBlobs(id uint64, blobCount int) (names []digest.Digest) {
	c.t.Helper()
	for range blobCount {
		submitted := newRandomBlob(1000)
		require.NoError(c.t, c.submitBlob(id, submitted))
		names = append(names, submitted.Digest)
	}
	return names
}

// requireReplicated checks that a replica has applied exactly names, and has every blob on its own disk.
func (c *testCluster) requireReplicated(id uint64, names []digest.Digest) {
	c.t.Helper()
	require.NoError(c.t, c.retryWhileUnavailable(c.getNode(id).WaitForReadIndex))
	require.ElementsMatch(c.t, names, c.replicas[id].machine.listNames())
	for _, name := range names {
		_, err := c.getNode(id).GetStore().ReadBlob(name)
		require.NoError(c.t, err)
	}
}

type observedListener struct {
	net.Listener
	replica *testReplica
}

func (l observedListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return observedConnection{connection, l.replica}, nil
}

type closableTransport interface {
	http.RoundTripper
	CloseIdleConnections()
}

type countingTransport struct {
	closableTransport
	replica *testReplica
}

func (t countingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if strings.HasPrefix(request.URL.Path, "/v1/raft/offers/") {
		t.replica.openOfferCount.Add(1)
		defer t.replica.openOfferCount.Add(-1)
	}
	response, err := t.closableTransport.RoundTrip(request)
	if err == nil && response.StatusCode == http.StatusOK && strings.HasPrefix(request.URL.Path, "/v1/raft/blobs/") {
		t.replica.receivedBytes.Add(response.ContentLength)
		response.Body = observedBody{response.Body, sync.OnceFunc(func() { t.replica.receivedBytes.Add(-response.ContentLength) })}
	}
	return response, err
}

type observedBody struct {
	io.ReadCloser
	reportFailure func()
}

func (b observedBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	if err != nil && !errors.Is(err, io.EOF) {
		b.reportFailure()
	}
	return count, err
}

type observedConnection struct {
	net.Conn
	replica *testReplica
}

func (c observedConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	c.replica.isolation.RLock()
	defer c.replica.isolation.RUnlock()
	return byteCount, err
}

func (c observedConnection) Write(buffer []byte) (int, error) {
	c.replica.isolation.RLock()
	c.replica.isolation.RUnlock() //nolint:staticcheck // only waits for the isolation to end
	if hook := c.replica.beforeBulkWrite.Load(); hook != nil && len(buffer) >= bulkWriteSize {
		if err := (*hook)(); err != nil {
			return 0, errors.Join(err, c.Close())
		}
	}
	return c.Conn.Write(buffer)
}
