// Package schedule decides how long a member trains, so that its upload ends at its target time.
// The agent and the load generator share it.
package schedule

import (
	"math"
	"slices"
	"sync"
	"time"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/protocol"
)

// MaximumVersionLag is how many versions a member may be behind the base version of a pipelined round that it takes part in.
const MaximumVersionLag = 1

// MaximumSlowLag replaces it once for each version that a member downloads.
const MaximumSlowLag = 12

const (
	// sampleCount is the window of each median. One failover or paused trainer therefore changes no estimate.
	sampleCount     = 5
	bytesPerMegabit = 125_000
	// minimumTrainingFraction of training_seconds is left to a member that cannot meet the target.
	minimumTrainingFraction = 0.1
	// initialBackoff is the share of its training time that a member gives up after its first timeout.
	initialBackoff = 0.125
	// deltaWaitFraction of a round is how long an upload waits for a late delta. The timeout is a tenth after the target.
	deltaWaitFraction = 0.03
	// leadMargin times its lead time must remain for a member that waits for its delta. The last updates miss the quorum.
	leadMargin = 1.25
	// largestCommitFraction of a round bounds the time that counts as a commit, which can include a wait for other members.
	largestCommitFraction = 0.1
	// smallestMeasuredShare keeps the latency of a nearly empty update from looking like a slow link.
	smallestMeasuredShare = 0.5
	// roundGrowth is how much longer than the last round a lagging member asks the next to be.
	roundGrowth = 1.25
	// An update is made smaller, at most by largestUpdateDivisor, if its bytes take over uploadShare of a round, over
	// shortestUploadLimitSeconds, and over slowestLinkMargin times their time at slowest_link_mbit. The first
	// uploadRoundTripCount round trips of an upload do not depend on its size.
	uploadShare, shortestUploadLimitSeconds, slowestLinkMargin = 0.5, 0.5, 1.25
	largestUpdateDivisor, uploadRoundTripCount                 = 8, 2
)

// Planner holds one member's measurements. Its zero value is ready, and it is safe for concurrent use.
type Planner struct {
	mutex                                                              sync.Mutex
	submissionSeconds, secondsPerByte, roundTripSeconds, commitSeconds window
	// backoffCount is the number of planned views in which the member's TimeoutCount rose above lastTimeoutCount.
	backoffCount, lastTimeoutCount int
	// slowestLinkMbit is that of the last upload's view.
	slowestLinkMbit      float64
	stepSeconds          float32
	allowsSmallerUpdates bool
}

// AllowSmallerUpdates says whether the member's updates follow PlanByteLimit.
func (p *Planner) AllowSmallerUpdates(isAllowed bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.allowsSmallerUpdates = isAllowed
}

// RecordRoundTrip records the duration of a small request.
func (p *Planner) RecordRoundTrip(duration time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.roundTripSeconds.addSample(duration.Seconds())
}

// PlanByteLimit returns the size of an update that the member's link carries within round, so that no round waits for it.
func (p *Planner) PlanByteLimit(round *protocol.Descriptor) int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.computeByteLimit(round)
}

func (p *Planner) computeByteLimit(round *protocol.Descriptor) int {
	limit := round.Plan.ByteLimit
	if !p.allowsSmallerUpdates || len(p.secondsPerByte) == 0 {
		return limit
	}
	plannedSeconds := float64(limit) / bytesPerMegabit / p.slowestLinkMbit
	carriedBytes := max(uploadShare*round.RoundSeconds, shortestUploadLimitSeconds, slowestLinkMargin*plannedSeconds) / p.secondsPerByte.getMedian(0)
	return int(min(float64(limit), max(carriedBytes, float64(protocol.UpdateOverhead+limit/largestUpdateDivisor))))
}

// getLatencySeconds uses the shortest round trip, because a transfer on a slow link delays the others.
func (p *Planner) getLatencySeconds() float64 {
	if len(p.roundTripSeconds) == 0 {
		return 0
	}
	return uploadRoundTripCount * slices.Min(p.roundTripSeconds)
}

