package dashboard

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/language"
	"golang.org/x/text/message"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/testbed/browsertest"
)

const nameCells = "#members td:first-child"

func filterMembers(t *testing.T, p browsertest.Page, query string) []string {
	t.Helper()
	browsertest.EvaluateScript[string](p, `document.getElementById("member-filter").value = ""`)
	require.NoError(t, chromedp.Do(p.Context, chromedp.SendKeys(chromedp.CSS("#member-filter"), query)))
	return p.ListTexts(nameCells)
}

// measureOverflow returns the most pixels by which the content of an element that matches selector exceeds its width.
func measureOverflow(p browsertest.Page, selector string) int {
	return browsertest.EvaluateScript[int](p, fmt.Sprintf("Math.max(...[...document.querySelectorAll(%q)].map(e => e.scrollWidth - e.clientWidth))", selector))
}

func TestPageShowsARunOf400Members(t *testing.T) {
	t.Parallel()
	status := generateStatus()
	p := browsertest.OpenPage(t, startFakeCluster(t, status).pageURL)
	p.WaitForText("h1", "contracts-2027")
	p.SaveScreenshot("status-page")

	require.Equal(t, []string{"running", "not private"}, p.ListTexts("#run-state .badge"))
	require.Len(t, p.ListTexts("#loss circle"), 38)
	p.WaitForText("#loss text.best", "best: version 36")
	p.WaitForText("#summary", fmt.Sprintf("Held-out loss at version 36%.4f", status.Runs[0].Losses[36].Loss))
	p.WaitForText("#summary", "303× smaller than float32")
	p.WaitForText("#round", fmt.Sprintf("%d of 239 saved", status.Runs[0].Round.SavedCount))
	p.WaitForText("#round", "8 min 32 s left")
	require.Len(t, p.ListTexts(".cells .accent"), status.Runs[0].Round.SavedCount)
	require.Equal(t, []string{"follower", "leader", "follower"}, p.ListTexts("#replicas .badge"))
	require.Len(t, p.ListTexts("#shards .meter"), 4)
	require.Equal(t, "norm bound59", p.ListTexts("#refusals .meter")[0])
	p.WaitForText("#refusals", "Firm 121 (62)")
	require.Len(t, p.ListTexts(".alert"), 1)
	p.WaitForText(".alert", `suspended until reinstated: "Firm 078"`)

	require.Len(t, p.ListTexts(nameCells), 400)
	require.Equal(t, []string{"Firm 121", "Firm 041", "Firm 214"}, p.ListTexts(nameCells)[:3], "the least included members come first")
	nameHeader := chromedp.CSS("#members th:first-child button")
	require.NoError(t, chromedp.Do(p.Context, chromedp.Click(nameHeader), chromedp.Click(nameHeader)))
	require.Equal(t, "Firm 400", p.ListTexts(nameCells)[0])
	require.Equal(t, []string{"Firm 078"}, filterMembers(t, p, "suspended"))
	require.Equal(t, []string{"Firm 214", "Firm 041"}, filterMembers(t, p, "Out of contact"))
	require.Equal(t, []string{"Firm 121"}, filterMembers(t, p, "replay"))
	require.Equal(t, []string{"Firm 010"}, filterMembers(t, p, "trainer is not running"))
	require.Subset(t, p.ListTexts("#members td"), []string{fmt.Sprintf("%.3f", *status.Members[9].LossGain), message.NewPrinter(language.English).Sprint(status.Members[9].TokenCount)})
}

func TestMemberDetailWorksByKeyboardOnAPhone(t *testing.T) {
	t.Parallel()
	status := generateStatus()
	longName := strings.Repeat("Partnerschaftsgesellschaft", 4)
	status.Members[40].Name, status.Members[213].Name = longName+" Berlin", longName+" Hamburg"
	p := browsertest.OpenPage(t, startFakeCluster(t, status).pageURL)
	p.WaitForText(nameCells, "Hamburg")
	require.Zero(t, measureOverflow(p, nameCells), "no name is cut")
	require.NoError(t, chromedp.Do(p.Context, chromedp.EmulateViewport(360, 740)))
	p.SaveScreenshot("phone")
	require.Zero(t, measureOverflow(p, "html, .scroll, "+nameCells))

	// From the filter, the focus passes the table's region and four column headers.
	filterMembers(t, p, "refused")
	require.NoError(t, chromedp.Do(p.Context, chromedp.KeyEvent(strings.Repeat(kb.Tab, 6)+kb.Enter)))
	for _, expected := range []string{"Firm 121", "59 × norm_bound", refusalMessage, "3 × replay", "11 saved12 missed", "37 missed"} {
		p.WaitForText("dialog[open]", expected)
	}
	require.Zero(t, measureOverflow(p, "dialog"))
	p.SaveScreenshot("phone-detail")
	require.NoError(t, chromedp.Do(p.Context, chromedp.KeyEvent(kb.Escape)))
	require.Empty(t, p.ListTexts("dialog[open]"))
	require.Equal(t, "Firm 121", browsertest.EvaluateScript[string](p, "document.activeElement.textContent"))

	filterMembers(t, p, "suspended")
	require.NoError(t, chromedp.Do(p.Context, chromedp.Click(chromedp.CSS(nameCells+" button"))))
	p.WaitForText("dialog[open]", suspensionReason)
}

