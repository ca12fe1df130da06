package mergepool

import (
	"context"
	"crypto/x509"
	"log/slog"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/aggregator"
	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/placement"
	"sparsemerge/internal/format/shard"
)

func TestMergeGivesTheSameSumsForAnyAggregatorCount(t *testing.T) {
	for _, aggregatorCount := range []int{0, 1, 3, 7} {
		t.Run(strconv.Itoa(aggregatorCount), func(t *testing.T) {
			t.Parallel()
			cluster := newTestCluster(t)
			cluster.startAggregators(aggregatorCount)
			for _, updateCount := range []int{1, 129, 0} { // The empty job must clear the sums of the previous one.
				result := cluster.mergeAndCheck(cluster.createJob(strconv.Itoa(updateCount), updateCount))
				require.Len(t, result.EntryCounts, max(aggregatorCount, 1))
			}
			require.Zero(t, cluster.wholeReadCount.Load())
		})
	}
}

func TestPayloadsCrossTheNetworkOnceAndBeforeTheClose(t *testing.T) {
	cluster := newTestCluster(t)
	cluster.startAggregators(4)
	job, size := cluster.createJob("a", 0), 0
	for level := range int32(balanceSampleSize) {
		var entries codec.Entries
		for index := uint32(0); index < testParameterCount; index += 1 + index*index%5 {
			entries.Indices, entries.Levels = append(entries.Indices, index), append(entries.Levels, 1+level+int32(index%100))
		}
		cluster.saveUpdate(&job, entries)
		size += job.Payloads[level].Size
	}
	cluster.merger.PrefetchJob(t.Context(), job.Job)
	cluster.waitForPrefetch()
	for _, store := range cluster.stores {
		store.interceptRequests(blockRequest)
	}
	cluster.mergeAndCheck(job)
	// The second copy allows for the reads that a busy machine has hedged. Whole payloads would be four copies.
	require.InDelta(t, 1.5, float64(cluster.sliceBytes.Load())/float64(size), 0.6)
}

func TestPrefetchMergesExactlyTheFinalList(t *testing.T) {
	cases := map[string]func(*testCluster, *testServer) testJob{
		"more updates": func(cluster *testCluster, _ *testServer) testJob { return cluster.createJob("a", 30) },
		"other order": func(cluster *testCluster, _ *testServer) testJob {
			job := cluster.createJob("a", 30)
			slices.Reverse(job.Payloads)
			return job
		},
		"fewer updates": func(cluster *testCluster, _ *testServer) testJob { return cluster.createJob("a", 10) },
		"other job":     func(cluster *testCluster, _ *testServer) testJob { return cluster.createJob("b", 30) },
		"aggregator restarted": func(cluster *testCluster, worker *testServer) testJob {
			cluster.restartAggregator(worker)
			return cluster.createJob("a", 30)
		},
		"aggregator added": func(cluster *testCluster, _ *testServer) testJob {
			cluster.startAggregators(1)
			cluster.merger.PrefetchJob(cluster.t.Context(), cluster.createJob("a", 25).Job)
			return cluster.createJob("a", 30)
		},
	}
	for name, createFinalJob := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := newTestCluster(t)
			worker := cluster.startAggregators(2)[0]
			job := cluster.createJob("a", 20).Job
			for updateCount := range 21 {
				job.Payloads = job.Payloads[:updateCount]
				cluster.merger.PrefetchJob(t.Context(), job)
			}
			cluster.waitForPrefetch()
			require.NotContains(t, cluster.mergeAndCheck(createFinalJob(cluster, worker)).EntryCounts, testSelfAddress)
			require.Contains(t, cluster.mergeAndCheck(cluster.createJob("c", 1)).EntryCounts, worker.address)
		})
	}
}

// rewriteSums returns an interceptor that changes each frame that has sums.
func rewriteSums(rewrite func(frame *shard.Frame)) interceptor {
	return rewriteFrames(func(frame *shard.Frame) {
		if frame.Partition >= 0 {
			rewrite(frame)
		}
	})
}

// dropSums makes an aggregator return well-formed zeros.
var dropSums = rewriteSums(func(frame *shard.Frame) { frame.Content = nil })

