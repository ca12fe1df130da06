package wan

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"io"
	"net"
	"os"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"sparsemerge/internal/operator/localcluster/clustertest"
	"sparsemerge/internal/platform/tcp"
)

var errNoNamespace error

var mtu = flag.Int("mtu", DefaultMTU, "largest IP packet in the benchmarks")

func TestMain(m *testing.M) {
	errNoNamespace = EnterPrivateNamespace()
	os.Exit(m.Run())
}

func startNetwork(t testing.TB) *Network {
	clustertest.SkipIfUnavailable(t, "an emulated network", errNoNamespace)
	network, err := NewNetwork(*mtu)
	require.NoError(t, err)
	network.SetRegionRoundTrip(80 * time.Millisecond)
	t.Cleanup(func() { require.NoError(t, network.Close()) })
	return network
}

func addServer(t testing.TB, network *Network, region int, link Link) *Host {
	host, err := network.AddServer()
	require.NoError(t, err)
	host.Region = region
	host.SetLink(link)
	return host
}

// runOnHost calls function on a thread in the namespace of host.
func runOnHost(t testing.TB, host *Host, function func()) {
	if host.namespace != nil {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		original, err := os.Open(namespacePath)
		require.NoError(t, errors.Join(err, unix.Setns(int(host.namespace.Fd()), unix.CLONE_NEWNET)))
		defer func() {
			require.NoError(t, errors.Join(unix.Setns(int(original.Fd()), unix.CLONE_NEWNET), original.Close()))
		}()
	}
	function()
}

func connectHosts(t testing.TB, source, destination *Host) (client, server net.Conn) {
	var listener net.Listener
	var err error
	runOnHost(t, destination, func() { listener, err = tcp.Listen(context.Background(), destination.Address.String()+":0") })
	require.NoError(t, err)
	defer listener.Close()
	runOnHost(t, source, func() { client, err = source.Dial(context.Background(), "tcp", listener.Addr().String()) })
	require.NoError(t, err)
	server, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = client.Close(), server.Close() })
	return client, server
}

