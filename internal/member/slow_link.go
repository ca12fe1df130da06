package member

import (
	"fmt"
	"strconv"
	"time"

	"sparsemerge/internal/client/schedule"
	"sparsemerge/internal/format/protocol"
)

const (
	// minimumReadyLag is the number of versions that a member may always be behind while rounds wait for it.
	minimumReadyLag = 3
	// minimumMeasurementTime keeps round trips and network buffers from deciding the speed of a link.
	minimumMeasurementTime = 2 * time.Second
	// slowLinkShare of slowest_link_mbit makes a link too slow. With headers and round trips, a link of that speed measures 0.84.
	slowLinkShare = 0.75
	// linkMargin is the share of a measured speed that the member asks the operator to rely on.
	linkMargin      = 0.9
	bytesPerMegabit = 125_000
)

// computeRequiredMbit returns, to two digits, the slowest_link_mbit that admits a link of the given speed.
func computeRequiredMbit(bytesPerSecond float64) float64 {
	rounded, _ := strconv.ParseFloat(fmt.Sprintf("%.2g", linkMargin*bytesPerSecond/bytesPerMegabit), 64) // The text is a number.
	return rounded
}

// hasCaughtUp reports whether the member can take part in the view's round, or soon will.
func (d *downloader) hasCaughtUp(run *runState, view *timedView) bool {
	lagLimit := uint32(minimumReadyLag)
	if view.Round != nil && schedule.IsPipelined(view.Round) && d.store.trainer.getProfile().Mode == ModePipelined {
		if lagLimit = schedule.MaximumSlowLag; run.Residual != nil && d.store.trainer.isTraining() {
			lagLimit = maximumUpdateLag
		}
	}
	return run.Version != nil && view.Version <= run.Version.Number+lagLimit
}

// recordDownload follows the download of a version or preview, whose byteCount bytes took duration. It reports a link that
// leaves the member too far behind, or leaves too little of a round for the upload.
func (d *downloader) recordDownload(byteCount int64, duration time.Duration) {
	view, bytesPerSecond, requiredMbit := d.store.view.Load(), float64(byteCount)/duration.Seconds(), 0.0
	switch round, timeoutCount := view.Round, view.Member.TimeoutCount; {
	case round == nil:
	case !d.hasCaughtUp(&d.store.getState().Run, view):
		if duration < minimumMeasurementTime {
			return
		}
		if bytesPerSecond < slowLinkShare*view.SlowestLinkMbit*bytesPerMegabit {
			requiredMbit = computeRequiredMbit(bytesPerSecond)
			d.retries.reportError(fmt.Errorf("this member is too far behind to train, and its link carries %.2g Mbit/s; ask the operator to lower slowest_link_mbit to %g",
				bytesPerSecond/bytesPerMegabit, requiredMbit))
		}
	case timeoutCount >= protocol.LateMemberThreshold:
		remedy := "use a faster machine, or ask the operator to raise training_seconds"
		if transferSeconds := (duration + d.planner.GetLeadTime(view.View)).Seconds(); transferSeconds > round.RoundSeconds {
			requiredMbit = computeRequiredMbit(min(bytesPerSecond, (float64(byteCount)+float64(round.Plan.ByteLimit))/transferSeconds))
			remedy = fmt.Sprintf("use a faster link, or ask the operator to lower slowest_link_mbit to %g", requiredMbit)
		}
		d.store.logger.Warn("this member's updates arrive too late to be saved; "+remedy, "expired_reservations", timeoutCount)
	}
	d.cluster.SetRequiredLink(requiredMbit)
}
