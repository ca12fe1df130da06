package operator_test

import (
	"bytes"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
)

// The final checks begin by finishing the run. If they end before the signal, the benchmark succeeds.
func TestInterruptedFinalChecksOfBenchAreNoViolation(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 1)
	var output bytes.Buffer
	bench := c.newCommand("bench", "--cluster", "cluster", "--members", "40", "--parameters", "50000", "--rounds", "1", "--work-directory", c.directory)
	bench.Stdout, bench.Stderr = &output, &output
	require.NoError(t, bench.Start())
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		status, err := c.cluster.Operator.Client.GetStatus(t.Context())
		require.NoError(collector, err)
		require.True(collector, slices.ContainsFunc(status.Runs, func(run protocol.RunStatus) bool { return run.State == protocol.RunFinished }))
	}, 5*waitTimeout, time.Millisecond)
	require.NoError(t, bench.Process.Signal(syscall.SIGTERM))
	if bench.Wait() != nil {
		require.Contains(t, output.String(), "the benchmark was interrupted")
	}
}

func TestInterruptedBenchEndsItsRunAndMembers(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 1)
	bench := c.newCommand("bench", "--cluster", "cluster", "--members", "10", "--parameters", "50000", "--rounds", "100000", "--work-directory", c.directory)
	require.NoError(t, bench.Start())
	c.waitUntil(func(collector *assert.CollectT) { require.NotEmpty(collector, c.getReport().Runs) })
	require.NoError(t, bench.Process.Signal(syscall.SIGTERM))
	require.Error(t, bench.Wait())
	require.Equal(t, protocol.RunFinished, c.getRun().State)

	members := c.getMembersByName()
	require.Len(t, members, 10)
	for name, member := range members {
		require.Equal(t, protocol.MemberRevoked, member.State, name)
	}
}
