package member

import (
	"context"
	"fmt"
	"io"
	"strconv"
	"time"

	"sparsemerge/internal/client/schedule"
	"sparsemerge/internal/format/protocol"
)

// journal/catch-up.md has the reasons for these values.
const (
	// maximumReadyLag is the number of versions that a member may be behind while rounds wait for it.
	maximumReadyLag = 3
	// plannedDeltaShare is the most of a planned round that one delta takes on a supported link. An early quorum raises that share.
	plannedDeltaShare = 0.8
	// maximumDeltaShare is the share of a round that one delta may take on the link. From 1 on, a catch-up cannot end.
	maximumDeltaShare = 0.9
	// One measurement of the link covers this many publications and this much time, so that network buffers hardly matter.
	measuredDeltaCount     = 4
	minimumMeasurementTime = 5 * time.Second
	// A slow link is measured again after initialPauseDeltaCount delta times, and then after pauses that grow by pauseGrowth.
	initialPauseDeltaCount = 16
	pauseGrowth            = 4
	// A pause ends sooner if probedDeltaShare of a delta, which is requested once in roundsPerLinkProbe, arrives in time.
	roundsPerLinkProbe = 4
	probedDeltaShare   = 0.25
	// maximumLocalShare is the share of a measurement that may be spent on the member's own machine if the link is to be blamed.
	maximumLocalShare = 0.5
	// linkMargin is the share of a measured speed that the member asks the operator to rely on.
	linkMargin      = 0.9
	bytesPerMegabit = 125_000
)

// slowLinkError reports a link that does not gain on the run.
type slowLinkError struct {
	deltaSeconds, requiredMbit float64
}

func (e *slowLinkError) Error() string {
	return fmt.Sprintf("this link is too slow to reach the newest version: a delta takes %.3g s, which is over %.0f%% of a round; "+
		"downloads pause until the rounds are longer: ask the operator to lower slowest_link_mbit to %g", e.deltaSeconds, 100*maximumDeltaShare, e.requiredMbit)
}

// computeRequiredMbit returns, to two digits, the slowest_link_mbit that admits a link of the given speed.
func computeRequiredMbit(bytesPerSecond float64) float64 {
	rounded, _ := strconv.ParseFloat(fmt.Sprintf("%.2g", linkMargin*bytesPerSecond/bytesPerMegabit), 64) // The text is a number.
	return rounded
}

// linkState is what downloadView has measured since the member last held the newest version.
type linkState struct {
	// samples are those of the current measurement. At least one publication separates each two.
	samples []linkSample
	wasSlow bool
	pause   time.Duration
}

type linkSample struct {
	time                     time.Time
	localTime                time.Duration
	newestVersion            uint32
	receivedBytes, deltaSize int64
}

// hasCaughtUp is false from a lag above maximumReadyLag until the member can get a task again.
func (a *agent) hasCaughtUp(run *runState, view *timedView) bool {
	if held := run.Version; held == nil || view.Version > held.Number+maximumReadyLag {
		a.isFarBehind.Store(true)
	} else if view.Version <= held.Number+schedule.MaximumVersionLag {
		a.isFarBehind.Store(false)
	}
	return !a.isFarBehind.Load()
}

// checkLink is called with each manifest that a download needs. If the download gains less on the run than the plan
// promises, it makes rounds wait for the member, which gives them their planned length. It fails only if two successive
// measurements show too small a gain, so one outage does not end a download.
func (a *agent) checkLink(manifest protocol.Manifest) error {
	link, last := &a.link, linkSample{time.Now(), a.localTime.getTotal(), a.view.Load().Version, a.bytesReceived.Load(), manifest.Delta.Size}
	if len(link.samples) > 0 && last.newestVersion == link.samples[len(link.samples)-1].newestVersion {
		return nil
	}
	link.samples = append(link.samples, last)
	first, later := link.samples[0], link.samples[1:]
	duration := last.time.Sub(first.time)
	if len(later) < measuredDeltaCount || duration < minimumMeasurementTime {
		return nil
	}
	bytesPerSecond, deltaSeconds := float64(last.receivedBytes-first.receivedBytes)/duration.Seconds(), 0.0
	for _, sample := range later {
		deltaSeconds += float64(sample.deltaSize) / bytesPerSecond / float64(len(later))
	}
	deltaShare := deltaSeconds * float64(last.newestVersion-first.newestVersion) / duration.Seconds()
	isSlow := deltaShare > maximumDeltaShare
	if localShare := (last.localTime - first.localTime).Seconds() / duration.Seconds(); isSlow && link.wasSlow && localShare > maximumLocalShare {
		a.reportError(fmt.Errorf("this machine is too slow to reach the newest version: applying and storing the downloads takes %.0f%% of the time; "+
			"use a faster processor or disk, or ask the operator to raise training_seconds", 100*localShare))
	} else if isSlow && link.wasSlow {
		return &slowLinkError{deltaSeconds: deltaSeconds, requiredMbit: computeRequiredMbit(bytesPerSecond)}
	}
	if link.samples, link.wasSlow = []linkSample{last}, isSlow; deltaShare > plannedDeltaShare {
		a.needsLongerRounds.Store(true)
		a.readinessChanges.NotifySubscribers()
	}
	return nil
}

