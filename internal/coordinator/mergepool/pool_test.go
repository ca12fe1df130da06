package mergepool

import (
	"bytes"
	"context"
	"crypto/x509"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/aggregator"
	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/shard"
)

func TestMergeGivesTheSameDeltaForAnyAggregatorCount(t *testing.T) {
	for _, aggregatorCount := range []int{0, 1, 3, 7} {
		t.Run(strconv.Itoa(aggregatorCount), func(t *testing.T) {
			t.Parallel()
			cluster := newTestCluster(t)
			cluster.startAggregators(aggregatorCount)
			for _, updateCount := range []int{0, 1, 2*shard.MaximumBatchCount + 1} {
				cluster.readCount.Store(0)
				result := cluster.mergeAndCheck(cluster.createJob(strconv.Itoa(updateCount), updateCount))
				require.Len(t, result.EntryCounts, max(aggregatorCount, 1))
				require.EqualValues(t, updateCount, cluster.readCount.Load(), "each payload is read once")
			}
		})
	}
}

func TestSparseMergeClearsThePreviousJobsSums(t *testing.T) {
	cluster := newTestCluster(t)
	cluster.startAggregators(2)
	cluster.mergeAndCheck(cluster.createJob("a", 3))
	job := cluster.createJob("b", 0)
	result, err := cluster.pool.MergeJob(t.Context(), job.Job)
	require.NoError(t, err)
	require.Equal(t, job.sums, result.Sums)
}

func TestPrefetchMergesExactlyTheFinalList(t *testing.T) {
	cases := map[string]func(*testCluster, *testAggregator) testJob{
		"more updates": func(cluster *testCluster, _ *testAggregator) testJob { return cluster.createJob("a", 30) },
		"other order": func(cluster *testCluster, _ *testAggregator) testJob {
			job := cluster.createJob("a", 30)
			slices.Reverse(job.Updates)
			return job
		},
		"fewer updates": func(cluster *testCluster, _ *testAggregator) testJob { return cluster.createJob("a", 10) },
		"other job":     func(cluster *testCluster, _ *testAggregator) testJob { return cluster.createJob("b", 30) },
		"aggregator restarted": func(cluster *testCluster, worker *testAggregator) testJob {
			cluster.restartAggregator(worker)
			return cluster.createJob("a", 30)
		},
		"aggregator added": func(cluster *testCluster, _ *testAggregator) testJob {
			cluster.startAggregators(1)
			cluster.pool.PrefetchJob(cluster.t.Context(), cluster.createJob("a", 25).Job)
			return cluster.createJob("a", 30)
		},
	}
	for name, createFinalJob := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := newTestCluster(t)
			worker := cluster.startAggregators(2)[0]
			for updateCount := range 21 {
				cluster.pool.PrefetchJob(cluster.t.Context(), cluster.createJob("a", updateCount).Job)
			}
			waitForPrefetch(t, cluster.pool, 20)
			result := cluster.mergeAndCheck(createFinalJob(cluster, worker))
			require.Contains(t, result.EntryCounts, worker.address)
			require.True(t, cluster.getHealth(worker).Healthy)
		})
	}
}

func blockRequest(_ http.ResponseWriter, request *http.Request, _ http.Handler) {
	_, _ = io.Copy(io.Discard, request.Body)
	<-request.Context().Done()
}

// rewriteSums returns an interceptor that changes the body of every sums response.
func rewriteSums(rewrite func(body []byte) []byte) interceptor {
	return func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if request.URL.Path != shard.SumsPath {
			next.ServeHTTP(writer, request)
			return
		}
		recorder := httptest.NewRecorder()
		next.ServeHTTP(recorder, request)
		_, _ = writer.Write(rewrite(recorder.Body.Bytes()))
	}
}

// dropFirstUpdate makes the aggregator return well-formed sums that lack one update of each batch.
func dropFirstUpdate(writer http.ResponseWriter, request *http.Request, next http.Handler) {
	body, _ := io.ReadAll(request.Body)
	if frames, _ := shard.SplitFrames(body, shard.MaximumBatchCount); len(frames) > 0 {
		partitioning, _ := codec.NewPartitioning(testParameterCount)
		empty, _ := codec.EncodeUpdate(partitioning, codec.Entries{})
		body = append(shard.AppendFrame(nil, empty), body[shard.FrameLengthSize+len(frames[0]):]...)
	}
	request.Body = io.NopCloser(bytes.NewReader(body))
	next.ServeHTTP(writer, request)
}

