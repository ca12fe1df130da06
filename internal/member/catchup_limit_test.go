package member_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/testbed/knownbug"
)

// measureCatchUp returns the download of a new member in dense sizes, and requires that it stays below limit. Each round
// ends once the link has carried a delta's bytes over deltaShare, so the speed of the machine does not matter.
func measureCatchUp(t *testing.T, deltaShare, limit float64) float64 {
	f := startCatchUp(t, shortestTrainingSeconds, 1000, func(proxy *testProxy) { proxy.downloadAllowance.Store(0) })
	waitUntil(t, "version 3 is published", func() bool { return f.getVersion() >= 3 })
	for version := f.getVersion(); ; version++ {
		f.proxy.downloadAllowance.Add(int64(float64(f.returning.getManifest(version).Delta.Size) / deltaShare))
		waitUntil(t, "the allowance is used", func() bool { return f.proxy.downloadAllowance.Load() <= 0 || f.getStatus().TaskID != "" })
		status := f.getStatus()
		size := float64(status.BytesReceived) / denseSize
		require.Less(t, size, limit)
		if status.TaskID != "" {
			t.Logf("%.3f times the dense size at version %d", size, version)
			return size
		}
		for _, other := range f.others {
			other.submitDelta(other.waitForTask())
		}
		waitUntil(t, "the next version is published", func() bool { return f.getVersion() > version })
	}
}

func TestCatchUpHasAtMostAQuarterOfOverheadIfADeltaTakesUnderHalfOfARound(t *testing.T) {
	t.Parallel()
	measureCatchUp(t, 0.45, 1.25)
}

// journal/catch-up.md shows that no method reaches 1.25 if a delta takes more than 0.57 of a round. The least is 1.36 here.
func TestCatchUpOnABusyLinkStaysBelowTwiceTheDenseSize(t *testing.T) {
	t.Parallel()
	var err error
	if size := measureCatchUp(t, 0.65, 2); size >= 1.25 {
		err = fmt.Errorf("the member downloaded %.2f times the dense size, expected less than 1.25", size)
	}
	knownbug.ExpectFailure(t, "Catch-up on the slowest link can download about twice the adapter's size", err)
}
