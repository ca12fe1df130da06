package loadgen

import (
	"cmp"
	"log/slog"
	"slices"
	"sync"
	"time"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/protocol"
)

// Names of the counters in Report.Counts.
const (
	countSaved           = "saved_receipts"
	countStale           = "stale_receipts"
	countRefusals        = "refusals"
	countRetries         = "retried_requests"
	countResends         = "resent_old_updates"
	countFailedDownloads = "failed_downloads"
	countEmptyRounds     = "empty_rounds"
	countResidualChecks  = "residual_checks"
	countDeclaredLosses  = "declared_residual_losses"
	countWeightLimits    = "weight_limited_honest_members"
	countProbes          = "replica_probes"
	countMergedUpdates   = "merged_updates"
)

// Names of the samples in Report.Stages.
const (
	stageSend            = "send"            // first to last byte of an upload
	stageAcknowledgement = "acknowledgement" // last byte to reply
	stageSavedReply      = "saved_reply"     // the same, for saved updates only
	stageQuorum          = "quorum"          // the quorum-th member finishes training, to close
	stageMerge           = "merge"           // as the leader reports it
	stagePublication     = "publication"     // close to first sight of the version
	stageFirstByte       = "first_byte"      // close to a member receiving the first byte of the preview
	stageDownload        = "download"        // manifest and delta, with digest verification
	stageApply           = "download_apply"  // the same with decoding and verification of the weights
	stageTurnaround      = "turnaround"      // the quorum-th member finishes training, to a member holding the version
	stageRound           = "round"           // publication to publication
)

const (
	// timelineRetention is how many rounds a timeline outlives its version, for members that download it late.
	timelineRetention = 32
)

// timeline holds the times at which any client first observed the events of one round.
type timeline struct {
	trainedCount, savedCount, quorumCount int
	// peakUploadCount is the largest number of uploads in flight.
	peakUploadCount               int
	savedBytes                    int64
	opened, quorumTrained, closed time.Time
	// target is the time from the opening until every upload should be complete.
	target time.Duration
	// phaseEnds count from previousPublication.
	previousPublication time.Time
	phaseEnds           map[string][]phaseEnd
}

// recorder collects the measurements of a workload. All times are from the workload's clock.
type recorder struct {
	mutex     sync.Mutex
	counts    map[string]int
	samples   map[string][]float32
	timelines map[uint32]*timeline

	version, closedRound uint32
	publicationTime      time.Time
	// pendingUploads holds the start time of each upload without a reply.
	pendingUploads map[*upload]time.Time
	// progressTime is the last reply or publication, or the start of pending work if that is later.
	progressTime time.Time
	// TakeLongestPause resets longestPause, but not overallLongestPause.
	longestPause, overallLongestPause time.Duration

	roundCount, maximumUploadSize            int
	deltaSizes                               []float32
	savedCounts, missedCounts, missedStreaks map[uint32]int
	longestMissedStreak                      int
	statusVersion                            uint32
	imbalance                                float64

	// uploadedBytes and savedBytes leave round 1 out.
	uploadedBytes, savedBytes int64
	// rounds begins with round 2, because round 1 includes the start.
	rounds []Round

	trainingTimes map[uint32]time.Duration
	// Members ran on their own from the opening of round 1, startTime, until endTime.
	startTime, endTime time.Time
	longestTarget      time.Duration
	// maximumRoundRatio is the largest ratio of the time for which a round was open to its target.
	maximumRoundRatio float64
}

func newRecorder() *recorder {
	return &recorder{
		counts: map[string]int{}, samples: map[string][]float32{}, timelines: map[uint32]*timeline{},
		savedCounts: map[uint32]int{}, missedStreaks: map[uint32]int{}, pendingUploads: map[*upload]time.Time{}, publicationTime: time.Now(),
		missedCounts: map[uint32]int{}, trainingTimes: map[uint32]time.Duration{},
	}
}

func (r *recorder) addCount(name string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.counts[name]++
}

// The methods from here to recordView require r.mutex.

func (r *recorder) addSample(stage string, duration time.Duration) {
	r.samples[stage] = append(r.samples[stage], float32(duration.Seconds()))
}

func (r *recorder) getTimeline(round uint32) *timeline {
	if r.timelines[round] == nil {
		r.timelines[round] = &timeline{phaseEnds: map[string][]phaseEnd{}}
	}
	return r.timelines[round]
}

// getPause returns how long the cluster has had an unanswered upload or an unpublished closed round without progress.
func (r *recorder) getPause() time.Duration {
	if len(r.pendingUploads) == 0 && r.closedRound <= r.version {
		return 0
	}
	return time.Since(r.progressTime)
}

