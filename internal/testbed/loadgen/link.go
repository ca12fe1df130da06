package loadgen

import (
	"context"
	"fmt"
	"net"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	bytesPerMegabit = 1e6 / 8
	// linkBurst is the transfer time of the bytes that an idle link passes at once. It absorbs timer latency.
	linkBurst = 20 * time.Millisecond
)

// LinkRange is the range of the members' link speeds in Mbit/s. The zero value leaves links unshaped.
// It implements pflag.Value with the text form "5-50", or "5" for equal links.
type LinkRange struct {
	Minimum, Maximum float64
}

func (r *LinkRange) String() string {
	if r.Minimum == 0 {
		return ""
	}
	return fmt.Sprintf("%g-%g", r.Minimum, r.Maximum)
}

// Type names the value in usage text.
func (*LinkRange) Type() string { return "MIN-MAX" }

// Set parses the text form.
func (r *LinkRange) Set(text string) error {
	minimumText, maximumText, isRange := strings.Cut(text, "-")
	if !isRange {
		maximumText = minimumText
	}
	minimum, minimumError := strconv.ParseFloat(minimumText, 64)
	maximum, maximumError := strconv.ParseFloat(maximumText, 64)
	if isValid := minimum >= 0.1 && minimum <= maximum && maximum <= 1e6; minimumError != nil || maximumError != nil || !isValid {
		return fmt.Errorf("link range is %q, expected ascending speeds of 0.1 to 1000000 Mbit/s such as 5-50", text)
	}
	*r = LinkRange{minimum, maximum}
	return nil
}

// link is one member's full-duplex access link, which all of its connections share. It limits TLS bytes, so TCP and IP
// headers are free, and it adds no delay.
type link struct {
	upload, download *rate.Limiter
	// isShaped is false during set-up, when members fetch version 0.
	isShaped *atomic.Bool
}

// DialFunc opens a connection, as net.Dialer.DialContext does.
type DialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// ShapeLink returns dial, or the default dialer if it is nil, behind a new link with the speed of the member with the given
// index. Speeds rise linearly with the index.
func (w *Workload) ShapeLink(dial DialFunc, index int) DialFunc {
	if dial == nil {
		dial = new(net.Dialer).DialContext
	}
	speeds := w.config.Links
	if speeds.Minimum == 0 {
		return dial
	}
	quantile := min(1, float64(index)/float64(max(1, w.config.getHonestCount()-1)))
	limit := (speeds.Minimum + quantile*(speeds.Maximum-speeds.Minimum)) * bytesPerMegabit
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
