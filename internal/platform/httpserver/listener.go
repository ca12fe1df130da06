package httpserver

import (
	"container/list"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"sparsemerge/internal/platform/identity"
	"sparsemerge/internal/platform/wait"
)

// aggregatorShare is the fraction of the members' connections that one untrusted aggregator may keep busy.
const aggregatorShare = 8

// firstRequestTimeout is the age from which a connection without a request counts as idle. It exceeds a handshake's round trips.
const firstRequestTimeout = 3 * time.Second

var errConnectionLimit = errors.New("the server has reached its connection limit; raise its limit on open files")

// listener keeps members from taking the CPU time and the descriptors that the cluster's own nodes need.
// A client that announces identity.NodeProtocol has not proved it yet, so its handshake too has a low priority.
type listener struct {
	net.Listener
	// A member's handshake starts in newHandshakes and continues in handshakeQueue. Its requests use memberQueue.
	newHandshakes               handshakeStack
	handshakeQueue, memberQueue wait.YieldQueue
	// connectionLimit applies to members.
	connectionLimit int

	mutex     sync.Mutex
	openCount int
	// idleConnections holds the idle *connection values of members and of untrusted aggregators, the least recently used first,
	// and those that have sent no request within firstRequestTimeout.
	idleConnections list.List
	// activeCounts has the number of connections with a request, for the name of each untrusted aggregator.
	activeCounts map[string]int
}

type listenerKey struct{}

// newListener leaves a third of descriptorLimit to files and nodes.
func newListener(ctx context.Context, inner net.Listener, descriptorLimit int) (*listener, error) {
	memberQueue, memberError := wait.NewYieldQueue(ctx)
	handshakeQueue, handshakeError := wait.NewYieldQueue(ctx)
	return &listener{
		Listener: inner, newHandshakes: handshakeStack{waiterLimit: descriptorLimit / 8},
		memberQueue: memberQueue, handshakeQueue: handshakeQueue, connectionLimit: descriptorLimit / 3 * 2, activeCounts: map[string]int{},
	}, errors.Join(memberError, handshakeError)
}

func (l *listener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	l.mutex.Lock()
	l.openCount++
	oldest, isAboveLimit := l.idleConnections.Front(), l.openCount > l.connectionLimit
	l.mutex.Unlock()
	if isAboveLimit && oldest != nil {
		_ = oldest.Value.(*connection).Close() // Its client opens another one when it needs it.
	}
	opened := &connection{Conn: accepted, listener: l, isAboveLimit: isAboveLimit && oldest == nil}
	time.AfterFunc(firstRequestTimeout, opened.markIdleIfUnused)
	return opened, nil
}

// IsShortOfConnections reports whether the request of ctx should not wait, because other requests need its connection's descriptor.
func IsShortOfConnections(ctx context.Context) bool {
	l, isServed := ctx.Value(listenerKey{}).(*listener)
	if !isServed {
		return false
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.openCount-l.idleConnections.Len() > l.connectionLimit*3/4
}

type connection struct {
	net.Conn
	listener     *listener
	isAboveLimit bool
	// isInHandshake is true from the ClientHello until the first request.
	isInHandshake atomic.Bool

	// These are guarded by listener.mutex.
	idleElement *list.Element
	isClosed    bool
	// isUsed is true from the first call of setIdle on.
	isUsed bool
	// activeName is the key of listener.activeCounts that counts the connection, or empty.
	activeName string
}

// NetConn serves tcp.GrantPriority and tcp.IdentifyClient.
func (c *connection) NetConn() net.Conn { return c.Conn }

// admitHandshake is the tls.Config.GetConfigForClient of a listener's connections. It precedes the expensive steps.
// It returns no configuration, which keeps the server's.
func admitHandshake(hello *tls.ClientHelloInfo) (_ *tls.Config, err error) {
	c := hello.Conn.(*connection)
	switch c.isInHandshake.Store(true); {
	case slices.Contains(hello.SupportedProtos, identity.NodeProtocol):
		c.listener.handshakeQueue.YieldProcessor()
	case c.isAboveLimit:
		err = errConnectionLimit
	default:
		err = c.listener.newHandshakes.waitForTurn(c.listener.handshakeQueue)
	}
	return nil, err
}

func (c *connection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	if err == nil && c.isInHandshake.Load() {
		c.listener.handshakeQueue.YieldProcessor()
	}
	return byteCount, err
}

func (c *connection) markIdleIfUnused() {
	c.listener.mutex.Lock()
	defer c.listener.mutex.Unlock()
	if !c.isUsed && !c.isClosed {
		c.idleElement = c.listener.idleConnections.PushBack(c)
	}
}

// setIdle makes the connection one that Accept may close, or ends that.
func (c *connection) setIdle(isIdle bool) {
	c.listener.mutex.Lock()
	defer c.listener.mutex.Unlock()
	if c.isUsed = true; c.idleElement != nil {
		c.listener.idleConnections.Remove(c.idleElement)
	}
	if c.idleElement = nil; isIdle && !c.isClosed {
		c.idleElement = c.listener.idleConnections.PushBack(c)
	}
}

// setActive counts the connection for the aggregator with the given name, or for none. It reports whether that is within its limit.
func (c *connection) setActive(name string) bool {
	l := c.listener
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if c.activeName != "" {
		l.activeCounts[c.activeName]--
	}
	if c.activeName = ""; name != "" && !c.isClosed {
		c.activeName = name
		l.activeCounts[name]++
	}
	return l.activeCounts[name] <= l.connectionLimit/aggregatorShare
}

func (c *connection) Close() error {
	if c.listener.mutex.Lock(); !c.isClosed {
		c.isClosed = true
		c.listener.openCount--
	}
	c.listener.mutex.Unlock()
	c.setIdle(false)
	c.setActive("")
	return c.Conn.Close()
}
