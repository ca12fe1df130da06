package client

import (
	"context"
	"io"
	"log/slog"
	"sync"
	"time"

	"sparsemerge/internal/format/protocol"
)

const (
	probeStallTimeout = 10 * time.Second
	// firstProbeTimeout is how long after the start of a cache's first probe a download waits for its result. Without that
	// wait, a new member's largest downloads would come from a coordinator.
	firstProbeTimeout = 1500 * time.Millisecond
	// The interval between the probes of a server doubles with each failure since its last complete transfer.
	minimumProbeInterval, maximumProbeInterval = 2 * time.Second, 10 * time.Minute
	// suspensionPeriod is how long a cache that has probably sent wrong bytes is not used.
	suspensionPeriod = time.Hour
)

// serverSelection holds the caches or the stores of the latest view. A transfer uses one only after a probe in the
// background has succeeded, so a member that reaches only the coordinators loses no time.
type serverSelection struct {
	// retryDelay is the time from a server's first failure to its next probe.
	retryDelay time.Duration

	mutex sync.Mutex
	// addresses are in the order of preference. The slice is never modified.
	addresses []string
	states    map[string]*serverState
}

type serverState struct {
	isUsable      bool
	probeTime     time.Time
	probeInterval time.Duration
	suspensionEnd time.Time
	// firstProbe ends with the first probe, or after firstProbeTimeout.
	firstProbe    context.Context
	endFirstProbe context.CancelFunc
}

// selectServers adopts addresses, and starts the probes of route that are due.
func (c *Client) selectServers(ctx context.Context, selection *serverSelection, addresses []string, route protocol.Route) {
	if c.config.CacheHTTP == nil {
		return
	}
	selection.mutex.Lock()
	defer selection.mutex.Unlock()
	if selection.addresses = addresses; selection.states == nil {
		selection.states = map[string]*serverState{}
	}
	for _, address := range addresses {
		state := selection.states[address]
		if state == nil {
			state = new(serverState)
			state.firstProbe, state.endFirstProbe = context.WithTimeout(context.Background(), firstProbeTimeout)
			selection.states[address] = state
		}
		if state.isUsable || time.Since(state.probeTime) < state.probeInterval {
			continue
		}
		state.probeTime, state.probeInterval = time.Now(), min(max(2*state.probeInterval, selection.retryDelay, minimumProbeInterval), maximumProbeInterval)
		go func() {
			defer state.endFirstProbe()
			if err := c.probeRoute(context.WithoutCancel(ctx), address, route); err != nil {
				slog.Debug("the aggregator is not usable", "address", address, "route", route, "error", err)
				return
			}
			selection.mutex.Lock()
			defer selection.mutex.Unlock()
			state.isUsable = true
		}()
	}
}

// probeRoute takes at most probeStallTimeout, and ignores the content of the response.
func (c *Client) probeRoute(ctx context.Context, address string, route protocol.Route) error {
	ctx, cancel := context.WithTimeout(ctx, probeStallTimeout)
	defer cancel()
	probe := newRequest(route)
	probe.isForCache, probe.untrustedTimeout = true, probeStallTimeout
	body, err := c.sendRequest(ctx, address, probeStallTimeout, probe)
	if err != nil {
		return err
	}
	defer body.Close()
	_, err = io.Copy(io.Discard, io.LimitReader(body, maximumRefusalSize)) // This keeps the connection reusable.
	return err
}

func ignoreContent([]byte) error { return nil }

func (s *serverSelection) listAddresses() []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.addresses
}

func (s *serverSelection) listUsableAddresses() (usable []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, address := range s.addresses {
		if s.states[address].isUsable {
			usable = append(usable, address)
		}
	}
	return usable
}

// waitForProbe reports whether the server at address, which a view has listed, is usable.
func (s *serverSelection) waitForProbe(address string) bool {
	s.mutex.Lock()
	state := s.states[address]
	s.mutex.Unlock()
	<-state.firstProbe.Done()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return state.isUsable && time.Now().After(state.suspensionEnd)
}

func (s *serverSelection) suspendServer(address string, period time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.states[address].suspensionEnd = time.Now().Add(period)
}

func (s *serverSelection) recordTransfer(address string, isComplete bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if state := s.states[address]; isComplete {
		state.probeInterval = s.retryDelay
	} else {
		state.isUsable, state.probeTime = false, time.Now()
	}
}
