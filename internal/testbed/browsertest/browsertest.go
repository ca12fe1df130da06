// Package browsertest drives a page in headless Chromium, for tests.
package browsertest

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

	"sparsemerge/internal/operator/localcluster/clustertest"
)

const (
	browserTimeout = time.Minute
	pollInterval   = 50 * time.Millisecond
)

var screenshotDirectory = flag.String("screenshots", "", "write screenshots of the page to this directory")

// Page is a Chromium tab. An exception or a violation of the content security policy fails the test.
type Page struct {
	// Context selects the tab in calls of chromedp.
	Context context.Context
	t       *testing.T
}

// OpenPage loads url, which must be on 127.0.0.1, in a desktop viewport.
func OpenPage(t *testing.T, url string) Page {
	t.Helper()
	path, err := exec.LookPath("chromium")
	clustertest.SkipIfUnavailable(t, "chromium", err)
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.WSURLReadTimeout(browserTimeout),
		chromedp.DisableGPU, chromedp.Flag("disable-component-update", true), chromedp.Flag("disable-quic", true),
		// Under load, Chromium can cancel an animated scroll that starts just after a focus change, before it has moved.
		chromedp.Flag("disable-smooth-scrolling", true),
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
	return Page{Context: ctx, t: t}
}

// EvaluateScript returns the value of a JavaScript expression.
func EvaluateScript[T any](p Page, expression string) T {
	value, err := chromedp.Run(p.Context, chromedp.Evaluate[T](expression))
	assert.NoError(p.t, err)
	return value
}

// ListTexts returns the text of each element that matches selector.
func (p Page) ListTexts(selector string) []string {
	return EvaluateScript[[]string](p, fmt.Sprintf("[...document.querySelectorAll(%q)].map(element => element.textContent)", selector))
}

// WaitForText waits until an element that matches selector contains expected.
func (p Page) WaitForText(selector, expected string) {
	p.t.Helper()
	require.EventuallyWithT(p.t, func(t *assert.CollectT) {
		require.Contains(t, fmt.Sprint(p.ListTexts(selector)), expected)
	}, browserTimeout, pollInterval)
}

// SaveScreenshot writes name.png if the test has the flag -screenshots.
func (p Page) SaveScreenshot(name string) {
	if *screenshotDirectory == "" {
		return
	}
	content, err := chromedp.Run(p.Context, chromedp.FullScreenshot(100))
	require.NoError(p.t, err)
	require.NoError(p.t, os.WriteFile(filepath.Join(*screenshotDirectory, name+".png"), content, 0o600))
}
