package operator_test

import (
	"bufio"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/member"
	"sparsemerge/internal/operator"
)

// No member reports version 0 of the second run, and its version 1 is better than the base model.
func TestContinuedRunComparesFirstReportsWithThePreviousResult(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		arguments       []string
		expectedVersion uint32
	}{
		"continuation":    {[]string{"run", "continue", "--rounds=1"}, 0},
		"another adapter": {[]string{"run", "create", "--adapter=initial", "--rounds=1", "--set=minimum_members=1", "--set=minimum_updates=1"}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startConsortium(t, 0)
			firms := c.inviteFirms(1)
			c.writeAdapter("initial")
			c.createRun("initial", "rounds=1")
			run := c.trainWithLosses(firms, 4)
			c.submitLoss(firms[0], c.waitForTask(firms[0], run), 2)

			c.runCommand(test.arguments...)
			run = c.completeRound(firms, func(index int, task *member.Task) { c.submitDelta(firms[index], task, index) })
			c.submitLoss(firms[0], c.waitForTask(firms[0], run), 3)
			require.Equal(t, test.expectedVersion, runJSON[operator.Export](c.shell, "export", "result").Version)
		})
	}
}

func TestRunCreateLogsItsWaitForThePreviousResult(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	firms := c.inviteFirms(1)
	c.writeAdapter("initial")
	c.createRun("initial", "rounds=1")
	task := c.waitForTask(firms[0], c.trainWithLosses(firms, 4))
	_, err := firms[0].trainer.GetRun(t.Context(), protocol.RunID{})
	require.NoError(t, err)

	command := c.newCommand("run", "create", "--adapter=initial")
	stderr, err := command.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	for lines := bufio.NewScanner(stderr); !strings.Contains(lines.Text(), "waiting for the result of the previous run"); {
		require.True(t, lines.Scan(), "the command has ended without logging its wait")
	}
	c.submitLoss(firms[0], task, 3)
	_, err = io.Copy(io.Discard, stderr)
	require.NoError(t, err)
	require.NoError(t, command.Wait())
}
