package tcp

import (
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// BBR ignores packet loss. That suits a lossy path, but many connections on one saturated link then lose a third of their
// packets, and messages arrive seconds late. A server whose connections mostly do so uses Reno for a while.
const (
	// bulkWriteSize is the smallest write that makes a connection report its loss, so heartbeats cost nothing.
	bulkWriteSize  = 4 << 10
	sampleInterval = time.Second
	// A connection is congested if it retransmits more than congestedLossShare of at least minimumSampleSize bytes.
	congestedLossShare = 0.08
	minimumSampleSize  = 32 << 10
	// The link is congested if most of the last sampleCount reports say so, so no single client can cause it.
	sampleCount      = 16
	fallbackDuration = 30 * time.Second
)

// congestionMonitor collects the reports of a process's connections.
type congestionMonitor struct {
	// isServer is set by Listen. A member has too few connections to tell congestion from the start of a transfer.
	isServer        atomic.Bool
	fallbackEndTime atomic.Pointer[time.Time]

	mutex sync.Mutex
	// samples holds the latest report of up to sampleCount connections.
	samples map[*monitoredConnection]bool
}

var processMonitor congestionMonitor

func (m *congestionMonitor) addSample(source *monitoredConnection, isCongested bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.samples == nil {
		m.samples = map[*monitoredConnection]bool{}
	}
	if m.samples[source] = isCongested; len(m.samples) < sampleCount {
		return
	}
	congestedCount := 0
	for _, isCongested := range m.samples {
		if isCongested {
			congestedCount++
		}
	}
	if m.samples = nil; congestedCount > sampleCount/2 {
		m.fallbackEndTime.Store(new(time.Now().Add(fallbackDuration)))
	}
}

func (m *congestionMonitor) isCongested() bool {
	endTime := m.fallbackEndTime.Load()
	return endTime != nil && time.Now().Before(*endTime)
}

type monitoredConnection struct {
	*net.TCPConn
	usesFallback, isSampling atomic.Bool
	// previous is the state at the last report. It belongs to the one call of sampleLoss that isSampling admits.
	previous unix.TCPInfo
}

func monitorConnection(connection net.Conn) net.Conn {
	monitored, algorithm := &monitoredConnection{TCPConn: connection.(*net.TCPConn)}, ""
	monitored.controlSocket(func(descriptor int) {
		algorithm, _ = unix.GetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION)
	})
	if algorithm != "bbr" { // The system's default reacts to loss by itself.
		return connection
	}
	return monitored
}

func (c *monitoredConnection) Write(content []byte) (int, error) {
	if isCongested := processMonitor.isCongested(); c.usesFallback.Swap(isCongested) != isCongested {
		algorithm := map[bool]string{false: "bbr", true: "reno"}[isCongested]
		c.controlSocket(func(descriptor int) {
			_ = unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, algorithm)
		})
	}
	if len(content) >= bulkWriteSize && processMonitor.isServer.Load() && c.isSampling.CompareAndSwap(false, true) {
		time.AfterFunc(sampleInterval, c.sampleLoss)
	}
	return c.TCPConn.Write(content)
}

// controlSocket does nothing if the connection is closed.
func (c *monitoredConnection) controlSocket(control func(descriptor int)) {
	socket, _ := c.SyscallConn() // It fails only for a nil connection.
	_ = socket.Control(func(descriptor uintptr) { control(int(descriptor)) })
}

// sampleLoss repeats while the connection has data to send.
func (c *monitoredConnection) sampleLoss() {
	var isActive bool
	c.controlSocket(func(descriptor int) {
		current, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err != nil {
			return
		}
		if sentBytes := float64(current.Bytes_sent - c.previous.Bytes_sent); sentBytes >= minimumSampleSize {
			processMonitor.addSample(c, float64(current.Bytes_retrans-c.previous.Bytes_retrans) > congestedLossShare*sentBytes)
			c.previous = *current
		}
		isActive = current.Unacked > 0 || current.Notsent_bytes > 0
	})
	if c.isSampling.Store(isActive); isActive {
		time.AfterFunc(sampleInterval, c.sampleLoss)
	}
}

func enableCongestionMonitor() { processMonitor.isServer.Store(true) }
