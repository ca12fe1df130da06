package client

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync"
	"time"

	"sparsemerge/internal/format/protocol"
)

var errStalled = errors.New("the coordinator sent nothing within the stall timeout")

// stallTimer cancels a request that receives nothing for timeout.
type stallTimer struct {
	timeout time.Duration
	cancel  context.CancelCauseFunc
	silence *silenceEstimate
	// getDownloadTime returns when another request of the client last received download bytes, or nil. A download fills
	// the queue of a slow link and delays every other response, so the timeout counts from then, up to maximumStallTimeout.
	getDownloadTime func() *time.Time
	// probeServer reports whether a coordinator answers on another connection. That answer passes through the same queue, so
	// the download then does not explain the silence.
	probeServer func() bool

	mutex     sync.Mutex
	timer     *time.Timer
	startTime time.Time // zero while stopped
	// probedStart and answeredStart are the startTime of the last probe, and of the last one that was answered.
	probedStart, answeredStart time.Time
}

func (t *stallTimer) restartTimeout() {
	t.restartAfter(0)
}

// restartAfter starts the timeout at the end of a silence that the server has announced.
func (t *stallTimer) restartAfter(silence time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.startTime.IsZero() {
		t.silence.addSample(max(time.Since(t.startTime), silence))
	}
	if t.startTime = time.Now().Add(silence); t.timer == nil {
		t.timer = time.AfterFunc(silence+t.timeout, t.handleExpiry)
	} else {
		t.timer.Reset(silence + t.timeout)
	}
}

func (t *stallTimer) stopTimeout() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.startTime = time.Time{}
	t.timer.Stop()
}

// isSilentFor reports whether the request has received nothing for duration, although no download has delayed it.
func (t *stallTimer) isSilentFor(duration time.Duration) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	downloadTime := t.getDownloadTime()
	return !t.startTime.IsZero() && time.Since(t.startTime) >= duration && (downloadTime == nil || time.Since(*downloadTime) >= duration)
}

func (t *stallTimer) handleExpiry() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.startTime.IsZero() {
		return
	}
	if downloadTime := t.getDownloadTime(); downloadTime != nil && time.Since(t.startTime) < maximumStallTimeout && !t.answeredStart.Equal(t.startTime) {
		if remainder := t.timeout - time.Since(*downloadTime); remainder > 0 {
			if t.timer.Reset(remainder); !t.probedStart.Equal(t.startTime) {
				t.probedStart = t.startTime
				go t.runProbe(t.startTime)
			}
			return
		}
	}
	t.cancel(errStalled)
}

func (t *stallTimer) runProbe(startTime time.Time) {
	isAnswered := t.probeServer()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if isAnswered && t.startTime.Equal(startTime) {
		t.answeredStart = startTime
		t.timer.Reset(protocol.HeartbeatInterval) // The queue may have released a heartbeat together with the answer.
	}
}

// probeServer requests a path that is not a route, which costs the server nothing and changes no state.
func (c *Client) probeServer(ctx context.Context, address string) bool {
	response, err := c.roundTrip(ctx, address, request{method: http.MethodGet, path: "/v1/probe"})
	if err != nil {
		return false
	}
	defer response.Body.Close()
	_, _ = io.Copy(io.Discard, io.LimitReader(response.Body, maximumRefusalSize)) // This keeps the connection reusable.
	return true
}

// getDownloadTime returns nil once the client has left the replica at address. Otherwise the downloads of the versions that
// it gets from another replica would keep an upload waiting on a lost one for maximumStallTimeout.
func (c *Client) getDownloadTime(address string, isForCache bool) *time.Time {
	if !isForCache && address != c.getAddress() {
		return nil
	}
	return c.downloadTime.Load()
}
