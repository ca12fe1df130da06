package mergepool

import (
	"context"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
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
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/format/shard"
)

const (
	testParameterCount = 150_001
	testSelfAddress    = "coordinator:1"
	waitTimeout        = 30 * time.Second
)

// testCluster is one pool and its aggregators on loopback TLS.
type testCluster struct {
	t            *testing.T
	partitioning *codec.Partitioning
	pool         *Pool
	address      string
	client       *http.Client
	certificate  *x509.Certificate
	coordinators []string
	payloads     sync.Map
	readCount    atomic.Int64
}

func getAddress(server *httptest.Server) string {
	return strings.TrimPrefix(server.URL, "https://")
}

func newTestCluster(t *testing.T) *testCluster {
	t.Helper()
	partitioning, err := codec.NewPartitioning(testParameterCount)
	require.NoError(t, err)
	cluster := &testCluster{t: t, partitioning: partitioning}
	listener := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var message shard.Heartbeat
		if json.NewDecoder(request.Body).Decode(&message) == nil && cluster.pool.RecordHeartbeat(message, cluster.certificate) == nil {
			_ = json.NewEncoder(writer).Encode(shard.HeartbeatReply{Coordinators: cluster.coordinators})
		}
	}))
	t.Cleanup(listener.Close)
	cluster.address, cluster.client, cluster.certificate = getAddress(listener), listener.Client(), listener.Certificate()
	cluster.pool = NewPool(PoolConfig{
		Client:      cluster.client,
		SelfAddress: testSelfAddress,
		Logger:      slog.New(slog.DiscardHandler),
		ReadPayload: func(_ context.Context, update digest.Digest) ([]byte, error) {
			cluster.readCount.Add(1)
			if payload, found := cluster.payloads.Load(update); found {
				return payload.([]byte), nil
			}
			return nil, fmt.Errorf("no payload %s", update)
		},
	})
	// Tests of a timeout shorten it; the others must not depend on the speed of the machine.
	cluster.pool.timeouts = timeouts{silent: waitTimeout, busy: waitTimeout, liveness: waitTimeout}
	return cluster
}

// testAggregator is a Server whose requests pass through a replaceable interceptor.
type testAggregator struct {
	address        string
	listener       *httptest.Server
	server         atomic.Pointer[aggregator.Server]
	interceptor    atomic.Pointer[interceptor]
	stopHeartbeats func()
}

type interceptor func(writer http.ResponseWriter, request *http.Request, next http.Handler)

func (a *testAggregator) interceptRequests(intercept interceptor) {
	a.interceptor.Store(&intercept)
}

// waitForPrefetch returns once every session of the pool's prefetched job holds updateCount updates.
func waitForPrefetch(t testing.TB, pool *Pool, updateCount int) {
	t.Helper()
	for _, session := range pool.prefetched.sessions {
		waitUntil(t, func() bool {
			session.mutex.Lock()
			defer session.mutex.Unlock()
			return len(session.merged) == updateCount
		})
	}
}

func (c *testCluster) startAggregators(count int) []*testAggregator {
	aggregators := make([]*testAggregator, count)
	for index := range aggregators {
		worker := &testAggregator{stopHeartbeats: func() {}}
		worker.interceptRequests(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
			next.ServeHTTP(writer, request)
		})
		worker.listener = httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			(*worker.interceptor.Load())(writer, request, worker.server.Load().NewHandler())
		}))
		c.t.Cleanup(worker.listener.Close)
		worker.address = getAddress(worker.listener)
		c.restartAggregator(worker)
		aggregators[index] = worker
	}
	return aggregators
}

// restartAggregator replaces the aggregator's Server by one without sessions.
func (c *testCluster) restartAggregator(worker *testAggregator) {
	worker.stopHeartbeats()
	server := aggregator.NewServer(aggregator.ServerConfig{Address: worker.address, Coordinators: []string{c.address}, Client: c.client, Logger: slog.New(slog.DiscardHandler)})
	worker.server.Store(server)
	worker.stopHeartbeats = runServer(c.t, server)
	c.waitForHealth(worker, true)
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

func (c *testCluster) getHealth(worker *testAggregator) protocol.AggregatorStatus {
	for _, health := range c.pool.ListAggregators() {
		if health.Address == worker.address {
			return health
		}
	}
	return protocol.AggregatorStatus{}
}

func (c *testCluster) waitForHealth(worker *testAggregator, expected bool) {
	waitUntil(c.t, func() bool { return c.getHealth(worker).Healthy == expected })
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
	job := testJob{Job: Job{ID: id, ParameterCount: testParameterCount}, sums: make([]int32, testParameterCount)}
	random := rand.New(rand.NewChaCha8(digest.ComputeSHA256([]byte(id))))
	for range updateCount {
		var entries codec.Entries
		for index := random.IntN(100); index < testParameterCount; index += 1 + random.IntN(200) {
			level := (1 + random.Int32N(5)) * (1 - 2*random.Int32N(2))
			entries.Indices, entries.Levels = append(entries.Indices, uint32(index)), append(entries.Levels, level)
			job.sums[index] += level
		}
		payload, err := codec.EncodeUpdate(c.partitioning, entries)
		require.NoError(c.t, err)
		summary, err := codec.InspectUpdate(c.partitioning, payload)
		require.NoError(c.t, err)
		c.payloads.Store(digest.ComputeSHA256(payload), payload)
		job.Updates = append(job.Updates, digest.ComputeSHA256(payload))
		job.Checksum += summary.Checksum
		job.entryCount += int64(len(entries.Levels))
	}
	return job
}

// mergeAndCheck merges job and compares the result with the job's own sums.
func (c *testCluster) mergeAndCheck(job testJob) Result {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), waitTimeout)
	defer cancel()
	result, err := c.pool.MergeJob(ctx, job.Job)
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
