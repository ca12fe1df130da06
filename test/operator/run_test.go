package operator_test

import (
	"encoding/csv"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/operator"
	"sparsemerge/internal/operator/evidence"
)

func parseCSV(t *testing.T, text string) [][]string {
	t.Helper()
	rows, err := csv.NewReader(strings.NewReader(strings.TrimPrefix(text, "\ufeff"))).ReadAll()
	require.NoError(t, err)
	return rows
}

func TestRunLifeCycleAndExport(t *testing.T) {
	t.Parallel()
	c, firms := startTraining(t, 2)
	c.expectError(4, "initial", "run", "create", "--adapter", "initial")
	c.expectError(1, `unknown key "quorum"`, "run", "create", "--adapter", "initial", "--set", "quorum=50")
	c.trainRound(firms...)
	secondVersion := c.readVersion(firms[0])

	require.Equal(t, protocol.RunPaused, runJSON[protocol.RunStatus](c.shell, "run", "pause").State)
	require.Nil(t, c.trainRound(firms...).Round, "a paused run opens no round")
	require.Equal(t, protocol.RunRunning, runJSON[protocol.RunStatus](c.shell, "run", "resume").State)
	c.trainRound(firms...)

	require.EqualValues(t, 2, runJSON[operator.Export](c.shell, "export", "best").Version)
	require.EqualValues(t, 4, runJSON[operator.Export](c.shell, "export", "newest", "--last").Version)
	require.Equal(t, c.readVersion(firms[1]), c.readAdapter("newest"))
	require.NotEqual(t, secondVersion, c.readAdapter("newest"))
	c.runCommand("export", "zero", "--version", "0")
	require.Equal(t, c.readAdapter("initial"), c.readAdapter("zero"))
	c.expectError(1, "--force", "export", "zero")
	c.expectError(4, "newest version", "export", "future", "--version", "9")

	stopped := runJSON[protocol.RunStatus](c.shell, "run", "stop")
	require.Equal(t, protocol.RunFinished, stopped.State)
	c.createRun("newest")
	require.EqualValues(t, 1, c.trainRound(firms...).Version, "the same members train the next run")
	require.Len(t, runJSON[[]protocol.RunStatus](c.shell, "run", "list"), 2)

	require.EqualValues(t, 2, runJSON[operator.Export](c.shell, "export", "zero", "--force", "--best", "--run", "initial").Version)
	require.Equal(t, secondVersion, c.readAdapter("zero"))
	c.runCommand("evidence", "archived", "--run", stopped.ID.String()[:8])
	require.Equal(t, stopped.Version, runJSON[evidence.Summary](c.shell, "verify", "archived", "--directory", "first").Version)
}

func TestMemberManagement(t *testing.T) {
	t.Parallel()
	const formula = `=HYPERLINK("x")`
	c := startConsortium(t, 0)
	c.writeFile("firms.csv", "\ufeffFirm;Contracts\r\nMüller & Söhne;120.000\r\n\"=HYPERLINK(\"\"x\"\")\";50 000\r\n")
	rows := parseCSV(t, c.runCommand("member", "invite", "--csv", "firms.csv"))
	require.Equal(t, []string{"Müller & Söhne", "120000", "'" + formula, "50000"}, []string{rows[1][0], rows[1][1], rows[2][0], rows[2][1]})
	first, second := c.joinFirm("first", rows[1][3]), c.joinFirm("second", rows[2][3])

	c.writeFile("overlap.csv", "name,contracts\nNewcomer,1\nMüller & Söhne,2\n")
	c.expectError(4, "Müller & Söhne", "member", "invite", "--csv", "overlap.csv")
	require.Len(t, runJSON[[]protocol.MemberStatus](c.shell, "member", "list"), 2, "a refused row invites nobody")

	c.writeAdapter("initial")
	c.createRun("initial")
	c.runCommand("member", "suspend", formula, "--reason", "under review")
	require.EqualValues(t, 70000, runJSON[protocol.MemberStatus](c.shell, "member", "set-weight", "Mu\u0308ller & Söhne", "70,000").ContractCount)
	require.Contains(t, c.runCommand("member", "list"), "under review")
	c.runCommand("member", "reinstate", formula)
	c.trainRound(first, second)

	// A lost key: the old one stops working, and the member continues under the same id.
	first.agent.KillProcess()
	invitation := strings.TrimSpace(c.runCommand("member", "invite", "Müller & Söhne", "--reinvite"))
	c.expectExit(4, "member", "evidence", "refused", "--directory", "first")
	require.NoError(t, os.Remove(c.getPath("first", "member.key")))
	c.trainRound(c.joinFirm("first", invitation), second)
	members := runJSON[[]protocol.MemberStatus](c.shell, "member", "list")
	require.Equal(t, []int{1, 70000, 2}, []int{int(members[0].ID), int(members[0].ContractCount), members[0].SavedCount})

	c.runCommand("member", "revoke", formula)
	c.waitUntil(func(t *assert.CollectT) { require.False(t, second.agent.IsRunning()) })
	c.expectError(4, "revoked", "member", "evidence", "refused", "--directory", "second")
	c.expectError(4, "Nobody", "member", "revoke", "Nobody")

	audit := parseCSV(t, c.runCommand("audit", "--csv", "--member", formula, "--event", protocol.EventMemberChanged))
	require.Len(t, audit, 4, "a header, the suspension, the reinstatement and the revocation")
	require.Equal(t, "'"+formula, audit[1][6])
	require.Contains(t, audit[1][9], "under review")
	require.Equal(t, 2, strings.Count(c.runCommand("audit", "--json", "--event", protocol.EventPublished), "\n"))
}

func TestEvidenceVerifiesOffline(t *testing.T) {
	t.Parallel()
	c, firms := startTraining(t, 1)
	for range 4 {
		c.trainRound(firms...)
	}
	c.readVersion(firms[0])
	c.runCommand("evidence", "for-auditor", "--rounds", "100")
	c.runCommand("member", "evidence", "from-member", "--directory", "first")
	require.NoError(t, c.cluster.StopNodes())
	const key = "cluster/monitor/cluster-key.pem"

	audited := runJSON[evidence.Summary](c.shell, "verify", "for-auditor", "--cluster-key", key)
	require.EqualValues(t, 5, audited.Version)
	// Updates beyond the retention stay available until the log is compacted.
	require.GreaterOrEqual(t, audited.SummedRoundCount, protocol.GetDefaultRunSettings().PayloadRetention)
	require.Equal(t, 2*int(audited.SummedRoundCount), audited.SummedUpdateCount)

	own := runJSON[evidence.Summary](c.shell, "verify", "from-member", "--directory", "first")
	require.Equal(t, audited.Manifest, own.Manifest)
	require.Equal(t, 5, own.SavedReceiptCount)
	updates, err := os.ReadDir(c.getPath("from-member", "updates"))
	require.NoError(t, err)
	require.Empty(t, updates, "a member receives no update payloads")
	for directory, expectedCount := range map[string]int{"from-member": 1, "for-auditor": 2} {
		manifest, err := os.ReadFile(c.getPath(directory, "manifests", "5.json"))
		require.NoError(t, err)
		require.Equal(t, expectedCount, strings.Count(string(manifest), `"update":`), directory)
	}

	c.runCommand("cluster", "init", "--cluster", "other")
	c.expectError(5, "another cluster's", "verify", "for-auditor", "--cluster-key", "other/monitor/cluster-key.pem")
	c.writeFile("from-member/deltas/5.bin", "changed")
	c.expectError(5, "deltas/5.bin", "verify", "from-member", "--directory", "first")
}
