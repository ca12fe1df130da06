package faults_test

import (
	"context"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/operator"
	"sparsemerge/internal/operator/evidence"
	"sparsemerge/internal/platform/wait"
	"sparsemerge/internal/testbed/bench"
)

// Rotations follow each other throughout a share of the fault catalog, and every second command is interrupted.
func TestSigningKeyRotatesUnderLoadAndFaults(t *testing.T) {
	options := getAsynchronousOptions(20)
	options.Seed, options.HostileCount = 5, 1
	f := startFixture(t, options)
	rotating, stopRotating := context.WithCancel(t.Context())
	defer stopRotating()
	rotationCount := 0
	waitForRotations := f.runInBackground(func() error {
		cluster, err := operator.OpenDirectory(f.Operator.Directory)
		random := rand.New(rand.NewPCG(options.Seed, 0))
		for index := 0; err == nil && wait.SleepForDuration(rotating, 200*time.Millisecond); index++ {
			timeout := conditionTimeout
			if index%2 == 0 {
				timeout = time.Duration(random.Int64N(int64(30 * time.Millisecond)))
			}
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			_, err = cluster.RotateSigningKey(ctx)
			if cancel(); err == nil {
				rotationCount++
			} else if timeout < conditionTimeout {
				err = nil
			}
		}
		return err
	})
	f.RunRounds(t.Context(), bench.StopCondition{RoundCount: 1, HasFaults: true, FaultCount: f.CountFaults() / 5})
	stopRotating()
	waitForRotations()
	report := f.requireNoViolation()
	require.GreaterOrEqual(t, rotationCount, 3)

	view, err := f.Operator.Client.GetView(t.Context(), "")
	require.NoError(t, err)
	directory := t.TempDir()
	index, err := evidence.ExportEvidence(t.Context(), f.Operator.Client, directory, evidence.ExportOptions{Run: view.Run, Version: view.Version, RoundCount: 3, IncludesUpdates: true})
	require.NoError(t, err)
	_, err = evidence.VerifyEvidence(t.Context(), directory, index, f.Operator.Client.GetKeyChain())
	require.NoError(t, err)
	t.Logf("%d rounds, %d faults, %d completed rotations, %d epochs", report.RoundsPublished, report.FaultCount, rotationCount, len(index.KeyEpochs.Epochs))
}
