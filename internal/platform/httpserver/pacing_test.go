package httpserver

import (
	"crypto/tls"
	"io"
	"log/slog"
	"math"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/platform/tcp"
)

func TestResponsesToMembersAndToNodesArePaced(t *testing.T) {
	credentials, memberTLS := createCredentials(t)
	socket, err := tcp.Listen(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	go func() {
		_ = serveListener(t.Context(), tcp.NewPacer(8).PaceListener(socket), math.MaxInt32, credentials, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			_, _ = writer.Write(make([]byte, 450_000))
		}), slog.New(slog.DiscardHandler))
	}()
	for _, config := range []*tls.Config{memberTLS, credentials.GetClientTLS()} {
		startTime := time.Now()
		response, err := (&http.Client{Transport: &http.Transport{TLSClientConfig: config}}).Get("https://" + socket.Addr().String())
		require.NoError(t, err)
		_, err = io.Copy(io.Discard, response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Greater(t, time.Since(startTime), 400*time.Millisecond)
	}
}
