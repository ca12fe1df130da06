package localcluster

import (
	"net"
	"path/filepath"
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
