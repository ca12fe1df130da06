package mergepool

import (
	"errors"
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
	"sparsemerge/internal/testbed/knownbug"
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

// corruptFirstStore makes the store that every aggregator prefers send well-formed but wrong slices of one update while isWrong holds.
func (c *testCluster) corruptFirstStore(job testJob, isWrong func() bool) {
	wrongName := c.createJob("b", 1).Payloads[0].Digest
	corrupt := &merging.Worker{OpenPayload: func(name digest.Digest) (*os.File, error) {
		if name == job.Payloads[0].Digest && isWrong() {
			name = wrongName
		}
		return os.Open(c.getPath(name))
	}}
	c.stores[0].interceptRequests(func(writer http.ResponseWriter, request *http.Request, _ http.Handler) {
		corrupt.ServeSlice(writer, request)
	})
	for index := range job.Payloads {
		job.Payloads[index].Stores = []string{job.Directory.Stores[0].Name}
	}
}

// waitForVerdict returns once the stores have been checked for every suspected aggregator.
func (c *testCluster) waitForVerdict() {
	waitUntil(c.t, func() bool {
		c.pool.registry.mutex.Lock()
		defer c.pool.registry.mutex.Unlock()
		for _, record := range c.pool.registry.records {
			if record.isSuspected && record.isExcluded() {
				return false
			}
		}
		return true
	})
}

func TestWrongSumsAreBlamedOnTheStoreThatCausedThem(t *testing.T) {
	cluster := newTestCluster(t)
	aggregators := cluster.startAggregators(3)
	job := cluster.createJob("a", 4)
	cluster.corruptFirstStore(job, func() bool { return true })
	cluster.mergeAndCheck(job)
	require.Positive(t, cluster.wholeReadCount.Load())
	for _, worker := range aggregators {
		cluster.waitForHealth(worker, true)
	}
	require.Empty(t, cluster.pool.ListExclusions())
}

func TestStoreThatIsWrongOnlyDuringTheMergeExcludesNoAggregator(t *testing.T) {
	cluster := newTestCluster(t)
	cluster.startAggregators(1)
	job := cluster.createJob("a", 4)
	// The leader reads whole payloads only after the aggregator's sums, and checks the stores after that.
	cluster.corruptFirstStore(job, func() bool { return cluster.wholeReadCount.Load() == 0 })
	cluster.mergeAndCheck(job)
	cluster.waitForVerdict()
	var err error
	if len(cluster.pool.ListExclusions()) > 0 {
		err = errors.New("the honest aggregator is excluded")
	}
	knownbug.ExpectFailure(t, "A store that sends wrong slices only once gets an honest aggregator excluded", err)
}

func TestAggregatorIsExcludedAlthoughItsOwnStoreSendsWrongSlices(t *testing.T) {
	cluster := newTestCluster(t)
	worker := cluster.startAggregators(1)[0]
	worker.interceptRequests(dropSums)
	cluster.directory.Stores[0].Name = worker.address // The name of its certificate.
	job := cluster.createJob("a", 4)
	cluster.corruptFirstStore(job, func() bool { return true })
	cluster.mergeAndCheck(job)
	cluster.waitForVerdict()
	var err error
	if len(cluster.pool.ListExclusions()) == 0 {
		err = errors.New("the aggregator's own store has canceled its exclusion")
	}
	knownbug.ExpectFailure(t, "An aggregator whose own store sends wrong slices is not excluded", err)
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
