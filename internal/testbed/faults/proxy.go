package faults

import (
	"context"
	"io"
	"net"
	"net/http"
)

// NewProxyHandler returns an HTTP CONNECT proxy that connects with dial.
func NewProxyHandler(dial func(ctx context.Context, network, address string) (net.Conn, error)) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		upstream, err := dial(request.Context(), "tcp", request.Host)
		if err != nil {
			http.Error(writer, err.Error(), http.StatusBadGateway)
			return
		}
		defer upstream.Close()
		downstream, _, err := http.NewResponseController(writer).Hijack()
		if err != nil {
			return
		}
		defer downstream.Close()
		// A failed copy ends the tunnel, which both ends see as a disconnection.
		_, _ = io.WriteString(downstream, "HTTP/1.1 200 OK\r\n\r\n")
		go func() {
			_, _ = io.Copy(upstream, downstream)
			_ = upstream.Close()
		}()
		_, _ = io.Copy(downstream, upstream)
	})
}
