package client

import (
	"math"
	"sync"
	"time"

	"sparsemerge/internal/format/protocol"
)

const (
	silenceHalfLife = 10 * time.Second
	maximumSilence  = 10 * time.Second
)

// silenceEstimate is how long working servers have recently been silent. Overload and congestion raise it, and with it every
// timeout of the client, so that they do not make the client resend and reconnect. An outage does not, because nothing answers.
type silenceEstimate struct {
	mutex      sync.Mutex
	duration   time.Duration
	updateTime time.Time
}

// addSample takes a silence that a server has ended or announced, and returns the estimate.
func (e *silenceEstimate) addSample(silence time.Duration) time.Duration {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	now := time.Now()
	e.duration, e.updateTime = time.Duration(float64(e.duration)*math.Exp2(-now.Sub(e.updateTime).Seconds()/silenceHalfLife.Seconds())), now
	e.duration += max(0, min(silence, maximumSilence)-e.duration) / 2
	return e.duration
}

// getExtraStallTime returns what every stall timeout of the client adds to its usual value.
func (c *Client) getExtraStallTime() time.Duration {
	return c.config.ExtraStallTime + max(0, 3*c.silence.addSample(0)-initialStallTimeout-protocol.HeartbeatInterval)
}
