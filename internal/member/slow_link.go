package member

import (
	"context"
	"time"

	"sparsemerge/internal/client/model"
)

const (
	// A slow link is measured again after initialPauseDeltaCount delta times, and then after pauses that grow by pauseGrowth.
	initialPauseDeltaCount = 16
	pauseGrowth            = 4
)

// linkState is what downloadView has measured since the member last held the newest version.
type linkState struct {
	deltaMonitor model.LinkMonitor
	pause        time.Duration
}

// checkLag fails once downloads of deltas stop gaining on the run. The last one began at startView and applied deltaCount.
func (a *agent) checkLag(startView *timedView, heldVersion, deltaCount uint32) error {
	view := a.view.Load()
	if view == nil || view.Run != startView.Run || view.Version <= heldVersion {
		a.link = linkState{}
		return nil
	}
	publishedCount := view.Version - startView.Version
	return a.link.deltaMonitor.RecordInterval(publishedCount, float64(publishedCount)/float64(max(1, deltaCount)), model.ConclusiveIntervalCount)
}

// pauseDownloads reports a slow link, and returns once a round is long enough for it, the run stands still, or the pause ends.
func (a *agent) pauseDownloads(ctx context.Context, cause *model.SlowLinkError) {
	a.reportError(cause)
	a.beginCatchUp()
	a.link.pause = max(pauseGrowth*a.link.pause, initialPauseDeltaCount*cause.DeltaTime)
	ctx, cancel := context.WithTimeout(ctx, a.link.pause)
	defer cancel()
	for isRoundShort := true; isRoundShort; {
		version := a.view.Load().Version
		roundContext, cancelRound := context.WithTimeout(ctx, cause.DeltaTime*3/2)
		isRoundShort = a.waitUntil(roundContext, func() bool { return a.view.Load().Version != version })
		cancelRound()
	}
}

// beginCatchUp makes rounds wait for the member until downloadView returns.
func (a *agent) beginCatchUp() {
	a.link.deltaMonitor = model.LinkMonitor{}
	a.isCatchingUp.Store(true)
	a.readinessChanges.NotifySubscribers()
}
