package operator_test

import (
	"archive/zip"
	"bytes"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/operator/evidence"
	"sparsemerge/internal/operator/localcluster"
	"sparsemerge/internal/operator/localcluster/clustertest"
)

func buildRelease(t *testing.T, commit string) (binaryPath string) {
	content, err := exec.CommandContext(t.Context(), "git", "-C", "../..", "archive", "--format=zip", commit).Output()
	clustertest.SkipIfUnavailable(t, "a clone with commit "+commit, err)
	archive, err := zip.NewReader(bytes.NewReader(content), int64(len(content)))
	require.NoError(t, err)
	build := exec.CommandContext(t.Context(), "go", "build", "-trimpath", "-o", "previous", "./cmd/sparsemerge")
	build.Dir = t.TempDir()
	require.NoError(t, os.CopyFS(build.Dir, archive))
	output, err := build.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return filepath.Join(build.Dir, "previous")
}

func TestRunOfEachReleaseFinishesAfterARollingUpgrade(t *testing.T) {
	t.Parallel()
	for release, commit := range map[string]string{"0.1.0": "5e530a3", "0.2.0": "311e26a", "0.3.0": "4deb158", "0.4.0": "62ecff2", "0.5.0": "1cffccd"} {
		t.Run(release, func(t *testing.T) { checkRollingUpgrade(t, commit, release >= "0.4.0") })
	}
}

// Without acceptsMembers, the release's members are refused, so no round is trained until all are upgraded.
func checkRollingUpgrade(t *testing.T, commit string, acceptsMembers bool) {
	previousBinary, cluster := buildRelease(t, commit), clustertest.CreateCluster(t, 3, 2)
	for _, node := range cluster.ListNodes() {
		node.Binary, node.Environment = previousBinary, append(node.Environment, longMergeTimeout)
	}
	clustertest.StartNodes(t, cluster)
	c := &consortium{shell: shell{t: t, directory: filepath.Dir(cluster.Directory)}, cluster: cluster}
	previous := shell{t: t, directory: c.directory, binary: previousBinary}
	firms := previous.inviteFirms(6)
	c.writeAdapter("initial")
	previous.runCommand("run", "create", "--adapter", "initial", "--set", "quorum_percent=100")

	// Release 0.1.0 suspends the sign flipper permanently.
	run := c.getRun()
	for run.Round.Descriptor.RosterCount == len(firms) {
		require.Less(t, int(run.Version), 10, "the sign flipper is still in the roster")
		run = c.trainWithCommonDirection(firms, firms[0])
	}
	trainRound := func() {
		run = c.trainWithCommonDirection(firms[len(firms)-run.Round.Descriptor.RosterCount:], nil)
	}
	var upgradedAggregators []string
	for _, node := range cluster.ListNodes() {
		require.NoError(t, node.StopProcess())
		node.Binary = clustertest.GetBinary(t)
		require.NoError(t, node.StartProcess())
		c.runCommand("cluster", "wait")
		if node == cluster.Coordinators[0] && commit == "1cffccd" { // That release omits the upgraded coordinator's flag.
			require.Contains(t, c.runCommand("status"), "upgrade and restart coordinators [2 3]")
		}
		if slices.Contains(cluster.Aggregators, node) {
			upgradedAggregators = append(upgradedAggregators, node.Address)
		}
		if acceptsMembers && !slices.ContainsFunc(cluster.Coordinators, func(node *localcluster.Node) bool { return node.Binary == previousBinary }) {
			trainRound()
			mergers := slices.Collect(maps.Keys(run.LastPublication.EntryCounts))
			if len(upgradedAggregators) > 0 {
				require.ElementsMatch(t, upgradedAggregators, mergers)
			} else {
				require.Len(t, mergers, 1, "the leader merges until an aggregator is upgraded")
			}
		}
	}
	if commit != "5e530a3" && !acceptsMembers { // The coordinators refuse an agent of 0.1.0 itself.
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			_, err := firms[1].trainer.GetTask(t.Context(), "")
			require.ErrorContains(collect, err, "upgrade the sparsemerge Python package")
		}, time.Minute, 50*time.Millisecond)
	}
	for index, upgraded := range firms {
		require.NoError(t, upgraded.agent.StopProcess())
		firms[index] = c.startAgent(filepath.Base(upgraded.directory))
		if acceptsMembers {
			trainRound()
		}
	}
	for range 2 {
		if run.LastPublication.SavedCount < len(firms) || run.Round.Descriptor.RosterCount < len(firms) {
			trainRound()
		}
	}
	require.Equal(t, len(firms), run.LastPublication.SavedCount, "the suspension has ended")

	require.Positive(t, run.Round.Descriptor.RoundSeconds, "the round follows the current policy")
	require.Equal(t, protocol.LeastDerivedMinimum, run.Round.Descriptor.MinimumUpdates)
	require.True(t, run.Settings.HasEqualWeights())
	c.updateRounds(run.TrainedRoundCount + 1)
	trainRound()
	require.Equal(t, protocol.RunFinished, run.State)
	c.runCommand("export", "exported", "--last")
	c.runCommand("evidence", "evidence", "--rounds", "100")
	for index, status := range c.getReport().Members {
		require.Equal(t, c.readAdapter("exported"), c.readVersion(firms[index]))
		summary := runJSON[evidence.Summary](c.shell, "verify", "evidence", "--directory", firms[index].directory)
		require.Equal(t, status.SavedCount, summary.SavedReceiptCount)
		require.Zero(t, status.StateLossCount)
	}
	require.Empty(t, c.runCommand("audit", "--event", protocol.EventRefused))
}

