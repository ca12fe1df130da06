package model

import (
	"fmt"
	"time"
)

// maximumDeltaShare is the share of a round that one delta may take on the link. Above it a catch-up costs more than twice
// the dense size, and from 1 on it cannot end; see journal/catch-up.md.
const maximumDeltaShare = 0.9

// shareCap keeps one interval with an outage from making a supported link count as slow.
const shareCap = 1.2

// SlowLinkError reports a link that does not gain on the run.
type SlowLinkError struct {
	// DeltaTime is the transfer time of one delta, and RoundTime the time between two versions.
	DeltaTime, RoundTime time.Duration
}

func (e *SlowLinkError) Error() string {
	return fmt.Sprintf("this link is too slow to reach the newest version: a delta takes %.3g s, and one is published every %.3g s",
		e.DeltaTime.Seconds(), e.RoundTime.Seconds())
}

// LinkMonitor detects a slow link during a continuous download.
type LinkMonitor struct {
	intervalStart time.Time
	// The other fields describe the latest intervals whose mean share has stayed above maximumDeltaShare.
	slowCount int
	shareSum  float64
	fastest   *SlowLinkError
}

// RecordInterval ends an interval in which versionCount versions were published, whose deltas have deltaShare times the
// received bytes. It returns a *SlowLinkError once slowLimit intervals are slow on average. The first call only starts one.
func (m *LinkMonitor) RecordInterval(versionCount uint32, deltaShare float64, slowLimit int) error {
	m.slowCount, m.shareSum = m.slowCount+1, m.shareSum+min(deltaShare, shareCap)
	if m.intervalStart.IsZero() || versionCount == 0 || m.shareSum < maximumDeltaShare*float64(m.slowCount) {
		*m = LinkMonitor{intervalStart: time.Now()}
		return nil
	}
	roundTime := time.Since(m.intervalStart) / time.Duration(versionCount)
	if deltaTime := time.Duration(deltaShare * float64(roundTime)); m.fastest == nil || deltaTime < m.fastest.DeltaTime {
		m.fastest = &SlowLinkError{DeltaTime: deltaTime, RoundTime: roundTime}
	}
	if m.intervalStart = time.Now(); m.slowCount < slowLimit {
		return nil
	}
	return m.fastest
}
