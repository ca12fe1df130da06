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
		f.completeRound()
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

// A delta takes 0.8 of a round at slowest_link_mbit, and the link delivers 95% of that speed.
func TestMemberOnTheSlowestLinkIsCurrentWithin10RoundsOfAnOutage(t *testing.T) {
	t.Parallel()
	const deltaShare, outageRoundCount = 0.8 / 0.95, 4
	f := startCatchUp(t, shortestTrainingSeconds, 1000, func(*testProxy) {})
	waitUntil(t, "the member holds version 3", func() bool { return f.getStatus().Version == 3 })
	f.proxy.downloadAllowance.Store(0)
	for range outageRoundCount - 1 {
		f.completeRound()
	}
	var err error
	for range 10 {
		version := f.completeRound()
		f.proxy.downloadAllowance.Add(int64(float64(f.returning.getManifest(version).Delta.Size) / deltaShare))
		waitUntil(t, "the allowance is used", func() bool {
			status := f.getStatus()
			return f.proxy.downloadAllowance.Load() <= 0 || status.Version == version || status.RequiredLinkMbit > 0
		})
		lag := version - f.getStatus().Version
		if err = nil; lag == 0 {
			break
		}
		err = fmt.Errorf("the member is %d versions behind, 10 rounds after an outage of %d", lag, outageRoundCount)
	}
	knownbug.ExpectFailure(t, "an outage of 4 rounds can cost such a member over 20 more", err)
}

// completeRound submits the other members' deltas, and returns the version that they publish.
func (f *catchUpFixture) completeRound() uint32 {
	version := f.getVersion() + 1
	for _, other := range f.others {
		other.submitDelta(other.waitForTask())
	}
	waitUntil(f.t, "the next version is published", func() bool { return f.getVersion() >= version })
	return version
}