func TestOpenRoundOfFormat6OutlastsARollingUpgrade(t *testing.T) {
	t.Parallel()
	previousBinary := buildRelease(t, "0135bd31")
	t.Run("with stores", func(t *testing.T) {
		checkUpgradeOfOpenRound(t, previousBinary, localcluster.Options{CoordinatorCount: 3, StoreCount: 1})
	})
	t.Run("without stores", func(t *testing.T) {
		checkUpgradeOfOpenRound(t, previousBinary, localcluster.Options{CoordinatorCount: 3, AggregatorCount: 2})
	})
}

// startReleasedRun returns a cluster of previousBinary that has trained one round with two members of that release.
func startReleasedRun(t *testing.T, previousBinary string, options localcluster.Options) (*consortium, []*firm) {
	cluster := clustertest.CreateClusterWithOptions(t, options)
	for _, node := range cluster.ListNodes() {
		node.Binary = previousBinary
	}
	clustertest.StartNodes(t, cluster)
	c := &consortium{shell: shell{t: t, directory: filepath.Dir(cluster.Directory)}, cluster: cluster}
	firms := shell{t: t, directory: c.directory, binary: previousBinary}.inviteFirms(2)
	c.writeAdapter("initial")
	c.createRun("initial")
	c.trainRound(firms...)
	return c, firms
}

func TestRoundsContinueAfterAnUpgradedCoordinatorIsElected(t *testing.T) {
	t.Parallel()
	c, firms := startReleasedRun(t, buildRelease(t, "0135bd31"), localcluster.Options{CoordinatorCount: 3, AggregatorCount: 1})
	leader := c.findLeader()
	followers := slices.DeleteFunc(slices.Clone(c.cluster.Coordinators), func(node *localcluster.Node) bool { return node == leader })
	upgraded, outdated := followers[0], followers[1]
	require.NoError(t, upgraded.StopProcess())
	upgraded.Binary = clustertest.GetBinary(t)
	require.NoError(t, upgraded.StartProcess())
	c.runCommand("cluster", "wait")

	// The third coordinator misses entries, so only the upgraded one can succeed the leader.
	require.NoError(t, outdated.StopProcess())
	c.updateRounds(10)
	require.NoError(t, leader.StopProcess())
	require.NoError(t, outdated.StartProcess())
	c.waitUntil(func(collect *assert.CollectT) { require.Same(collect, outdated, c.findLeader()) })
	c.trainRound(firms...)
}

func checkUpgradeOfOpenRound(t *testing.T, previousBinary string, options localcluster.Options) {
	c, firms := startReleasedRun(t, previousBinary, options)
	cluster := c.cluster
	shell{t: t, directory: c.directory, binary: previousBinary}.runCommand("cluster", "rotate-key")
	c.trainRound(firms...)
	c.submitDelta(firms[0], c.waitForTask(firms[0], c.getRun()), 0)
	c.waitUntil(func(collect *assert.CollectT) { require.Equal(collect, 1, c.getRun().Round.SavedCount) })

	for _, node := range cluster.ListNodes() {
		require.NoError(t, node.StopProcess())
		node.Binary = clustertest.GetBinary(t)
		require.NoError(t, node.StartProcess())
		c.runCommand("cluster", "wait")
	}
	c.submitDelta(firms[1], c.waitForTask(firms[1], c.getRun()), 1)
	c.waitUntil(func(collect *assert.CollectT) { require.EqualValues(collect, 3, c.getRun().Version) })
	require.Equal(t, len(firms), c.getRun().LastPublication.SavedCount)
	for index, upgraded := range firms {
		require.NoError(t, upgraded.agent.StopProcess())
		firms[index] = c.startAgent(filepath.Base(upgraded.directory))
	}
	c.requireEvidence("evidence", 3)
	c.trainRound(firms...)
	require.Empty(t, c.runCommand("audit", "--event", protocol.EventRefused))
}
