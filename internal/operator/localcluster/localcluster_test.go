package localcluster

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReservedPortIsFreeForTCPButNotReservedTwice(t *testing.T) {
	address, reservation, err := ReserveAddress(LoopbackHost)
	require.NoError(t, err)
	defer reservation.Close()
	_, err = reservePort(address)
	require.ErrorIs(t, err, syscall.EADDRINUSE)
	listener, err := net.Listen("tcp", address)
	require.NoError(t, err)
	require.NoError(t, listener.Close())
}

func TestEphemeralPortsAreTriedLast(t *testing.T) {
	for _, test := range []struct{ first, last, expectedIndex int }{{32768, 60999, 27304}, {16000, 65535, 6000}, {1024, 65535, 0}} {
		rangePath := filepath.Join(t.TempDir(), "ip_local_port_range")
		require.NoError(t, os.WriteFile(rangePath, fmt.Appendf(nil, "%d\t%d\n", test.first, test.last), 0o600))
		ports := listPorts(rangePath)
		require.Len(t, ports, highestPort-lowestPort+1)
		require.Equal(t, test.expectedIndex, slices.IndexFunc(ports, func(port int) bool { return port >= test.first && port <= test.last }))
	}
}

func TestStopEndsAPausedProcess(t *testing.T) {
	process := &Process{Name: "child", Binary: "cat", LogPath: filepath.Join(t.TempDir(), "log")}
	require.NoError(t, process.StopProcess(), "a process that never started is stopped")
	for range 2 {
		require.NoError(t, process.StartProcess())
		require.ErrorContains(t, process.StartProcess(), "already running")
		require.NoError(t, process.SendSignal(syscall.SIGSTOP))
		require.NoError(t, process.StopProcess())
		require.Zero(t, process.GetPID())
		require.Equal(t, "signal: terminated", process.GetExitState().String())
	}
}

func TestStartReportsANodeThatExits(t *testing.T) {
	cluster, err := CreateCluster(t.TempDir(), Options{CoordinatorCount: 1, Binary: "false"})
	require.NoError(t, err)
	defer cluster.Close()
	require.ErrorContains(t, cluster.StartNodes(t.Context()), "coordinator-1 exited during start-up (exit status 1)")
}
