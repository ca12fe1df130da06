package coordinator

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestContactsAreIncompleteWithoutTheAnswerOfAReplicaThatTheLeaderReaches(t *testing.T) {
	createLeader := func(servingIDs ...uint64) peerResponse {
		return peerResponse{id: 1, peerState: peerState{ServingIDs: servingIDs}}
	}
	follower, silent := peerResponse{id: 2}, peerResponse{id: 3, err: context.DeadlineExceeded}
	for name, test := range map[string]struct {
		peers    []peerResponse
		expected bool
	}{
		"all answer":         {[]peerResponse{createLeader(1, 2), follower}, true},
		"dead replica":       {[]peerResponse{createLeader(1, 2), follower, silent}, true},
		"cut link":           {[]peerResponse{createLeader(1, 2, 3), follower, silent}, false},
		"silent leader":      {[]peerResponse{{id: 1}, follower, silent}, false},
		"an earlier release": {[]peerResponse{{id: 1, err: errEarlierRelease}, follower}, true},
	} {
		require.Equal(t, test.expected, hasAllContacts(test.peers), name)
	}
}
