package mergepool

import (
	"cmp"
	"slices"
	"time"
)

const (
	// outlierFactor is the multiple of the other sessions' median by which the timeouts grow. A load that slows all sessions,
	// or the leader, thus causes no duplicate work.
	outlierFactor = 2
	// A session counts as overtaken if the merge ends without it, and it has exceeded this share of a timeout.
	overtakenShare = 1.5
	// replacementFactor multiplies the lag timeout for each predecessor. A replacement starts with all updates to do, and
	// replacing it in turn would add to the load that delays it.
	replacementFactor = 4
	// The sessions of one of regionCount regions can be outliers. More are late only in an overload, to which duplicates would add.
	regionCount = 3
	// While no session has finished, one may run for this multiple of the stall timeout after the close.
	completionFactor = 6
)

// timeouts decide when other processes also merge a session's partitions. The session keeps running, and the first result
// wins, so a false alarm costs only duplicate work.
type timeouts struct {
	// silence applies to the time without a frame, and lag to the age of the oldest request that is not done.
	silence, lag time.Duration
	// Even if the other sessions are as late, loss applies to the time without a frame, and stall to that without progress on a request.
	loss, stall time.Duration
	// liveness is the time without a heartbeat after which an aggregator gets no new session.
	liveness time.Duration
}

var defaultTimeouts = timeouts{silence: 600 * time.Millisecond, lag: time.Second, loss: 3 * time.Second, stall: 10 * time.Second, liveness: 3 * time.Second}

// The methods below require merge.mutex.

func (s *session) isRunning() bool { return s.endTime.IsZero() }

// measureLag returns, for a session that has finished, the time that it took after the close.
func (s *session) measureLag(now time.Time) time.Duration {
	requestTime := s.merge.closeTime
	if s.isRunning() && s.mergedCount < len(s.merge.saveTimes) {
		requestTime = s.merge.saveTimes[s.mergedCount]
	}
	if requestTime.IsZero() {
		return 0
	}
	end := cmp.Or(s.endTime, now)
	return min(end.Sub(requestTime), end.Sub(s.startTime))
}

// isLate reports whether the session has failed, or has exceeded the given share of a timeout.
func (s *session) isLate(now time.Time, share float64) bool {
	if !s.isRunning() {
		return s.err != nil
	}
	timeouts, silence, lag := s.merge.pool.timeouts, now.Sub(s.frameTime), s.measureLag(now)
	for range min(len(s.predecessors), 3) {
		timeouts.lag *= replacementFactor
	}
	exceedsTimeout := func(duration, timeout time.Duration) bool { return float64(duration) > share*float64(timeout) }
	if s.address == localAddress { // Any aggregator is preferable to the leader's link.
		return exceedsTimeout(lag, timeouts.lag)
	}
	if !exceedsTimeout(silence, timeouts.silence) && !exceedsTimeout(lag, min(timeouts.lag, timeouts.stall)) {
		return false
	}
	var silences, endedSilences, lags []time.Duration
	replacedCount, completionTimeout := 0, completionFactor*timeouts.stall
	for _, other := range s.merge.sessions {
		if other.name == s.name || other.address == localAddress || other.err != nil {
			continue
		}
		if endedSilences = append(endedSilences, other.longestSilence); !other.isReplaced {
			silences = append(silences, max(other.longestSilence, cmp.Or(other.endTime, now).Sub(other.frameTime)))
		} else {
			replacedCount++
		}
		if !other.isRunning() {
			completionTimeout = min(completionTimeout, timeouts.stall+outlierFactor*other.measureLag(now))
		}
		if other.startTime.Equal(s.startTime) {
			lags = append(lags, max(other.longestLag, other.measureLag(now))) // The first to catch up must not make the rest outliers.
		}
	}
	// No progress extends this timeout, because a session chooses its own pace.
	if s.merge.isClosed() && exceedsTimeout(min(lag, now.Sub(s.merge.closeTime)), completionTimeout) {
		return true
	}
	isOutlier := exceedsTimeout(silence, timeouts.silence+outlierFactor*getLowerMedian(silences)) || exceedsTimeout(lag, timeouts.lag+outlierFactor*getLowerMedian(lags))
	return isOutlier && replacedCount*regionCount < max(1, len(s.merge.ranges)) ||
		exceedsTimeout(silence, timeouts.loss+outlierFactor*getLowerMedian(endedSilences)) || exceedsTimeout(min(lag, now.Sub(s.progressTime)), timeouts.stall)
}

// getLowerMedian sorts durations, and returns 0 for none.
func getLowerMedian(durations []time.Duration) time.Duration {
	if slices.Sort(durations); len(durations) == 0 {
		return 0
	}
	return durations[(len(durations)-1)/2]
}
