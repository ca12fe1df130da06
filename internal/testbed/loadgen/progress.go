package loadgen

import (
	"context"
	"slices"
	"time"

	"sparsemerge/internal/platform/wait"
)

const (
	progressPollPeriod = time.Millisecond
	// A peak is the moment at which one member in peakDivisor has an upload in flight.
	peakDivisor = 4
	// freePeakTimeout is how long WaitForPeak waits for members that run on their own to coincide.
	freePeakTimeout = 500 * time.Millisecond
)

// Progress is what the members have observed so far.
type Progress struct {
	Version uint32
	// IsRoundClosed is true between the close of round Version+1 and its publication.
	IsRoundClosed bool
	// PendingCount is the number of uploads without a reply, and ReplyCount the number of receipts.
	PendingCount, ReplyCount int
}

// GetProgress returns the current progress.
func (w *Workload) GetProgress() Progress {
	r := w.recorder
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return Progress{r.version, r.closedRound > r.version, len(r.pendingUploads), r.counts[countSaved] + r.counts[countStale]}
}

// GetRoundCount returns the number of checked versions with at least one saved update.
func (w *Workload) GetRoundCount() int {
	w.recorder.mutex.Lock()
	defer w.recorder.mutex.Unlock()
	return w.recorder.roundCount
}

// WaitForProgress reports whether condition held before ctx ended.
func (w *Workload) WaitForProgress(ctx context.Context, condition func(Progress) bool) bool {
	for !condition(w.GetProgress()) {
		if !wait.SleepForDuration(ctx, progressPollPeriod) {
			return false
		}
	}
	return true
}

// WaitForPeak waits until many uploads are in flight.
func (w *Workload) WaitForPeak(ctx context.Context) {
	startTime := time.Now()
	w.WaitForProgress(ctx, func(progress Progress) bool {
		isOverdue := !w.config.isLockstep() && time.Since(startTime) > freePeakTimeout
		return progress.PendingCount*peakDivisor >= len(w.members) || (isOverdue && progress.PendingCount > 0)
	})
}

// WaitForFullPeak waits until three quarters as many uploads are in flight as at the peak of the last round.
func (w *Workload) WaitForFullPeak(ctx context.Context) {
	w.WaitForProgress(ctx, func(progress Progress) bool {
		w.recorder.mutex.Lock()
		defer w.recorder.mutex.Unlock()
		return progress.PendingCount > 0 && 4*progress.PendingCount >= 3*w.recorder.getTimeline(progress.Version).peakUploadCount
	})
}

// WaitForVersion waits until version has been published.
func (w *Workload) WaitForVersion(ctx context.Context, version uint32) {
	w.WaitForProgress(ctx, func(progress Progress) bool { return progress.Version >= version })
}

// ListRounds returns the published rounds from firstVersion on.
func (w *Workload) ListRounds(firstVersion uint32) []Round {
	w.recorder.mutex.Lock()
	defer w.recorder.mutex.Unlock()
	index, _ := w.recorder.findRound(firstVersion)
	return slices.Clone(w.recorder.rounds[index:])
}

// WaitForRound waits until a round that is not closed yet has been published, and every upload that started
// before that has its reply.
func (w *Workload) WaitForRound(ctx context.Context) {
	start := w.GetProgress()
	version := start.Version + 1
	if start.IsRoundClosed {
		version++
	}
	w.WaitForVersion(ctx, version)
	cutoff := time.Now()
	w.WaitForProgress(ctx, func(Progress) bool { return !w.recorder.hasUploadBefore(cutoff) })
}

// TakeLongestPause returns the longest time without a reply or a publication, while work was pending, since the last call.
func (w *Workload) TakeLongestPause() time.Duration {
	r := w.recorder
	r.mutex.Lock()
	defer r.mutex.Unlock()
	longest := max(r.longestPause, r.getPause())
	r.longestPause = 0
	return longest
}
