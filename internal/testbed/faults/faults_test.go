package faults

import (
	"errors"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/operator/localcluster/clustertest"
	"sparsemerge/internal/platform/durable"
)

func mountTestDisk(t *testing.T) *loopDisk {
	t.Helper()
	disk, err := createLoopDisk(filepath.Join(t.TempDir(), "disk"), 64<<20)
	clustertest.SkipIfUnavailable(t, "a loop device needs root on Linux", err)
	t.Cleanup(func() { require.NoError(t, disk.unmountImage()) })
	return disk
}

func TestPowerLossDiscardsOnlyUnsyncedWrites(t *testing.T) {
	disk := mountTestDisk(t)
	synced, renamed := filepath.Join(disk.mountPath, "synced"), filepath.Join(disk.mountPath, "renamed")
	require.NoError(t, durable.WriteFile(synced, []byte("old")))
	require.NoError(t, os.WriteFile(renamed, []byte("new"), 0o600))
	require.NoError(t, os.Rename(renamed, synced))

	require.NoError(t, disk.discardUnsyncedWrites())
	content, err := os.ReadFile(synced)
	require.NoError(t, err)
	require.Equal(t, "old", string(content))
}

func TestFullDiskRefusesWritesUntilReleased(t *testing.T) {
	disk := mountTestDisk(t)
	path, content := filepath.Join(disk.mountPath, "file"), make([]byte, 64<<10)
	release, err := disk.fillFreeSpace()
	require.NoError(t, err)
	require.ErrorIs(t, durable.WriteFile(path, content), syscall.ENOSPC)
	require.NoError(t, release())
	require.NoError(t, durable.WriteFile(path, content))
}

// connectThroughNetwork returns both ends of a connection from "client" to "server".
func connectThroughNetwork(t *testing.T) (network *Network, client, server net.Conn) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	network = newNetwork(map[string]string{listener.Addr().String(): "server"})
	client, err = network.GetDialer("client")(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	server, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = client.Close(), server.Close() })
	return network, client, server
}

func readByte(connection net.Conn, timeout time.Duration) error {
	if err := connection.SetReadDeadline(time.Now().Add(timeout)); err != nil {
		return err
	}
	_, err := io.ReadFull(connection, make([]byte, 1))
	return err
}

func TestPartitionHoldsTrafficUntilHealed(t *testing.T) {
	network, client, server := connectThroughNetwork(t)
	defer network.AddRules(Rule{Source: "server", Destination: "client", Effect: HoldTraffic})()
	heal := network.IsolateNode("server")
	_, err := client.Write([]byte{1})
	require.NoError(t, err)
	require.NoError(t, client.Close())
	require.ErrorIs(t, readByte(server, 100*time.Millisecond), os.ErrDeadlineExceeded)
	heal()
	require.NoError(t, readByte(server, time.Minute), "the rule for the opposite direction must not apply")
}

func TestDroppedRepliesStillDeliverRequests(t *testing.T) {
	network, client, server := connectThroughNetwork(t)
	network.AddRules(Rule{Source: "client", Effect: DropReplies})
	for _, connection := range []net.Conn{client, server} {
		_, err := connection.Write([]byte{1})
		require.NoError(t, err)
	}
	require.NoError(t, readByte(server, time.Minute))
	require.ErrorIs(t, readByte(client, 100*time.Millisecond), os.ErrDeadlineExceeded)
}

func TestOnlyTheHandshakeIsAnsweredWhileLaterRepliesAreDropped(t *testing.T) {
	network, client, server := connectThroughNetwork(t)
	network.AddRules(Rule{Source: "client", Effect: DropRepliesAfterHandshake})
	exchangeBytes := func(timeout time.Duration) error {
		for _, connection := range []net.Conn{client, server} {
			_, err := connection.Write([]byte{1})
			require.NoError(t, err)
		}
		require.NoError(t, readByte(server, time.Minute))
		return readByte(client, timeout)
	}
	require.NoError(t, exchangeBytes(time.Minute))
	require.ErrorIs(t, exchangeBytes(100*time.Millisecond), os.ErrDeadlineExceeded)
}

// Every container, sandbox or `ip netns exec` that starts on the machine copies the mounts that exist at that time.
func TestPowerLossRemountsDiskThatAnotherMountNamespaceHolds(t *testing.T) {
	disk := mountTestDisk(t)
	holder := exec.CommandContext(t.Context(), "unshare", "--mount", "sh", "-c", "echo; exec sleep 600")
	output, err := holder.StdoutPipe()
	require.NoError(t, errors.Join(err, holder.Start()))
	t.Cleanup(func() { _ = holder.Wait() })
	_, err = output.Read(make([]byte, 1))
	require.NoError(t, err)

	require.NoError(t, disk.discardUnsyncedWrites())
	require.NoError(t, durable.WriteFile(filepath.Join(disk.mountPath, "file"), nil))
}
