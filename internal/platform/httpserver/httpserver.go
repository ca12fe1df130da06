// Package httpserver runs the mutual TLS, HTTP/1.1 server of a coordinator or aggregator.
package httpserver

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"net/http"
	"runtime/debug"
	"syscall"
	"time"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/identity"
	"sparsemerge/internal/platform/tcp"
)

const (
	// headerTimeout also bounds the TLS handshake.
	headerTimeout = 20 * time.Second
	// readTimeout bounds a request body that the handler does not read.
	readTimeout = time.Minute
	// idleTimeout exceeds the clients' idle timeout, so that the client closes an idle connection first.
	idleTimeout       = 2 * time.Minute
	maximumHeaderSize = 16 << 10
)

// ServeNode serves handler on address until ctx ends, and then closes every connection; clients retry elsewhere.
// Every request has the idle timeouts and heartbeats of an exchange, and every upload can resume.
func ServeNode(ctx context.Context, address string, pacer *tcp.Pacer, credentials *identity.Credentials, handler http.Handler, logger *slog.Logger) error {
	var descriptorLimit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &descriptorLimit); err != nil {
		return fmt.Errorf("read the limit on open files: %w", err)
	}
	socket, err := tcp.Listen(ctx, address)
	if err != nil {
		return fmt.Errorf("listen on %s: %w", address, err)
	}
	return serveListener(ctx, pacer.PaceListener(socket), int(min(descriptorLimit.Cur, math.MaxInt32)), credentials, handler, logger)
}

func serveListener(ctx context.Context, socket net.Listener, descriptorLimit int, credentials *identity.Credentials, handler http.Handler, logger *slog.Logger) error {
	listener, err := newListener(ctx, socket, descriptorLimit)
	if err != nil {
		return errors.Join(err, socket.Close())
	}
	ctx = context.WithValue(ctx, listenerKey{}, listener)
	supervised := &supervisor{lifetime: ctx, handler: handler, identifyPeer: credentials.IdentifyPeer, memberQueue: listener.memberQueue}
	server := newServer(ctx, credentials.GetServerTLS(), restrictAnonymousClients(closeInvalidClients(credentials, credentials.PublishRevocations(supervised))), logger)
	server.TLSConfig.GetConfigForClient = admitHandshake
	server.ConnContext = tcp.WithConnection
	server.ConnState = func(accepted net.Conn, state http.ConnState) {
		secured := accepted.(*tls.Conn)
		switch inner := secured.NetConn().(*connection); state {
		case http.StateActive:
			inner.isInHandshake.Store(false)
			inner.setIdle(false)
			credentials.TrackConnection(secured) // The handler refuses a client that is revoked already.
			tlsState := new(secured.ConnectionState())
			peer := credentials.IdentifyPeer(tlsState)
			if !identity.IsAnonymous(tlsState) { // An anonymous client gets one small response.
				tcp.IdentifyClient(secured, peer.MemberKey)
			}
			if isUntrustedAggregator(peer) && !inner.setActive(peer.Name) {
				_ = inner.Close()
			}
		case http.StateIdle:
			peer := credentials.IdentifyPeer(new(secured.ConnectionState()))
			inner.setActive("")
			inner.setIdle(peer.Role == identity.RoleMember || isUntrustedAggregator(peer))
		default:
		}
	}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.ServeTLS(listener, "", ""); !errors.Is(err, http.ErrServerClosed) {
		return fmt.Errorf("serve on %s: %w", listener.Addr(), err)
	}
	return nil
}

// isUntrustedAggregator reports whether peer is an aggregator that is no store.
func isUntrustedAggregator(peer identity.Peer) bool {
	return peer.Role == identity.RoleAggregator && peer.Replica == 0
}

// closeInvalidClients ends a connection whose client certificate has expired or is revoked, so that the client's next handshake
// presents its new one.
func closeInvalidClients(credentials *identity.Credentials, handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if credentials.IdentifyPeer(request.TLS).Role == identity.RoleNone {
			writer.Header().Set("Connection", "close")
		}
		handler.ServeHTTP(writer, request)
	})
}

// restrictAnonymousClients gives a client without a certificate, such as a load balancer, one health check per connection.
func restrictAnonymousClients(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if identity.IsAnonymous(request.TLS) {
			writer.Header().Set("Connection", "close")
			route := protocol.Route(request.Method + " " + request.URL.Path)
			if (route != protocol.RouteHealth && route != protocol.RouteReadiness) || request.ContentLength != 0 {
				http.Error(writer, "this request needs a client certificate", http.StatusUnauthorized)
				return
			}
		}
		handler.ServeHTTP(writer, request)
	})
}

func newServer(ctx context.Context, tlsConfig *tls.Config, handler http.Handler, logger *slog.Logger) *http.Server {
	server := &http.Server{
		Handler: logPanics(handler, logger), TLSConfig: tlsConfig, Protocols: new(http.Protocols),
		ReadHeaderTimeout: headerTimeout, ReadTimeout: readTimeout, IdleTimeout: idleTimeout, MaxHeaderBytes: maximumHeaderSize,
		// Anybody can cause a handshake error, so these messages must not fill the log by default.
		ErrorLog:    slog.NewLogLogger(logger.Handler(), slog.LevelDebug),
		BaseContext: func(net.Listener) context.Context { return ctx },
	}
	server.Protocols.SetHTTP1(true)
	return server
}

// logPanics reports a handler's panic as an error, because net/http reports it only to ErrorLog.
func logPanics(handler http.Handler, logger *slog.Logger) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		defer func() {
			if cause := recover(); cause != nil {
				if err, _ := cause.(error); !errors.Is(err, http.ErrAbortHandler) {
					logger.Error("request handler panicked", "path", request.URL.Path, "cause", cause, "stack", string(debug.Stack()))
				}
				panic(http.ErrAbortHandler)
			}
		}()
		handler.ServeHTTP(writer, request)
	})
}
