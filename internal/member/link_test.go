package member_test

import (
	"crypto/ed25519"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/member"
	"sparsemerge/internal/operator/localcluster/clustertest"
	"sparsemerge/internal/platform/identity"
)

func TestMemberEntersTheNextRunWhileItsDownloadIsBlocked(t *testing.T) {
	t.Parallel()
	cluster, proxy := startCluster(t), startProxy(t)
	m := cluster.joinMember("firm", proxy.URL)
	cluster.coordinateMap = make([]byte, 64<<20)
	cluster.createRun(nil)
	proxy.downloadLimiter.SetLimit(bytesPerMegabit)
	m.startAgent()
	m.waitForStatus("the download has begun", func(status member.Status) bool { return status.Download != nil })
	cluster.controlRun(protocol.ActionStop)
	m.waitForStatus("the run has stopped", func(status member.Status) bool { return status.RunState == protocol.RunFinished })
	cluster.coordinateMap, cluster.parameterCount = nil, 10_000
	cluster.createRun(nil)
	m.trainRounds(1)
}

func TestDeletedFilesAreRebuiltBeforeTheNextTask(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	m := cluster.joinMember("firm", "")
	cluster.coordinateMap, m.trainer.TakesPreviews = []byte("map"), false
	cluster.createRun(func(settings *protocol.RunSettings) { settings.Learning.StepAhead = 0.5 })
	m.startAgent()
	m.trainRounds(1)
	task := m.waitForTask()
	for _, path := range []string{task.SpecificationPath, task.CoordinateMapPath, task.VersionPath, task.StartPath} {
		expected, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.Remove(path))
		require.Equal(t, task.ID, m.waitForTask().ID)
		actual, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	m.trainRounds(1)
	m.checkConservation()
}

func TestEvidenceDoesNotStartTheClockOfTheFirstRound(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	m := cluster.joinMember("firm", "")
	cluster.createRun(nil)
	output, err := exec.CommandContext(t.Context(), clustertest.GetBinary(t), "member", "evidence", "--directory", m.directory, filepath.Join(t.TempDir(), "evidence")).CombinedOutput()
	require.NoError(t, err, string(output))
	status, err := cluster.Operator.Client.GetStatus(t.Context())
	require.NoError(t, err)
	require.Equal(t, protocol.ReadinessIdle, status.Members[0].Readiness)
	require.True(t, status.Runs[0].Round == nil || status.Runs[0].Round.AwaitsTrainers)
}

func TestCheckReportsAMissingResidual(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	m := cluster.joinMember("firm", "")
	cluster.createRun(nil)
	m.startAgent()
	m.trainRounds(1)
	require.NoError(t, m.agent.StopProcess())
	require.Equal(t, member.SeverityOK, findFinding(t, m.directory, "state").Severity)
	require.NoError(t, os.RemoveAll(filepath.Join(m.directory, "tensors")))
	finding := findFinding(t, m.directory, "state")
	require.Equal(t, member.SeverityWarning, finding.Severity)
	require.Contains(t, finding.Detail, "residual is missing")
}

func TestPendingKeyOfAFailedCommandIsNotReused(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	m := cluster.joinMember("firm", "")
	leakedKey, err := identity.EncodePrivateKey(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	require.NoError(t, err)
	keyPath := filepath.Join(m.directory, member.KeyFileName)
	require.NoError(t, os.WriteFile(keyPath+".pending", leakedKey, 0o600))
	_, err = member.RotateKey(t.Context(), m.directory)
	require.NoError(t, err)
	actualKey, err := os.ReadFile(keyPath)
	require.NoError(t, err)
	require.NotEqual(t, leakedKey, actualKey)
}

func TestTaskWaitsUntilADeletedCoordinateMapIsWholeAgain(t *testing.T) {
	t.Parallel()
	cluster, proxy := startCluster(t), startProxy(t)
	m := cluster.joinMember("firm", proxy.URL)
	cluster.coordinateMap = make([]byte, 1<<20)
	cluster.createRun(nil)
	m.startAgent()
	task := m.waitForTask()
	proxy.downloadAllowance.Store(0)
	require.NoError(t, os.Remove(task.CoordinateMapPath))
	waitUntil(t, "the download has created the file", func() bool {
		require.Nil(t, m.pollTask(10*pollInterval))
		_, err := os.Stat(task.CoordinateMapPath)
		return err == nil
	})
	require.Nil(t, m.pollTask(10*pollInterval))
	proxy.downloadAllowance.Store(unlimitedAllowance)
	content, err := os.ReadFile(m.waitForTask().CoordinateMapPath)
	require.NoError(t, err)
	require.Len(t, content, len(cluster.coordinateMap))
}

func TestDownloadOfAVersionResumesAfterARestart(t *testing.T) {
	t.Parallel()
	cluster, proxy := startCluster(t), startProxy(t)
	m := cluster.joinMember("firm", proxy.URL)
	cluster.parameterCount = catchUpParameterCount
	cluster.createRun(nil)
	proxy.downloadAllowance.Store(denseSize * 2 / 3)
	m.startAgent()
	partial := m.waitForStatus("half has arrived", func(status member.Status) bool {
		return status.Download != nil && status.Download.ReceivedBytes > denseSize/2
	}).Download
	m.agent.KillProcess()
	proxy.dropConnections()
	waitUntil(t, "the proxy has no connection", func() bool { return !proxy.hasConnection() })
	proxy.isDisconnected.Store(false)
	proxy.downloadAllowance.Store(unlimitedAllowance)
	m.startAgent()
	m.checkVersion(m.waitForTask())
	require.Less(t, unlimitedAllowance-proxy.downloadAllowance.Load(), partial.TotalBytes-denseSize/4)
	require.NoDirExists(t, filepath.Join(m.directory, "downloads", "version"))
}
