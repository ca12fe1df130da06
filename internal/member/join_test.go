package member_test

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/member"
	"sparsemerge/internal/platform/durable"
)

func findFinding(t testing.TB, directory, checkPrefix string) member.Finding {
	findings := member.RunChecks(t.Context(), directory, "")
	index := slices.IndexFunc(findings, func(finding member.Finding) bool { return strings.HasPrefix(finding.Check, checkPrefix) })
	require.GreaterOrEqual(t, index, 0, "no %q in %v", checkPrefix, findings)
	return findings[index]
}

// editConfig replaces text in the member's configuration, and returns the function that restores it.
func (m *testMember) editConfig(oldText, newText string) (restore func()) {
	path := filepath.Join(m.directory, member.ConfigFileName)
	content, err := os.ReadFile(path)
	require.NoError(m.t, err)
	require.Contains(m.t, string(content), oldText)
	require.NoError(m.t, os.WriteFile(path, []byte(strings.ReplaceAll(string(content), oldText, newText)), 0o600))
	return func() { require.NoError(m.t, os.WriteFile(path, content, 0o600)) }
}

func TestJoinCanBeRepeatedAndNeverReplacesAWorkingKey(t *testing.T) {
	t.Parallel()
	cluster, directory := startCluster(t), t.TempDir()
	invitation := cluster.inviteMember("firm", false)
	joined, err := member.JoinCluster(t.Context(), directory, invitation, member.JoinOptions{})
	require.NoError(t, err)
	checkRepeat := func() {
		repeated, err := member.JoinCluster(t.Context(), directory, invitation, member.JoinOptions{})
		require.NoError(t, err)
		require.Equal(t, joined, repeated)
	}
	checkRepeat()
	// The state after a crash before the key's promotion, and after a lost response.
	keyPath := filepath.Join(directory, member.KeyFileName)
	for _, removedNames := range [][]string{nil, {member.ConfigFileName, "state.db"}} {
		require.NoError(t, os.Rename(keyPath, keyPath+".pending"))
		for _, name := range removedNames {
			require.NoError(t, os.Remove(filepath.Join(directory, name)))
		}
		unknown := invitation
		unknown.Token = protocol.NewInvitationToken()
		_, err = member.JoinCluster(t.Context(), directory, unknown, member.JoinOptions{})
		require.ErrorContains(t, err, "is unknown", "the refusal must not delete the accepted key")
		checkRepeat()
	}

	_, err = member.JoinCluster(t.Context(), t.TempDir(), invitation, member.JoinOptions{})
	require.ErrorContains(t, err, "already been used")
	_, err = member.JoinCluster(t.Context(), directory, cluster.inviteMember("other firm", false), member.JoinOptions{})
	require.ErrorContains(t, err, "new member directory")
	foreign := invitation
	foreign.ClusterKey = make([]byte, ed25519.PublicKeySize)
	_, err = member.JoinCluster(t.Context(), directory, foreign, member.JoinOptions{})
	require.ErrorContains(t, err, "another cluster")
	_, err = member.JoinCluster(t.Context(), directory, invitation, member.JoinOptions{Proxy: "user:secret@proxy"})
	require.ErrorContains(t, err, "proxy is not a URL")
	require.NotContains(t, err.Error(), "secret")
	checkRepeat()
}

func TestNewKeyKeepsTheResidual(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	m := cluster.joinMember("firm", "")
	cluster.createRun(nil)
	m.startAgent()
	m.trainRounds(1)
	_, err := member.RotateKey(t.Context(), m.directory)
	require.ErrorIs(t, err, durable.ErrLocked)
	m.agent.KillProcess()

	keyPath := filepath.Join(m.directory, member.KeyFileName)
	oldKey, err := os.ReadFile(keyPath)
	require.NoError(t, err)
	rotated, err := member.RotateKey(t.Context(), m.directory)
	require.NoError(t, err)
	// The state after a lost response: the cluster knows only the pending key.
	require.NoError(t, os.Rename(keyPath, keyPath+".pending"))
	require.NoError(t, os.WriteFile(keyPath, oldKey, 0o600))
	require.Contains(t, findFinding(t, m.directory, "membership").Fix, "rotate-key")
	repeated, err := member.RotateKey(t.Context(), m.directory)
	require.NoError(t, err)
	require.Equal(t, rotated, repeated)
	m.startAgent()
	m.trainRounds(1)
	m.agent.KillProcess()

	rejoined, err := member.JoinCluster(t.Context(), m.directory, cluster.inviteMember("firm", true), member.JoinOptions{})
	require.NoError(t, err)
	require.Equal(t, m.id, rejoined.Member)
	require.NotEqual(t, rotated.PublicKey, rejoined.PublicKey)
	m.startAgent()
	m.trainRounds(1)
	m.checkConservation()
}

