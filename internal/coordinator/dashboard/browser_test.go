package dashboard

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
)

const browserTimeout = time.Minute

var screenshotDirectory = flag.String("screenshots", "", "write screenshots of the page to this directory")

// page is a Chromium tab. An exception or a violation of the content security policy fails the test.
type page struct {
	t   *testing.T
	ctx context.Context
}

func openPage(t *testing.T, url string) page {
	t.Helper()
	path, err := exec.LookPath("chromium")
	if err != nil && os.Getenv("CI") == "" {
		t.Skip("chromium is not installed")
	}
	require.NoError(t, err)
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.WSURLReadTimeout(browserTimeout),
		chromedp.DisableGPU, chromedp.Flag("disable-component-update", true), chromedp.Flag("disable-quic", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))
	if os.Geteuid() == 0 {
		options = append(options, chromedp.NoSandbox) // Chromium refuses to start as root with its sandbox.
	}
	ctx, closeBrowser := chromedp.NewExecAllocator(t.Context(), options...)
	ctx, closeTab := chromedp.NewContext(ctx)
	messages := chromedp.Console(ctx)
	var group sync.WaitGroup
	group.Go(func() {
		for message, err := range messages {
			if err == nil && message.Source != "network" {
				t.Errorf("browser console: %s", message)
			}
		}
	})
	t.Cleanup(func() { closeTab(); closeBrowser(); group.Wait() })
	require.NoError(t, chromedp.Do(ctx, chromedp.EmulateViewport(1440, 1000), chromedp.Navigate(url)))
	return page{t: t, ctx: ctx}
}

// listTexts returns the text of each element that matches selector.
func (p page) listTexts(selector string) []string {
	texts, err := chromedp.Run(p.ctx, chromedp.Evaluate[[]string](fmt.Sprintf("[...document.querySelectorAll(%q)].map(e => e.textContent)", selector)))
	assert.NoError(p.t, err)
	return texts
}

func (p page) waitForText(selector, expected string) {
	p.t.Helper()
	require.EventuallyWithT(p.t, func(t *assert.CollectT) {
		require.Contains(t, fmt.Sprint(p.listTexts(selector)), expected)
	}, browserTimeout, 50*time.Millisecond)
}

func (p page) saveScreenshot(name string) {
	if *screenshotDirectory == "" {
		return
	}
	content, err := chromedp.Run(p.ctx, chromedp.FullScreenshot(100))
	require.NoError(p.t, err)
	require.NoError(p.t, os.WriteFile(filepath.Join(*screenshotDirectory, name+".png"), content, 0o600))
}

func TestPageShowsARunOf400Members(t *testing.T) {
	status := generateStatus()
	p := openPage(t, startProxy(t, startCoordinator(t, status)))
	p.waitForText("h1", "contracts-2027")
	p.saveScreenshot("status-page")

	require.Len(t, p.listTexts("#loss circle"), 38)
	p.waitForText("#loss text.best", "best: version 36")
	p.waitForText("#summary", "303× smaller than float32")
	p.waitForText("#round", fmt.Sprintf("%d of 239 saved", status.Runs[0].Round.SavedCount))
	p.waitForText("#round", "8 min 32 s left")
	require.Len(t, p.listTexts(".cells .accent"), status.Runs[0].Round.SavedCount)
	require.Equal(t, []string{"follower", "leader", "follower"}, p.listTexts("#replicas .badge"))
	require.Len(t, p.listTexts("#shards .meter"), 4)
	require.Equal(t, "norm bound14", p.listTexts("#refusals .meter")[0])
	require.Empty(t, p.listTexts(".alert"))

	const names = "#members td:first-child"
	require.Len(t, p.listTexts(names), 400)
	require.Equal(t, []string{"Firm 041", "Firm 214"}, p.listTexts(names)[:2], "the least included members come first")
	require.Equal(t, []string{"40 min ago", "40 min ago"}, p.listTexts("#members .highlight"))
	nameHeader := chromedp.CSS("#members th:first-child button")
	require.NoError(t, chromedp.Do(p.ctx, chromedp.Click(nameHeader), chromedp.Click(nameHeader)))
	require.Equal(t, "Firm 400", p.listTexts(names)[0])
	require.NoError(t, chromedp.Do(p.ctx, chromedp.SendKeys(chromedp.CSS("#member-filter"), "suspended")))
	require.Equal(t, []string{"Firm 078"}, p.listTexts(names))

	require.NoError(t, chromedp.Do(p.ctx, chromedp.EmulateViewport(400, 800)))
	overflow, err := chromedp.Run(p.ctx, chromedp.Evaluate[int]("document.documentElement.scrollWidth - innerWidth"))
	require.NoError(t, err)
	require.LessOrEqual(t, overflow, 0, "the page fits a phone")
	p.saveScreenshot("narrow")
}

func TestNamesStayText(t *testing.T) {
	const markup = `"><img class="injected" src=x onerror="console.error('injected')"><b class="injected">&amp;`
	status := generateStatus()
	status.Members[0].Name, status.Members[0].StateReason, status.Runs[0].Name = markup, markup, markup
	status.Aggregators[0] = protocol.AggregatorStatus{Address: markup, Problem: markup}
	status.Replicas[0].Address, status.Replicas[0].Error = markup, markup
	p := openPage(t, startProxy(t, startCoordinator(t, status)))
	for _, selector := range []string{"h1", "#members td:first-child", "#members td:last-child", "#shards", "#replicas", "#warnings"} {
		p.waitForText(selector, markup)
	}
	require.Empty(t, p.listTexts(".injected"))
}

func TestPageFollowsTheClusterThroughAnOutage(t *testing.T) {
	status := generateStatus()
	coordinator := startCoordinator(t, protocol.Status{Runs: []protocol.RunStatus{}, Members: []protocol.MemberStatus{}, Replicas: status.Replicas})
	p := openPage(t, startProxy(t, coordinator))
	p.waitForText("#round", "sparsemerge run create")
	p.saveScreenshot("empty")

	status.Runs[0].Losses = status.Runs[0].Losses[:1]
	coordinator.setStatus(status, true)
	p.waitForText("#loss circle", "Version 0")

	coordinator.setStatus(protocol.Status{Replicas: []protocol.ReplicaStatus{
		{ID: 1, Address: "c1:7400", Error: "connection refused"}, {ID: 2, Address: "c2:7400", Recovering: true, AwaitedPeers: []uint64{1}}, status.Replicas[2],
	}}, false)
	p.waitForText(".alert.critical", "no majority of the 3 coordinators")
	p.waitForText(".alert code", "sparsemerge cluster override-recovery 2")
	p.waitForText(".outdated #summary", "37 of 60 rounds")
	p.saveScreenshot("no-quorum")

	coordinator.Close()
	p.waitForText("#connection", "Disconnected")
}
