package member_test

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"
)

// uploadThreshold is more bytes than a handshake and a small request, and fewer than an update.
const uploadThreshold = 4000

const (
	unlimitedAllowance = 1 << 60
	proxyBufferSize    = 32 << 10
)

// testProxy is an HTTP CONNECT proxy to the test's own cluster.
type testProxy struct {
	*httptest.Server
	// isDisconnected refuses new connections; dropConnections also closes the open ones.
	isDisconnected atomic.Bool
	// dropsUploads closes a connection that carries an update, and dropsReceipts lets the update pass but not its response.
	dropsUploads, dropsReceipts atomic.Bool
	// downloadAllowance is the number of bytes after which responses wait, as on a slow link.
	downloadAllowance atomic.Int64
	// downloadLimiter is the speed of the link in bytes per second.
	downloadLimiter *rate.Limiter
	// isHalfDuplex makes uploads share downloadLimiter.
	isHalfDuplex atomic.Bool
	connections  sync.Map
}

// startProxy returns a proxy that connects to the loopback port of each requested address, whatever its host.
func startProxy(t testing.TB) *testProxy {
	proxy := &testProxy{downloadLimiter: rate.NewLimiter(rate.Inf, proxyBufferSize)}
	proxy.downloadAllowance.Store(unlimitedAllowance)
	proxy.Server = httptest.NewServer(proxy)
	t.Cleanup(func() {
		proxy.dropConnections()
		proxy.Close()
	})
	return proxy
}

func (p *testProxy) dropConnections() {
	p.isDisconnected.Store(true)
	for connection := range p.connections.Range {
		_ = connection.(net.Conn).Close()
	}
}

func (p *testProxy) hasConnection() bool {
	for range p.connections.Range {
		return true
	}
	return false
}

func (p *testProxy) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	server, err := new(net.Dialer).DialContext(request.Context(), "tcp", net.JoinHostPort("127.0.0.1", request.URL.Port()))
	if err != nil {
		writer.WriteHeader(http.StatusBadGateway)
		return
	}
	defer func() { _ = server.Close() }()
	client, _, err := http.NewResponseController(writer).Hijack()
	if err != nil {
		return
	}
	defer func() { _ = client.Close() }()
	p.connections.Store(client, nil)
	defer p.connections.Delete(client)
	if p.isDisconnected.Load() {
		return
	}
	_, _ = io.WriteString(client, "HTTP/1.1 200 OK\r\n\r\n")
	var sentBytes atomic.Int64
	forward := func(destination, source net.Conn, isDropped func(count int) bool) {
		defer func() { _ = destination.Close() }()
		for buffer := make([]byte, proxyBufferSize); ; {
			if p.isHalfDuplex.Load() { // A whole buffer in each direction would outlast the stall timeout on a slow link.
				buffer = buffer[:uploadThreshold]
			}
			count, err := source.Read(buffer)
			if err != nil || isDropped(count) {
				return
			}
			if _, err := destination.Write(buffer[:count]); err != nil {
				return
			}
		}
	}
	go forward(server, client, func(count int) bool {
		if p.isHalfDuplex.Load() {
			_ = p.downloadLimiter.WaitN(request.Context(), count)
		}
		return sentBytes.Add(int64(count)) > uploadThreshold && p.dropsUploads.Load()
	})
	forward(client, server, func(count int) bool {
		for count > uploadThreshold && p.downloadAllowance.Load() <= 0 && !p.isDisconnected.Load() { // Heartbeats and views pass.
			time.Sleep(time.Millisecond)
		}
		_ = p.downloadLimiter.WaitN(request.Context(), count)
		p.downloadAllowance.Add(-int64(count))
		return sentBytes.Load() > uploadThreshold && p.dropsReceipts.Load()
	})
}
