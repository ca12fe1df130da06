package operator_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/member"
	"sparsemerge/internal/operator/localcluster/clustertest"
	"sparsemerge/internal/operator/provision"
)

func TestIdleMemberLearnsTheReplacementOfTheOnlyCoordinator(t *testing.T) {
	t.Parallel()
	cluster := clustertest.StartCluster(t, 1, 0)
	c := &consortium{shell: shell{t: t, directory: filepath.Dir(cluster.Directory)}, cluster: cluster}
	firm := c.inviteFirm("first")
	previous, err := cluster.Operator.Client.GetView(t.Context(), "")
	require.NoError(t, err)
	added := c.replaceCoordinator(1, c.reserveAddress())
	c.waitUntil(func(collector *assert.CollectT) {
		view, err := cluster.Operator.Client.GetView(t.Context(), "")
		require.NoError(collector, err)
		require.NotEqual(collector, previous.Tag, view.Tag)
		joined, err := member.LoadConfig(firm.directory)
		require.NoError(collector, err)
		require.Contains(collector, joined.Coordinators, added.Address)
	})
	require.NotContains(t, listWarnings(c.getReport()), "no majority")
	c.finishReplacement(added, "coordinator-1")
	c.writeAdapter("initial")
	c.createRun("initial")
	c.trainRound(firm)
}

func TestAddedAggregatorDoesNotGetTheDirectoryOfARemovedOne(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 1)
	c.runCommand("cluster", "remove-aggregator", "1")
	require.Equal(t, "aggregator-2", runJSON[provision.Node](c.shell, "cluster", "add-aggregator", "--address", c.reserveAddress()).Name)
}

func TestUnconfirmedContinuationDoesNotAnswerALaterCommand(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	c.writeAdapter("initial")
	previous, current := c.createRun("initial"), runJSON[protocol.RunStatus](c.shell, "run", "continue")
	for name, changeRun := range map[string]func(){
		"a pause without this directory": func() {
			require.NoError(t, c.cluster.Operator.Client.ControlRun(t.Context(), current.ID, protocol.ActionPause))
		},
		"run update": func() { c.runCommand("run", "update", "--set", "deadline_seconds=500") },
		"run resume": func() { c.runCommand("run", "resume") },
	} {
		c.cluster.Operator.RecordContinuation("", previous.ID)
		changeRun()
		previous, current = current, runJSON[protocol.RunStatus](c.shell, "run", "continue")
		require.NotEqual(t, previous.ID, current.ID, name)
	}
}

func TestAggregatorWithAWrongAddressIsNotHealthy(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	address, listen := c.reserveAddress(), c.reserveAddress()
	added := runJSON[provision.Node](c.shell, "cluster", "add-aggregator", "--address", address, "--listen", listen)
	process := c.startProcess(added.Name, "aggregator", "--directory", c.getPath(added.Directory))
	c.waitUntil(func(collector *assert.CollectT) {
		require.Contains(collector, listWarnings(c.getReport()), "its address is unreachable")
	})
	c.expectExit(3, "cluster", "wait", "--timeout", "2s")

	process.KillProcess()
	path := filepath.Join(added.Directory, "node.toml")
	content, err := os.ReadFile(c.getPath(path))
	require.NoError(t, err)
	c.writeFile(path, strings.ReplaceAll(string(content), listen, address))
	require.NoError(t, process.StartProcess())
	c.runCommand("cluster", "wait")
}
