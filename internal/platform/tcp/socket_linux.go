package tcp

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// unsentByteLimit bounds the bytes that wait in a socket's send buffer for their first transmission. Without it, a write
// returns up to 4 MiB ahead of the network, and then blocks until a third of them is sent, so it does not measure progress.
const unsentByteLimit = 128 << 10

// configureSocket selects BBR, whose throughput does not fall with random packet loss. The socket keeps the system's
// default if the kernel lacks BBR, or net.ipv4.tcp_allowed_congestion_control omits it. A connection with few packets in
// flight, such as one that carries heartbeats, retransmits without exponential backoff.
func configureSocket(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, unsentByteLimit)
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS, 1)
	})
}
