package faults

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"sparsemerge/internal/platform/wait"
	"sparsemerge/internal/testbed/wan"
)

const (
	proxyHeaderTimeout = 10 * time.Second
	sendBufferSize     = 1 << 20
)

// Effect is what a Rule does to the connections that it matches.
type Effect int

const (
	// HoldTraffic delivers nothing in either direction, not even a disconnection, until the rule is removed.
	// The held bytes then arrive late, as TCP retransmissions do after a partition.
	HoldTraffic Effect = iota + 1
	// DropReplies delivers what the source sends and discards what the destination returns. A connection that has lost
	// bytes is reset when more arrive after the rule is removed.
	DropReplies
	// DropRepliesAfterHandshake is DropReplies from the first write that follows a read, so that new TLS connections
	// deliver their requests too.
	DropRepliesAfterHandshake
)

// Rule applies to the connections that Source opens to Destination. Both are names; an empty name matches all.
type Rule struct {
	Source, Destination string
	Effect              Effect
	// MinimumSentBytes limits DropRepliesAfterHandshake to connections that have sent that many bytes since their first read.
	MinimumSentBytes int64
}

// Network carries the connections between named processes and applies rules to them.
type Network struct {
	names map[string]string // by address; the only destinations that can be reached
	// emulation, if set, takes the place of the proxies. hostNames maps the netip.Addr of its servers and agents to their names.
	emulation *wan.Network
	hostNames sync.Map

	mutex   sync.RWMutex
	rules   []*Rule
	changed wait.Broadcaster
	proxies []*http.Server
}

func newNetwork(namesByAddress map[string]string) *Network {
	return &Network{names: namesByAddress}
}

// AddRules applies rules until the returned function is called.
func (n *Network) AddRules(rules ...Rule) (remove func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	var added []*Rule
	for _, rule := range rules {
		added = append(added, &rule)
	}
	n.rules = append(n.rules, added...)
	return func() {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		n.rules = slices.DeleteFunc(n.rules, func(rule *Rule) bool { return slices.Contains(added, rule) })
		n.changed.NotifySubscribers()
	}
}

// IsolateNode holds all traffic of the named process until the returned function is called.
func (n *Network) IsolateNode(name string) (remove func()) {
	return n.AddRules(Rule{Source: name, Effect: HoldTraffic}, Rule{Destination: name, Effect: HoldTraffic})
}

// hasEffect also returns a channel that closes when a rule is next removed.
func (n *Network) hasEffect(link Rule, effect Effect) (bool, <-chan struct{}) {
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	return slices.ContainsFunc(n.rules, func(rule *Rule) bool {
		return rule.Effect == effect && (rule.Source == "" || rule.Source == link.Source) &&
			(rule.Destination == "" || rule.Destination == link.Destination) && rule.MinimumSentBytes <= link.MinimumSentBytes
	}), n.changed.GetChannel()
}

// waitForLink reports whether the link carries traffic before canceled closes.
func (n *Network) waitForLink(link Rule, canceled <-chan struct{}) bool {
	for {
		isHeld, changed := n.hasEffect(link, HoldTraffic)
		if !isHeld {
			return true
		}
		select {
		case <-changed:
		case <-canceled:
			return false
		}
	}
}

// GetDialer returns the dial function of the named source.
func (n *Network) GetDialer(source string) func(ctx context.Context, network, address string) (net.Conn, error) {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		destination, found := n.names[address]
		if !found {
			return nil, fmt.Errorf("%s is not the address of a node of the test cluster", address)
		}
		link := Rule{Source: source, Destination: destination}
		if !n.waitForLink(link, ctx.Done()) {
			return nil, ctx.Err()
		}
		connection, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return &ruledConnection{Conn: connection, network: n, link: link, closed: make(chan struct{})}, nil
	}
}

type ruledConnection struct {
	net.Conn
	network      *Network
	link         Rule
	hasLostBytes bool
	closeOnce    sync.Once
	closed       chan struct{}

	hasRead atomic.Bool
	// sentBytes counts from the first read.
	sentBytes atomic.Int64

	// queue holds what was written during a partition, as a socket's send buffer does. Without it, the alert that TLS
	// writes when a client abandons a request would block that client.
	mutex sync.Mutex
	queue []byte
	// flushed is nil while the queue is not in use.
	flushed chan struct{}
}

func (c *ruledConnection) Write(content []byte) (int, error) {
	if c.hasRead.Load() {
		c.sentBytes.Add(int64(len(content)))
	}
	c.mutex.Lock()
	if isHeld, _ := c.network.hasEffect(c.link, HoldTraffic); isHeld && c.flushed == nil {
		c.flushed = make(chan struct{})
		go c.flushQueue()
	}
	flushed := c.flushed
	if flushed == nil {
		c.mutex.Unlock()
		return c.Conn.Write(content)
	}
	c.queue = append(c.queue, content...)
	isFull := len(c.queue) > sendBufferSize
	c.mutex.Unlock()
	if isFull {
		select {
		case <-flushed:
		case <-c.closed:
			return 0, net.ErrClosed
		}
	}
	return len(content), nil
}

func (c *ruledConnection) flushQueue() {
	for c.network.waitForLink(c.link, nil) {
		c.mutex.Lock()
		content := c.queue
		if c.queue = nil; len(content) == 0 {
			close(c.flushed)
			c.flushed = nil
			c.mutex.Unlock()
			return
		}
		c.mutex.Unlock()
		_, _ = c.Conn.Write(content) // The next Read or Write reports a broken connection.
	}
}

func (c *ruledConnection) Read(buffer []byte) (int, error) {
	for {
		count, err := c.Conn.Read(buffer)
		if !c.network.waitForLink(c.link, c.closed) {
			return 0, net.ErrClosed
		}
		isDropped, _ := c.network.hasEffect(c.link, DropReplies)
		if c.hasRead.Store(true); !isDropped && c.sentBytes.Load() > 0 {
			link := c.link
			link.MinimumSentBytes = c.sentBytes.Load()
			isDropped, _ = c.network.hasEffect(link, DropRepliesAfterHandshake)
		}
		switch {
		case isDropped && err == nil:
			c.hasLostBytes = true
		case isDropped || c.hasLostBytes:
			return 0, errors.Join(errors.New("connection reset after dropped replies"), err)
		default:
			return count, err
		}
	}
}

func (c *ruledConnection) Close() error {
	c.closeOnce.Do(func() {
		close(c.closed)
		go func() {
			c.network.waitForLink(c.link, nil) // The destination learns of the disconnection only after a partition.
			c.mutex.Lock()
			flushed := c.flushed
			c.mutex.Unlock()
			if flushed != nil {
				<-flushed
			}
			_ = c.Conn.Close()
		}()
	})
	return nil
}

// StartProxy returns the URL of a new HTTP CONNECT proxy on loopback that connects with dial, such as a GetDialer result.
func (n *Network) StartProxy(dial func(ctx context.Context, network, address string) (net.Conn, error)) (string, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	server := &http.Server{ReadHeaderTimeout: proxyHeaderTimeout, Handler: NewProxyHandler(dial)}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.proxies = append(n.proxies, server)
	go func() { _ = server.Serve(listener) }() // Serve returns when close closes the listener.
	return "http://" + listener.Addr().String(), nil
}

func (n *Network) closeProxies() (err error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, server := range n.proxies {
		err = errors.Join(err, server.Close())
	}
	return err
}
