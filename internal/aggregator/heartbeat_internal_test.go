package aggregator

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/shard"
)

func TestCallsLeaveACoordinatorWhoseHeartbeatIsLateWhileAnotherAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		set := &coordinatorSet{records: map[string]coordinatorRecord{}}
		set.recordListing([]string{"near", "far"})
		answerHeartbeat := func(address string, roundTrip time.Duration) []string {
			defer set.recordHeartbeat(address, roundTrip)
			return set.recordAppliedReply(address, time.Now().Add(-shard.HeartbeatInterval-roundTrip), nil)
		}
		answerHeartbeat("near", time.Millisecond)
		answerHeartbeat("far", 80*time.Millisecond)
		call := set.departures.WatchServer("near")
		time.Sleep(shard.HeartbeatInterval)
		require.Empty(t, answerHeartbeat("far", 80*time.Millisecond))
		time.Sleep(2 * shard.HeartbeatInterval)
		require.NoError(t, call.Err(), "expected the call to continue while no coordinator answers")
		require.Equal(t, []string{"near"}, answerHeartbeat("far", 80*time.Millisecond))
		<-call.Done()
		require.Equal(t, []string{"far", "near"}, set.listNearestFirst())
	})
}