// restartPause ends the current pause. Call it before the pending work changes.
func (r *recorder) restartPause() {
	r.longestPause, r.progressTime = max(r.longestPause, r.getPause()), time.Now()
	r.overallLongestPause = max(r.overallLongestPause, r.longestPause)
}

func (r *recorder) recordClose(round uint32) {
	if round <= r.closedRound {
		return
	}
	if r.getPause() == 0 {
		r.restartPause()
	}
	events := r.getTimeline(round)
	r.closedRound, events.closed = round, time.Now()
	r.addPhaseEnd(round, phaseClose, events.closed, 0)
	if events.target > 0 {
		r.maximumRoundRatio = max(r.maximumRoundRatio, events.closed.Sub(events.opened).Seconds()/events.target.Seconds())
	}
	if !events.quorumTrained.IsZero() {
		r.addSample(stageQuorum, events.closed.Sub(events.quorumTrained))
	}
}

func (r *recorder) recordView(view client.View) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if view.Version > r.version {
		r.recordClose(view.Version)
		r.restartPause()
		r.addSample(stagePublication, time.Since(r.getTimeline(view.Version).closed))
		for version := max(r.version, 1) + 1; r.version > 0 && version <= view.Version; version++ {
			duration := time.Since(r.publicationTime) / time.Duration(view.Version-r.version)
			r.rounds = append(r.rounds, Round{Version: version, Seconds: roundFigure(duration.Seconds()), SavedBytes: r.getTimeline(version).savedBytes})
			r.addSample(stageRound, duration)
		}
		r.version, r.publicationTime = view.Version, time.Now()
		r.addPhaseEnd(r.version, phasePublication, r.publicationTime, 0)
		r.getTimeline(r.version + 1).previousPublication = r.publicationTime
	}
	if view.Round != nil {
		events := r.getTimeline(view.Round.Round)
		if events.quorumCount = view.Round.QuorumCount; view.RoundOpen && events.opened.IsZero() {
			elapsed := protocol.ConvertSeconds(view.Round.DeadlineSeconds - view.RemainingSeconds)
			if events.opened = time.Now().Add(-elapsed); view.TargetSeconds > 0 {
				events.target = elapsed + protocol.ConvertSeconds(view.TargetSeconds)
			}
			r.startTime, r.longestTarget = cmp.Or(r.startTime, events.opened), max(r.longestTarget, events.target)
		}
		if !view.RoundOpen {
			r.recordClose(view.Round.Round)
		}
	}
}

func (r *recorder) recordQuorumTrained(round uint32, now time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.getTimeline(round).quorumTrained = now
}

// recordTrained counts one of this generator's members, who supply an equal share of the quorum.
func (r *recorder) recordTrained(descriptor *protocol.Descriptor, generatorCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	events := r.getTimeline(descriptor.Round)
	if events.trainedCount++; events.trainedCount*max(1, generatorCount) >= descriptor.QuorumCount && events.quorumTrained.IsZero() {
		events.quorumTrained = time.Now()
	}
}

func (r *recorder) recordTrainingTime(member uint32, startTime time.Time, duration time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.endTime.IsZero() {
		duration = max(0, min(duration, r.endTime.Sub(startTime)))
	}
	r.trainingTimes[member] += duration
}

func (r *recorder) recordEnd() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.endTime = time.Now()
}

func (r *recorder) getLongestTarget() time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.longestTarget
}

func (r *recorder) beginUpload(update *upload) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.getPause() == 0 {
		r.restartPause()
	}
	r.pendingUploads[update] = time.Now()
	events := r.getTimeline(update.round)
	events.peakUploadCount = max(events.peakUploadCount, len(r.pendingUploads))
}

func (r *recorder) abandonUpload(update *upload) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.restartPause()
	delete(r.pendingUploads, update)
}

func (r *recorder) hasUploadBefore(cutoff time.Time) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, startTime := range r.pendingUploads {
		if startTime.Before(cutoff) {
			return true
		}
	}
	return false
}

