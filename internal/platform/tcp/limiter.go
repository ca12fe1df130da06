package tcp

import (
	"context"
	"io"
	"net"
	"time"

	"golang.org/x/time/rate"
)

const (
	bytesPerMegabit = 125_000
	// burstTime is the transfer time of the bytes that an idle Limiter passes at once. It absorbs timer latency.
	burstTime = 20 * time.Millisecond
)

// Limiter bounds the total speed of its connections, in each direction. It does not count TCP and IP headers.
type Limiter struct {
	getMbit          func() float64
	upload, download *rate.Limiter
}

// NewLimiter returns a Limiter that calls getMbit before each transfer. 0 means no limit.
func NewLimiter(getMbit func() float64) *Limiter {
	return &Limiter{getMbit, rate.NewLimiter(0, 0), rate.NewLimiter(0, 0)}
}

// LimitConnection returns connection behind the Limiter.
func (l *Limiter) LimitConnection(connection net.Conn) net.Conn {
	return &limitedConnection{connection, l}
}

// LimitReader returns content behind the Limiter's downloads.
func (l *Limiter) LimitReader(content io.ReadSeeker) io.ReadSeeker {
	return limitedReader{content, l}
}

type limitedReader struct {
	io.ReadSeeker
	limiter *Limiter
}

func (r limitedReader) Read(buffer []byte) (int, error) { return r.limiter.read(r.ReadSeeker, buffer) }

// applyLimit returns how many of size bytes to transfer next, and the function that waits for the time of count bytes.
func (l *Limiter) applyLimit(direction *rate.Limiter, size int) (allowedSize int, waitForTransfer func(count int)) {
	limit := l.getMbit() * bytesPerMegabit
	if limit == 0 {
		return size, func(int) {}
	}
	burst := max(2, int(limit*burstTime.Seconds()))
	if direction.Limit() != rate.Limit(limit) {
		direction.SetLimit(rate.Limit(limit))
		direction.SetBurst(burst)
	}
	// WaitN fails only if a concurrent change of the limit has lowered the burst.
	return min(size, burst/2), func(count int) { _ = direction.WaitN(context.Background(), count) }
}

type limitedConnection struct {
	net.Conn
	limiter *Limiter
}

func (c *limitedConnection) Read(buffer []byte) (int, error) { return c.limiter.read(c.Conn, buffer) }

func (l *Limiter) read(source io.Reader, buffer []byte) (int, error) {
	size, waitForTransfer := l.applyLimit(l.download, len(buffer))
	count, err := source.Read(buffer[:size])
	waitForTransfer(count)
	return count, err
}

func (c *limitedConnection) Write(content []byte) (total int, err error) {
	for total < len(content) && err == nil {
		count, waitForTransfer := c.limiter.applyLimit(c.limiter.upload, len(content)-total)
		waitForTransfer(count)
		count, err = c.Conn.Write(content[total : total+count])
		total += count
	}
	return total, err
}
