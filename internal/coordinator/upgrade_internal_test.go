package coordinator

import (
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
			responses := []peerResponse{{id: 1}, {id: 2, err: err}}
			require.Equal(t, peer.allowsWithTwo, checkPeerReleases(responses) == nil)
			require.Equal(t, peer.allowsWithThree, checkPeerReleases(append(responses, peerResponse{id: 3})) == nil)
		})
	}
}
