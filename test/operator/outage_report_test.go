package operator_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/operator"
	"sparsemerge/internal/operator/localcluster/clustertest"
	"sparsemerge/internal/operator/provision"
	"sparsemerge/internal/testbed/faults"
)

func TestWaitFailsWhileTwoFollowersCannotReachEachOther(t *testing.T) {
	t.Parallel()
	cluster := clustertest.StartCluster(t, 3, 0)
	leader, err := cluster.Operator.FindLeader(t.Context())
	require.NoError(t, err)
	source, target := cluster.Coordinators[leader%3], cluster.Coordinators[(leader+1)%3]
	var isRepaired atomic.Bool
	proxy := httptest.NewServer(faults.NewProxyHandler(func(ctx context.Context, network, address string) (net.Conn, error) {
		if address == target.Address && !isRepaired.Load() {
			return nil, errors.New("the link is blocked")
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}))
	t.Cleanup(proxy.Close)
	path := filepath.Join(source.Directory, "node.toml")
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, "proxy = %q\n%s", proxy.URL, content), 0o600))
	require.NoError(t, errors.Join(source.StopProcess(), source.StartProcess()))

	s := shell{t: t, directory: filepath.Dir(cluster.Directory)}
	s.expectError(3, "cannot reach coordinator", "cluster", "wait", "--cluster", cluster.Directory, "--timeout", "20s")
	isRepaired.Store(true)
	s.runCommand("cluster", "wait", "--cluster", cluster.Directory)
}

func TestMemberCommandWithoutAQuorumSaysThatARestoreDoesNotRepeatIt(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	c.enrolMember("first", "first", "--contracts", "100")
	for _, node := range c.cluster.Coordinators {
		node.KillProcess()
	}
	for _, arguments := range [][]string{{"member", "revoke", "first"}, {"member", "invite", "first", "--reinvite"}} {
		_, message := c.expectExit(3, append(arguments, "--timeout", "1s")...)
		require.Contains(t, message, "no restore repeats it")
		require.NotContains(t, message, "may or may not")
	}
}

func TestFailedInitializationCanBeRepeated(t *testing.T) {
	t.Parallel()
	definition, directory := clustertest.CreateCluster(t, 1, 0).Operator.Cluster, t.TempDir()
	obstacle := filepath.Join(directory, provision.ClusterFile)
	require.NoError(t, os.Mkdir(obstacle, 0o700))
	require.Error(t, provision.CreateCluster(directory, definition))
	require.NoError(t, os.Remove(obstacle))
	require.NoError(t, provision.CreateCluster(directory, definition))
	_, err := operator.OpenDirectory(directory)
	require.NoError(t, err)
}

func TestInitializationKeepsALinkToAnUnmountedOperatorDirectory(t *testing.T) {
	t.Parallel()
	definition, directory := clustertest.CreateCluster(t, 1, 0).Operator.Cluster, t.TempDir()
	linkPath := filepath.Join(directory, provision.OperatorDirectory)
	require.NoError(t, os.Symlink(filepath.Join(t.TempDir(), "unmounted"), linkPath))
	require.ErrorContains(t, provision.CreateCluster(directory, definition), "already holds a cluster")
	require.FileExists(t, linkPath)
}