// Promise: a faulty aggregator costs time but never changes a version.
func TestMergeSurvivesFaultyAggregators(t *testing.T) {
	cases := []struct {
		name      string
		intercept interceptor
		// expectedProblem is empty if the aggregator must not be excluded.
		expectedProblem string
	}{
		{"aborts connections", func(http.ResponseWriter, *http.Request, http.Handler) { panic(http.ErrAbortHandler) }, ""},
		{"reports failures", rewriteFrames(func(frame *shard.Frame) { frame.Partition = shard.FrameFailure }), ""},
		{"oversize sums", rewriteSums(func(frame *shard.Frame) { frame.Content = make([]byte, 4<<20) }), "malformed sums"},
		{"sums before the close", rewriteFrames(func(frame *shard.Frame) { frame.Partition = 0 }), "sums for a"},
		{"sums of other partitions", rewriteSums(func(frame *shard.Frame) { frame.Partition += 1000 }), "malformed sums"},
		{"wrong sums", dropSums, "wrong sums"},
		{"truncated sums", rewriteSums(func(frame *shard.Frame) { frame.Content = frame.Content[:len(frame.Content)-1] }), "malformed sums"},
		{"corrupt sums", rewriteSums(func(frame *shard.Frame) { frame.Content[len(frame.Content)/2] ^= 0x10 }), "sums for a"},
	}
	for _, testCase := range cases {
		for _, faultyCount := range []int{1, 2, 4} {
			t.Run(testCase.name+"/"+strconv.Itoa(faultyCount), func(t *testing.T) {
				t.Parallel()
				cluster := newTestCluster(t)
				aggregators := cluster.startAggregators(4)
				for _, worker := range aggregators[:faultyCount] {
					worker.interceptRequests(testCase.intercept)
				}
				cluster.merger.PrefetchJob(t.Context(), cluster.createJob("a", balanceSampleSize).Job)
				result := cluster.mergeAndCheck(cluster.createJob("a", 10))
				if faultyCount == 1 {
					require.NotContains(t, result.EntryCounts, testSelfAddress, "the other aggregators must take the partitions")
				}
				for _, worker := range aggregators[:faultyCount] {
					require.NotContains(t, result.EntryCounts, worker.address)
				}
				for index, worker := range aggregators {
					if problem := cluster.getHealth(worker).Problem; index < faultyCount && testCase.expectedProblem != "" {
						require.Contains(t, problem, testCase.expectedProblem)
					} else {
						require.NotContains(t, problem, "excluded")
					}
				}
			})
		}
	}
}

func TestMergeSurvivesAFaultyStore(t *testing.T) {
	rewriteSlices := func(rewrite func(slice []byte)) interceptor {
		return func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
			next.ServeHTTP(rewritingWriter{writer, func(content []byte) []byte {
				rewrite(content)
				return content
			}}, request)
		}
	}
	for name, intercept := range map[string]interceptor{
		"paused": blockRequest,
		"lacks payloads": func(writer http.ResponseWriter, request *http.Request, _ http.Handler) {
			http.NotFound(writer, request)
		},
		"corrupt headers":  rewriteSlices(func(slice []byte) { slice[0]++ }),
		"corrupt segments": rewriteSlices(func(slice []byte) { slice[len(slice)-20] ^= 0xff }),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := newTestCluster(t)
			cluster.startAggregators(3)
			cluster.stores[0].interceptRequests(intercept)
			cluster.mergeAndCheck(cluster.createJob("a", 20))
			if name != "corrupt segments" {
				require.Zero(t, cluster.wholeReadCount.Load())
				return
			}
			// On a busy machine, hedged reads can avoid one faulty store.
			cluster.stores[1].interceptRequests(intercept)
			cluster.mergeAndCheck(cluster.createJob("b", 20))
			require.Positive(t, cluster.wholeReadCount.Load())
		})
	}
}

func TestExclusionOutlastsARestart(t *testing.T) {
	cluster := newTestCluster(t)
	worker := cluster.startAggregators(2)[0]
	worker.interceptRequests(dropSums)
	cluster.mergeAndCheck(cluster.createJob("a", 3))
	worker.interceptRequests(passRequest)
	require.NotContains(t, cluster.mergeAndCheck(cluster.createJob("b", 3)).EntryCounts, worker.address)
	cluster.restartAggregator(worker)
	require.NotContains(t, cluster.mergeAndCheck(cluster.createJob("c", 3)).EntryCounts, worker.address)
}

func TestMergeReassignsThePartitionsOfUnresponsiveAggregators(t *testing.T) {
	withholdSums := rewriteFrames(func(frame *shard.Frame) { *frame = shard.Frame{Partition: shard.FrameProgress} })
	sendOnlyProgress := func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		for withholdSums(writer, request, next); request.Context().Err() == nil; time.Sleep(shard.ProgressInterval) {
			_, _ = writer.Write(shard.EncodeFrame(shard.Frame{Partition: shard.FrameProgress}))
			_ = http.NewResponseController(writer).Flush()
		}
	}
	for name, intercept := range map[string]interceptor{"paused": blockRequest, "no progress": sendOnlyProgress} {
		for _, faultyCount := range []int{1, 3} {
			t.Run(name+"/"+strconv.Itoa(faultyCount), func(t *testing.T) {
				t.Parallel()
				cluster := newTestCluster(t)
				cluster.pool.timeouts = defaultTimeouts
				cluster.pool.timeouts.stall = defaultTimeouts.loss
				faulty := cluster.startAggregators(3)[:faultyCount]
				for _, worker := range faulty {
					worker.interceptRequests(intercept)
				}
				cluster.merger.PrefetchJob(t.Context(), cluster.createJob("a", balanceSampleSize).Job)
				cluster.waitForPrefetch() // The replacement does not wait for the close.
				result := cluster.mergeAndCheck(cluster.createJob("a", 10))
				for _, worker := range faulty {
					require.NotContains(t, result.EntryCounts, worker.address)
				}
			})
		}
	}
}

