package member_test

import (
	"crypto/ed25519"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/member"
	"sparsemerge/internal/operator/localcluster/clustertest"
	"sparsemerge/internal/platform/identity"
)

// startPausedMember returns a run whose returning member has paused its downloads, on a link that carries a third of a delta per round.
func startPausedMember(t *testing.T) *catchUpFixture {
	f := startCatchUp(t, shortestTrainingSeconds, 1000, func(proxy *testProxy) { proxy.downloadAllowance.Store(0) })
	version := f.getVersion()
	f.trainUntil("the link is reported", func(status member.Status) bool {
		for ; version < f.getVersion(); version++ {
			f.proxy.downloadAllowance.Add(f.returning.getManifest(version+1).Delta.Size / 3)
		}
		return strings.Contains(status.LastError, "lower slowest_link_mbit")
	})
	return f
}

// The pause lasts 16 delta times, which is 48 rounds.
func TestMemberReturnsSoonAfterItsLinkHasRecovered(t *testing.T) {
	t.Parallel()
	f := startPausedMember(t)
	f.proxy.downloadAllowance.Store(unlimitedAllowance)
	recoveryVersion := f.getVersion()
	f.trainUntil("the member has caught up", func(status member.Status) bool {
		require.Less(t, status.Round, recoveryVersion+10)
		return status.Version > 0
	})
}

func TestCheckKeepsTheReportOfASlowLink(t *testing.T) {
	t.Parallel()
	f := startPausedMember(t)
	f.proxy.downloadAllowance.Store(0)
	isReported := func() bool {
		status, err := f.Operator.Client.GetStatus(t.Context())
		require.NoError(t, err)
		return status.Members[0].RequiredLinkMbit > 0
	}
	f.trainUntil("the operator is told", func(member.Status) bool { return isReported() })
	f.proxy.downloadAllowance.Store(unlimitedAllowance)
	member.RunChecks(t.Context(), f.returning.directory)
	require.True(t, isReported() || f.getStatus().RequiredLinkMbit == 0, "the check has removed the agent's report")
}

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

func TestDiskFailureIsNotReportedAsASlowLink(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	m, other := cluster.joinMember("firm", ""), cluster.joinMember("other firm", "")
	cluster.parameterCount = catchUpParameterCount // A delta must exceed a round's views and manifests.
	cluster.createRun(func(settings *protocol.RunSettings) {
		settings.QuorumPercent, settings.TrainingSeconds, settings.SlowestLinkMbit = 50, shortestTrainingSeconds, 1000
	})
	m.startAgent()
	other.startAgent()
	m.waitForStatus("the agent has entered the run", func(status member.Status) bool { return status.Run == cluster.run })
	m.getVector(0, false)
	// No file can replace a directory.
	var blockedPaths []string
	for _, name := range []string{"version_delta-1.bin", "partial.bin"} {
		blockedPaths = append(blockedPaths, filepath.Join(m.directory, "tensors", fmt.Sprintf("%s-%s", cluster.run, name)))
		require.NoError(t, os.MkdirAll(filepath.Join(blockedPaths[len(blockedPaths)-1], "child"), 0o700))
	}
	// The report of a slow link takes two measurements, each of 5 s and four rounds.
	for startTime := time.Now(); time.Since(startTime) < 20*time.Second || cluster.getVersion() < 40; {
		other.trainRounds(1)
		require.NotContains(t, m.waitForStatus("the agent answers", func(member.Status) bool { return true }).LastError, "too slow")
	}
	m.waitForStatus("the cause is named", func(status member.Status) bool { return strings.Contains(status.LastError, "partial.bin") })
	for _, path := range blockedPaths {
		require.NoError(t, os.RemoveAll(path))
	}
	m.trainRounds(1)
}

func TestDeletedFilesAreRebuiltBeforeTheNextTask(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	m := cluster.joinMember("firm", "")
	cluster.coordinateMap = []byte("map")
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
