package client

import (
	"errors"
	"math"
	"sync"
	"time"
)

const (
	// minimumSpeedShare is the share of slowest_link_mbit below which a transfer counts as slow. The rest is for TCP and TLS.
	minimumSpeedShare = 0.9
	bytesPerMegabit   = 125_000
	// slowRecordLifetime is how long a slow server is avoided. If the member's own link is slow, it tries each server once in that time.
	slowRecordLifetime = time.Minute
	// A slow coordinator is left only for one that may be minimumSpeedRatio times as fast.
	minimumSpeedRatio = 2
	// roundTripAllowance is the part of an upload's time that says nothing about its speed.
	roundTripAllowance = 300 * time.Millisecond
)

// ErrSlowTransfer ends a response that another server may send faster.
var ErrSlowTransfer = errors.New("a transfer with this server was slower than slowest_link_mbit, so another server is tried")

// transfer is a number of bytes and the time that the client waited for them.
type transfer struct {
	byteCount int64
	duration  time.Duration
}

type slowRecord struct {
	bytesPerSecond float64
	expiryTime     time.Time
}

// speedMonitor finds the servers whose transfers fall behind the speed that the run's rounds are planned for.
type speedMonitor struct {
	mutex sync.Mutex
	// minimumBytesPerSecond is 0 until a member's view names slowest_link_mbit.
	minimumBytesPerSecond float64
	// backlogs holds each direction's transfers with each server since they last kept up with minimumBytesPerSecond.
	backlogs    map[transferPath]transfer
	slowRecords map[string]slowRecord
}

type transferPath struct {
	address  string
	isUpload bool
	// isHeaderDelay selects the waits for the headers of downloads and manifests, with the sizes of their bodies.
	isHeaderDelay bool
}

func newSpeedMonitor() *speedMonitor {
	return &speedMonitor{backlogs: map[transferPath]transfer{}, slowRecords: map[string]slowRecord{}}
}

func (m *speedMonitor) setSlowestLink(mbit float64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.minimumBytesPerSecond = minimumSpeedShare * mbit * bytesPerMegabit
}

// addTransfer reports whether the transfers on path are now more than maximumDelay behind the minimum speed.
func (m *speedMonitor) addTransfer(path transferPath, added transfer, maximumDelay time.Duration) (isSlow bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.minimumBytesPerSecond == 0 {
		return false
	}
	backlog := transfer{m.backlogs[path].byteCount + added.byteCount, m.backlogs[path].duration + added.duration}
	delaySeconds := backlog.duration.Seconds() - float64(backlog.byteCount)/m.minimumBytesPerSecond
	if isSlow = delaySeconds > maximumDelay.Seconds(); isSlow {
		m.slowRecords[path.address] = slowRecord{float64(backlog.byteCount) / backlog.duration.Seconds(), time.Now().Add(slowRecordLifetime)}
	}
	if isSlow || delaySeconds <= 0 {
		backlog = transfer{}
	}
	m.backlogs[path] = backlog
	return isSlow
}

func (m *speedMonitor) isSlow(address string) bool {
	return !math.IsInf(m.getSpeed(address), 1)
}

// getSpeed returns the bytes per second of a slow server, and infinity for any other.
func (m *speedMonitor) getSpeed(address string) float64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if record := m.slowRecords[address]; time.Now().Before(record.expiryTime) {
		return record.bytesPerSecond
	}
	return math.Inf(1)
}

// selectFasterServer returns the first of candidates that is not known to be about as slow as slowAddress, or "". The result
// counts as equally slow until it is measured, so a dead server is selected only once in slowRecordLifetime.
func (m *speedMonitor) selectFasterServer(slowAddress string, candidates []string) string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	slow := m.slowRecords[slowAddress]
	for _, address := range candidates {
		if record := m.slowRecords[address]; !time.Now().Before(record.expiryTime) || record.bytesPerSecond > minimumSpeedRatio*slow.bytesPerSecond {
			m.slowRecords[address] = slow
			return address
		}
	}
	return ""
}
