package loadgen_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/operator/localcluster/clustertest"
	"sparsemerge/internal/testbed/bench"
	"sparsemerge/internal/testbed/loadgen"
)

func TestMain(m *testing.M) { clustertest.RunTests(m) }

// Invariant: every live honest member is saved at least once in any 10 rounds, whatever the others do.
func TestMembersAreIncludedWhileOthersUploadEarlyDelayOrReturnTogether(t *testing.T) {
	session, err := bench.StartSession(t.Context(), bench.Options{
		Config: loadgen.Config{
			MemberCount: 30, ParameterCount: 50_000, Seed: 1, Compression: 100, TrainingSeconds: 0.5, DeadlineSeconds: 60,
			HasCoordinateMap: true, AgentCount: 1, HostileCount: 1, ScheduledPercent: 20, DelayingCount: 2, CohortCount: 3, OldClientCount: 7,
		},
		CoordinatorCount: 3, AggregatorCount: 1, Directory: t.TempDir(), Binary: clustertest.GetBinary(t),
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, session.Close()) })
	session.RunRounds(t.Context(), bench.StopCondition{RoundCount: 21})
	report := session.FinishRun(t.Context())
	require.Empty(t, report.Violations)
	require.Less(t, report.LongestMissedStreak, 10)
	require.Zero(t, report.Counts["weight_limited_honest_members"])
}

// The final wait for the agents runs further rounds. A member must then not send a second update for a round.
func TestMembersContinueAfterTheirRoundsWereInterrupted(t *testing.T) {
	session, err := bench.StartSession(t.Context(), bench.Options{
		Config:           loadgen.Config{MemberCount: 10, ParameterCount: 50_000, Seed: 1, Compression: 100, TrainingSeconds: 0.3, DeadlineSeconds: 60},
		CoordinatorCount: 1, Directory: t.TempDir(), Binary: clustertest.GetBinary(t),
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, session.Close()) })
	for roundCount := range 5 {
		ctx, cancel := context.WithCancel(t.Context())
		replyCount := session.Workload.GetProgress().ReplyCount
		go func() {
			defer cancel()
			session.Workload.WaitForProgress(ctx, func(progress loadgen.Progress) bool { return progress.ReplyCount > replyCount })
		}()
		session.RunRounds(ctx, bench.StopCondition{RoundCount: 1000})
		session.RunRounds(t.Context(), bench.StopCondition{RoundCount: roundCount + 1})
	}
	require.Empty(t, session.FinishRun(t.Context()).Violations)
}
