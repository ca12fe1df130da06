package coordinator

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/coordinator/round"
)

func TestTheUpgradeWaitsForAMajorityAndForEveryRunningReplica(t *testing.T) {
	for name, peer := range map[string]struct {
		status, formatVersion          int
		allowsWithTwo, allowsWithThree bool
	}{
		"this release":  {http.StatusOK, round.FormatVersion, true, true},
		"release 0.6.0": {http.StatusOK, 6, false, false},
		"release 0.5.0": {http.StatusOK, 5, false, false},
		"release 0.1.0": {http.StatusNotFound, 0, false, false},
		"unavailable":   {http.StatusServiceUnavailable, 0, false, true},
	} {
		t.Run(name, func(t *testing.T) {
			server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
				writer.WriteHeader(peer.status)
				_, _ = fmt.Fprintf(writer, `{"format_version": %d}`, peer.formatVersion)
			}))
			defer server.Close()
			_, err := (&peerSet{client: server.Client()}).queryPeer(t.Context(), server.Listener.Addr().String(), nil)
			responses := []peerResponse{{id: 1}, {id: 2, err: err}, {id: 3}}
			for count, expected := range map[int]bool{2: peer.allowsWithTwo, 3: peer.allowsWithThree} {
				_, err := checkPeerReleases(t.Context(), func() []peerResponse { return responses[:count] })
				require.Equal(t, expected, err == nil, "%d replicas", count)
			}
		})
	}
}

func TestQueryThatTimesOutOrIsCanceledDoesNotAllowTheUpgrade(t *testing.T) {
	failures := []error{context.DeadlineExceeded, context.DeadlineExceeded, errEarlierRelease}
	earlierIDs, err := checkPeerReleases(t.Context(), func() []peerResponse {
		failure := failures[0]
		failures = failures[1:]
		return []peerResponse{{id: 1}, {id: 2}, {id: 3, err: failure}}
	})
	require.ErrorIs(t, err, errEarlierRelease)
	require.Equal(t, []uint64{3}, earlierIDs)

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	_, err = checkPeerReleases(ctx, func() []peerResponse {
		cancel()
		return []peerResponse{{id: 1}, {id: 2}, {id: 3, err: ctx.Err()}}
	})
	require.ErrorIs(t, err, context.Canceled)
}
