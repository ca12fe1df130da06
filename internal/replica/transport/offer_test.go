package transport

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyALargeBlobIsOfferedToAMajorityAlone(t *testing.T) {
	peers := []*peer{{id: 5}, {id: 2}, {id: 4}, {id: 3}}
	require.Len(t, selectOfferTargets(peers, largeBlobSize-1), 4)
	for peerCount, expectedCount := range []int{0, 1, 1, 2, 2} {
		require.Len(t, selectOfferTargets(peers[:peerCount], largeBlobSize), expectedCount)
	}
}
