package mergepool

import (
	"bytes"
	"context"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/json"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/aggregator"
	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/placement"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/format/shard"
	"sparsemerge/internal/merging"
)

const (
	testParameterCount = 150_001
	testSelfAddress    = "coordinator:1"
	waitTimeout        = 30 * time.Second
)

// testCluster is one pool, its aggregators and two stores on loopback TLS.
type testCluster struct {
	t                *testing.T
	partitioning     *codec.Partitioning
	pool             *Pool
	merger           *Merger
	address          string
	client           *http.Client
	coordinators     []string
	payloadDirectory string
	stores           []*testServer
	directory        placement.Directory
	// sliceBytes counts what the stores have sent, and wholeReadCount the payloads that the leader has read whole.
	sliceBytes, wholeReadCount atomic.Int64
}

func getAddress(server *httptest.Server) string {
	return strings.TrimPrefix(server.URL, "https://")
}

// createCertificate returns one for the loopback address.
func createCertificate(name string) *x509.Certificate {
	return &x509.Certificate{Subject: pkix.Name{CommonName: name}, IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}}
}

func newTestCluster(t *testing.T) *testCluster {
	t.Helper()
	partitioning, err := codec.NewPartitioning(testParameterCount)
	require.NoError(t, err)
	cluster := &testCluster{t: t, partitioning: partitioning, payloadDirectory: t.TempDir()}
	listener := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var message shard.Heartbeat
		if json.NewDecoder(request.Body).Decode(&message) == nil && cluster.pool.RecordHeartbeat(message, createCertificate(message.Address)) == nil {
			_ = json.NewEncoder(writer).Encode(shard.HeartbeatReply{Coordinators: cluster.coordinators})
		}
	}))
	t.Cleanup(listener.Close)
	cluster.address, cluster.client = getAddress(listener), listener.Client()
	cluster.client.Transport.(*http.Transport).MaxIdleConnsPerHost = 256
	for index, name := range []string{"store-1", "store-2"} {
		worker := &merging.Worker{OpenPayload: func(name digest.Digest) (*os.File, error) { return os.Open(cluster.getPath(name)) }}
		store := cluster.startServer(func() http.Handler {
			return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				worker.ServeSlice(rewritingWriter{writer, func(content []byte) []byte {
					cluster.sliceBytes.Add(int64(len(content)))
					return content
				}}, request)
			})
		})
		cluster.stores = append(cluster.stores, store)
		cluster.directory.Stores = append(cluster.directory.Stores, placement.Store{Name: name, Address: store.address, Replica: uint64(index + 1)})
	}
	cluster.pool = NewPool(PoolConfig{
		Client: cluster.client, SelfAddress: testSelfAddress, Logger: slog.New(slog.DiscardHandler), IsLeader: func() bool { return true },
		Worker: &merging.Worker{Client: cluster.client, ListCoordinators: func() []string { return nil }},
		ReadPayload: func(_ context.Context, update digest.Digest) ([]byte, error) {
			cluster.wholeReadCount.Add(1)
			content, err := os.ReadFile(cluster.getPath(update))
			return content[min(len(content), protocol.UpdateOverhead):], err
		},
	})
	cluster.merger = cluster.pool.NewMerger()
	// Tests of a timeout shorten it; the others must not depend on the speed of the machine.
	cluster.pool.timeouts = timeouts{silence: waitTimeout, lag: waitTimeout, loss: waitTimeout, stall: waitTimeout, liveness: waitTimeout}
	return cluster
}

func (c *testCluster) getPath(name digest.Digest) string {
	return filepath.Join(c.payloadDirectory, name.String())
}

// testServer is an aggregator or a store whose requests pass through a replaceable interceptor.
type testServer struct {
	address        string
	listener       *httptest.Server
	aggregator     atomic.Pointer[aggregator.Server]
	interceptor    atomic.Pointer[interceptor]
	stopHeartbeats func()
}

type interceptor func(writer http.ResponseWriter, request *http.Request, next http.Handler)

func (s *testServer) interceptRequests(intercept interceptor) {
	s.interceptor.Store(&intercept)
}

func passRequest(writer http.ResponseWriter, request *http.Request, next http.Handler) {
	next.ServeHTTP(writer, request)
}

// blockRequest answers nothing until the client closes the connection.
func blockRequest(writer http.ResponseWriter, _ *http.Request, _ http.Handler) {
	if connection, input, err := http.NewResponseController(writer).Hijack(); err == nil {
		defer connection.Close()
		_, _ = input.WriteTo(new(bytes.Buffer))
	}
}

type rewritingWriter struct {
	http.ResponseWriter
	rewrite func(content []byte) []byte
}

func (w rewritingWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w rewritingWriter) Write(content []byte) (int, error) {
	_, err := w.ResponseWriter.Write(w.rewrite(content))
	return len(content), err
}

// rewriteFrames returns an interceptor that changes each frame of a session.
func rewriteFrames(rewrite func(frame *shard.Frame)) interceptor {
	return func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		next.ServeHTTP(rewritingWriter{writer, func(content []byte) []byte {
			frame, _ := shard.ReadFrame(bytes.NewReader(content))
			rewrite(&frame)
			return shard.EncodeFrame(frame)
		}}, request)
	}
}

