package operator_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sparsemerge/internal/operator/localcluster/clustertest"
)

func (s shell) inviteFirmsOfSizes(contractCounts ...int) (firms []*firm) {
	for index, count := range contractCounts {
		name := fmt.Sprint("firm-", index)
		firms = append(firms, s.joinFirm(name, strings.TrimSpace(s.runCommand("member", "invite", name, "--contracts", fmt.Sprint(count)))))
	}
	return firms
}

// startWithSuspension returns once the first of 8 firms is suspended in an open round with a quorum of 7.
func startWithSuspension(t *testing.T) (*consortium, []*firm) {
	c := startConsortium(t, 0)
	firms := c.inviteFirmsOfSizes(1000, 1010, 1020, 1030, 1040, 1050, 1060, 1070)
	c.writeAdapter("initial")
	c.createRun("initial", "quorum_percent=85", "weight_cap_ratio=0", "learning.delta_bound_ratio=0")
	c.trainRound(firms[1:]...)
	c.runCommand("member", "suspend", "firm-0")
	return c, firms
}

func TestScaleRefersToTheRosterWithWhichTheRoundOpened(t *testing.T) {
	t.Parallel()
	c, firms := startWithSuspension(t)
	run := c.getRun()
	require.Equal(t, 8, run.Round.Descriptor.RosterCount)
	for index, trained := range firms[1:4] {
		c.submitDelta(trained, c.waitForTask(trained, run), index)
	}
	c.waitUntil(func(t *assert.CollectT) { require.Equal(t, 3, c.getRun().Round.SavedCount) })
	c.runCommand("run", "stop")
	require.InEpsilon(t, 3060/(8280*7.0/8), c.getRun().LastPublication.Scale, 1e-9)
}

func TestRoundInWhichAMemberReturnsIsPlannedForItsOwnRoster(t *testing.T) {
	t.Parallel()
	c, firms := startWithSuspension(t)
	expected := c.getRun().Round.Descriptor.Plan.ReferenceWeight
	c.runCommand("run", "update", "--set", "quorum_percent=100")
	require.Equal(t, 7, c.trainRound(firms[2:]...).Round.Descriptor.RosterCount) // The suspension has lowered the open round's quorum to 6.
	c.runCommand("member", "reinstate", "firm-0")
	require.Equal(t, 8, c.trainRound(firms[1:]...).Round.Descriptor.RosterCount)
	require.InEpsilon(t, expected, c.getRun().Round.Descriptor.Plan.ReferenceWeight, 1e-9)
}

func TestUpgradedRunSavesFiveOfTwelveMembersAndDerivesItsMinimum(t *testing.T) {
	t.Parallel()
	previousBinary, cluster := buildRelease(t, "311e26a"), clustertest.CreateCluster(t, 1, 0)
	node := cluster.ListNodes()[0]
	node.Binary = previousBinary
	clustertest.StartNodes(t, cluster)
	c := &consortium{shell: shell{t: t, directory: filepath.Dir(cluster.Directory)}, cluster: cluster}
	previous := shell{t: t, directory: c.directory, binary: previousBinary}
	firms := previous.inviteFirmsOfSizes(append([]int{600, 600, 600}, slices.Repeat([]int{1000}, 9)...)...)[:5]
	c.writeAdapter("initial")
	previous.runCommand("run", "create", "--adapter", "initial", "--set", "quorum_percent=40")
	require.NoError(t, node.StopProcess())
	node.Binary = clustertest.GetBinary(t)
	require.NoError(t, node.StartProcess())
	c.runCommand("cluster", "wait")
	for index, upgraded := range firms {
		require.NoError(t, upgraded.agent.StopProcess())
		firms[index] = c.startAgent(filepath.Base(upgraded.directory))
	}
	c.runCommand("run", "update", "--set", "quorum_percent=60")

	run := c.trainRound(firms...) // The earlier release has opened this round.
	for index, trained := range firms {
		c.submitDelta(trained, c.waitForTask(trained, run), index)
	}
	c.waitUntil(func(t *assert.CollectT) {
		run = c.getRun()
		require.Equal(t, len(firms), run.Round.SavedCount+run.Round.PendingCount)
	})
	assert.Equal(t, len(firms), run.Round.SavedCount)
	assert.Equal(t, 4, run.Round.Descriptor.MinimumUpdates)
}
