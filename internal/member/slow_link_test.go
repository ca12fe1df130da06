package member

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/protocol"
)

func TestLinkIsReportedOnlyIfItIsSlowAndTheMemberFarBehind(t *testing.T) {
	for _, test := range []struct {
		lag        uint32
		linkMbit   float64
		duration   time.Duration
		isReported bool
	}{{50, 2, 10 * time.Second, true}, {50, 4.2, 10 * time.Second, false}, {1, 2, 10 * time.Second, false}, {50, 2, time.Second, false}} {
		a := &agent{cluster: new(client.Client), logger: slog.New(slog.DiscardHandler)}
		a.state.Store(&state{Run: runState{Version: new(heldVersion)}})
		a.view.Store(&timedView{View: client.View{View: protocol.View{Version: test.lag, SlowestLinkMbit: 5}, Round: new(protocol.Descriptor)}})
		a.recordDownload(int64(test.linkMbit*bytesPerMegabit*test.duration.Seconds()), test.duration)
		if require.Equal(t, test.isReported, a.lastError.Load() != nil, "%+v", test); test.isReported {
			require.Contains(t, a.lastError.Load().message, "lower slowest_link_mbit to 1.8")
		}
	}
}
