package operator_test

import (
	"encoding/json"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"sparsemerge/internal/coordinator/health"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/testbed/browsertest"
)

func TestCommandsActOnTheProductionRunUnlessTheyNameAnExperiment(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	firms := []*firm{c.inviteFirm("Adler, Roth"), c.inviteFirm("second")}
	c.writeAdapter("initial")
	c.writeAdapterOfSize("small", 1000)
	create := func(arguments ...string) []string {
		return append([]string{"run", "create", "--adapter", "small", "--set", "minimum_members=1", "--set", "minimum_updates=1"}, arguments...)
	}
	c.expectError(1, "experiment name is", create("--experiment", "../trial")...)
	c.expectError(1, "experiment name is", create("--experiment", "trial.")...)
	c.expectError(1, "name \"\" has 0 characters", create("--experiment", "")...)
	c.expectError(1, "--members is empty", create("--members", "")...)
	c.expectError(4, `no member is named "Adler"`, create("--members", "Adler, Roth")...)
	c.expectError(1, "members has 1 names, but the first round needs 6", "run", "create", "--adapter", "small", "--members", "second")
	first := runJSON[protocol.RunStatus](c.shell, create("--experiment", "trial", "--members", `"Adler, Roth"`)...)
	c.expectError(4, "no production run", "run", "stop")
	c.expectError(4, "no production run", "export", "exported")

	production := c.createRun("initial")
	second := runJSON[protocol.RunStatus](c.shell, "run", "continue", "--run", "trial")
	require.NotEqual(t, first.ID, second.ID)
	require.Equal(t, []any{"trial", []string{"Adler, Roth"}}, []any{second.Experiment, second.Members})
	c.expectError(1, "an experiment keeps its name", "run", "continue", "--run", "trial", "--name", "other")
	c.expectError(4, "cannot both have the name", "run", "continue", "--name", "trial")
	c.runCommand("run", "update", "--run", "trial", "--rounds", "7")
	c.runCommand("run", "pause", "--run", "trial")
	trained := c.trainRound(firms...)
	require.Equal(t, []any{production.ID, protocol.RunRunning, production.Settings}, []any{trained.ID, trained.State, trained.Settings})

	require.Regexp(t, `Other run +trial \(experiment of 1 members\), paused`, c.runCommand("status"))
	report := runJSON[health.Report](c.shell, "status", "--run", "trial")
	require.Equal(t, []any{second.ID, 7, production.ID}, []any{report.Runs[1].ID, report.Runs[1].Settings.Rounds, report.OtherRuns[0].ID})
	require.Regexp(t, `second +not in the run`, c.runCommand("member", "list", "--run", "trial"))
	audit := c.runCommand("audit", "--run", "trial")
	require.Contains(t, audit, `trial; experiment; members [\"Adler, Roth\"]`)
	require.NotContains(t, audit, protocol.EventPublished)
	require.Empty(t, c.runCommand("audit", "--event", protocol.EventSigningKeyRotated))
	require.Len(t, runJSON[[]protocol.RunStatus](c.shell, "run", "list"), 3)
	c.runCommand("export", "production")
	c.runCommand("export", "experiment", "--run", "trial")
	require.Len(t, c.readAdapter("production"), parameterCount)
	require.Equal(t, c.readAdapter("small"), c.readAdapter("experiment"))
}

func TestPageLinksTheRunsAndItsRemediesNameTheExperiment(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	c.writeAdapter("initial")
	c.createRun("initial")
	c.runCommand("run", "create", "--adapter", "initial", "--experiment", "trial")
	page := browsertest.OpenPage(t, c.startDashboard("--run", "trial"))
	page.WaitForText("h1", "trial")
	page.WaitForText("#run-state", "experiment")
	page.WaitForText("#warnings", "minimum_updates=1 --run trial")
	page.WaitForText("#runs", "initial (production, waiting)")
	require.NoError(t, chromedp.Do(page.Context, chromedp.Navigate(browsertest.EvaluateScript[string](page, `document.querySelector("#runs a").href`))))
	page.WaitForText("h1", "initial")
	page.WaitForText("#runs", "trial (experiment, waiting)")
	require.NoError(t, chromedp.Do(page.Context, chromedp.Navigate(browsertest.EvaluateScript[string](page, "location.href")+"?run=nope")))
	page.WaitForText("#connection", "Unknown run")
	page.WaitForText("#warnings", `no run has the name or id "nope"`)
}

func TestEachRunKeepsItsOwnFiguresAndTheMonitorReadsNoStatistics(t *testing.T) {
	t.Parallel()
	c, firms := startTraining(t, 0)
	production := c.getRun().ID
	trial := runJSON[protocol.RunStatus](c.shell, "run", "create", "--adapter", "initial", "--experiment", "trial").ID
	postBody := func(sender *firm, path, body string, expectedStatus int) {
		response, err := c.newMemberClient(sender).Post("https://"+c.findLeader().Address+path, "application/json", strings.NewReader(body))
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, expectedStatus, response.StatusCode)
	}
	for index, run := range []protocol.RunID{production, production, trial} {
		postBody(firms[index/2], protocol.RouteSubmitUpdate.FormatPath(run), "truncated", http.StatusBadRequest)
	}
	evaluation, err := json.Marshal(protocol.Evaluation{Version: 1, BaseLoss: 3, Loss: 2.5, TokenCount: 700})
	require.NoError(t, err)
	postBody(firms[0], protocol.RouteEvaluation.FormatPath(production), string(evaluation), http.StatusOK)

	require.NoError(t, os.CopyFS(c.getPath("copy"), os.DirFS(c.getPath("cluster", "monitor"))))
	monitored := runJSON[health.Report](c.shell, "status", "--cluster", "copy").Members[0]
	require.Nil(t, monitored.LossGain)
	require.Zero(t, monitored.TokenCount)
	require.Empty(t, monitored.Refusals[protocol.CodeMalformed].LastMessage)

	checkFigures := func() {
		for run, expected := range map[protocol.RunID][]uint64{production: {2, 2, 0}, trial: {1, 0, 1}} {
			report := runJSON[health.Report](c.shell, "status", "--run", run.String())
			require.Equal(t, expected, []uint64{report.RunRefusals.Refusals[protocol.CodeMalformed], report.Members[0].CountRefusals(), report.Members[1].CountRefusals()})
			if first := report.Members[0]; run == production {
				require.Equal(t, []any{new(0.5), uint64(700), 1}, []any{first.LossGain, first.TokenCount, first.SavedCount})
				require.NotEmpty(t, first.Refusals[protocol.CodeMalformed].LastMessage)
			}
		}
	}
	checkFigures()
	c.runCommand("member", "suspend", "first")
	checkFigures()
	c.runCommand("member", "reinstate", "first")
	c.runCommand("run", "continue", "--last")
	checkFigures()
	browsertest.OpenPage(t, c.startDashboard("--run", "trial")).WaitForText("#refusals", "1, besides 0 stale updates")
}
