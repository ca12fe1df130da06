package operator_test

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/coordinator/health"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/member"
	"sparsemerge/internal/operator"
	"sparsemerge/internal/testbed/browsertest"
)

func TestTaskScoresAreShownAsText(t *testing.T) {
	t.Parallel()
	const task = "<b>party</b>"
	c := startConsortium(t, 0)
	firms := c.inviteFirms(3)
	c.writeAdapter("initial")
	run := c.createRun("initial", "rounds=1", "quorum_percent=100")
	for _, firm := range firms {
		c.submitDelta(firm, c.waitForTask(firm, run), 0)
	}
	evaluator := operator.Evaluator{
		Operator: c.cluster.Operator, Run: run.ID, AdapterDirectory: c.getPath("evaluated"), OnCurve: func(health.CurveReport) error { return nil },
		MeasureVersion: func(version uint32) (operator.Measurement, error) {
			scores := []protocol.TaskScore{{Task: task, BaseScore: 0.25, Score: 0.25 + float64(version)/2}}
			return operator.Measurement{Loss: new(3.0), BaseLoss: 4, Scores: scores}, nil
		},
	}
	require.NoError(t, evaluator.FollowRun(t.Context()))
	reportScore := func(index int, name string, score float64) error {
		report := protocol.TaskReport{Version: 1, Scores: []protocol.TaskScore{{Task: name, BaseScore: 0.1, Score: score}}}
		return member.ReportTaskScores(t.Context(), firms[index].directory, run.ID, report)
	}
	require.NoError(t, reportScore(0, task, 0.9))
	for index, score := range []float64{0.2, 0.4, 1} {
		require.NoError(t, reportScore(index, task, score))
	}
	require.ErrorContains(t, reportScore(1, "two\nlines", 0.5), "printable")
	require.ErrorContains(t, reportScore(1, task, 1.5), "from 0 to 1")
	require.NoError(t, os.WriteFile(firms[1].directory+"/privacy-ledger.json", []byte(`{"format_version": 4, "budget_source": "runs"}`), 0o600))
	require.ErrorContains(t, reportScore(1, task, 0.9), "differential privacy")

	status := c.runCommand("status")
	require.Contains(t, status, `"<b>party</b>": 0.750 at version 1, from 0.250 for the base model`)
	require.Contains(t, status, `"<b>party</b>": 0.400 at version 1, from 0.100 for the base model (median of 3)`)
	t.Run("status page", func(t *testing.T) {
		page := browsertest.OpenPage(t, c.startDashboard())
		page.WaitForText("#tasks h3", task+": 0.750 at version 1, base model 0.250")
		page.WaitForText("#tasks circle", "Version 1: 0.750")
		page.WaitForText("#tasks .meter", task+" (3 reported)")
	})
}

func TestExportAndAuditLogDescribeTheRun(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	c.writeAdapter("initial")
	c.writeFile("initial/adapter_config.json", `{"peft_type": "LORA", "base_model_name_or_path": "owner/model"}`)
	c.runCommand("run", "create", "--adapter", "initial", "--name", "# [x](y)", "--set", "quorum_percent=70")

	require.Regexp(t, `base model \\"owner/model\\"; objective \\"text\\"; settings .*quorum_percent\\":70`, c.runCommand("audit", "--event", "run_created"))
	readCard := func() string {
		c.runCommand("export", "exported", "--last", "--force")
		content, err := os.ReadFile(c.getPath("exported", "README.md"))
		require.NoError(t, err)
		return string(content)
	}
	card := readCard()
	for _, expected := range []string{"\nbase_model: \"owner/model\"\n", "\n    Run              \"# [x](y)\"", "have not selected", "did not require differential privacy"} {
		require.Contains(t, card, expected)
	}
	c.writeFile("exported/README.md", strings.ReplaceAll(card, "Version 0", "Version 9"))
	require.Equal(t, card, readCard())
	c.writeFile("exported/README.md", "The operator's notes")
	require.Equal(t, "The operator's notes", readCard())
}
