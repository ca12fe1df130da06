package client

import (
	"context"
	"errors"
	"sync"
	"time"
)

var errStalled = errors.New("the coordinator sent nothing within the stall timeout")

// stallTimer cancels a request that receives nothing for timeout.
type stallTimer struct {
	timeout time.Duration
	cancel  context.CancelCauseFunc
	// getDownloadTime returns when another request of the client last received download bytes, or nil. A download fills
	// the queue of a slow link and delays every other response, so the timeout counts from then, up to maximumStallTimeout.
	getDownloadTime func() *time.Time

	mutex     sync.Mutex
	timer     *time.Timer
	startTime time.Time // zero while stopped
}

func (t *stallTimer) restartTimeout() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.startTime = time.Now(); t.timer == nil {
		t.timer = time.AfterFunc(t.timeout, t.handleExpiry)
	} else {
		t.timer.Reset(t.timeout)
	}
}

func (t *stallTimer) stopTimeout() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.startTime = time.Time{}
	t.timer.Stop()
}

func (t *stallTimer) handleExpiry() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.startTime.IsZero() {
		return
	}
	if downloadTime := t.getDownloadTime(); downloadTime != nil && time.Since(t.startTime) < maximumStallTimeout {
		if remainder := t.timeout - time.Since(*downloadTime); remainder > 0 {
			t.timer.Reset(remainder)
			return
		}
	}
	t.cancel(errStalled)
}

// getDownloadTime returns nil once the client has left the replica at address. Otherwise the downloads of the versions that
// it gets from another replica would keep an upload waiting on a lost one for maximumStallTimeout.
func (c *Client) getDownloadTime(address string) *time.Time {
	if address != c.getAddress() {
		return nil
	}
	return c.downloadTime.Load()
}
