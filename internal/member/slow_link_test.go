package member

import (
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
		a := newTestAgent(t, &state{Run: runState{Version: new(localVersion)}}, nil)
		a.store.view.Store(&timedView{View: client.View{View: protocol.View{Version: test.lag, SlowestLinkMbit: 5}, Round: new(protocol.Descriptor)}})
		a.downloads.recordDownload(int64(test.linkMbit*bytesPerMegabit*test.duration.Seconds()), test.duration)
		if require.Equal(t, test.isReported, a.retries.lastError.Load() != nil, "%+v", test); test.isReported {
			require.Contains(t, a.retries.lastError.Load().message, "lower slowest_link_mbit to 1.8")
		}
	}
}
