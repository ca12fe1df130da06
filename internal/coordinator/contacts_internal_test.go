package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/coordinator/round"
)

func TestOnlyTheRosterReportsLeadTimes(t *testing.T) {
	current := &round.Round{Roster: map[uint32]uint32{1: 1, 2: 1, 3: 1, 8: 1, 9: 1}, Present: round.NewMemberSet([]uint32{1, 2, 3})}
	peers := []peerResponse{{peerState: peerState{
		Ready: []uint32{1, 2, 4, 5, 6, 7}, LeadTimes: []time.Duration{time.Second, 2 * time.Second, time.Hour, time.Hour, time.Hour, time.Hour},
	}}}
	require.Equal(t, round.LeadTimes{Median: time.Second, Longest: 2 * time.Second}, summarizeLeadTimes(peers, current))
}
