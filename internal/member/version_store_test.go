package member

import (
	"bytes"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/client/model"
)

// An empty round has no delta whose result would be verified.
func TestVersionFileIsVerifiedWheneverItIsRead(t *testing.T) {
	fixture := newVersionFixture(t, 100_000)
	run := &fixture.agent.store.getState().Run
	require.NoError(t, os.WriteFile(fixture.agent.store.getPath(run, kindVersion, 0), bytes.Repeat([]byte{1}, 4*run.ParameterCount), 0o600))
	destination := &model.Model{Run: run.ID, Partitioning: fixture.partitioning}
	require.Error(t, fixture.agent.tasks.versions.takeLocalVersion(run, destination))
	require.False(t, destination.Valid)
}

func TestLogOfIncompressibleDeltasFitsInTheCheckedDiskSpace(t *testing.T) {
	fixture := newVersionFixture(t, 100_000)
	run, levels := fixture.agent.store.getState().Run, make([]byte, 100_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(levels)
	for range maximumLogLength {
		var err error
		run.Residual, err = fixture.agent.deltas.residuals.storeResidual(&run, &residualChange{changeHeader: changeHeader{Scale: 1}, delta: bytes.NewReader(levels)}, fixture.values)
		require.NoError(t, err)
		// Five vectors are dense, and the version's log has half of the rest. Each change takes a byte per parameter.
		require.LessOrEqual(t, len(run.Residual.Log), 4*(peakVectorCount-5)/2)
	}
}
