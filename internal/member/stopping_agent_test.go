package member_test

import (
	"crypto/rand"
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/member"
)

func TestStatusOutlastsAStoppingAgent(t *testing.T) {
	t.Parallel()
	m := startCluster(t).joinMember("firm", "")
	socketPath := "@" + rand.Text() // A temporary path can exceed the limit of a socket address.
	listener, err := new(net.ListenConfig).Listen(t.Context(), "unix", socketPath)
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		if connection, err := listener.Accept(); err == nil {
			_, _ = connection.Read(make([]byte, 1))
			_ = connection.Close()
		}
	}()
	require.NoError(t, os.WriteFile(filepath.Join(m.directory, "agent.address"), []byte(socketPath), 0o600))

	status, err := member.GetRunStatus(t.Context(), m.directory, "")
	require.NoError(t, err)
	require.Equal(t, "firm", status.Name)
	require.False(t, status.AgentRunning)
}