func TestRefreshKeepsOrderSelectionAndFocus(t *testing.T) {
	t.Parallel()
	cluster := startFakeCluster(t, generateStatus())
	p := browsertest.OpenPage(t, cluster.pageURL)
	p.WaitForText(nameCells, "Firm 121")
	names := p.ListTexts(nameCells)
	browsertest.EvaluateScript[bool](p, `const button = document.querySelector("#members td button"); button.focus(); getSelection().selectAllChildren(button); true`)

	changed := generateStatus()
	changed.Members[120].SavedCount = 36
	cluster.setStatus(changed, true)
	p.WaitForText("#members tbody tr:first-child", "36 of 37 rounds")
	require.Equal(t, names, p.ListTexts(nameCells))
	require.Empty(t, p.ListTexts("[aria-sort]"), "the rows are no longer sorted")
	require.Equal(t, "Firm 121", browsertest.EvaluateScript[string](p, "getSelection().toString()"))
	require.Equal(t, "Firm 121", browsertest.EvaluateScript[string](p, "document.activeElement.textContent"))
}

func TestPageOpenedBeforeTheRunSortsByInclusion(t *testing.T) {
	t.Parallel()
	status := generateStatus()
	for index := range status.Members {
		status.Members[index].EligibleCount = 0
	}
	cluster := startFakeCluster(t, status)
	p := browsertest.OpenPage(t, cluster.pageURL)
	p.WaitForText("#members tbody tr:first-child", "Firm 001")
	cluster.setStatus(generateStatus(), true)
	p.WaitForText("#members tbody tr:first-child", "Firm 121")
	require.Equal(t, []string{"Inclusion"}, p.ListTexts("[aria-sort]"))
}

func TestWithdrawnMemberAndNotesAreReadableAtEveryWidth(t *testing.T) {
	t.Parallel()
	status := generateStatus()
	status.Members[4].Withdrawn, status.Members[4].WithdrawalReason = true, `the "pilot" is over`
	status.Members[77].Name = "O`Neil \"Law\" `sparsemerge run stop` \\ Co"
	p := browsertest.OpenPage(t, startFakeCluster(t, status).pageURL)
	p.WaitForText(".alert", status.Members[77].Name)
	require.Equal(t, []string{"sparsemerge member reinstate NAME", "sparsemerge member revoke NAME"}, p.ListTexts(".alert code"))
	for _, width := range []int64{768, 1001, 1024, 1240, 1301} {
		require.NoError(t, chromedp.Do(p.Context, chromedp.EmulateViewport(width, 768)))
		p.SaveScreenshot(fmt.Sprint("width-", width))
		require.Less(t, browsertest.EvaluateScript[int](p, `Math.max(...[...document.querySelectorAll("#members tr")].map(row => row.offsetHeight))`), 250, width)
		require.Zero(t, measureOverflow(p, "html, .scroll"), width)
		if width >= 1240 {
			visibleTitles := `[...document.querySelectorAll("#members th")].filter(cell => cell.offsetWidth).map(cell => cell.textContent)`
			require.Subset(t, browsertest.EvaluateScript[[]string](p, visibleTitles), []string{"Tokens", "Loss gain"}, width)
		}
	}
	require.Equal(t, []string{"Firm 005"}, filterMembers(t, p, "withdrawn"))
	require.Equal(t, []string{"withdrawn"}, p.ListTexts("#members .badge.neutral"))
	p.WaitForText("#members .note", status.Members[4].WithdrawalReason)
}

func TestScrollingReachesEveryMember(t *testing.T) {
	t.Parallel()
	const memberCount = 2500
	status := generateStatus()
	for id := uint32(len(status.Members) + 1); id <= memberCount; id++ {
		status.Members = append(status.Members, protocol.MemberStatus{ID: id, Name: fmt.Sprintf("Firm %d", id), State: protocol.MemberActive})
	}
	p := browsertest.OpenPage(t, startFakeCluster(t, status).pageURL)
	p.WaitForText("#member-count", "2,500")
	require.NoError(t, chromedp.Do(p.Context, chromedp.SendKeys(chromedp.CSS(".scroll"), kb.End)))
	p.WaitForText("#members tbody tr:last-child", "Firm 2500")
	require.Len(t, p.ListTexts(nameCells), memberCount)
}