func (c *testCluster) startServer(getHandler func() http.Handler) *testServer {
	server := &testServer{stopHeartbeats: func() {}}
	server.interceptRequests(passRequest)
	server.listener = httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		(*server.interceptor.Load())(writer, request, getHandler())
	}))
	server.listener.Config.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)
	server.listener.StartTLS()
	c.t.Cleanup(func() {
		server.listener.CloseClientConnections()
		server.listener.Close()
	})
	server.address = getAddress(server.listener)
	return server
}

func (c *testCluster) startAggregators(count int) []*testServer {
	aggregators := make([]*testServer, count)
	for index := range aggregators {
		aggregators[index] = c.startServer(func() http.Handler { return aggregators[index].aggregator.Load().NewHandler() })
		c.restartAggregator(aggregators[index])
	}
	return aggregators
}

func (c *testCluster) restartAggregator(worker *testServer) {
	worker.stopHeartbeats()
	worker.listener.CloseClientConnections()
	previousInstance := c.getInstance(worker)
	server := aggregator.NewServer(aggregator.ServerConfig{
		Address: worker.address, Coordinators: []string{c.address}, Client: c.client, PeerClient: c.client, HasLease: func() bool { return true }, Logger: slog.New(slog.DiscardHandler),
	})
	worker.aggregator.Store(server)
	worker.stopHeartbeats = runServer(c.t, server)
	waitUntil(c.t, func() bool { return c.getInstance(worker) != previousInstance })
}

func (c *testCluster) getInstance(worker *testServer) string {
	c.pool.registry.mutex.Lock()
	defer c.pool.registry.mutex.Unlock()
	return c.pool.registry.records[worker.address].heartbeat.Instance
}

func runServer(t *testing.T, server *aggregator.Server) (stop func()) {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan error)
	go func() { done <- server.RunHeartbeats(ctx) }()
	stop = sync.OnceFunc(func() {
		cancel()
		require.NoError(t, <-done)
	})
	t.Cleanup(stop)
	return stop
}

func (c *testCluster) getHealth(worker *testServer) protocol.AggregatorStatus {
	for _, health := range c.pool.ListAggregators() {
		if health.Address == worker.address {
			return health
		}
	}
	return protocol.AggregatorStatus{}
}

func (c *testCluster) waitForHealth(worker *testServer, expected bool) {
	waitUntil(c.t, func() bool { return c.getHealth(worker).Healthy == expected })
}

// waitForPrefetch returns once every session that is not replaced has merged the prefetched updates, and all partitions have one.
func (c *testCluster) waitForPrefetch() {
	m := c.merger.current
	waitUntil(c.t, func() bool {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		return !slices.ContainsFunc(m.sessions, func(s *session) bool { return !s.isReplaced && s.mergedCount < len(m.payloads) })
	})
}

func waitUntil(t testing.TB, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, waitTimeout, 5*time.Millisecond)
}

// testJob is a job with the sums that a plain loop over its entries gives.
type testJob struct {
	Job
	sums       []int32
	entryCount int64
}

// createJob saves updateCount updates; jobs with the same id share their first updates.
func (c *testCluster) createJob(id string, updateCount int) testJob {
	job := testJob{Job: Job{ID: id, ParameterCount: testParameterCount, Directory: c.directory, ChecksumKey: [32]byte{1}}, sums: make([]int32, testParameterCount)}
	random := rand.New(rand.NewChaCha8(digest.ComputeSHA256([]byte(id))))
	for range updateCount {
		var entries codec.Entries
		for index := random.IntN(100); index < testParameterCount; index += 1 + random.IntN(200) {
			entries.Indices, entries.Levels = append(entries.Indices, uint32(index)), append(entries.Levels, (1+random.Int32N(5))*(1-2*random.Int32N(2)))
		}
		c.saveUpdate(&job, entries)
	}
	return job
}

func (c *testCluster) saveUpdate(job *testJob, entries codec.Entries) {
	payload, err := codec.EncodeUpdate(c.partitioning, entries)
	require.NoError(c.t, err)
	summary, err := codec.InspectUpdate(c.partitioning.WithChecksumKey(job.ChecksumKey), payload)
	require.NoError(c.t, err)
	content := append(make([]byte, protocol.UpdateOverhead), payload...)
	name := digest.ComputeSHA256(content)
	if _, err := os.Stat(c.getPath(name)); err != nil {
		require.NoError(c.t, os.WriteFile(c.getPath(name), content, 0o600))
	}
	job.Payloads = append(job.Payloads, placement.Payload{Digest: name, Size: len(content), Stores: []string{"store-1", "store-2"}})
	job.Checksum += summary.Checksum
	job.entryCount += int64(len(entries.Levels))
	for position, index := range entries.Indices {
		job.sums[index] += entries.Levels[position]
	}
}

// mergeAndCheck merges job and compares the result with the job's own sums.
func (c *testCluster) mergeAndCheck(job testJob) Result {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), waitTimeout)
	defer cancel()
	result, err := c.merger.MergeJob(ctx, job.Job)
	require.NoError(c.t, err)
	require.True(c.t, slices.Equal(job.sums, result.Sums))
	var squaredNorm float64
	for _, sum := range job.sums {
		squaredNorm += float64(sum) * float64(sum)
	}
	require.InDelta(c.t, squaredNorm, result.SquaredNorm, 0)
	var entryCount int64
	for _, count := range result.EntryCounts {
		entryCount += count
	}
	require.Equal(c.t, job.entryCount, entryCount)
	return result
}
