package member

import (
	"io"
	"net"
	"os"
	"reflect"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"sparsemerge/internal/platform/tcp"
)

// Package tcp sets this option together with BBR, which a system can forbid or have as its default.
func TestAgentConnectionHasTheWideAreaSocketOptions(t *testing.T) {
	listener, err := tcp.Listen(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	agentLink := link{limiter: tcp.NewLimiter(func() float64 { return 0 })}
	connection, err := agentLink.dialCounted(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	defer connection.Close()
	for _, isSocket := connection.(syscall.Conn); !isSocket; _, isSocket = connection.(syscall.Conn) {
		connection = reflect.ValueOf(connection).Elem().FieldByName("Conn").Interface().(net.Conn)
	}
	socket, err := connection.(syscall.Conn).SyscallConn()
	require.NoError(t, err)
	require.NoError(t, socket.Control(func(descriptor uintptr) {
		isLinear, err := unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS)
		require.NoError(t, err)
		require.Equal(t, 1, isLinear)
	}))
}

func TestClosedAgentConnectionDoesNotDeliverItsQueuedBytes(t *testing.T) {
	listener, err := tcp.Listen(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	agentLink := link{limiter: tcp.NewLimiter(func() float64 { return 0 })}
	connection, err := agentLink.dialCounted(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	server, err := listener.Accept()
	require.NoError(t, err)
	defer server.Close()
	require.NoError(t, connection.SetWriteDeadline(time.Now().Add(time.Second)))
	writtenCount, err := connection.Write(make([]byte, 64<<20))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.NoError(t, connection.Close())
	receivedCount, err := io.Copy(io.Discard, server)
	require.ErrorIs(t, err, syscall.ECONNRESET)
	require.Less(t, receivedCount, int64(writtenCount))
}
