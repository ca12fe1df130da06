package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReconnectionOutlastsTheStallTimeoutsOfAnOutage(t *testing.T) {
	for name, test := range map[string]struct {
		outage, expected time.Duration
		replicaCount     int
		hasRun           bool
	}{
		"an election":         {2 * time.Second, 0, 3, true},
		"a short outage":      {10 * time.Second, 12 * time.Second, 3, true},
		"a long outage":       {time.Hour, time.Minute, 3, true},
		"two silent replicas": {10 * time.Second, 36 * time.Second, 5, true},
		"a new cluster":       {time.Hour, 0, 3, false},
	} {
		start := time.Now()
		tracker, now := contactTracker{quorumTime: start.Add(-test.outage)}, start
		for tracker.recordQuorum(now, test.replicaCount, test.hasRun); tracker.isReconnecting(now); {
			now = now.Add(time.Second)
			tracker.recordQuorum(now, test.replicaCount, test.hasRun)
		}
		require.Equal(t, test.expected, now.Sub(start), name)
	}
}

func TestMembersAreReconnectingOnlyIfNoReplicaHasKeptServing(t *testing.T) {
	restarted := peerResponse{peerState: peerState{IsReconnecting: true}}
	require.True(t, areMembersReconnecting([]peerResponse{restarted, {err: errEarlierRelease}}))
	require.False(t, areMembersReconnecting([]peerResponse{restarted, {}}))
}
