package operator_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sparsemerge/internal/coordinator/health"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/testbed/browsertest"
)

type startedDashboard struct{ URL string }

func (s shell) startDashboard(flags ...string) (pageURL string) {
	_, dashboard := startCommand[startedDashboard](s, append([]string{"dashboard"}, flags...)...)
	return dashboard.URL
}

func openMemberDetail(t *testing.T, pageURL string, member uint32) browsertest.Page {
	t.Helper()
	page := browsertest.OpenPage(t, pageURL)
	require.NoError(t, chromedp.Do(page.Context, chromedp.Click(chromedp.CSS(fmt.Sprintf(`#members [data-member="%d"]`, member)))))
	return page
}

// removeSilenceDuration removes the one part of a warning that depends on the time of the request.
func removeSilenceDuration(report []byte) []byte {
	return regexp.MustCompile(`(no heartbeat for) [0-9m]+s`).ReplaceAll(report, []byte("$1"))
}

// waitForWarnings waits until the page and `status` have the same warnings, with exactly the expected codes.
func (s shell) waitForWarnings(pageURL string, expectedCodes ...string) (pageReport health.Report) {
	s.t.Helper()
	s.waitUntil(func(t *assert.CollectT) {
		_, content := fetchURL(t, http.DefaultClient, pageURL+"report.json")
		output, _ := s.newCommand("status", "--json", "--timeout", "3s").Output() // Its exit code is 3 without a quorum.
		var commandReport health.Report
		pageReport = health.Report{}
		require.NoError(t, json.Unmarshal(removeSilenceDuration([]byte(content)), &pageReport))
		require.NoError(t, json.Unmarshal(removeSilenceDuration(output), &commandReport))
		require.Equal(t, commandReport.Warnings, pageReport.Warnings)
		var codes []string
		for _, warning := range pageReport.Warnings {
			codes = append(codes, warning.Code)
		}
		require.ElementsMatch(t, expectedCodes, codes)
	})
	return pageReport
}

func TestPageAndStatusHaveTheSameWarnings(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 2)
	pageURL := c.startDashboard()
	c.waitForWarnings(pageURL)

	c.cluster.Aggregators[0].KillProcess()
	c.waitForWarnings(pageURL, "aggregator_unhealthy")
	c.runCommand("cluster", "remove-aggregator", "1")
	require.Len(t, c.waitForWarnings(pageURL).Aggregators, 1)

	// To the coordinators, an aggregator that never started equals one whose last heartbeat they have forgotten.
	c.runCommand("cluster", "add-aggregator", "--address", c.reserveAddress())
	c.runCommand("member", "invite", "late", "--contracts", "1", "--expires-in", "1ms")
	c.cluster.Coordinators[0].KillProcess()
	report := c.waitForWarnings(pageURL, "aggregator_missing", "invitation_expired", "replica_unreachable")
	require.Len(t, report.Aggregators, 2)
	require.Contains(t, report.Members[0].Note, "invitation expired")

	c.cluster.Coordinators[1].KillProcess()
	c.waitForWarnings(pageURL, "no_quorum", "replica_unreachable", "replica_unreachable")
}

func TestPageLearnsAReplacedCoordinatorWithoutTheClusterFile(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	replaced := c.cluster.Coordinators[0]
	require.NoError(t, os.CopyFS(c.getPath("outdated", "operator"), os.DirFS(c.getPath("cluster", "operator"))))
	c.writeFile("outdated/cluster.toml", fmt.Sprintf("[[coordinator]]\nid = 1\naddress = %q\n", replaced.Address))
	pageURL := c.startDashboard("--cluster", "outdated")
	c.waitForWarnings(pageURL)

	address := c.reserveAddress()
	replaced.KillProcess()
	c.runCommand("cluster", "replace-coordinator", "1", "--address", address)
	c.startProcess("replacement", "coordinator", "--directory", c.getPath("cluster", "coordinator-4"))
	c.runCommand("cluster", "wait")
	c.waitForWarnings(pageURL)

	for _, node := range c.cluster.Coordinators {
		node.KillProcess()
	}
	_, content := fetchURL(t, http.DefaultClient, pageURL+"report.json")
	require.Contains(t, content, fmt.Sprintf(`{"id":4,"address":%q,"role"`, address), "only the replacement answers")
}