func TestLateSessionStillCompletesItsPartitions(t *testing.T) {
	cluster := newTestCluster(t)
	cluster.pool.timeouts.silence = time.Millisecond
	aggregators := cluster.startAggregators(1)
	replacementStarted := make(chan struct{}, 100)
	cluster.pool.config.Worker.Client = &http.Client{Transport: blockedTransport{replacementStarted}}
	aggregators[0].interceptRequests(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		<-replacementStarted
		next.ServeHTTP(writer, request)
	})
	require.Contains(t, cluster.mergeAndCheck(cluster.createJob("a", 3)).EntryCounts, aggregators[0].address)
}

type blockedTransport struct{ requests chan<- struct{} }

func (b blockedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	b.requests <- struct{}{}
	<-request.Context().Done()
	return nil, request.Context().Err()
}

func TestRepeatedlyLateAggregatorGetsNoPartitions(t *testing.T) {
	cluster := newTestCluster(t)
	worker := cluster.startAggregators(3)[0]
	var requestCount atomic.Int64
	worker.interceptRequests(func(http.ResponseWriter, *http.Request, http.Handler) {
		requestCount.Add(1)
		panic(http.ErrAbortHandler)
	})
	for round := range 5 {
		cluster.mergeAndCheck(cluster.createJob(strconv.Itoa(round), 1))
	}
	require.EqualValues(t, 2, requestCount.Load())
	require.Contains(t, cluster.pool.ListSlowAddresses(), worker.address)
}

func TestSilentAggregatorGetsNoPartitions(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t)
	cluster.pool.timeouts.liveness = defaultTimeouts.liveness
	aggregators := cluster.startAggregators(2)
	aggregators[0].stopHeartbeats()
	cluster.waitForHealth(aggregators[0], false)
	require.Contains(t, cluster.getHealth(aggregators[0]).Problem, "no heartbeat")
	require.NotContains(t, cluster.mergeAndCheck(cluster.createJob("a", 3)).EntryCounts, aggregators[0].address)
}

func TestWrongRecordedChecksumYieldsTheSumsOfTheVerifiedPayloads(t *testing.T) {
	cluster := newTestCluster(t)
	aggregators := cluster.startAggregators(2)
	job := cluster.createJob("a", 3)
	job.Checksum++
	require.Equal(t, map[string]int64{testSelfAddress: job.entryCount}, cluster.mergeAndCheck(job).EntryCounts)
	require.EqualValues(t, 3, cluster.wholeReadCount.Load())
	for _, worker := range aggregators {
		require.True(t, cluster.getHealth(worker).Healthy)
	}
}

func TestMergeReportsErrors(t *testing.T) {
	cluster := newTestCluster(t)
	worker := cluster.startAggregators(1)[0]
	job := cluster.createJob("a", 3).Job
	job.Payloads = []placement.Payload{{Digest: digest.Digest{1}, Member: 7}}
	_, err := cluster.merger.MergeJob(t.Context(), job)
	require.ErrorContains(t, err, "of member 7")
	require.True(t, cluster.getHealth(worker).Healthy)

	job.Payloads = make([]placement.Payload, codec.MaximumUpdateCount+1)
	_, err = cluster.merger.MergeJob(t.Context(), job)
	require.ErrorContains(t, err, "65537 updates")

	worker.interceptRequests(blockRequest)
	ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	_, err = cluster.merger.MergeJob(ctx, cluster.createJob("b", 3).Job)
	require.ErrorIs(t, err, context.DeadlineExceeded)
}

func TestFormerLeaderEndsItsSessions(t *testing.T) {
	cluster := newTestCluster(t)
	var isDeposed, hasEnded atomic.Bool
	cluster.pool.config.IsLeader = func() bool { return !isDeposed.Load() }
	cluster.startAggregators(1)[0].interceptRequests(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		defer hasEnded.Store(true)
		next.ServeHTTP(writer, request)
	})
	cluster.merger.PrefetchJob(t.Context(), cluster.createJob("a", balanceSampleSize).Job)
	cluster.waitForPrefetch()
	isDeposed.Store(true)
	waitUntil(t, hasEnded.Load)
}

func TestServerLearnsNewCoordinators(t *testing.T) {
	first, second := newTestCluster(t), newTestCluster(t)
	first.coordinators = []string{second.address}
	worker := &testServer{address: "127.0.0.1:1"}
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
