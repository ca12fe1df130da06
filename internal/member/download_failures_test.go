package member_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/member"
)

// The download outlasts the retention of every checkpoint and delta that existed at its start, and the agent is killed twice.
func TestCatchUpOutlastsRetentionAndRestarts(t *testing.T) {
	t.Parallel()
	const parameterCount, bytesPerRound = 1_000_000, 200_000
	cluster, proxy := startCluster(t), startProxy(t)
	returning, other := cluster.joinMember("returning firm", proxy.URL), cluster.joinMember("other firm", "")
	cluster.parameterCount = parameterCount
	cluster.createRun(func(settings *protocol.RunSettings) {
		settings.QuorumPercent, settings.TrainingSeconds, settings.SlowestLinkMbit = 50, shortestTrainingSeconds, 1000
		settings.CheckpointInterval, settings.VersionRetention, settings.Learning.Compression = 2, 2, 300
	})
	other.startAgent()
	other.trainRounds(3)
	proxy.downloadAllowance.Store(0)
	returning.startAgent()
	for roundCount := 1; returning.waitForStatus("the agent answers", func(member.Status) bool { return true }).Version < cluster.getVersion(); roundCount++ {
		require.LessOrEqual(t, roundCount*bytesPerRound, 5*parameterCount, "more than 1.25 times the dense size")
		other.trainRounds(1)
		version := other.waitForTask().Version
		proxy.downloadAllowance.Add(bytesPerRound)
		returning.waitForStatus("the link has carried a round's bytes", func(status member.Status) bool {
			return proxy.downloadAllowance.Load() <= 0 || status.Version == version
		})
		if roundCount == 6 || roundCount == 12 {
			returning.agent.KillProcess()
			returning.startAgent()
		}
	}
	returning.checkVersion(returning.waitForTask())
}
func TestDiskFailureIsNotReportedAsASlowLink(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	m, other := cluster.joinMember("firm", ""), cluster.joinMember("other firm", "")
	cluster.createRun(func(settings *protocol.RunSettings) {
		settings.QuorumPercent, settings.TrainingSeconds, settings.SlowestLinkMbit = 50, shortestTrainingSeconds, 1000
	})
	m.startAgent()
	other.startAgent()
	m.waitForStatus("the agent has entered the run", func(status member.Status) bool { return status.Run == cluster.run })
	m.getVector(0, false)
	// No file can replace a directory.
	const roundCount = 16 // A member reports its link from 13 versions behind.
	var blockedPaths []string
	for version := 1; version <= roundCount; version++ {
		for _, format := range []string{"%s-version-%d.f32", "%s-preview-%d.f32", "%s-version_delta-%d.bin"} {
			blockedPaths = append(blockedPaths, filepath.Join(m.directory, "tensors", fmt.Sprintf(format, cluster.run, version)))
			require.NoError(t, os.MkdirAll(filepath.Join(blockedPaths[len(blockedPaths)-1], "child"), 0o700))
		}
	}
	other.trainRounds(roundCount)
	status := m.waitForStatus("the cause is named", func(status member.Status) bool {
		return strings.Contains(status.LastError, fmt.Sprintf("download version %d", roundCount))
	})
	require.Contains(t, status.LastError, filepath.Dir(blockedPaths[0]))
	require.Zero(t, status.RequiredLinkMbit)
	for _, path := range blockedPaths {
		require.NoError(t, os.RemoveAll(path))
	}
	m.trainRounds(1)
}
