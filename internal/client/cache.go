package client

import (
	"context"
	"log/slog"
	"math"
	"slices"
	"sync"
	"time"

	"sparsemerge/internal/format/protocol"
)

const (
	probeStallTimeout = 10 * time.Second
	// cacheStallTimeout applies to the first cache of a download, and doubles with each further one.
	cacheStallTimeout = time.Second
	// firstProbeTimeout is how long after the start of a cache's first probe a download waits for its result. Without that
	// wait, a new member's largest downloads would come from a coordinator.
	firstProbeTimeout = 1500 * time.Millisecond
	// The interval between probes of a cache doubles with each failure since its last complete download.
	initialProbeInterval = 5 * time.Second
	maximumProbeInterval = 10 * time.Minute
)

// cacheSelection holds the aggregators from which a member downloads. A download uses one only after a probe in the
// background has succeeded, so a firewall that blocks them costs firstProbeTimeout once.
type cacheSelection struct {
	mutex sync.Mutex
	// addresses are those of the last view, in the order of preference. The slice is never modified.
	addresses []string
	states    map[string]*cacheState
}

type cacheState struct {
	isUsable      bool
	probeTime     time.Time
	probeInterval time.Duration
	// firstProbe ends with the first probe, or after firstProbeTimeout.
	firstProbe    context.Context
	endFirstProbe context.CancelFunc
}

// selectCache adopts the caches of view, and starts the probes that are due.
func (c *Client) selectCache(ctx context.Context, view protocol.View) {
	if c.config.CacheHTTP == nil {
		return
	}
	selection := &c.cache
	selection.mutex.Lock()
	defer selection.mutex.Unlock()
	if selection.addresses = view.Caches; selection.states == nil {
		selection.states = map[string]*cacheState{}
	}
	for _, address := range view.Caches {
		state := selection.states[address]
		if state == nil {
			state = new(cacheState)
			state.firstProbe, state.endFirstProbe = context.WithTimeout(context.Background(), firstProbeTimeout)
			selection.states[address] = state
		}
		if !state.isUsable && time.Since(state.probeTime) >= state.probeInterval {
			state.probeTime, state.probeInterval = time.Now(), min(max(2*state.probeInterval, initialProbeInterval), maximumProbeInterval)
			go c.probeCache(context.WithoutCancel(ctx), address, state)
		}
	}
}

func (c *Client) probeCache(ctx context.Context, address string, state *cacheState) {
	defer state.endFirstProbe()
	probe := newRequest(protocol.RouteCacheIndex)
	probe.isForCache = true
	if err := c.callReplica(ctx, address, probeStallTimeout, probe, func([]byte) error { return nil }); err != nil {
		slog.Debug("the download cache is not usable", "address", address, "error", err)
		return
	}
	c.cache.mutex.Lock()
	defer c.cache.mutex.Unlock()
	state.isUsable = true
}

func (s *cacheSelection) listAddresses() []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.addresses
}

// hasFasterCache reports whether the member should leave the cache at address, which is one of caches. If several are equally
// slow, the cause is the member's link or a load that the coordinators could not carry either.
func (c *Client) hasFasterCache(address string, caches []string) bool {
	speed := c.speeds.getSpeed(address)
	return !math.IsInf(speed, 1) &&
		(len(caches) == 1 || slices.ContainsFunc(caches, func(other string) bool { return c.speeds.getSpeed(other) > minimumSpeedRatio*speed }))
}

// waitForProbe reports whether the cache at address, which a view has listed, is usable.
func (s *cacheSelection) waitForProbe(address string) bool {
	s.mutex.Lock()
	state := s.states[address]
	s.mutex.Unlock()
	<-state.firstProbe.Done()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return state.isUsable
}

func (s *cacheSelection) recordDownload(address string, isComplete bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if state := s.states[address]; isComplete {
		state.probeInterval = initialProbeInterval
	} else {
		state.isUsable, state.probeTime = false, time.Now()
	}
}

// openFromCache reports whether one of the download's remaining caches has begun to answer. No refusal of a cache is conclusive.
func (d *download) openFromCache() bool {
	message := newRequest(protocol.RouteCacheBlob, d.expected.Digest)
	message.offset, message.isDownload, message.isForCache = d.message.offset, true, true
	for len(d.caches) > 0 && d.ctx.Err() == nil {
		address := d.caches[0]
		if d.caches = d.caches[1:]; !d.client.cache.waitForProbe(address) || d.client.hasFasterCache(address, d.client.cache.listAddresses()) {
			continue
		}
		startTime := time.Now()
		body, err := d.client.sendRequest(d.ctx, address, cacheStallTimeout<<d.cacheAttemptCount+d.client.getExtraStallTime(), message)
		if d.cacheAttemptCount++; err == nil {
			d.address, d.body, d.isFromCache = address, body, true
			return true
		}
		if protocol.GetCode(err) == protocol.CodeGone { // The other caches would ask the same coordinators.
			d.caches = nil
			d.client.recordTransfer(transferPath{address: address, isHeaderDelay: true}, transfer{duration: max(0, time.Since(startTime)-roundTripAllowance)})
		} else if d.ctx.Err() == nil {
			d.client.cache.recordDownload(address, false)
		}
	}
	return false
}