// transferBytes sends size bytes over each pair of sender and receiver at once, compares them, and returns the time.
func transferBytes(t testing.TB, size int, pairs ...[2]net.Conn) time.Duration {
	content := make([]byte, size)
	rand.Read(content)
	var group errgroup.Group
	startTime := time.Now()
	for _, pair := range pairs {
		group.Go(func() error { _, err := pair[0].Write(content); return err })
		group.Go(func() error {
			for remainder, buffer := content, make([]byte, 64<<10); len(remainder) > 0; {
				count, err := pair[1].Read(buffer)
				if err != nil || !bytes.Equal(buffer[:count], remainder[:count]) {
					return errors.Join(io.ErrUnexpectedEOF, err)
				}
				remainder = remainder[count:]
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
	return time.Since(startTime)
}

func getSocketInformation(t testing.TB, connection net.Conn) (information *unix.TCPInfo) {
	raw, err := connection.(syscall.Conn).SyscallConn()
	require.NoError(t, err)
	require.NoError(t, raw.Control(func(descriptor uintptr) {
		information, err = unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	}))
	require.NoError(t, err)
	return information
}

// A busy machine can only slow a link down, so the tests have lower bounds on times. BenchmarkKnownTransfers shows the accuracy.
func TestRoundTripsAreThoseOfTheRegionsAndTheMember(t *testing.T) {
	network := startNetwork(t)
	destination := addServer(t, network, 0, Link{})
	for expected, source := range map[time.Duration]*Host{
		80 * time.Millisecond: addServer(t, network, 1, Link{}), 150 * time.Millisecond: network.AddMember(Link{RoundTrip: 150 * time.Millisecond}),
	} {
		client, server := connectHosts(t, source, destination)
		require.Greater(t, transferBytes(t, 1, [2]net.Conn{client, server})+transferBytes(t, 1, [2]net.Conn{server, client}), expected-2*tickPeriod)
	}
}

func TestConnectionsShareEachDirectionOfALink(t *testing.T) {
	network := startNetwork(t)
	limited := addServer(t, network, 0, Link{Mbit: 50})
	client1, server1 := connectHosts(t, network.AddMember(Link{}), limited)
	client2, server2 := connectHosts(t, addServer(t, network, 0, Link{}), limited)
	require.Greater(t, transferBytes(t, 1e6, [2]net.Conn{client1, server1}, [2]net.Conn{client2, server2}), 320*time.Millisecond)
	require.Greater(t, transferBytes(t, 1e6, [2]net.Conn{server1, client1}, [2]net.Conn{server2, client2}), 320*time.Millisecond)
}

func TestLossAppliesToEachSegmentOfAnOffloadedPacket(t *testing.T) {
	network := startNetwork(t)
	client, server := connectHosts(t, network.AddMember(Link{Loss: 0.02}), addServer(t, network, 0, Link{}))
	transferBytes(t, 10e6, [2]net.Conn{client, server})
	information := getSocketInformation(t, client)
	retransmittedShare := float64(information.Total_retrans) / float64(information.Data_segs_out)
	require.Greater(t, retransmittedShare, 0.012) // 5 standard deviations below the loss
	require.Less(t, retransmittedShare, 0.1, "a lost segment must not take the rest of its packet along")
}

// BenchmarkKnownTransfers reports the rate, the shortest round trip and the retransmissions of transfers that last about 10 s.
func BenchmarkKnownTransfers(b *testing.B) {
	for _, transfer := range []struct {
		member          Link
		connectionCount int
	}{{Link{5, 150 * time.Millisecond, 0.005}, 1}, {Link{50, 50 * time.Millisecond, 0.005}, 1}, {Link{500, 100 * time.Millisecond, 0.005}, 1}, {Link{}, 1}, {Link{}, 4}} {
		b.Run(fmt.Sprint(transfer), func(b *testing.B) {
			network := startNetwork(b)
			source, destination, mbit := addServer(b, network, 1, Link{Mbit: 1000}), addServer(b, network, 0, Link{Mbit: 1000}), 1000.0
			if transfer.member.Mbit > 0 {
				source, mbit = network.AddMember(transfer.member), transfer.member.Mbit
			}
			pairs := make([][2]net.Conn, transfer.connectionCount)
			for index := range pairs {
				pairs[index][1], pairs[index][0] = connectHosts(b, source, destination)
			}
			b.ReportMetric(10*mbit/transferBytes(b, int(10*mbit*1e6/8)/len(pairs), pairs...).Seconds(), "Mbit/s")
			information := getSocketInformation(b, pairs[0][0])
			b.ReportMetric(float64(information.Min_rtt)/1000, "round-trip-ms")
			b.ReportMetric(100*float64(information.Total_retrans)/float64(information.Data_segs_out), "retransmitted-%")
			b.ReportMetric(1000*network.GetStatistics().LatenessMeanSeconds, "lateness-ms")
		})
	}
}

// BenchmarkForwardingCost reports the CPU time of concurrent downloads at 20 Mbit/s, that of both TCP stacks included.
func BenchmarkForwardingCost(b *testing.B) {
	const memberCount, size = 60, 8_000_000
	network := startNetwork(b)
	server, pairs := addServer(b, network, 0, Link{}), make([][2]net.Conn, memberCount)
	for index := range pairs {
		pairs[index][1], pairs[index][0] = connectHosts(b, network.AddMember(Link{20, 100 * time.Millisecond, 0.005}), server)
	}
	var before, after unix.Rusage
	require.NoError(b, unix.Getrusage(unix.RUSAGE_SELF, &before))
	transferBytes(b, size, pairs...)
	require.NoError(b, unix.Getrusage(unix.RUSAGE_SELF, &after))
	b.ReportMetric(float64(after.Utime.Nano()+after.Stime.Nano()-before.Utime.Nano()-before.Stime.Nano())/(memberCount*size), "CPU-s/GB")
	b.ReportMetric(float64(network.GetStatistics().PacketCount)/(memberCount*size/1e6), "packets/MB")
}