// endUpload records a reply. sentTime is nil if the reply came before the last byte was sent.
func (r *recorder) endUpload(update *upload, outcome protocol.Outcome, sentTime *time.Time, sentBytes int64, linkMbit float64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.restartPause()
	startTime := r.pendingUploads[update]
	delete(r.pendingUploads, update)
	r.maximumUploadSize = max(r.maximumUploadSize, len(update.content))
	if update.round > 1 { // Round 1 has no schedule yet.
		r.uploadedBytes += sentBytes
	}
	if sentTime != nil {
		r.addSample(stageSend, sentTime.Sub(startTime))
		r.addSample(stageAcknowledgement, time.Since(*sentTime))
		r.addPhaseEnd(update.round, phaseUploadStart, startTime, linkMbit)
		r.addPhaseEnd(update.round, phaseUploadEnd, *sentTime, linkMbit)
		if outcome == protocol.OutcomeSaved {
			r.addPhaseEnd(update.round, phaseReceipt, time.Now(), linkMbit)
			r.addSample(stageSavedReply, time.Since(*sentTime))
		}
	}
	switch events := r.getTimeline(update.round); outcome {
	case protocol.OutcomeSaved:
		r.counts[countSaved]++
		if update.round > 1 {
			r.addSavedBytes(update)
		}
		if events.savedCount++; events.savedCount == events.quorumCount {
			r.recordClose(update.round)
		}
	case protocol.OutcomeStale:
		r.counts[countStale]++
		r.recordClose(update.round)
	}
}

// addSavedBytes requires r.mutex. A receipt can arrive after the version.
func (r *recorder) addSavedBytes(update *upload) {
	size := int64(len(update.content))
	r.savedBytes += size
	if index, found := r.findRound(update.round); found {
		r.rounds[index].SavedBytes += size
	} else {
		r.getTimeline(update.round).savedBytes += size
	}
}

func (r *recorder) findRound(version uint32) (index int, found bool) {
	return slices.BinarySearchFunc(r.rounds, version, func(round Round, version uint32) int { return cmp.Compare(round.Version, version) })
}

func (r *recorder) recordFirstByte(version uint32) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if events := r.timelines[version]; events != nil && !events.closed.IsZero() {
		r.addSample(stageFirstByte, time.Since(events.closed))
	}
}

func (r *recorder) recordDownload(version uint32, startTime time.Time, isApplied bool, linkMbit float64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.addPhaseEnd(version+1, phaseView, startTime, linkMbit)
	r.addPhaseEnd(version+1, phaseDownload, time.Now(), linkMbit)
	if duration := time.Since(startTime); isApplied {
		r.addSample(stageApply, duration)
	} else {
		r.addSample(stageDownload, duration)
	}
	if events := r.timelines[version]; events != nil && !events.quorumTrained.IsZero() {
		r.addSample(stageTurnaround, time.Since(events.quorumTrained))
	}
}

func (r *recorder) recordManifest(manifest protocol.Manifest, members []*member) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.timelines, manifest.Version-timelineRetention)
	if len(manifest.Updates) == 0 {
		r.counts[countEmptyRounds]++
		return
	}
	r.roundCount++
	r.counts[countMergedUpdates] += len(manifest.Updates)
	r.deltaSizes = append(r.deltaSizes, float32(cmp.Or(manifest.Preview.Difference, manifest.Delta).Size))
	for _, m := range members {
		if _, found := manifest.FindUpdate(m.id); found {
			r.savedCounts[m.id]++
			r.missedStreaks[m.id] = 0
		} else if !m.isDelaying && !m.isAbsent.Load() && !m.isOffline(manifest.Version-1) {
			r.missedCounts[m.id]++
			r.missedStreaks[m.id]++
			if r.missedStreaks[m.id] > r.longestMissedStreak {
				r.longestMissedStreak++
				slog.Debug("longest missed streak rose", "member", m.id, "version", manifest.Version, "round_count", r.longestMissedStreak)
			}
		}
	}
	// Every version up to 10, and then every 100th.
	if manifest.Version <= 10 || manifest.Version%100 == 0 {
		slog.Info("version checked", "version", manifest.Version, "updates", len(manifest.Updates), "delta_bytes", manifest.Delta.Size)
	}
}

func (r *recorder) recordStatus(status protocol.Status) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	run := status.Runs[len(status.Runs)-1]
	if run.LastPublication == nil || run.Version == r.statusVersion {
		return
	}
	r.statusVersion = run.Version
	r.addSample(stageMerge, protocol.ConvertSeconds(run.LastPublication.MergeSeconds))
	var largest, total int64
	for _, count := range run.LastPublication.EntryCounts {
		largest, total = max(largest, count), total+count
	}
	if total > 0 {
		r.imbalance = max(r.imbalance, float64(largest)*float64(max(1, len(status.Aggregators)))/float64(total))
	}
}

func (r *recorder) getStall() (pause, sincePublication time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.getPause(), time.Since(r.publicationTime)
}
