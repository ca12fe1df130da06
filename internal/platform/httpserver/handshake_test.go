package httpserver

import (
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestHandshakesAreLimitedAndStalledClientsHoldNoPermit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var startedCount atomic.Int32
		limit, release, listener := runtime.GOMAXPROCS(0), make(chan struct{}), make(pipeListener)
		server := newServer(t.Context(), &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			startedCount.Add(1)
			<-release
			return nil, errors.New("no certificate")
		}}, nil, slog.New(slog.DiscardHandler))
		go func() { _ = server.ServeTLS(newHandshakeListener(listener), "", "") }()
		defer server.Close()
		openConnection := func() net.Conn {
			local, remote := net.Pipe()
			listener <- remote
			return local
		}
		for range limit + 1 {
			_, err := openConnection().Write([]byte{22}) // the first byte of a ClientHello
			require.NoError(t, err)
		}
		for range limit + 1 {
			go func() { _ = tls.Client(openConnection(), &tls.Config{ServerName: "node"}).Handshake() }()
		}
		synctest.Wait()
		require.EqualValues(t, limit, startedCount.Load())
		close(release)
		synctest.Wait()
		require.EqualValues(t, limit+1, startedCount.Load())
	})
}
