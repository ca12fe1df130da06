package member

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/protocol"
)

func TestOutagesDoNotMakeALinkSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, view := new(agent), new(timedView)
		a.view.Store(view)
		for _, roundCount := range []uint32{1, 1, 100, 1, 1, 1, 1, 1, 1, 100, 1, 1, 1, 1, 1, 1, 1} {
			time.Sleep(time.Duration(roundCount) * 10 * time.Second)
			a.bytesReceived.Add(1000)
			view.Version += roundCount
			require.NoError(t, a.checkLink(protocol.Manifest{Delta: protocol.BlobReference{Size: 800}}))
		}
	})
}

func TestJitterDoesNotMakeALinkSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, view := new(agent), new(timedView)
		a.view.Store(view)
		for _, deltaSize := range []int64{800, 800, 700, 500, 1100, 800, 900, 700, 800} {
			time.Sleep(10 * time.Second)
			a.bytesReceived.Add(1000)
			view.Version++
			require.NoError(t, a.checkLink(protocol.Manifest{Delta: protocol.BlobReference{Size: deltaSize}}))
		}
		require.False(t, a.needsLongerRounds.Load())
	})
}

func TestRoundsWaitForADownloadThatResumesBecauseTheyAreLonger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := &agent{cluster: new(client.Client), logger: slog.New(slog.DiscardHandler)}
		a.view.Store(new(timedView))
		go a.pauseDownloads(t.Context(), &slowLinkError{deltaSeconds: 10})
		synctest.Wait()
		require.False(t, a.needsLongerRounds.Load())
		a.view.Store(&timedView{View: client.View{View: protocol.View{Version: 1}, Round: &protocol.Descriptor{RoundSeconds: 15}}})
		a.changes.NotifySubscribers()
		synctest.Wait()
		require.True(t, a.needsLongerRounds.Load())
	})
}

func TestDeltasThatDoNotReduceTheLagAreReported(t *testing.T) {
	for _, deltaShare := range []float64{0.5, 0.8, 1, 1.05, 2, 30} {
		synctest.Test(t, func(t *testing.T) {
			a, view := new(agent), new(timedView)
			a.view.Store(view)
			var err error
			for version := uint32(0); err == nil && version <= view.Version; version++ {
				require.Less(t, version, uint32(30))
				resumeCounting := a.localTime.suspendCounting()
				time.Sleep(time.Second)
				resumeCounting()
				a.bytesReceived.Add(bytesPerMegabit)
				view.Version = 5 + uint32(deltaShare*float64(version))
				err = a.checkLink(protocol.Manifest{Delta: protocol.BlobReference{Size: bytesPerMegabit}})
			}
			if require.Equal(t, deltaShare >= 1, a.needsLongerRounds.Load(), "delta share %g", deltaShare); deltaShare >= 1 {
				require.ErrorContains(t, err, "lower slowest_link_mbit to 0.9")
			}
		})
	}
}

// The download is 0.84 * -ln(1-s)/s dense sizes at a delta share of s: 1.7 at 0.8, and 2.1 at 0.9.
func TestRoundsThatEndBeforeTheirPlanWaitForADownloadThatGainsSlowly(t *testing.T) {
	for deltaSize, expected := range map[int64]bool{700: false, 790: false, 810: true, 890: true} {
		synctest.Test(t, func(t *testing.T) {
			a, view := new(agent), new(timedView)
			a.view.Store(view)
			for range 20 {
				resumeCounting := a.localTime.suspendCounting()
				time.Sleep(10 * time.Second)
				resumeCounting()
				a.bytesReceived.Add(1000)
				view.Version++
				require.NoError(t, a.checkLink(protocol.Manifest{Delta: protocol.BlobReference{Size: deltaSize}}))
			}
			require.Equal(t, expected, a.needsLongerRounds.Load(), "a delta takes %d of a round's 1000 bytes", deltaSize)
		})
	}
}

func TestSlowMachineIsNotReportedAsASlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, view := &agent{logger: slog.New(slog.DiscardHandler)}, new(timedView)
		a.view.Store(view)
		for range 20 {
			resumeCounting := a.localTime.suspendCounting()
			time.Sleep(time.Second)
			resumeCounting()
			time.Sleep(9 * time.Second)
			a.bytesReceived.Add(1000)
			view.Version += 2
			require.NoError(t, a.checkLink(protocol.Manifest{Delta: protocol.BlobReference{Size: 1000}}))
		}
		require.Contains(t, a.lastError.Load().message, "this machine is too slow to reach the newest version: applying and storing the downloads takes 90%")
	})
}

func TestRoundsWaitOnlyForAMemberThatHasCaughtUp(t *testing.T) {
	a, view := new(agent), new(timedView)
	var actual []bool
	for _, view.Version = range []uint32{0, 3, 4, 3, 2, 1, 2} {
		actual = append(actual, a.hasCaughtUp(&runState{Version: new(heldVersion)}, view))
	}
	require.Equal(t, []bool{true, true, false, false, false, true, true}, actual)
}
