package member_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/member"
)

func (m *testMember) listFailedChecks() (names []string) {
	for _, finding := range member.RunChecks(m.t.Context(), m.directory, "") {
		if finding.Severity == member.SeverityFailure {
			names = append(names, finding.Check)
		}
	}
	return names
}

func TestCheckReportsLostExclusions(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	m := cluster.joinMember("firm", "")
	path := filepath.Join(m.directory, "exclusions.txt")
	require.NoError(t, os.WriteFile(path, []byte("privileged\n"), 0o600))
	cluster.createRun(nil)
	m.startAgent()
	m.waitForTask()
	require.Empty(t, m.listFailedChecks())
	require.NoError(t, os.Remove(path))
	require.Equal(t, []string{"restrictions"}, m.listFailedChecks())
}

func TestCheckAcceptsTheNewestExclusionsAfterARestore(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	m := cluster.joinMember("firm", "")
	cluster.createRun(nil)
	m.startAgent()
	m.trainRounds(1)
	oldCopy := m.copyState()
	m.writeMemberFile("exclusions.txt", "privileged\n")
	m.startAgent()
	m.trainRounds(1)
	m.restoreOldCopy(oldCopy)
	require.NoError(t, m.agent.StopProcess())
	require.Contains(t, m.listFailedChecks(), "restrictions")
	m.writeMemberFile("exclusions.txt", "privileged\n")
	require.NotContains(t, m.listFailedChecks(), "restrictions")
}

func TestCheckComparesARestoredDirectoryWithTheMarkOfTheCluster(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	m := cluster.joinMember("firm", "")
	m.writeMemberFile("exclusions.txt", "privileged\n")
	cluster.createRun(nil)
	m.startAgent()
	m.trainPrivateRound(1)
	require.NoError(t, m.agent.StopProcess())
	for _, name := range []string{"state.db", "privacy-ledger.json", "exclusions.txt"} {
		require.NoError(t, os.Remove(filepath.Join(m.directory, name)))
	}
	require.Equal(t, []string{"privacy", "restrictions"}, m.listFailedChecks())
	m.writeMemberFile("exclusions.txt", "privileged\n")
	require.Equal(t, []string{"privacy"}, m.listFailedChecks())
	require.NoFileExists(t, filepath.Join(m.directory, "state.db"))
}

func TestCheckVerifiesTheLedgerOfAnEarlierRelease(t *testing.T) {
	t.Parallel()
	m := startCluster(t).joinMember("firm", "")
	for _, release := range []string{"0.2.0", "0.4.0", "0.5.0"} {
		content, err := os.ReadFile("../../python/tests/testdata/privacy-ledger-" + release + ".json")
		require.NoError(t, err)
		m.writeMemberFile("privacy-ledger.json", string(content))
		require.Empty(t, m.listFailedChecks(), release)
		for _, original := range []string{`"step_count": `, `"check`} {
			m.writeMemberFile("privacy-ledger.json", strings.Replace(string(content), original, original+"1", 1))
			require.Equal(t, []string{"privacy"}, m.listFailedChecks(), "%s, %s", release, original)
		}
	}
}
