// Package tcp opens every listener and connection that may cross a wide-area network. See journal/lossy-links.md.
//
// It sets no socket buffer size. That would disable the kernel's automatic tuning, and limit the buffer to
// net.core.wmem_max or rmem_max, whose defaults are far below the maximum of that tuning.
package tcp

import (
	"context"
	"net"
	"time"
)

const dialTimeout = 30 * time.Second

// Listen returns a listener whose connections inherit its socket options.
func Listen(ctx context.Context, address string) (net.Listener, error) {
	config := net.ListenConfig{Control: configureSocket}
	config.SetMultipathTCP(false) // The connections of a multipath listener, Go's default, inherit only some options.
	return config.Listen(ctx, "tcp", address)
}

// Dial has the signature of net.Dialer.DialContext.
func Dial(ctx context.Context, network, address string) (net.Conn, error) {
	return DialFrom(ctx, nil, network, address)
}

// DialFrom opens a connection that starts at localAddress, or at any address if that is nil.
func DialFrom(ctx context.Context, localAddress net.Addr, network, address string) (net.Conn, error) {
	return (&net.Dialer{Timeout: dialTimeout, LocalAddr: localAddress, Control: configureSocket}).DialContext(ctx, network, address)
}

type connectionKey struct{}

// WithConnection has the signature of http.Server.ConnContext.
func WithConnection(ctx context.Context, connection net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, connection)
}

// GetConnection returns the argument of WithConnection, or nil.
func GetConnection(ctx context.Context) net.Conn {
	connection, _ := ctx.Value(connectionKey{}).(net.Conn)
	return connection
}
