package member

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
)

func TestOutageDoesNotMakeALinkSlow(t *testing.T) {
	const roundSeconds, bytesPerSecond, deltaSize = 10, 1000, 7000
	var monitor linkMonitor
	sample := linkSample{deltaSize: deltaSize}
	for index, interval := range []struct{ roundCount, transferSeconds int }{{1, 10}, {1, 10}, {30, 2}, {1, 1}, {1, 10}, {1, 10}, {1, 10}} {
		sample.time = sample.time.Add(time.Duration(interval.roundCount) * roundSeconds * time.Second)
		sample.newestVersion += uint32(interval.roundCount)
		sample.receivedBytes += int64(interval.transferSeconds) * bytesPerSecond
		actualDelta, actualRound, actualRate := monitor.addSample(sample)
		if index < intervalCount {
			require.Zero(t, actualDelta)
		} else {
			require.Equal(t, []float64{deltaSize / bytesPerSecond, roundSeconds, bytesPerSecond}, []float64{actualDelta, actualRound, actualRate})
		}
	}
}

func TestDeltasThatDoNotReduceTheLagAreReported(t *testing.T) {
	for _, deltaShare := range []float64{0.5, 0.8, 1, 1.05, 2, 30} {
		synctest.Test(t, func(t *testing.T) {
			a, view := new(agent), new(timedView)
			a.view.Store(view)
			var err error
			for version := uint32(0); err == nil && version <= view.Version; version++ {
				require.Less(t, version, uint32(30))
				time.Sleep(time.Second)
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
