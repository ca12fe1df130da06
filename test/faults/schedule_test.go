package faults_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/testbed/bench"
)

// runSchedule injects the share of the fault catalog that the seed puts first.
func runSchedule(t *testing.T, replicaCount int, seed uint64, share float64) {
	t.Helper()
	options := getAsynchronousOptions(20)
	options.CoordinatorCount, options.Seed, options.HostileCount = replicaCount, seed, 1
	injectFaults(t, options, share)
}

func injectFaults(t *testing.T, options bench.Options, share float64) {
	t.Helper()
	f := startFixture(t, options)
	faultCount := int(share * float64(f.CountFaults()))
	f.RunRounds(t.Context(), bench.StopCondition{RoundCount: 1, HasFaults: true, FaultCount: faultCount})
	report := f.FinishRun(t.Context())
	require.Empty(t, report.Violations)
	require.GreaterOrEqual(t, len(report.Faults), faultCount)
	t.Logf("%d rounds, %d faults, counts %v. %s", report.RoundsPublished, report.FaultCount, report.Counts, report.FaultsUnavailable)
}

func TestEveryFaultWithThreeReplicas(t *testing.T) { runSchedule(t, 3, 1, 1) }

func TestSeededFaultsWithFiveReplicas(t *testing.T) { runSchedule(t, 5, 2, 0.5) }

// With 40 members and 400,000 parameters, the partitions take turns with a period of 2.
func TestSeededFaultsWithCoordinateMap(t *testing.T) {
	options := getAsynchronousOptions(40)
	options.Seed, options.HostileCount, options.ParameterCount, options.HasCoordinateMap = 3, 1, 400_000, true
	injectFaults(t, options, 0.2)
}

// The leader derives the round length and minimum_updates, as it does in a run with default settings.
func TestSeededFaultsWithDerivedSettings(t *testing.T) {
	options := getAsynchronousOptions(12)
	options.TrainingSeconds, options.MinimumUpdates, options.StepSeconds, options.ScheduledPercent = 0, 0, 0.1, 100
	options.Seed, options.HostileCount, options.HasCoordinateMap = 4, 1, true
	injectFaults(t, options, 0.2)
}
