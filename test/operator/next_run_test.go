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

// The member does not report version 0 of the second run by itself, and version 1 is better than the base model.
func TestMemberThatLacksTheStartEvaluatesItForTheResult(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	firms := c.inviteFirms(1)
	c.writeAdapter("initial")
	c.createRun("initial", "rounds=1")
	c.trainWithLosses(firms, 4)
	c.submitLosses(firms, 2)
	c.runCommand("export", "first")

	c.runCommand("run", "continue", "--rounds=3", "--set=version_retention=2", "--set=checkpoint_interval=1")
	for range 3 {
		c.trainWithoutLosses(firms)
	}
	c.submitLosses(firms, 3)
	run := c.getRun()
	candidate, err := firms[0].trainer.GetCandidate(t.Context(), run.ID)
	require.NoError(t, err)
	require.Equal(t, member.Vector{Version: 0, Values: c.readAdapter("first")}, candidate)
	c.submitLoss(firms[0], &member.Task{Run: run.ID}, 2)
	candidate, err = firms[0].trainer.GetCandidate(t.Context(), run.ID)
	require.NoError(t, err)
	require.Empty(t, candidate.Values)
	require.Zero(t, runJSON[operator.Export](c.shell, "export", "result").Version)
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
