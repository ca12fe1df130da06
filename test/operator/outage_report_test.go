package operator_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/operator"
	"sparsemerge/internal/operator/localcluster"
	"sparsemerge/internal/operator/localcluster/clustertest"
	"sparsemerge/internal/operator/provision"
	"sparsemerge/internal/testbed/faults"
)

// blockFollowerLink makes the connections from the follower source to the follower target fail.
func blockFollowerLink(t *testing.T, cluster *localcluster.Cluster) (source, target *localcluster.Node, repairLink func()) {
	leader, err := cluster.Operator.FindLeader(t.Context())
	require.NoError(t, err)
	source, target = cluster.Coordinators[leader%3], cluster.Coordinators[(leader+1)%3]
	return source, target, blockLink(t, source, target)
}

// blockLink restarts source with a proxy that refuses its connections to target.
func blockLink(t *testing.T, source, target *localcluster.Node) (repairLink func()) {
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
	return func() { isRepaired.Store(true) }
}

func TestWaitFailsWhileTwoFollowersCannotReachEachOther(t *testing.T) {
	t.Parallel()
	cluster := clustertest.StartCluster(t, 3, 0)
	_, _, repairLink := blockFollowerLink(t, cluster)
	s := shell{t: t, directory: filepath.Dir(cluster.Directory)}
	s.expectError(3, "cannot reach coordinator", "cluster", "wait", "--cluster", cluster.Directory, "--timeout", "20s")
	repairLink()
	s.runCommand("cluster", "wait", "--cluster", cluster.Directory)
}

// statusSelectingTransport makes the coordinator at address the first to answer a request for the status.
type statusSelectingTransport struct {
	http.RoundTripper
	address string
}

func (s statusSelectingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Path == protocol.RouteStatus.FormatPath() && request.URL.Host != s.address {
		<-request.Context().Done()
		return nil, request.Context().Err()
	}
	return s.RoundTripper.RoundTrip(request)
}

// newObserver returns an operator that gets the status from the coordinator at address.
func newObserver(cluster *localcluster.Cluster, address string) *operator.Operator {
	observer := *cluster.Operator
	observer.Client = client.NewClient(client.Config{
		HTTP:         &http.Client{Transport: statusSelectingTransport{observer.CoordinatorHTTP.Transport, address}},
		Coordinators: observer.Cluster.ListCoordinators(),
	})
	return &observer
}

func TestStatusFromTheLeaderReportsABlockedFollowerLink(t *testing.T) {
	t.Parallel()
	cluster := clustertest.StartCluster(t, 3, 0)
	source, target, _ := blockFollowerLink(t, cluster)
	require.NoError(t, cluster.Operator.Client.SelectReplica(source.Address, 60).CheckReadiness(t.Context()))
	leaderIndex := slices.IndexFunc(cluster.Coordinators, func(node *localcluster.Node) bool { return node != source && node != target })
	report, err := newObserver(cluster, cluster.Coordinators[leaderIndex].Address).NewReporter().GetReport(t.Context(), "")
	require.NoError(t, err)
	require.Contains(t, listWarnings(*report), target.Address+" is running, but another coordinator cannot reach it")
}

func TestStatusReportsAnAggregatorThatReachesOnlySomeCoordinators(t *testing.T) {
	t.Parallel()
	cluster := clustertest.StartCluster(t, 3, 1)
	leader, err := cluster.Operator.FindLeader(t.Context())
	require.NoError(t, err)
	repairLink := blockLink(t, cluster.Aggregators[0], cluster.Coordinators[leader%3])
	reporter := cluster.Operator.NewReporter()
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		report, err := reporter.GetReport(t.Context(), "")
		require.NoError(collector, err)
		require.Contains(collector, listWarnings(*report), fmt.Sprintf("does not reach coordinators [%d]", leader%3+1))
	}, waitTimeout, 100*time.Millisecond)
	repairLink()
	require.NoError(t, cluster.Operator.WaitUntilHealthy(t.Context()))
	report, err := reporter.GetReport(t.Context(), "")
	require.NoError(t, err)
	require.Empty(t, report.Warnings)
}

func TestStatusDistinguishesABlockedLinkFromALostCoordinator(t *testing.T) {
	t.Parallel()
	cluster := clustertest.StartCluster(t, 3, 0)
	source, target, repairLink := blockFollowerLink(t, cluster)
	observer := newObserver(cluster, source.Address)
	waitForWarning := func(expected string) {
		require.EventuallyWithT(t, func(collector *assert.CollectT) {
			report, err := observer.NewReporter().GetReport(t.Context(), "")
			require.NoError(collector, err)
			require.Len(collector, report.Warnings, 1)
			require.Contains(collector, report.Warnings[0].Message, expected)
		}, time.Minute, 100*time.Millisecond)
	}
	waitForWarning(target.Address + " is running, but another coordinator cannot reach it")
	repairLink()
	require.NoError(t, cluster.Operator.WaitUntilHealthy(t.Context()))
	target.KillProcess()
	waitForWarning("replace-coordinator")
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
