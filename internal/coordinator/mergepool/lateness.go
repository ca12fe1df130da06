package mergepool

import (
	"cmp"
	"slices"
	"time"
)

// outlierFactor is the multiple of the other sessions' median by which the timeouts grow. A load that slows all sessions, or
// the leader, thus causes no duplicate work.
const outlierFactor = 2

// timeouts decide when other processes also merge a session's partitions. The session keeps running, and the first result
// wins, so a false alarm costs only duplicate work.
type timeouts struct {
	// silence applies to the time without a frame, and lag to the age of the oldest request that is not done.
	silence, lag time.Duration
	// stall applies to the time without progress on a request, whatever the other sessions do.
	stall time.Duration
	// liveness is the time without a heartbeat after which an aggregator gets no new session.
	liveness time.Duration
}

var defaultTimeouts = timeouts{silence: 600 * time.Millisecond, lag: time.Second, stall: 3 * time.Second, liveness: 3 * time.Second}

// The methods below require merge.mutex.

func (s *session) isRunning() bool { return s.endTime.IsZero() }

func (s *session) measureSilence(now time.Time) time.Duration {
	if !s.isRunning() {
		return 0
	}
	return now.Sub(s.frameTime)
}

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
	timeouts := s.merge.pool.timeouts
	if !s.isRunning() {
		return s.err != nil
	}
	if s.address == localAddress { // Any aggregator is preferable to the leader's link.
		return s.measureLag(now) > timeouts.lag
	}
	exceedsTimeout := func(duration, timeout time.Duration) bool { return float64(duration) > share*float64(timeout) }
	isOutlier := func(measure func(*session, time.Time) time.Duration, timeout time.Duration) bool {
		duration := measure(s, now)
		if !exceedsTimeout(duration, timeout) {
			return false
		}
		var others []time.Duration
		for _, other := range s.merge.sessions {
			if other != s && other.err == nil && other.startTime.Equal(s.startTime) {
				others = append(others, measure(other, now))
			}
		}
		slices.Sort(others)
		return len(others) == 0 || exceedsTimeout(duration, timeout+outlierFactor*others[(len(others)-1)/2])
	}
	return isOutlier((*session).measureSilence, timeouts.silence) || isOutlier((*session).measureLag, timeouts.lag) ||
		exceedsTimeout(min(s.measureLag(now), now.Sub(s.progressTime)), timeouts.stall)
}
