// Package wan emulates a wide-area network for real TCP connections. Each server and agent has a network namespace with a TUN
// device, simulated members share the namespace of this process, and this process forwards every IP packet with a rate limit,
// delay and loss. Nothing has a name or outlives the process. See journal/emulated-network.md.
package wan

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"sparsemerge/internal/platform/tcp"
)

const (
	// A device has several queues so that several cores forward its packets.
	serverQueueCount, memberQueueCount = 2, 12
	// DefaultMTU is that of Ethernet.
	DefaultMTU = 1500
	// MaximumMTU needs a fraction of the CPU time, but shortens TCP's slow start; see the journal.
	MaximumMTU = 9000
	// MaximumRoundTrip bounds a region's and a member's round trip.
	MaximumRoundTrip = 2 * time.Second
	memberPrefix     = "10.128.0.0/9"
)

// LocalAddress has no link. It is the source of every connection of this process that Host.Dial does not open.
var LocalAddress = netip.MustParseAddr("10.0.0.1")

// Link describes a host's full-duplex access link. The zero value is unlimited.
type Link struct {
	// Mbit limits each direction. A server's limit counts Ethernet frames, and a member's only the TCP payload.
	Mbit      float64
	RoundTrip time.Duration
	// Loss is the probability that a TCP segment is dropped, in each direction.
	Loss float64
}

// Host is a server or a member.
type Host struct {
	Address netip.Addr
	// Region applies only to a server, and must be set before the server starts.
	Region int

	isServer bool
	// namespace is nil for a host in the namespace of this process.
	namespace       *os.File
	queues          []*deviceQueue
	link            atomic.Pointer[Link]
	egress, ingress bottleneck
}

// Filter reports whether a packet is dropped.
type Filter func(source, destination netip.AddrPort, payloadSize int) bool

// Network is a set of hosts.
type Network struct {
	regionRoundTrip atomic.Int64
	startTime       time.Time
	mtu             int
	local           *Host
	hosts           sync.Map // netip.Addr to *Host
	filter          atomic.Pointer[Filter]

	mutex                     sync.Mutex
	lastNamespace, lastMember netip.Addr
	files                     []*os.File
	closed                    chan struct{}

	packetCount, overflowCount, latenessTicks atomic.Int64
}

// Statistics describe the emulation itself.
type Statistics struct {
	MTU         int   `json:"mtu"`
	PacketCount int64 `json:"packet_count"`
	// OverflowCount is the number of packets that a full link buffer dropped.
	OverflowCount int64 `json:"overflow_count"`
	// LatenessMeanSeconds is the mean unintended delay of a packet. It rises when the machine lacks CPU time.
	LatenessMeanSeconds float64 `json:"lateness_mean_seconds"`
}

// NewNetwork returns a network without hosts. The process must have called EnterPrivateNamespace, and can have one
// Network at a time. The caller must call Close.
func NewNetwork(mtu int) (*Network, error) {
	if !isPrivateNamespace {
		return nil, errors.New("an emulated network needs a process that has called EnterPrivateNamespace")
	}
	n := &Network{
		mtu: mtu, startTime: time.Now(), local: &Host{Address: LocalAddress},
		lastNamespace: netip.MustParseAddr("10.1.0.0"), lastMember: netip.MustParsePrefix(memberPrefix).Addr(), closed: make(chan struct{}),
	}
	files, err := createDevice(n.local.Address, n.mtu, memberQueueCount, "route replace local "+memberPrefix+" dev lo")
	if n.attachDevice(n.local, Link{}, files); err != nil {
		return nil, errors.Join(err, n.Close())
	}
	return n, nil
}

// AddServer returns a server with an unlimited link.
func (n *Network) AddServer() (*Host, error) { return n.addNamespace(&Host{isServer: true}, Link{}) }

// AddAgent returns a member that is another process.
func (n *Network) AddAgent(link Link) (*Host, error) { return n.addNamespace(new(Host), link) }

func (n *Network) addNamespace(host *Host, link Link) (_ *Host, err error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.lastNamespace = n.lastNamespace.Next()
	host.Address = n.lastNamespace
	var files []*os.File
	if host.namespace, err = createNamespace(func() (err error) {
		files, err = createDevice(host.Address, n.mtu, serverQueueCount, "")
		return err
	}); host.namespace != nil {
		n.files = append(n.files, host.namespace)
	}
	n.attachDevice(host, link, files)
	return host, err
}

// AddMember returns a host whose connections this process opens with Host.Dial.
func (n *Network) AddMember(link Link) *Host {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.lastMember = n.lastMember.Next()
	host := &Host{Address: n.lastMember, queues: n.local.queues}
	host.SetLink(link)
	n.hosts.Store(host.Address, host)
	return host
}

func (n *Network) attachDevice(host *Host, link Link, files []*os.File) {
	host.SetLink(link)
	n.files = append(n.files, files...)
	for _, file := range files {
		queue := newDeviceQueue(n, file)
		host.queues = append(host.queues, queue)
		go queue.readPackets()
		go queue.deliverPackets()
	}
	n.hosts.Store(host.Address, host)
}

// GetHost returns the host with the given IP address, or nil.
func (n *Network) GetHost(address netip.Addr) *Host {
	value, _ := n.hosts.Load(address)
	host, _ := value.(*Host)
	return host
}

// ListMembers returns the simulated members and the agents.
func (n *Network) ListMembers() (members []*Host) {
	for _, value := range n.hosts.Range {
		if host := value.(*Host); !host.isServer && host != n.local {
			members = append(members, host)
		}
	}
	return members
}

// SetRegionRoundTrip applies to every later packet between servers of different regions.
func (n *Network) SetRegionRoundTrip(roundTrip time.Duration) {
	n.regionRoundTrip.Store(int64(roundTrip))
}

// SetFilter applies filter to every later packet.
func (n *Network) SetFilter(filter Filter) { n.filter.Store(&filter) }

// GetStatistics returns the totals since the network was created.
func (n *Network) GetStatistics() Statistics {
	count := n.packetCount.Load()
	return Statistics{n.mtu, count, n.overflowCount.Load(), tickPeriod.Seconds() * float64(n.latenessTicks.Load()) / float64(max(1, count))}
}

// Close deletes the devices. A namespace ends with its last process.
func (n *Network) Close() (err error) {
	close(n.closed)
	for _, file := range n.files {
		err = errors.Join(err, file.Close())
	}
	return err
}

// GetLink returns the current link.
func (h *Host) GetLink() Link { return *h.link.Load() }

// SetLink applies to every later packet.
func (h *Host) SetLink(link Link) { h.link.Store(&link) }

// GetByteCounts returns the bytes that were offered to the link, as its limit counts them.
func (h *Host) GetByteCounts() (received, sent int64) {
	return h.ingress.byteCount.Load(), h.egress.byteCount.Load()
}

// Dial opens a connection of a member. It has the signature of net.Dialer.DialContext.
func (h *Host) Dial(ctx context.Context, network, address string) (net.Conn, error) {
	return tcp.DialFrom(ctx, &net.TCPAddr{IP: h.Address.AsSlice()}, network, address)
}

// WrapCommand returns a command that runs binary in the namespace of a server or agent, without another process in between.
func (h *Host) WrapCommand(binary string, arguments []string) (string, []string) {
	return "nsenter", append([]string{fmt.Sprintf("--net=/proc/%d/fd/%d", os.Getpid(), h.namespace.Fd()), binary}, arguments...)
}
