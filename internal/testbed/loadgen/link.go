package loadgen

import (
	"context"
	"math"
	"net"
	"time"

	"sparsemerge/internal/platform/tcp"
	"sparsemerge/internal/testbed/wan"
)

const bytesPerMegabit = 1e6 / 8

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
	mbit := w.config.GetMemberLink(index).Mbit
	limiter := tcp.NewLimiter(func() float64 {
		if w.isShaped.Load() { // It is false during set-up, when members fetch version 0.
			return mbit
		}
		return 0
	})
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return limiter.LimitConnection(connection), nil
	}
}