// Promise: a faulty aggregator costs time but never changes a version.
func TestMergeSurvivesFaultyAggregators(t *testing.T) {
	cases := []struct {
		name      string
		intercept interceptor
		// expectedProblem is empty if the aggregator must not be excluded.
		expectedProblem string
	}{
		{"aborts connections", func(http.ResponseWriter, *http.Request, http.Handler) { panic(http.ErrAbortHandler) }, ""},
		{"loses every session", func(writer http.ResponseWriter, _ *http.Request, _ http.Handler) {
			writer.WriteHeader(http.StatusConflict)
		}, ""},
		{"declares an oversize response", func(writer http.ResponseWriter, _ *http.Request, _ http.Handler) {
			writer.Header().Set("Content-Length", "1000000000000")
		}, ""},
		{"wrong sums", dropFirstUpdate, "wrong sums"},
		{"empty sums", rewriteSums(func([]byte) []byte { return nil }), "malformed sums"},
		{"truncated sums", rewriteSums(func(body []byte) []byte { return body[:len(body)-1] }), "malformed sums"},
		{"corrupt sums", rewriteSums(func(body []byte) []byte {
			body[len(body)/2] ^= 0x10
			return body
		}), "sums for a"},
	}
	for _, testCase := range cases {
		for _, faultyCount := range []int{1, 3} {
			t.Run(testCase.name+"/"+strconv.Itoa(faultyCount), func(t *testing.T) {
				t.Parallel()
				cluster := newTestCluster(t)
				aggregators := cluster.startAggregators(3)
				for _, worker := range aggregators[:faultyCount] {
					worker.interceptRequests(testCase.intercept)
				}
				cluster.pool.PrefetchJob(cluster.t.Context(), cluster.createJob("a", balanceSampleSize).Job)
				result := cluster.mergeAndCheck(cluster.createJob("a", 10))
				for index, worker := range aggregators {
					problem := cluster.getHealth(worker).Problem
					if index < faultyCount {
						require.NotContains(t, result.EntryCounts, worker.address)
					}
					if index < faultyCount && testCase.expectedProblem != "" {
						require.Contains(t, problem, testCase.expectedProblem)
					} else {
						require.NotContains(t, problem, "excluded")
					}
				}
			})
		}
	}
}

func TestExclusionLastsUntilRestart(t *testing.T) {
	cluster := newTestCluster(t)
	worker := cluster.startAggregators(2)[0]
	worker.interceptRequests(dropFirstUpdate)
	cluster.mergeAndCheck(cluster.createJob("a", 3))
	var requestCount atomic.Int64
	worker.interceptRequests(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		requestCount.Add(1)
		next.ServeHTTP(writer, request)
	})
	cluster.mergeAndCheck(cluster.createJob("b", 3))
	require.Zero(t, requestCount.Load())
	cluster.restartAggregator(worker)
	require.Contains(t, cluster.mergeAndCheck(cluster.createJob("c", 3)).EntryCounts, worker.address)
}

func TestMergeReassignsShardsOfUnresponsiveAggregators(t *testing.T) {
	dripResponse := func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if request.URL.Path != shard.SumsPath {
			next.ServeHTTP(writer, request)
			return
		}
		_, _ = writer.Write([]byte{0})
		_ = http.NewResponseController(writer).Flush()
		<-request.Context().Done()
	}
	for name, intercept := range map[string]interceptor{"paused": blockRequest, "unreachable": blockRequest, "incomplete response": dripResponse} {
		for _, faultyCount := range []int{1, 3} {
			t.Run(name+"/"+strconv.Itoa(faultyCount), func(t *testing.T) {
				t.Parallel()
				cluster := newTestCluster(t)
				if name == "paused" {
					cluster.pool.timeouts.silent = defaultTimeouts.silent
				} else {
					cluster.pool.timeouts.busy = defaultTimeouts.busy
				}
				faulty := cluster.startAggregators(3)[:faultyCount]
				for _, worker := range faulty {
					worker.interceptRequests(intercept)
					if name == "paused" {
						worker.stopHeartbeats()
					}
				}
				cluster.pool.PrefetchJob(cluster.t.Context(), cluster.createJob("a", balanceSampleSize).Job)
				result := cluster.mergeAndCheck(cluster.createJob("a", 10))
				for _, worker := range faulty {
					require.NotContains(t, result.EntryCounts, worker.address)
				}
			})
		}
	}
}

