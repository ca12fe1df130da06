package loadgen

import (
	"context"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// A busy machine can only slow a link down, so the test has a lower bound on the time and no upper bound.
func TestConnectionsOfOneMemberShareItsLink(t *testing.T) {
	const connectionCount, size = 2, 100_000 // 0.32 s at 5 Mbit/s
	w := &Workload{config: Config{MemberCount: 2, Links: LinkRange{5, 50}}}
	w.isShaped.Store(true)
	for name, isUpload := range map[string]bool{"upload": true, "download": false} {
		var remote net.Conn
		dial := w.ShapeLink(func(context.Context, string, string) (local net.Conn, _ error) {
			local, remote = net.Pipe()
			return local, nil
		}, 0)
		var group errgroup.Group
		startTime := time.Now()
		for range connectionCount {
			receiver, err := dial(t.Context(), "", "")
			require.NoError(t, err)
			sender := remote
			if isUpload {
				sender, receiver = receiver, sender
			}
			group.Go(func() error { _, err := sender.Write(make([]byte, size)); return err })
			group.Go(func() error { _, err := io.ReadFull(receiver, make([]byte, size)); return err })
		}
		require.NoError(t, group.Wait())
		require.GreaterOrEqual(t, time.Since(startTime), 300*time.Millisecond, "%s, after a burst of 20 ms", name)
	}
}
