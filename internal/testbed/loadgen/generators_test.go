package loadgen_test

import (
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/operator/localcluster/clustertest"
	"sparsemerge/internal/testbed/bench"
	"sparsemerge/internal/testbed/loadgen"
)

// Neither generator has enough members for a quorum, so each must repeat the other's updates to get the right sums.
func TestEachGeneratorChecksTheSumsAndReportsItsTurnaround(t *testing.T) {
	t.Run("drawn", func(t *testing.T) { runTwoGenerators(t, 50_000) })
	t.Run("composed", func(t *testing.T) { runTwoGenerators(t, 4_000_000) })
}

func runTwoGenerators(t *testing.T, parameterCount int) {
	options := bench.Options{
		Config: loadgen.Config{
			MemberCount: 5, GeneratorCount: 2, ParameterCount: parameterCount, Seed: 1, Compression: 100, TrainingSeconds: 0.5, DeadlineSeconds: 60, ScheduledPercent: 100,
		},
		ClusterDirectory: clustertest.StartCluster(t, 1, 0).Directory,
	}
	reports := make([]bench.Report, options.GeneratorCount)
	group, ctx := errgroup.WithContext(t.Context())
	for index := range reports {
		group.Go(func() error {
			session, err := bench.StartSession(ctx, options)
			if err != nil {
				return err
			}
			session.RunRounds(ctx, bench.StopCondition{RoundCount: 6})
			reports[index] = session.FinishRun(ctx)
			return session.Close()
		})
	}
	require.NoError(t, group.Wait())
	for _, report := range reports {
		require.Empty(t, report.Violations)
		require.Positive(t, report.TurnaroundP99Seconds)
	}
}

// Only one command with a given count succeeds, so such revocations would delay the other generators' commands for minutes.
func TestReleaseRevokesAllMembersWithoutCommandCounts(t *testing.T) {
	cluster := clustertest.StartCluster(t, 1, 0)
	workload, err := loadgen.EnrolMembers(t.Context(), cluster.Operator, loadgen.Config{MemberCount: 20, ParameterCount: 50_000, Compression: 100, DeadlineSeconds: 60})
	require.NoError(t, err)
	var countReads atomic.Int64
	cluster.Operator.CoordinatorHTTP.Transport = commandCountObserver{cluster.Operator.CoordinatorHTTP.Transport, &countReads}
	require.NoError(t, workload.ReleaseCluster(t.Context()))
	require.Zero(t, countReads.Load())
	status, err := cluster.Operator.Client.GetStatus(t.Context())
	require.NoError(t, err)
	require.Len(t, status.Members, 20)
	for _, member := range status.Members {
		require.Equal(t, protocol.MemberRevoked, member.State)
	}
}

type commandCountObserver struct {
	http.RoundTripper
	readCount *atomic.Int64
}

func (o commandCountObserver) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Path == protocol.RouteCommandCount.FormatPath() {
		o.readCount.Add(1)
	}
	return o.RoundTripper.RoundTrip(request)
}
