package member

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/client"
)

func TestRefusedProxyPasswordIsDiagnosedWithoutItsValue(t *testing.T) {
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusProxyAuthRequired) }))
	defer proxy.Close()
	proxyURL := strings.Replace(proxy.URL, "//", "//trainer:expired@", 1)
	_, err := client.NewHTTPClient(nil, client.TransportOptions{Proxy: proxyURL}).Get("https://" + proxy.Listener.Addr().String()) //nolint:bodyclose // It fails.
	require.ErrorContains(t, explainError(err), "correct the user and password")
	require.NotContains(t, explainError(err).Error(), "expired")
}