func TestCheckNamesTheFaultAndTheFix(t *testing.T) {
	t.Parallel()
	cluster, proxy := startCluster(t), startProxy(t)
	require.Contains(t, findFinding(t, t.TempDir(), "identity").Detail, "member join")
	m := cluster.joinMember("firm", proxy.URL)
	cluster.createRun(nil)
	for _, finding := range member.RunChecks(t.Context(), m.directory, "") {
		require.Equal(t, member.SeverityOK, finding.Severity, finding)
	}

	loaded, err := member.LoadConfig(m.directory)
	require.NoError(t, err)
	unusedAddress, err := cluster.ReserveAddress()
	require.NoError(t, err)
	for _, fault := range []struct{ oldText, newText, check, expectedText string }{
		{"'127.0.0.1:", "'coordinator.invalid:", "coordinator", `does not name "coordinator.invalid"`},
		{loaded.Authority.String(), digest.ComputeSHA256(nil).String(), "coordinator", "TLS inspection"},
		{proxy.URL, "http://" + unusedAddress, "coordinator", "the proxy is unreachable"},
		{"proxy =", "proxi =", "identity", `unknown key "proxi"`},
		{"format_version = 1", "format_version = 2", "identity", "format_version is 2"},
	} {
		restore := m.editConfig(fault.oldText, fault.newText)
		finding := findFinding(t, m.directory, fault.check)
		require.Equal(t, member.SeverityFailure, finding.Severity)
		require.Contains(t, finding.Detail+finding.Fix, fault.expectedText)
		restore()
	}

	require.NoError(t, os.Chmod(filepath.Join(m.directory, member.KeyFileName), 0o644))
	require.Contains(t, findFinding(t, m.directory, "permissions").Fix, "chmod")
	m.editConfig(proxy.URL, "")
	cluster.Coordinators[0].KillProcess()
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	_, err = cluster.Operator.Client.GetView(ctx, "")
	require.NoError(t, err)
	finding := findFinding(t, m.directory, "coordinator "+cluster.Coordinators[0].Address)
	require.Equal(t, member.SeverityWarning, finding.Severity)
	require.Contains(t, finding.Fix, "nothing listens")
}

// Go never sends loopback traffic to the environment's proxy, so the agent gets a name that only the proxy can reach.
func TestAgentUsesTheEnvironmentProxy(t *testing.T) {
	t.Parallel()
	cluster, proxy := startCluster(t), startProxy(t)
	m := cluster.joinMember("firm", "")
	m.editConfig("'127.0.0.1:", "'coordinator.invalid:")
	m.startAgent("HTTPS_PROXY="+proxy.URL, "NO_PROXY=unused.invalid")
	status := m.waitForStatus("a request fails", func(status member.Status) bool { return status.LastError != "" })
	require.Contains(t, status.LastError, `the certificate does not name "coordinator.invalid"`)
	require.Equal(t, protocol.RunState(""), status.RunState)
}

func TestKeyChangeWithAPendingOutboxLogsNoRefusal(t *testing.T) {
	t.Parallel()
	cluster, proxy := startCluster(t), startProxy(t)
	m, other := cluster.joinMember("firm", proxy.URL), cluster.joinMember("other firm", "")
	cluster.createRun(func(settings *protocol.RunSettings) { settings.QuorumPercent, settings.TrainingSeconds = 50, 0 })
	leaveOutbox := func() {
		task := m.waitForTask()
		m.waitForStatus("the round needs the member", func(status member.Status) bool { return status.Round == task.Round && !status.IsStandby })
		proxy.dropConnections()
		m.deltaSeeds[task.Round] = m.writeDelta(task, 0)
		m.submitDeltaOffline(task)
		m.agent.KillProcess()
		proxy.isDisconnected.Store(false)
	}
	m.startAgent()
	leaveOutbox()
	_, err := member.RotateKey(t.Context(), m.directory)
	require.NoError(t, err)
	m.startAgent()
	m.waitForStatus("the update is saved", func(status member.Status) bool { return status.LastSavedRound == 1 })

	// A new invitation invalidates the key at once, so this update returns to the residual.
	leaveOutbox()
	_, err = member.JoinCluster(t.Context(), m.directory, cluster.inviteMember("firm", true), member.JoinOptions{})
	require.NoError(t, err)
	m.startAgent()
	waitForHeartbeats(m)
	other.startAgent()
	other.trainRounds(1)
	m.checkConservation()
	require.Equal(t, 1, m.countEvents(member.EventReturned))
	require.Zero(t, cluster.countAuditRecords(protocol.EventRefused, "firm"))
}

func TestDamagedDatabaseIsAnErrorAndNotACrash(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	m := cluster.joinMember("firm", "")
	cluster.createRun(nil)
	m.startAgent()
	m.trainRounds(2)
	m.agent.KillProcess()
	path := filepath.Join(m.directory, "state.db")
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	metadataSize := 2 * os.Getpagesize()
	for _, damaged := range [][]byte{
		nil, content[:100], content[:metadataSize], content[:metadataSize+1000], content[:2*metadataSize],
		slices.Concat(content[:metadataSize], make([]byte, len(content))),
		slices.Concat(content[:metadataSize], slices.Repeat([]byte{0xff}, len(content))),
	} {
		require.NoError(t, os.WriteFile(path, damaged, 0o600))
		finding := findFinding(t, m.directory, "state")
		require.Equal(t, member.SeverityFailure, finding.Severity, "%d bytes", len(damaged))
		require.Contains(t, finding.Fix, "move it away")
		_, err := member.GetRunStatus(t.Context(), m.directory, "")
		require.ErrorContains(t, err, "state.db")
		require.ErrorContains(t, member.RunAgent(t.Context(), member.AgentOptions{Directory: m.directory, Logger: slog.Default()}), "move it away")
	}
}