// A slow session is not cancelled when it is duplicated, so an overloaded machine still finishes.
func TestSlowAggregatorCanStillWin(t *testing.T) {
	cluster := newTestCluster(t)
	cluster.pool.timeouts.busy = time.Millisecond
	worker := cluster.startAggregators(1)[0]
	job := cluster.createJob("a", 3)
	assignment, err := cluster.pool.newAssignment(t.Context(), job.Job, []string{worker.address})
	require.NoError(t, err)
	// The first session keeps its own cache; the fallback in this process blocks on its reads.
	fallbackStarted := make(chan struct{}, len(job.Updates))
	assignment.payloads = newPayloadCache(assignment.ctx, func(ctx context.Context, _ digest.Digest) ([]byte, error) {
		fallbackStarted <- struct{}{}
		<-ctx.Done()
		return nil, ctx.Err()
	})
	cluster.pool.prefetched = assignment
	worker.interceptRequests(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if request.URL.Path == shard.SumsPath {
			<-fallbackStarted
		}
		next.ServeHTTP(writer, request)
	})
	require.Contains(t, cluster.mergeAndCheck(job).EntryCounts, worker.address)
}

func TestSilentAggregatorGetsNoShard(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t)
	cluster.pool.timeouts.liveness = defaultTimeouts.liveness
	aggregators := cluster.startAggregators(2)
	aggregators[0].stopHeartbeats()
	cluster.waitForHealth(aggregators[0], false)
	require.Contains(t, cluster.getHealth(aggregators[0]).Problem, "no heartbeat")
	require.NotContains(t, cluster.mergeAndCheck(cluster.createJob("a", 3)).EntryCounts, aggregators[0].address)
}

func TestMergeReportsErrors(t *testing.T) {
	cluster := newTestCluster(t)
	worker := cluster.startAggregators(1)[0]

	job := cluster.createJob("a", 3).Job
	job.Checksum++
	_, err := cluster.pool.MergeJob(t.Context(), job)
	require.ErrorContains(t, err, "also when merged in this process")
	require.NotContains(t, cluster.getHealth(worker).Problem, "excluded")

	job.Updates = []digest.Digest{{1}}
	_, err = cluster.pool.MergeJob(t.Context(), job)
	require.ErrorContains(t, err, "no payload")

	job.Updates = make([]digest.Digest, codec.MaximumUpdateCount+1)
	_, err = cluster.pool.MergeJob(t.Context(), job)
	require.ErrorContains(t, err, "65537 updates")

	worker.interceptRequests(blockRequest)
	ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	cluster.pool.config.ReadPayload = func(ctx context.Context, _ digest.Digest) ([]byte, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	_, err = cluster.pool.MergeJob(ctx, cluster.createJob("b", 3).Job)
	require.ErrorIs(t, err, context.DeadlineExceeded)
}

func TestServerLearnsNewCoordinators(t *testing.T) {
	first, second := newTestCluster(t), newTestCluster(t)
	first.coordinators = []string{second.address}
	worker := &testAggregator{address: "127.0.0.1:1"}
	runServer(t, aggregator.NewServer(aggregator.ServerConfig{Address: worker.address, Coordinators: []string{first.address}, Client: first.client, Logger: slog.New(slog.DiscardHandler)}))
	second.waitForHealth(worker, true)
}

func TestPoolRefusesAddressThatTheCertificateDoesNotName(t *testing.T) {
	for address, isValid := range map[string]bool{"own.invalid:1": true, "other.invalid:1": false, "own.invalid": false, "": false} {
		pool := NewPool(PoolConfig{})
		err := pool.RecordHeartbeat(shard.Heartbeat{Address: address}, &x509.Certificate{DNSNames: []string{"own.invalid"}})
		require.Equal(t, isValid, err == nil, address)
		require.Equal(t, isValid, len(pool.ListAggregators()) == 1, address)
	}
}