// RecordSubmission records the time from the planned end of training until the update was ready to be sent.
func (p *Planner) RecordSubmission(duration time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.submissionSeconds.addSample(max(0, duration.Seconds()))
}

// SetStepSeconds records the time of the trainer's steps, or 0 if that is unknown.
func (p *Planner) SetStepSeconds(seconds float32) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.stepSeconds = seconds
}

// GetStepSeconds returns the value of the last SetStepSeconds.
func (p *Planner) GetStepSeconds() float32 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.stepSeconds
}

// RecordCommit records the time from the end of an upload to its receipt.
func (p *Planner) RecordCommit(duration time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.commitSeconds.addSample(duration.Seconds())
}

// RecordUpload records the transfer time of an update of sentBytes in the round of view. Uploads are planned for the byte
// limit, because the round waits for its largest updates. An update counts as at least smallestMeasuredShare of that limit.
//
// A link may share its speed between both directions. So the time beyond that at slowest_link_mbit does not count as far as
// receivedBytes explain it. Otherwise each upload would start earlier in the download, and then be made smaller.
func (p *Planner) RecordUpload(view client.View, duration time.Duration, sentBytes int, receivedBytes int64) {
	if duration == 0 { // The server has answered without the update.
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.slowestLinkMbit = view.SlowestLinkMbit
	seconds := max(0, duration.Seconds()-p.getLatencySeconds())
	size := max(1, float64(sentBytes), smallestMeasuredShare*float64(p.computeByteLimit(view.Round)))
	if bytesPerSecond := bytesPerMegabit * view.SlowestLinkMbit; receivedBytes > 0 {
		seconds = min(seconds, max(size/bytesPerSecond, seconds-float64(receivedBytes)/bytesPerSecond))
	}
	p.secondsPerByte.addSample(seconds / size)
}

// RecordInterruptedUpload is RecordUpload for an upload that its round's publication ended after duration. A link that is
// too slow for the estimate would otherwise never complete an upload, and so never be measured.
func (p *Planner) RecordInterruptedUpload(view client.View, duration time.Duration) {
	p.RecordUpload(view, max(p.getUploadTime(view), 2*duration), p.PlanByteLimit(view.Round), 0)
}

// getUploadTime assumes slowest_link_mbit until an upload has been measured.
func (p *Planner) getUploadTime(view client.View) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return protocol.ConvertSeconds(p.getLatencySeconds() + float64(p.computeByteLimit(view.Round))*p.secondsPerByte.getMedian(1/(bytesPerMegabit*view.SlowestLinkMbit)))
}

// GetLeadTime returns the expected time from the end of training to the receipt in the round of view.
func (p *Planner) GetLeadTime(view client.View) time.Duration {
	uploadTime := p.getUploadTime(view)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return protocol.ConvertSeconds(p.submissionSeconds.getMedian(0)+min(p.commitSeconds.getMedian(0), largestCommitFraction*view.Round.RoundSeconds)) + uploadTime
}

// GetReportedLeadTime returns the value for Client.SetLeadTime of a member that holds heldVersion. One that falls behind
// asks for longer rounds. It gets them only with a majority, which would otherwise train on ever older versions.
func (p *Planner) GetReportedLeadTime(view client.View, heldVersion uint32) time.Duration {
	if heldVersion+MaximumVersionLag < view.Version {
		return max(p.GetLeadTime(view), protocol.ConvertSeconds(roundGrowth*view.Round.RoundSeconds))
	}
	p.mutex.Lock()
	isMeasured := len(p.secondsPerByte) > 0
	p.mutex.Unlock()
	if !isMeasured {
		return 0
	}
	return p.GetLeadTime(view)
}

