package loadgen_test

import (
	"context"
	"flag"
	"maps"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/operator/localcluster"
	"sparsemerge/internal/operator/localcluster/clustertest"
	"sparsemerge/internal/testbed/bench"
	"sparsemerge/internal/testbed/loadgen"
)

// The defaults are the longest rounds of the generator's cycle of four.
var faultRounds = map[string]*uint{
	"leader":     flag.Uint("leader-round", 5, "round in which BenchmarkLostServer stops the leader, or 0"),
	"follower":   flag.Uint("follower-round", 9, "round in which BenchmarkLostServer stops a follower, or 0"),
	"aggregator": flag.Uint("aggregator-round", 13, "round in which BenchmarkLostServer stops an aggregator, or 0"),
}

// peakUploadCount uploads are in flight only in the last second of a round.
const peakUploadCount = 200

func findServer(b *testing.B, cluster *localcluster.Cluster, role string) *localcluster.Node {
	leader, err := cluster.FindLeader(b.Context())
	require.NoError(b, err)
	follower := cluster.Coordinators[(slices.Index(cluster.Coordinators, leader)+1)%len(cluster.Coordinators)]
	return map[string]*localcluster.Node{"leader": leader, "follower": follower, "aggregator": cluster.Aggregators[0]}[role]
}

// BenchmarkLostServer reports the length of a reference round in which a server stops without closing its connections,
// over that of the median round. It needs 28 cores.
func BenchmarkLostServer(b *testing.B) {
	session, err := bench.StartSession(b.Context(), bench.Options{
		Config: loadgen.Config{
			MemberCount: 400, ParameterCount: 40_000_000, Seed: 1, Links: loadgen.LinkRange{Minimum: 5, Maximum: 50},
			Compression: 100, StepSeconds: 1, DeadlineSeconds: 600, ScheduledPercent: 100, HasCoordinateMap: true,
		},
		CoordinatorCount: 3, AggregatorCount: 4, ServerCoreCount: 4, Directory: b.ArtifactDir(), Binary: clustertest.GetBinary(b),
	})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, session.Close()) })
	roles := map[uint32]string{}
	for role, round := range faultRounds {
		roles[uint32(*round)] = role
	}
	lastRound := slices.Max(slices.Collect(maps.Keys(roles)))
	running, cancel := context.WithCancel(b.Context())
	go func() {
		defer cancel()
		session.RunRounds(running, bench.StopCondition{RoundCount: int(lastRound)})
	}()

	roundSeconds, startTime := map[uint32]float64{}, time.Now()
	for round := uint32(1); round <= lastRound; round++ {
		server := findServer(b, session.Cluster, roles[round])
		if server != nil {
			session.Workload.WaitForProgress(running, func(progress loadgen.Progress) bool { return progress.PendingCount >= peakUploadCount })
			require.NoError(b, server.SendSignal(syscall.SIGSTOP))
			require.Equal(b, round-1, session.Workload.GetProgress().Version, "round %d never had %d uploads in flight", round, peakUploadCount)
			b.Logf("stopped %s (%s) %.2f s into round %d", server.Name, roles[round], time.Since(startTime).Seconds(), round)
		}
		session.Workload.WaitForProgress(running, func(progress loadgen.Progress) bool { return progress.Version >= round })
		roundSeconds[round], startTime = time.Since(startTime).Seconds(), time.Now()
		if server != nil {
			server.KillProcess()
			require.NoError(b, server.StartProcess())
		}
	}
	<-running.Done()
	report := session.FinishRun(b.Context())
	require.Empty(b, report.Violations)
	b.Logf("median %.2f s, %.4f CPU seconds per update, counts %v", report.VersionIntervalSeconds, report.CPUSecondsPerUpdate, report.Counts)
	b.Logf("servers %v, usage %v", report.Servers, report.Usage)
	for _, round := range slices.Sorted(maps.Keys(roundSeconds)) {
		b.Logf("round %d: %.2f s", round, roundSeconds[round])
		if role, found := roles[round]; found {
			b.ReportMetric(roundSeconds[round]/report.VersionIntervalSeconds, role+"/median")
		}
	}
}