func TestNamesStayText(t *testing.T) {
	t.Parallel()
	const markup = `"><img class="injected" src=x onerror="console.error('injected')"><b class="injected">&amp;`
	status := generateStatus()
	status.Members[120].Name, status.Members[120].StateReason, status.Runs[0].Name = markup, markup, markup
	status.Aggregators[0].Address, status.Replicas[0].Address, status.Replicas[0].Error = markup, markup, markup
	p := browsertest.OpenPage(t, startFakeCluster(t, status).pageURL)
	require.NoError(t, chromedp.Do(p.Context, chromedp.Click(chromedp.CSS("#refusals button"))))
	for _, selector := range []string{"h1", nameCells, "#members td:last-child", "#shards", "#replicas", "#warnings", "#refusals", "#member-name", "#member-history"} {
		p.WaitForText(selector, markup)
	}
	require.Empty(t, p.ListTexts(".injected"))
}

func TestPageFollowsTheClusterThroughAnOutage(t *testing.T) {
	t.Parallel()
	status := generateStatus()
	cluster := startFakeCluster(t, protocol.Status{Runs: []protocol.RunStatus{}, Replicas: status.Replicas})
	p := browsertest.OpenPage(t, cluster.pageURL)
	p.WaitForText("#round", "sparsemerge run create")
	p.SaveScreenshot("empty")

	status.Runs[0].Losses = status.Runs[0].Losses[:1]
	cluster.setStatus(status, true)
	p.WaitForText("#loss circle", "Version 0")

	cluster.setStatus(protocol.Status{Replicas: []protocol.ReplicaStatus{
		{ID: 1, Address: "c1:7400", Error: "connection refused"}, {ID: 2, Address: "c2:7400", Recovering: true, AwaitedPeers: []uint64{1}}, status.Replicas[2],
	}}, false)
	p.WaitForText(".alert.critical", "no majority of the 3 coordinators")
	p.WaitForText(".alert code", "sparsemerge cluster override-recovery 2")
	p.WaitForText(".outdated #summary", "of 1 h 0 min trained")
	require.Equal(t, []string{"state unknown"}, p.ListTexts("#run-state"))
	p.SaveScreenshot("no-quorum")

	cluster.observation.Store(nil)
	p.WaitForText(".alert.critical", "cluster.toml is missing")
}

func TestPageLabelsAnUndecidedResultAndOneOfPublicText(t *testing.T) {
	t.Parallel()
	status := generateStatus()
	status.Runs[0].State, status.Runs[0].IsResultUndecided = protocol.RunFinished, true
	cluster := startFakeCluster(t, status)
	p := browsertest.OpenPage(t, cluster.pageURL)
	p.WaitForText("#summary", "ResultUndecided")
	p.WaitForText("#warnings", "the run has no result yet")

	status = generateStatus()
	status.Runs[0].State, status.Runs[0].IsResultUndecided, status.Runs[0].IsResultPending = protocol.RunFinished, true, true
	cluster.setStatus(status, true)
	p.WaitForText("#summary", "ResultPending")

	status = generateStatus()
	status.Runs[0].State, status.Runs[0].IsResultPublic = protocol.RunFinished, true
	cluster.setStatus(status, true)
	p.WaitForText("#summary", "unverified: chosen on public text")
}

func TestPageShowsAResultThatIsTheLastVersion(t *testing.T) {
	t.Parallel()
	status := generateStatus()
	status.Runs[0].State, status.Runs[0].Round = protocol.RunFinished, nil
	browsertest.OpenPage(t, startFakeCluster(t, status).pageURL).WaitForText("#summary", "ResultVersion 37")
}

func TestExperimentsPageShowsItsOwnMembersRoundAndCurve(t *testing.T) {
	t.Parallel()
	status := generateStatus()
	run := &status.Runs[0]
	run.Experiment, run.Members = run.Name, []string{"Firm 201", "Firm 202", "Firm 203"}
	for index := range status.Members {
		status.Members[index].IsOutsideRun = !slices.Contains(run.Members, status.Members[index].Name)
	}
	status.Members[200].Withdrawn, status.Members[200].Away = true, true
	run.Round.SavedCount, run.Round.PendingCount, run.Losses[20].Representative = 112, 65, false
	run.MemberTasks = []protocol.TaskSummary{{TaskScore: protocol.TaskScore{Task: "indemnification"}, Version: 36, ReportCount: 3}}
	p := browsertest.OpenPage(t, startFakeCluster(t, status).pageURL)
	p.WaitForText("h1", run.Name)

	assert.Contains(t, p.ListTexts(".tile"), "Active members2of 3 in the run; 1 away")
	assert.ElementsMatch(t, run.Members, p.ListTexts(nameCells)[:3])
	assert.Empty(t, p.ListTexts(".cells .critical"), "the suspended member is outside the run")
	assert.Contains(t, p.ListTexts("#round .meter"), "Quorum112 of 239 saved")
	assert.Equal(t, len(run.Losses)-2, browsertest.EvaluateScript[int](p, `document.querySelector("#loss .curve").points.length`), "two points are not representative")
	require.NoError(t, chromedp.Do(p.Context, chromedp.EmulateViewport(390, 740)))
	assert.Less(t, browsertest.EvaluateScript[int](p, `document.querySelector("#tasks .meter-label span").offsetHeight`), 30, "the task's name has one line")
}
