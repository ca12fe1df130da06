package client

import (
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// The part 1/holdDivisor of an update is sent at once. On the slowest link, it lasts until the server's answer.
	holdDivisor = 8
	// closeCheckInterval bounds the time for which a held body hides that its connection has failed.
	closeCheckInterval = 50 * time.Millisecond
)

// uploadHold keeps most of an update back until the server asks for it. See protocol.HeaderUpdateDigest.
type uploadHold struct {
	released   chan struct{}
	once       sync.Once
	connection atomic.Pointer[net.Conn]
	// releaseTime is valid once released is closed.
	releaseTime time.Time
}

func (h *uploadHold) releaseBody() {
	h.once.Do(func() {
		h.releaseTime = time.Now()
		close(h.released)
	})
}

// getSendingTime returns the time since the release, or 0 if the server has not asked for the update.
func (h *uploadHold) getSendingTime() time.Duration {
	select {
	case <-h.released:
		return max(1, time.Since(h.releaseTime))
	default:
		return 0
	}
}

// holdBody returns a reader that stops after the first part of the size bytes of body.
func (h *uploadHold) holdBody(ctx context.Context, body io.Reader, size int64) io.ReadCloser {
	return io.NopCloser(io.MultiReader(io.LimitReader(body, size/holdDivisor), &holdReader{h, ctx}, body))
}

// holdReader is empty, and ends with the release.
type holdReader struct {
	hold *uploadHold
	ctx  context.Context
}

func (r *holdReader) Read([]byte) (int, error) {
	for {
		select {
		case <-r.hold.released:
			return 0, io.EOF
		case <-r.ctx.Done():
			return 0, context.Cause(r.ctx)
		case <-time.After(closeCheckInterval):
		}
		// net/http closes a failed connection, but returns only after this read. No request has a write deadline to lose.
		if connection := r.hold.connection.Load(); connection != nil {
			if err := (*connection).SetWriteDeadline(time.Time{}); err != nil {
				return 0, err
			}
		}
	}
}
