package tcp

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLinkIsCongestedOnlyWhileMostConnectionsAre(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var monitor congestionMonitor
		lossy := new(monitoredConnection)
		for range 10 * sampleCount {
			for range 10 {
				monitor.addSample(lossy, true)
			}
			monitor.addSample(new(monitoredConnection), false)
		}
		require.False(t, monitor.isCongested())
		for range 2 * sampleCount {
			monitor.addSample(new(monitoredConnection), true)
		}
		require.True(t, monitor.isCongested())
		time.Sleep(fallbackDuration)
		require.False(t, monitor.isCongested())
	})
}
