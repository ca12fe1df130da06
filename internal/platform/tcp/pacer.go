package tcp

import (
	"context"
	"hash/maphash"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
)

const (
	// pacedShare of a link leaves the rest to the headers of TCP, IP and Ethernet, and to acknowledgements.
	pacedShare = 0.9
	// pacedWriteSize is the largest TLS record with its header. A write below half of it does not wait.
	pacedWriteSize = 16<<10 + 32
	// memberAdvanceSize bounds what all connections of one member write in a turn without waiting.
	memberAdvanceSize = 2 * pacedWriteSize
	// Members are hashed to memberAccountCount accounts, so that new keys raise neither the memory nor the debt's bound.
	memberAccountCount = 1024
	// memberDebtTime is the transfer time of what all members together write in a turn without waiting, and also of their
	// writes that have a turn. The others queue for one, so a server's write never waits for all of them.
	memberDebtTime = 100 * time.Millisecond
	// handshakeShare of the paced rate is the most that is counted for clients that are not identified yet.
	handshakeShare = 0.25
	// priorityShare of the paced rate is the most that writes with priority take, so the others never wait without a bound.
	priorityShare = 0.75
)

// Pacer keeps all that a server sends below the speed of its link, so that no queue in the network delays or drops small
// messages. Connections take turns with their large writes. A small write counts, but does not wait. See journal/pacing.md.
// A nil Pacer limits nothing.
type Pacer struct {
	limiter, handshakeLimiter, priorityLimiter *rate.Limiter
	seed                                       maphash.Seed
	memberAccounts                             [memberAccountCount]memberAccount
	// memberDebtSize is the size of memberTurns, and bounds allMembersAdvance.
	memberDebtSize    int
	memberTurns       *semaphore.Weighted
	allMembersAdvance advanceCounter
}

// memberAccount bounds a member's part of the debt to memberAdvanceSize and one waiting write, for any number of connections.
type memberAccount struct {
	advance     advanceCounter
	waitingSlot chan struct{}
}

// NewPacer returns nil if linkMbit is 0.
func NewPacer(linkMbit float64) *Pacer {
	if linkMbit == 0 {
		return nil
	}
	bytesPerSecond := pacedShare * linkMbit * bytesPerMegabit
	burst := max(pacedWriteSize, int(bytesPerSecond*burstTime.Seconds()))
	memberDebtSize := max(2*memberAdvanceSize, int(bytesPerSecond*memberDebtTime.Seconds()))
	pacer := &Pacer{
		memberDebtSize: memberDebtSize, memberTurns: semaphore.NewWeighted(int64(memberDebtSize)),
		limiter: rate.NewLimiter(rate.Limit(bytesPerSecond), burst), seed: maphash.MakeSeed(),
		handshakeLimiter: rate.NewLimiter(rate.Limit(handshakeShare*bytesPerSecond), burst),
		priorityLimiter:  rate.NewLimiter(rate.Limit(priorityShare*bytesPerSecond), burst),
	}
	for index := range pacer.memberAccounts {
		pacer.memberAccounts[index].waitingSlot = make(chan struct{}, 1)
	}
	return pacer
}

// Dial has the signature of net.Dialer.DialContext.
func (p *Pacer) Dial(ctx context.Context, network, address string) (net.Conn, error) {
	return p.paceConnection(Dial(ctx, network, address))
}

// PaceListener returns a listener whose connections are behind the Pacer. Their writes wait only after IdentifyClient.
func (p *Pacer) PaceListener(listener net.Listener) net.Listener { return pacedListener{listener, p} }

func (p *Pacer) paceConnection(connection net.Conn, err error) (net.Conn, error) {
	if p == nil || err != nil {
		return connection, err
	}
	return &pacedConnection{Conn: connection, pacer: p}, nil
}

type pacedListener struct {
	net.Listener
	pacer *Pacer
}

func (l pacedListener) Accept() (net.Conn, error) {
	connection, err := l.pacer.paceConnection(l.Listener.Accept())
	if paced := findPacedConnection(connection); paced != nil {
		paced.isUnidentified.Store(true)
	}
	return connection, err
}

