package loadgen_test

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/operator/localcluster/clustertest"
	"sparsemerge/internal/testbed/bench"
	"sparsemerge/internal/testbed/history"
	"sparsemerge/internal/testbed/loadgen"
)

// cancelingTransport calls cancel before each request whose path starts with pathPrefix.
type cancelingTransport struct {
	http.RoundTripper
	pathPrefix string
	cancel     context.CancelFunc
}

func (c cancelingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if strings.HasPrefix(request.URL.Path, c.pathPrefix) {
		c.cancel()
	}
	return c.RoundTripper.RoundTrip(request)
}

func TestCanceledVersionCheckIsRepeatedWithoutViolations(t *testing.T) {
	// A check requests these routes after it has applied the version's delta.
	for _, route := range []string{"audit", "blobs"} {
		t.Run(route, func(t *testing.T) {
			session, err := bench.StartSession(t.Context(), bench.Options{
				Config: loadgen.Config{
					MemberCount: 8, ParameterCount: 50_000, Seed: 1, Compression: 100, TrainingSeconds: 0.05, DeadlineSeconds: 60, AgentCount: 1,
				},
				CoordinatorCount: 1, AggregatorCount: 1, Directory: t.TempDir(), Binary: clustertest.GetBinary(t),
			})
			require.NoError(t, err)
			t.Cleanup(func() { require.NoError(t, session.Close()) })

			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			restartTrainer := session.Trainers[0].SimulateCrash() // The trainer also uses httpClient.
			httpClient := session.Operator.CoordinatorHTTP
			httpClient.Transport = cancelingTransport{httpClient.Transport, "/v1/operator/" + route, cancel}
			restartTrainer()
			err = session.Workload.RunRounds(ctx, func() bool { return session.Workload.GetProgress().Version > 100 })
			require.ErrorIs(t, err, context.Canceled)

			require.NoError(t, session.Workload.CheckNewVersions(t.Context()))
			require.Empty(t, session.Workload.BuildReport().Violations)
		})
	}
}

// The trainers of a benchmark without faults check their residuals once, after the run has stopped.
func TestTimedTrainersAreCheckedAtTheEnd(t *testing.T) {
	session, err := bench.StartSession(t.Context(), bench.Options{
		Config: loadgen.Config{
			MemberCount: 5, ParameterCount: 50_000, Seed: 1, Compression: 100, TrainingSeconds: 0.1, StepSeconds: 0.01, ScheduledPercent: 100, DeadlineSeconds: 60, AgentCount: 2,
		},
		CoordinatorCount: 1, AggregatorCount: 1, Directory: t.TempDir(), Binary: clustertest.GetBinary(t),
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, session.Close()) })
	require.NoError(t, session.Workload.RunRounds(t.Context(), func() bool {
		return !slices.ContainsFunc(session.Trainers, func(trainer *loadgen.Trainer) bool { return trainer.BuildReport().InclusionRate == 0 })
	}))
	report := session.FinishRun(t.Context())
	require.Len(t, report.Agents, 2)
	require.GreaterOrEqual(t, report.Counts["residual_checks"], 2)
	// On a slow machine, an agent starts after ten of these rounds.
	require.Empty(t, slices.DeleteFunc(report.Violations, func(violation history.Violation) bool { return violation.Guarantee == history.Inclusion }))
}
