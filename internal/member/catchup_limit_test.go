package member_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Each round ends once the link has carried a delta's bytes over deltaShare, so the speed of the machine does not matter.
// journal/catch-up.md shows that no method reaches this limit if a delta takes more than 0.57 of a round.
func TestCatchUpHasAtMostAQuarterOfOverheadIfADeltaTakesUnderHalfOfARound(t *testing.T) {
	t.Parallel()
	const deltaShare = 0.45
	f := startCatchUp(t, shortestTrainingSeconds, 1000, func(proxy *testProxy) { proxy.downloadAllowance.Store(0) })
	waitUntil(t, "version 3 is published", func() bool { return f.getVersion() >= 3 })
	for version := f.getVersion(); ; version++ {
		f.proxy.downloadAllowance.Add(int64(float64(f.returning.getManifest(version).Delta.Size) / deltaShare))
		waitUntil(t, "the allowance is used", func() bool { return f.proxy.downloadAllowance.Load() <= 0 || f.getStatus().TaskID != "" })
		status := f.getStatus()
		require.Less(t, float64(status.BytesReceived)/denseSize, 1.25)
		if status.TaskID != "" {
			t.Logf("%.3f times the dense size at version %d", float64(status.BytesReceived)/denseSize, version)
			return
		}
		for _, other := range f.others {
			other.submitDelta(other.waitForTask())
		}
		waitUntil(t, "the next version is published", func() bool { return f.getVersion() > version })
	}
}
