package loadgen

import (
	"context"
	"math"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"sparsemerge/internal/platform/tcp"
	"sparsemerge/internal/testbed/wan"
)

const (
	bytesPerMegabit = 1e6 / 8
	// linkBurst is the transfer time of the bytes that an idle link passes at once. It absorbs timer latency.
	linkBurst = 20 * time.Millisecond
)

// link is one member's full-duplex access link without an emulated network, which all of its connections share. It limits TLS bytes, so TCP and IP
// headers are free, and it adds no delay.
type link struct {
	upload, download *rate.Limiter
	// isShaped is false during set-up, when members fetch version 0.
	isShaped *atomic.Bool
}

// DialFunc opens a connection, as net.Dialer.DialContext does.
type DialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// GetMemberLink returns the link of the member with the given index. Speeds rise linearly with the index. Round trips are
// spread evenly and independently of them, but member 0 also has the longest.
func (c Config) GetMemberLink(index int) wan.Link {
	milliseconds := c.MemberRoundTrips.getQuantile(1 - math.Mod(float64(index)*math.Phi, 1))
	return wan.Link{
		Mbit:      c.Links.getQuantile(min(1, float64(index)/float64(max(1, c.getHonestCount()-1)))),
		RoundTrip: time.Duration(milliseconds * float64(time.Millisecond)), Loss: float64(c.MemberLoss),
	}
}

// connectMember returns the dialer of the member with the given index.
func (w *Workload) connectMember(index int) DialFunc {
	if network := w.config.Network; network != nil {
		return network.AddMember(w.config.GetMemberLink(index)).Dial
	}
	return w.ShapeLink(w.config.DialContext, index)
}

// ShapeLink returns dial, or the default dialer if it is nil, behind a new link with the speed of the member with the given index.
func (w *Workload) ShapeLink(dial DialFunc, index int) DialFunc {
	if dial == nil {
		dial = tcp.Dial
	}
	limit := w.config.GetMemberLink(index).Mbit * bytesPerMegabit
	if limit == 0 {
		return dial
	}
	burst := int(limit * linkBurst.Seconds())
	shared := &link{rate.NewLimiter(rate.Limit(limit), burst), rate.NewLimiter(rate.Limit(limit), burst), &w.isShaped}
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return &shapedConnection{connection, shared}, nil
	}
}

type shapedConnection struct {
	net.Conn
	link *link
}

func (c *shapedConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer[:min(len(buffer), c.link.download.Burst()/2)])
	c.link.waitForTransfer(c.link.download, count)
	return count, err
}

func (c *shapedConnection) Write(content []byte) (total int, err error) {
	for total < len(content) && err == nil {
		count := min(len(content)-total, c.link.upload.Burst()/2)
		c.link.waitForTransfer(c.link.upload, count)
		count, err = c.Conn.Write(content[total : total+count])
		total += count
	}
	return total, err
}

func (l *link) waitForTransfer(limiter *rate.Limiter, count int) {
	if l.isShaped.Load() {
		_ = limiter.WaitN(context.Background(), count) // It cannot fail: count is within the burst, and the context never ends.
	}
}
