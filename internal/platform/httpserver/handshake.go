package httpserver

import (
	"net"
	"runtime"
	"sync/atomic"
)

// handshakeListener lets at most GOMAXPROCS TLS handshakes compute at a time. Go schedules goroutines in arrival order,
// so without a limit every Raft heartbeat waits for a whole burst of handshakes. See journal/handshake-limit.md.
type handshakeListener struct {
	net.Listener
	permits chan struct{}
}

func newHandshakeListener(listener net.Listener) net.Listener {
	return handshakeListener{Listener: listener, permits: make(chan struct{}, runtime.GOMAXPROCS(0))}
}

func (l handshakeListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &handshakeConnection{Conn: connection, permits: l.permits}, nil
}

// handshakeConnection holds a permit from the end of a read to its next I/O, and so never while it waits for its client.
type handshakeConnection struct {
	net.Conn
	permits                  chan struct{}
	hasPermit, isEstablished atomic.Bool
}

func (c *handshakeConnection) Read(buffer []byte) (int, error) {
	c.releasePermit()
	byteCount, err := c.Conn.Read(buffer)
	if err == nil && !c.isEstablished.Load() {
		c.permits <- struct{}{}
		c.hasPermit.Store(true)
		runtime.Gosched() // A goroutine that a channel wakes runs next, so the handshakes would pass the core among themselves.
	}
	return byteCount, err
}

func (c *handshakeConnection) Write(content []byte) (int, error) {
	c.releasePermit()
	return c.Conn.Write(content)
}

func (c *handshakeConnection) Close() error {
	c.releasePermit()
	return c.Conn.Close()
}

func (c *handshakeConnection) markEstablished() {
	c.isEstablished.Store(true)
	c.releasePermit()
}

func (c *handshakeConnection) releasePermit() {
	if c.hasPermit.Swap(false) {
		<-c.permits
	}
}
