package identity

import (
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
)

// startEndlessServer returns the URL of a response that never ends.
func startEndlessServer(t *testing.T, credentials *Credentials) string {
	listener, err := tls.Listen("tcp", "127.0.0.1:0", credentials.GetServerTLS())
	require.NoError(t, err)
	server := &http.Server{Handler: credentials.PublishRevocations(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.(http.Flusher).Flush()
		<-request.Context().Done()
	}))}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { _ = server.Close() })
	return "https://" + listener.Addr().String()
}

func TestClientLearnsRevocationsOnlyFromCoordinatorsAndEndsItsConnections(t *testing.T) {
	authority := createTestAuthority(t)
	coordinator := issueTestCredentials(t, authority, RoleCoordinator, "127.0.0.1")
	aggregator := issueTestCredentials(t, authority, RoleAggregator, "127.0.0.1")
	coordinator.CommitRevocations(protocol.Revocations{string(RoleAggregator): PermanentCutoff})
	aggregator.CommitRevocations(protocol.Revocations{string(RoleCoordinator): PermanentCutoff})
	operator := issueTestCredentials(t, authority, RoleOperator)
	client := operator.EnforceRevocations(&http.Client{Transport: &http.Transport{TLSClientConfig: operator.GetClientTLS()}, Timeout: time.Minute})

	aggregatorURL := startEndlessServer(t, aggregator)
	stream, err := client.Get(aggregatorURL)
	require.NoError(t, err)
	response, err := client.Get(startEndlessServer(t, coordinator))
	require.NoError(t, err)
	response.Body.Close()
	_, err = io.ReadAll(stream.Body)
	require.ErrorIs(t, err, net.ErrClosed)
	stream.Body.Close()
	_, err = client.Get(aggregatorURL) //nolint:bodyclose // There is no response.
	require.ErrorContains(t, err, "the certificate of aggregator is revoked")

	require.Eventually(t, func() bool {
		runtime.GC()
		operator.RevocationList.mutex.RLock()
		defer operator.RevocationList.mutex.RUnlock()
		return len(operator.peerCertificates) == 0
	}, time.Minute, 10*time.Millisecond, "closed connections are still tracked")
}