// IsUploadFirst reports whether the pipelined round of view is too short for a step and then an upload. The member
// then uploads from its residual while it trains the delta for the next round's update.
func (p *Planner) IsUploadFirst(view client.View) bool {
	trainingSeconds := max(float64(p.GetStepSeconds()), minimumTrainingFraction*view.Round.TrainingSeconds)
	return IsPipelined(view.Round) && view.LastTargetSeconds > 0 && trainingSeconds+leadMargin*p.GetLeadTime(view).Seconds() > view.LastTargetSeconds
}

// PlanUpload returns the time until an update must be taken from the residual even without a delta, or at most 0.
func (p *Planner) PlanUpload(view client.View, viewAge time.Duration) time.Duration {
	seconds := view.TargetSeconds
	if !p.IsUploadFirst(view) {
		seconds = max(seconds, view.LastTargetSeconds) + deltaWaitFraction*view.Round.TrainingSeconds
	}
	return protocol.ConvertSeconds(seconds-p.computeBackoff(view)*view.Round.TrainingSeconds) - viewAge - p.GetLeadTime(view)
}

// PlanNextDelta replaces PlanTraining if the upload is first. The delta is then in the residual when the next round opens.
func (p *Planner) PlanNextDelta(view client.View, viewAge time.Duration) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return max(0, protocol.ConvertSeconds(view.LastTargetSeconds-p.submissionSeconds.getMedian(0))-viewAge)
}

// PlanTraining returns the training time in the open round of view, which arrived viewAge ago.
func (p *Planner) PlanTraining(view client.View, viewAge time.Duration) time.Duration {
	leadTime, budget := p.GetLeadTime(view), protocol.ConvertSeconds(view.Round.TrainingSeconds)
	// A pipelined member that is late for its own target can still reach the round.
	if untilTarget := protocol.ConvertSeconds(view.TargetSeconds) - viewAge; untilTarget > 0 || (view.TargetSeconds > 0 && IsPipelined(view.Round)) {
		budget = max(untilTarget-leadTime, protocol.ConvertSeconds(minimumTrainingFraction*view.Round.TrainingSeconds))
	}
	budget = time.Duration(float64(budget) * (1 - p.computeBackoff(view)))
	untilDeadline := max(protocol.ConvertSeconds(view.RemainingSeconds)-viewAge, time.Millisecond)
	return min(budget, max(untilDeadline*9/10-leadTime, untilDeadline/2))
}

// computeBackoff returns the share of the training time to give up. It doubles with each timeout, so a member whose delays
// the medians do not predict is still saved within a few rounds. The timeouts of an outage count as one.
func (p *Planner) computeBackoff(view client.View) float64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if view.Member.TimeoutCount > p.lastTimeoutCount {
		p.backoffCount++
	}
	p.lastTimeoutCount, p.backoffCount = view.Member.TimeoutCount, min(p.backoffCount, view.Member.TimeoutCount)
	if p.backoffCount == 0 || view.Round.LocalSteps > 0 {
		return 0
	}
	return min(1, math.Ldexp(initialBackoff, p.backoffCount-1))
}

// IsPipelined reports whether members train during the transfers of round. A private round is planned from its task.
func IsPipelined(round *protocol.Descriptor) bool {
	return round.Overlap && round.LocalSteps == 0 && !round.Privacy.IsRequired()
}

// GetOverlapLimit returns how long a member may train on after its submission in a round, until it has the next task.
// The limit bounds the staleness of the next delta when the cluster stalls.
func GetOverlapLimit(round *protocol.Descriptor) time.Duration {
	if !IsPipelined(round) || round.RemainingRounds == 1 {
		return 0
	}
	return protocol.ConvertSeconds(2 * max(round.RoundSeconds, round.TrainingSeconds))
}

// window holds the last sampleCount samples.
type window []float64

func (w *window) addSample(sample float64) {
	*w = append((*w)[max(0, len(*w)-sampleCount+1):], sample)
}

// getMedian returns the lower median, or initial if there is no sample.
func (w *window) getMedian(initial float64) float64 {
	if len(*w) == 0 {
		return initial
	}
	return slices.Sorted(slices.Values(*w))[(len(*w)-1)/2]
}