type pacedConnection struct {
	net.Conn
	pacer                       *Pacer
	hasPriority, isUnidentified atomic.Bool
	// member is nil unless the peer is a member.
	member                   atomic.Pointer[memberAccount]
	advance, priorityAdvance advanceCounter
}

// advanceCounter counts the bytes from a write whose turn is at turnTime on.
type advanceCounter struct {
	mutex     sync.Mutex
	byteCount int
	turnTime  time.Time
}

// addBytes returns the bytes of the current turn, including count. A new turn lasts as long as the debt of limiter.
func (a *advanceCounter) addBytes(limiter *rate.Limiter, count int) int {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if now := time.Now(); !now.Before(a.turnTime) {
		debtSeconds := (float64(count) - limiter.TokensAt(now)) / float64(limiter.Limit())
		a.byteCount, a.turnTime = 0, now.Add(time.Duration(debtSeconds*float64(time.Second)))
	}
	a.byteCount += count
	return a.byteCount
}

// waitForTurn counts a write of count bytes. Small writes pass until they add up to a large one within one turn, so no
// connection takes more of the link by splitting its bytes.
func (c *pacedConnection) waitForTurn(count int) {
	limiter, member := c.pacer.limiter, c.member.Load()
	switch {
	case c.isUnidentified.Load(): // The handshake may be a server's, so it must not wait behind those of a member.
		if c.pacer.handshakeLimiter.AllowN(time.Now(), count) {
			limiter.ReserveN(time.Now(), count)
		}
	case c.hasPriority.Load():
		isSmall := c.priorityAdvance.addBytes(c.pacer.priorityLimiter, count) < pacedWriteSize/2
		if delay := c.pacer.priorityLimiter.ReserveN(time.Now(), count).Delay(); !isSmall {
			time.Sleep(delay)
		}
		limiter.ReserveN(time.Now(), count)
	case c.advance.addBytes(limiter, count) < pacedWriteSize/2 && (member == nil || c.pacer.admitAdvance(member, count)):
		limiter.ReserveN(time.Now(), count)
	default:
		if member != nil {
			member.waitingSlot <- struct{}{}
			defer func() { <-member.waitingSlot }()
			_ = c.pacer.memberTurns.Acquire(context.Background(), int64(count)) // It fails only if the context ends.
			defer c.pacer.memberTurns.Release(int64(count))
		}
		time.Sleep(limiter.ReserveN(time.Now(), count).Delay())
	}
}

// admitAdvance reports whether a small write of count bytes to a member may pass without waiting.
func (p *Pacer) admitAdvance(member *memberAccount, count int) bool {
	return member.advance.addBytes(p.limiter, count) < memberAdvanceSize && p.allMembersAdvance.addBytes(p.limiter, count) < p.memberDebtSize
}

// findPacedConnection looks under wrappers that have the method NetConn of tls.Conn. It returns nil if connection is not paced.
func findPacedConnection(connection net.Conn) *pacedConnection {
	switch typed := connection.(type) {
	case *pacedConnection:
		return typed
	case interface{ NetConn() net.Conn }:
		return findPacedConnection(typed.NetConn())
	}
	return nil
}

// IdentifyClient starts the pacing of an accepted connection. memberKey is empty if the client is no member.
func IdentifyClient(connection net.Conn, memberKey []byte) {
	if paced := findPacedConnection(connection); paced != nil {
		if len(memberKey) > 0 {
			paced.member.Store(&paced.pacer.memberAccounts[maphash.Bytes(paced.pacer.seed, memberKey)%memberAccountCount])
		}
		paced.isUnidentified.Store(false)
	}
}

// GrantPriority lets the writes of connection take turns only with others that have priority, until revoke is called.
func GrantPriority(connection net.Conn) (revoke func()) {
	paced := findPacedConnection(connection)
	if paced == nil {
		return func() {}
	}
	paced.hasPriority.Store(true)
	return func() { paced.hasPriority.Store(false) }
}

func (c *pacedConnection) Write(content []byte) (total int, err error) {
	for total < len(content) && err == nil {
		count := min(len(content)-total, pacedWriteSize)
		c.waitForTurn(count)
		count, err = c.Conn.Write(content[total : total+count])
		total += count
	}
	return total, err
}
