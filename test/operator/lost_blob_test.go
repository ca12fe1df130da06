package operator_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/operator"
	"sparsemerge/internal/operator/evidence"
	"sparsemerge/internal/operator/localcluster/clustertest"
)

func TestBlobThatEveryCoordinatorHasLostPreventsNoBackup(t *testing.T) {
	t.Parallel()
	c, firms := startTraining(t, 0)
	c.runCommand("evidence", "evidence")
	lost := runJSON[evidence.Summary](c.shell, "verify", "evidence", "--directory", firms[0].directory).Manifest
	c.runCommand("run", "continue")
	c.trainRound(firms...)
	c.runCommand("export", "expected", "--last")
	for _, node := range c.cluster.Coordinators {
		node.KillProcess()
	}
	for _, node := range c.cluster.Coordinators {
		require.NoError(t, os.RemoveAll(filepath.Join(node.Directory, "data", "blobs", lost.String()[:1], lost.String())))
	}
	clustertest.StartNodes(t, c.cluster)
	checkWarning := func(collector *assert.CollectT) {
		output, err := c.newCommand("cluster", "wait").CombinedOutput()
		require.NoError(collector, err)
		require.Contains(collector, string(output), "lost_blob_count=1")
	}
	c.waitUntil(checkWarning)
	c.expectError(5, "lacks 1 blob(s) that no server could supply", "cluster", "backup", "backup")

	c.eraseCoordinators()
	require.Equal(t, []digest.Digest{lost}, runJSON[operator.BackupSummary](c.shell, "cluster", "restore", "backup").LostBlobs)
	c.waitUntil(checkWarning)
	c.waitUntil(func(collector *assert.CollectT) {
		output, err := c.newCommand("status").CombinedOutput()
		require.NoError(collector, err)
		require.Equal(collector, len(c.cluster.Coordinators), strings.Count(string(output), "lacks 1 blobs"))
	})
	c.runCommand("export", "actual", "--last")
	require.Equal(t, c.readAdapter("expected"), c.readAdapter("actual"))
}
