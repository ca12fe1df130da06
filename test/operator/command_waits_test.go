package operator_test

import (
	"bufio"
	"context"
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/operator"
	"sparsemerge/internal/operator/provision"
	"sparsemerge/internal/platform/config"
)

// stateOnlyTransport fails the test for a status request that would wait for the other servers.
type stateOnlyTransport struct {
	http.RoundTripper
	t *testing.T
}

func (s stateOnlyTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Path == protocol.RouteStatus.FormatPath() && !request.URL.Query().Has(protocol.ParameterStateOnly) {
		s.t.Errorf("%s lacks %s", request.URL, protocol.ParameterStateOnly)
	}
	return s.RoundTripper.RoundTrip(request)
}

func TestRunCommandsRequestNoReportsOfOtherServers(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	c.writeAdapter("initial")
	run := c.createRun("initial")
	cluster, err := operator.OpenDirectory(c.cluster.Directory)
	require.NoError(t, err)
	cluster.CoordinatorHTTP.Transport = stateOnlyTransport{cluster.CoordinatorHTTP.Transport, t}
	_, err = cluster.ControlRun(t.Context(), "", protocol.ActionPause)
	require.NoError(t, err)
	request := protocol.RunRequest{Run: protocol.NewRunID(), Name: run.Name, Settings: run.Settings}
	_, _, err = cluster.ContinueRun(t.Context(), run.ID, operator.StartChoice{}, request)
	require.NoError(t, err)

	state, err := cluster.Client.GetRunState(t.Context(), "")
	require.NoError(t, err)
	require.Len(t, state.Runs, 2)
	require.Empty(t, state.Replicas)
	require.Empty(t, state.Stores)
}

func TestWaitIgnoresAnAggregatorThatWasRemovedAfterItsStart(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 1)
	cluster, err := operator.OpenDirectory(c.cluster.Directory)
	require.NoError(t, err)
	c.runCommand("cluster", "remove-aggregator", "1")
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.NoError(t, cluster.WaitUntilHealthy(ctx))
}

func TestExportLogsItsWaitForTheResult(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	firms := c.inviteFirms(1)
	c.writeAdapter("initial")
	c.createRun("initial", "rounds=1")
	task := c.waitForTask(firms[0], c.trainWithLosses(firms, 4))
	_, err := firms[0].trainer.GetRun(t.Context(), protocol.RunID{})
	require.NoError(t, err)

	command := c.newCommand("export", "result")
	stderr, err := command.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	for lines := bufio.NewScanner(stderr); !strings.Contains(lines.Text(), "waiting for the members' vote on the result"); {
		require.True(t, lines.Scan(), "the command has ended without logging its wait")
	}
	c.submitLoss(firms[0], task, 3)
	_, err = io.Copy(io.Discard, stderr)
	require.NoError(t, err)
	require.NoError(t, command.Wait())
}

func TestCommandsWithoutAnEffectSaySo(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	c.writeAdapter("initial")
	first := c.createRun("initial", "rounds=7").ID.String()
	require.Contains(t, c.runCommand("run", "update", "--rounds=7"), "already has these settings")
	require.Contains(t, c.runCommand("run", "update", "--rounds=8"), "Updated run")

	c.runCommand("run", "continue")
	c.runCommand("run", "stop")
	c.runCommand("run", "delete-weights", "--run", first)
	output, err := c.newCommand("run", "continue", "--run", first).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "has no weights")
	require.NotContains(t, string(output), "repeat the command")

	_, stderr := c.expectExit(0, "cluster", "renew")
	require.NotContains(t, stderr, "previous address")
	edited, err := provision.LoadCluster(c.cluster.Directory)
	require.NoError(t, err)
	edited.Coordinators[0].Address = c.reserveAddress()
	require.NoError(t, config.WriteTOML(filepath.Join(c.cluster.Directory, provision.ClusterFile), edited))
	_, stderr = c.expectExit(0, "cluster", "renew")
	require.Contains(t, stderr, "the cluster keeps the previous address")
}