func TestPageClaimsNothingWhileConnectionsHang(t *testing.T) {
	t.Parallel()
	c, _ := startTraining(t, 0)
	command, dashboard := startCommand[startedDashboard](c.shell, "dashboard")
	page := browsertest.OpenPage(t, dashboard.URL)
	waitUntilHealthy := func() {
		page.WaitForText("#run-state", "running")
		page.WaitForText("#replicas", "3 of 3 healthy")
	}
	waitUntilOverdue := func() {
		page.WaitForText("#warnings", "overdue")
		require.NotRegexp(t, "running|3 of 3 healthy", page.ListTexts("#run-state, #replicas, title"))
	}
	signalCoordinators := func(signal syscall.Signal) {
		for _, node := range c.cluster.Coordinators {
			require.NoError(t, node.SendSignal(signal))
		}
	}

	// A stopped process accepts connections and never answers, as a hung tunnel does.
	waitUntilHealthy()
	require.NoError(t, command.Process.Signal(syscall.SIGSTOP))
	waitUntilOverdue()
	require.NoError(t, command.Process.Signal(syscall.SIGCONT))

	waitUntilHealthy()
	signalCoordinators(syscall.SIGSTOP)
	waitUntilOverdue()
	require.NoError(t, chromedp.Do(page.Context, chromedp.Reload()))
	page.WaitForText("#warnings", "start or restart those that are down or hung")
	page.WaitForText("#replicas", "0 of 3 healthy")
	page.SaveScreenshot("reloaded-without-coordinators")
	signalCoordinators(syscall.SIGCONT)
	waitUntilHealthy()
}

func TestPageAttributesRefusalsToTheMemberAndTheRun(t *testing.T) {
	t.Parallel()
	const refusalCount = 59
	c, firms := startTraining(t, 0)
	httpClient, url := c.newMemberClient(firms[1]), "https://"+c.findLeader().Address+protocol.RouteSubmitUpdate.FormatPath(c.getRun().ID)
	for range refusalCount {
		response, err := httpClient.Post(url, "application/octet-stream", strings.NewReader("truncated"))
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusBadRequest, response.StatusCode)
	}
	c.waitUntil(func(t *assert.CollectT) {
		require.Regexp(t, `first .* 1 of 1 +0 .*\n.*second .* 1 of 1 +59 .*most often for malformed`, c.runCommand("member", "list"))
	})
	page := openMemberDetail(t, c.startDashboard(), 2)
	page.WaitForText("dialog", "59 × malformed")
	page.WaitForText("dialog", "Content-Length is 9")

	c.runCommand("run", "stop")
	page.WaitForText("#run-state", "finished")
	page.WaitForText("#summary", "2 updates")

	c.createRun("initial")
	page.WaitForText("#refusals", "Nothing has been refused")
	page.WaitForText("dialog", "Refused updatesNone.")
	require.EqualValues(t, refusalCount, c.getReport().Refusals[protocol.CodeMalformed], "the cluster's total stays")
}

func TestStatusWarnsAboutAnAggregatorsCertificateUntilItIsRenewed(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 1)
	content, err := os.ReadFile(c.getPath("cluster", "cluster.toml"))
	require.NoError(t, err)
	content = regexp.MustCompile(`(?m)^certificate_days .*$`).ReplaceAll(content, nil)
	for _, dayCount := range []int{1, 365} {
		c.writeFile("cluster/cluster.toml", fmt.Sprintf("certificate_days = %d\n%s", dayCount, content))
		c.runCommand("cluster", "renew")
		c.waitUntil(func(t *assert.CollectT) {
			require.Equal(t, dayCount == 1, strings.Contains(c.runCommand("status"), "the certificate of aggregator "+c.cluster.Aggregators[0].Address))
		})
	}
}
