package loadgen_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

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
