package transport

import (
	"context"
	"io"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"sparsemerge/internal/platform/wait"
	"sparsemerge/internal/replica/consensus"
)

const (
	monitorInterval = 250 * time.Millisecond
	// After this many monitor intervals without a message, a peer is unreachable and its transfers are aborted.
	unreachableIntervalCount = 5
	// After this many, a peer that is not a member is forgotten.
	expiryIntervalCount = 40

	messageQueueLength = 4096
)

// peer is the connection state of one other replica.
type peer struct {
	id      uint64
	address string
	// lifetime ends when the peer is forgotten.
	lifetime context.Context
	cancel   context.CancelFunc
	lanes    [consensus.LaneCount]lane
	offers   singleflight.Group
	// failureTime is when a blob transfer last failed although the peer was reachable.
	failureTime atomic.Pointer[time.Time]
	// lateRangeCount counts the consecutive ranges that the peer has relayed late. It last reached stalledRangeCount at relayStallTime.
	lateRangeCount atomic.Int32
	relayStallTime atomic.Pointer[time.Time]

	mutex sync.Mutex
	// session lasts while the peer is reachable. Blob transfers run under it.
	session             context.Context
	endSession          context.CancelFunc
	silentIntervalCount int
}

// lane is the queue of outgoing messages. The peer's latest stream request drains it.
type lane struct {
	messages     chan consensus.Message
	cancelStream context.CancelFunc // guarded by peer.mutex
}

// connectPeer returns the peer with id, and starts its goroutines if it is new. It requires t.mutex.
func (t *Transport) connectPeer(id uint64, address string) *peer {
	existing := t.peers[id]
	if t.lifetime.Err() != nil || address == "" || existing != nil && existing.address == address {
		return existing
	}
	if existing != nil {
		existing.cancel()
	}
	created := &peer{id: id, address: address}
	created.lifetime, created.cancel = context.WithCancel(t.lifetime)
	created.session, created.endSession = context.WithCancel(created.lifetime)
	created.endSession()
	t.peers[id] = created
	for index := range consensus.LaneCount {
		created.lanes[index].messages = make(chan consensus.Message, messageQueueLength)
	}
	t.workers.Go(func() { t.runStreamReaders(created) })
	t.workers.Go(func() { t.runMonitor(created) })
	t.workers.Go(func() { t.runLeaseRenewal(created) })
	return created
}

// runLeaseRenewal makes requests only for their confirmations, which Config.Client records. A message on a stream
// cannot replace them, because its age is unknown.
func (t *Transport) runLeaseRenewal(target *peer) {
	for start := time.Now(); wait.SleepForDuration(target.lifetime, keepaliveInterval-time.Since(start)); {
		start = time.Now()
		ctx, cancel := context.WithTimeout(target.lifetime, streamTimeout+t.config.GetExtraTimeout())
		if response, err := t.callPeer(ctx, target, http.MethodGet, t.config.HealthPath, url.Values{}, nil); err == nil {
			_, _ = io.Copy(io.Discard, response.Body) // keeps the connection reusable
			_ = response.Body.Close()
		}
		cancel()
	}
}

// runMonitor counts intervals instead of reading the clock, so that a pause of this process does not count.
func (t *Transport) runMonitor(target *peer) {
	for wait.SleepForDuration(target.lifetime, monitorInterval) {
		target.mutex.Lock()
		target.silentIntervalCount++
		silentIntervalCount := target.silentIntervalCount
		target.mutex.Unlock()
		if silentIntervalCount >= unreachableIntervalCount+int(t.config.GetExtraTimeout()/monitorInterval) {
			t.markUnreachable(target, context.DeadlineExceeded)
		}
		if silentIntervalCount >= expiryIntervalCount {
			t.forgetFormerMember(target)
		}
	}
}

func (t *Transport) forgetFormerMember(target *peer) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.addresses[target.id] == "" && t.peers[target.id] == target {
		target.cancel()
		delete(t.peers, target.id)
	}
}

func (t *Transport) markReachable(target *peer) {
	target.mutex.Lock()
	defer target.mutex.Unlock()
	target.silentIntervalCount = 0
	if target.session.Err() != nil && target.lifetime.Err() == nil {
		target.session, target.endSession = context.WithCancel(target.lifetime)
		t.config.Logger.Info("peer is reachable", "peer", target.id)
	}
}

func (t *Transport) markUnreachable(target *peer, cause error) {
	target.mutex.Lock()
	defer target.mutex.Unlock()
	if target.session.Err() == nil {
		target.endSession()
		t.config.Logger.Warn("peer is unreachable", "peer", target.id, "error", cause)
	}
}

func (p *peer) getSession() context.Context {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.session
}
