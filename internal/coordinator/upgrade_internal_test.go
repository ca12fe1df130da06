package coordinator

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheUpgradeWaitsForEveryReplicaThatMayRunAnEarlierRelease(t *testing.T) {
	for name, peer := range map[string]struct {
		status                            int
		allowsWithData, allowsWithoutData bool
	}{
		"this release":  {http.StatusOK, true, true},
		"release 0.1.0": {http.StatusNotFound, false, false},
		"unavailable":   {http.StatusServiceUnavailable, false, true},
	} {
		t.Run(name, func(t *testing.T) {
			server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
				writer.WriteHeader(peer.status)
				_, _ = io.WriteString(writer, `{"format_version": 2}`)
			}))
			defer server.Close()
			_, err := (&coordinator{peerClient: server.Client()}).queryPeer(t.Context(), server.Listener.Addr().String())
			responses := []peerResponse{{id: 1}, {id: 2, err: err}}
			require.Equal(t, peer.allowsWithData, checkPeerReleases(responses, false) == nil)
			require.Equal(t, peer.allowsWithoutData, checkPeerReleases(responses, true) == nil)
		})
	}
}
