package model

import (
	"fmt"
	"time"
)

const (
	// maximumDeltaShare is the share of a round that one delta may take on the link. Above it a catch-up costs more than
	// twice the dense size, and from 1 on it cannot end; see journal/catch-up.md.
	maximumDeltaShare = 0.9
	// shareCap keeps one interval with an outage from making a supported link count as slow.
	shareCap = 1.2
	// jitterShare is the uncertainty of an interval's end, in rounds: a response in the network buffers hides a new version.
	jitterShare = 0.25
	// ConclusiveIntervalCount is the number of intervals over which the jitter of their ends is negligible.
	ConclusiveIntervalCount = 10
)

// SlowLinkError reports a link that does not gain on the run.
type SlowLinkError struct {
	// DeltaTime is the transfer time of one delta.
	DeltaTime time.Duration
}

func (e *SlowLinkError) Error() string {
	return fmt.Sprintf("this link is too slow to reach the newest version: a delta takes %.3g s, which is over %.0f%% of a round",
		e.DeltaTime.Seconds(), 100*maximumDeltaShare)
}

// LinkMonitor detects a slow link during a continuous download.
type LinkMonitor struct {
	intervalStart time.Time
	fastCount     int
	slow          slowIntervals
}

// slowIntervals are the latest intervals whose mean share has stayed above maximumDeltaShare.
type slowIntervals struct {
	count             int
	shareSum          float64
	shortestDeltaTime time.Duration
}

// RecordInterval ends an interval in which versionCount versions were published, whose deltas have deltaShare times the
// received bytes. The first call only starts one. It returns a *SlowLinkError once slowLimit intervals are slow on average.
// Each earlier fast interval raises that limit, up to ConclusiveIntervalCount.
func (m *LinkMonitor) RecordInterval(versionCount uint32, deltaShare float64, slowLimit int) error {
	start, slow := m.intervalStart, &m.slow
	if m.intervalStart = time.Now(); start.IsZero() {
		return nil
	}
	slow.count, slow.shareSum = slow.count+1, slow.shareSum+min(deltaShare, shareCap)
	if versionCount == 0 || slow.shareSum < maximumDeltaShare*float64(slow.count) {
		m.fastCount, m.slow = m.fastCount+1, slowIntervals{}
		return nil
	}
	duration := m.intervalStart.Sub(start)
	if deltaTime := time.Duration(deltaShare * float64(duration) / float64(versionCount)); slow.count == 1 || deltaTime < slow.shortestDeltaTime {
		slow.shortestDeltaTime = deltaTime
	}
	if slow.count < min(slowLimit+m.fastCount, ConclusiveIntervalCount) || slow.shareSum < maximumDeltaShare*float64(slow.count)+jitterShare {
		return nil
	}
	return &SlowLinkError{DeltaTime: slow.shortestDeltaTime}
}
