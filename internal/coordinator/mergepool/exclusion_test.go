package mergepool

import (
	"log/slog"
	"net/http"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/shard"
	"sparsemerge/internal/merging"
	"sparsemerge/internal/platform/identity"
)

func TestReplicatedExclusionEndsLikeALocalOne(t *testing.T) {
	for _, isRenewed := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			certificate := createCertificate("aggregator-1")
			certificate.NotBefore = time.Now().Add(-24 * time.Hour)
			listWorkers := func(pool *Pool) []worker {
				require.NoError(t, pool.RecordHeartbeat(shard.Heartbeat{Address: "127.0.0.1:1"}, certificate))
				return pool.registry.listWorkers(waitTimeout)
			}
			leader := NewPool(PoolConfig{Logger: slog.New(slog.DiscardHandler)})
			leader.excludeAggregator(&session{worker: listWorkers(leader)[0], startTime: time.Now()}, "wrong sums")
			replicated := leader.ListExclusions()
			startSuccessor := func() *Pool {
				return NewPool(PoolConfig{FindExclusion: func(name string) shard.Exclusion { return replicated[name] }})
			}
			time.Sleep(exclusionPeriod - time.Minute)
			successor := startSuccessor()
			require.Empty(t, listWorkers(successor))
			if isRenewed {
				certificate.NotBefore = time.Now().Add(-identity.ClockTolerance)
			} else {
				time.Sleep(time.Minute)
			}
			for _, pool := range []*Pool{leader, successor, startSuccessor()} {
				require.Len(t, listWorkers(pool), 1)
				require.Empty(t, pool.ListExclusions())
			}
		})
	}
}

func TestWrongSumsAreBlamedOnTheStoreThatCausedThem(t *testing.T) {
	cluster := newTestCluster(t)
	aggregators := cluster.startAggregators(3)
	job := cluster.createJob("a", 4)
	// The first store, which every aggregator prefers, has well-formed but wrong content for one update.
	wrongName := cluster.createJob("b", 1).Payloads[0].Digest
	corrupt := &merging.Worker{OpenPayload: func(name digest.Digest) (*os.File, error) {
		if name == job.Payloads[0].Digest {
			name = wrongName
		}
		return os.Open(cluster.getPath(name))
	}}
	cluster.stores[0].interceptRequests(func(writer http.ResponseWriter, request *http.Request, _ http.Handler) {
		corrupt.ServeSlice(writer, request)
	})
	for index := range job.Payloads {
		job.Payloads[index].Stores = []string{"store-1"}
	}
	cluster.mergeAndCheck(job)
	require.Positive(t, cluster.wholeReadCount.Load())
	for _, worker := range aggregators {
		cluster.waitForHealth(worker, true)
	}
	require.Empty(t, cluster.pool.ListExclusions())
}

func TestStoreThatDoesNotAnswerProtectsNoAggregator(t *testing.T) {
	cluster := newTestCluster(t)
	worker := cluster.startAggregators(2)[0]
	worker.interceptRequests(dropSums)
	cluster.stores[0].interceptRequests(func(writer http.ResponseWriter, request *http.Request, _ http.Handler) {
		http.NotFound(writer, request)
	})
	cluster.mergeAndCheck(cluster.createJob("a", 3))
	waitUntil(t, func() bool { return len(cluster.pool.ListExclusions()) > 0 })
	require.Contains(t, cluster.pool.ListExclusions(), worker.address)
}
