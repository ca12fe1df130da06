package operator_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/operator/evidence"
)

func TestVerifyChecksTheScalesAndStepsOfARealRun(t *testing.T) {
	t.Parallel()
	c, firms := startTraining(t, 2)
	c.trainRound(firms...)
	for _, firm := range firms {
		c.waitForTask(firm, c.getRun()) // Its ledger then has both outcomes.
	}
	c.runCommand("member", "evidence", "own", "--directory", "first")
	summary := runJSON[evidence.Summary](c.shell, "verify", "own", "--directory", "first")
	require.Equal(t, 2, summary.ScaledRoundCount)
	require.Equal(t, 2, summary.ComparedRoundCount)
	require.Contains(t, c.runCommand("verify", "own", "--cluster-key", "cluster/monitor/cluster-key.pem"), "not checked: that needs the --directory")
}
