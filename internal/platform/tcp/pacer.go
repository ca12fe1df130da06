package tcp

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	// pacedShare of a link leaves the rest to the headers of TCP, IP and Ethernet, and to acknowledgements.
	pacedShare = 0.9
	// pacedWriteSize is the largest TLS record with its header. A write below half of it does not wait.
	pacedWriteSize = 16<<10 + 32
)

// Pacer keeps all that a server sends below the speed of its link, so that no queue in the network delays or drops small
// messages. Connections take turns with their large writes. A small write counts, but does not wait. See journal/pacing.md.
// A nil Pacer limits nothing.
type Pacer struct{ limiter *rate.Limiter }

// NewPacer returns nil if linkMbit is 0.
func NewPacer(linkMbit float64) *Pacer {
	if linkMbit == 0 {
		return nil
	}
	bytesPerSecond := pacedShare * linkMbit * bytesPerMegabit
	return &Pacer{rate.NewLimiter(rate.Limit(bytesPerSecond), max(pacedWriteSize, int(bytesPerSecond*burstTime.Seconds())))}
}

// Dial has the signature of net.Dialer.DialContext.
func (p *Pacer) Dial(ctx context.Context, network, address string) (net.Conn, error) {
	return p.paceConnection(Dial(ctx, network, address))
}

// PaceListener returns a listener whose connections are behind the Pacer.
func (p *Pacer) PaceListener(listener net.Listener) net.Listener { return pacedListener{listener, p} }

func (p *Pacer) paceConnection(connection net.Conn, err error) (net.Conn, error) {
	if p == nil || err != nil {
		return connection, err
	}
	return &pacedConnection{Conn: connection, limiter: p.limiter}, nil
}

type pacedListener struct {
	net.Listener
	pacer *Pacer
}

func (l pacedListener) Accept() (net.Conn, error) { return l.pacer.paceConnection(l.Listener.Accept()) }

type pacedConnection struct {
	net.Conn
	limiter     *rate.Limiter
	hasPriority atomic.Bool

	mutex sync.Mutex
	// advanceBytes have been written without waiting, from a write whose turn is at turnTime on.
	advanceBytes int
	turnTime     time.Time
}

// reserveBytes returns how long a write waits. Small writes pass until they add up to a large one within one turn, so no
// connection takes more of the link by splitting its bytes.
func (c *pacedConnection) reserveBytes(count int) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	delay := c.limiter.ReserveN(now, count).DelayFrom(now)
	if !now.Before(c.turnTime) {
		c.advanceBytes, c.turnTime = 0, now.Add(delay)
	}
	if c.advanceBytes += count; c.advanceBytes < pacedWriteSize/2 {
		return 0
	}
	return delay
}

// GrantPriority lets all writes of connection pass like small ones, until revoke is called. The Pacer may be under wrappers
// that have the method NetConn of tls.Conn.
func GrantPriority(connection net.Conn) (revoke func()) {
	switch typed := connection.(type) {
	case *pacedConnection:
		typed.hasPriority.Store(true)
		return func() { typed.hasPriority.Store(false) }
	case interface{ NetConn() net.Conn }:
		return GrantPriority(typed.NetConn())
	}
	return func() {}
}

func (c *pacedConnection) Write(content []byte) (total int, err error) {
	for total < len(content) && err == nil {
		count := min(len(content)-total, pacedWriteSize)
		if delay := c.reserveBytes(count); !c.hasPriority.Load() {
			time.Sleep(delay)
		}
		count, err = c.Conn.Write(content[total : total+count])
		total += count
	}
	return total, err
}