// pauseDownloads reports a slow link, and returns once a round is long enough for it, the link has recovered, the run stands
// still, or the pause ends.
func (a *agent) pauseDownloads(ctx context.Context, cause *slowLinkError) {
	a.cluster.SetRequiredLink(cause.requiredMbit)
	a.needsLongerRounds.Store(false)
	a.link = linkState{pause: max(pauseGrowth*a.link.pause, protocol.ConvertSeconds(initialPauseDeltaCount*cause.deltaSeconds))}
	ctx, cancel := context.WithTimeout(ctx, a.link.pause)
	defer cancel()
	probeTime, probeVersion := time.Now(), a.view.Load().Version
	for isRoundShort := true; isRoundShort; {
		a.reportError(cause) // A failure in the last round may have replaced it.
		version := a.view.Load().Version
		if roundCount := version - probeVersion; roundCount >= roundsPerLinkProbe {
			roundSeconds := time.Since(probeTime).Seconds() / float64(roundCount)
			if probeTime, probeVersion = time.Now(), version; a.hasLinkRecovered(ctx, roundSeconds) {
				break
			}
		}
		roundContext, cancelRound := context.WithTimeout(ctx, protocol.ConvertSeconds(cause.deltaSeconds/maximumDeltaShare))
		isRoundShort = a.waitUntil(roundContext, func() bool { return a.view.Load().Version != version })
		cancelRound()
		if round := a.view.Load().Round; round != nil && cause.deltaSeconds <= maximumDeltaShare*round.RoundSeconds {
			break
		}
	}
	if ctx.Err() == nil { // A report stands while the link is only measured again.
		a.cluster.SetRequiredLink(0)
		// An early quorum would otherwise shorten the rounds until the next measurement, which would also find the link slow.
		a.needsLongerRounds.Store(true)
		a.readinessChanges.NotifySubscribers()
	}
}

// hasLinkRecovered reports whether a part of the newest delta arrives at the speed that rounds of roundSeconds, or of their
// planned length, need.
func (a *agent) hasLinkRecovered(ctx context.Context, roundSeconds float64) bool {
	view := a.view.Load()
	if view.Round != nil {
		roundSeconds = max(roundSeconds, view.Round.RoundSeconds)
	}
	ctx, cancel := context.WithTimeout(ctx, protocol.ConvertSeconds(roundSeconds))
	defer cancel()
	manifest, _, err := a.cluster.GetManifest(ctx, view.Run, view.Version)
	if err != nil || !manifest.HasDelta() {
		return err == nil
	}
	ctx, cancel = context.WithTimeout(ctx, protocol.ConvertSeconds(probedDeltaShare*maximumDeltaShare*roundSeconds))
	defer cancel()
	reader, err := a.cluster.OpenDelta(ctx, manifest)
	if err != nil {
		return false
	}
	defer func() { _ = reader.Close() }()
	_, err = io.CopyN(io.Discard, reader, int64(probedDeltaShare*float64(manifest.Delta.Size)))
	return err == nil
}

// recordDownload follows the download of one version, whose transfer of byteCount bytes took duration. It reports a link
// that follows the run, but leaves too little of a round for the upload.
func (a *agent) recordDownload(byteCount int64, duration time.Duration) {
	view, requiredMbit := a.view.Load(), 0.0
	if round, expiredCount := view.Round, view.Member.ExpiredReservations; round != nil && expiredCount >= protocol.LateMemberThreshold && !a.needsLongerRounds.Load() {
		remedy := "use a faster machine, or ask the operator to raise training_seconds"
		if transferSeconds := (duration + a.planner.GetLeadTime(view.View)).Seconds(); transferSeconds > round.RoundSeconds {
			requiredMbit = computeRequiredMbit(min(float64(byteCount)/duration.Seconds(), (float64(byteCount)+float64(round.Plan.ByteLimit))/transferSeconds))
			remedy = fmt.Sprintf("use a faster link, or ask the operator to lower slowest_link_mbit to %g", requiredMbit)
		}
		a.logger.Warn("this member's updates arrive too late to be saved; "+remedy, "expired_reservations", expiredCount)
	}
	a.cluster.SetRequiredLink(requiredMbit)
}
