package coordinator_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/operator/localcluster/clustertest"
)

func TestRoundsContinueIfTheLeaderCannotStoreTheNewSigningKey(t *testing.T) {
	t.Parallel()
	f := startRun(t, 1, func(*protocol.RunSettings) {})
	f.publishVersion(1)
	leader, err := f.cluster.FindLeader(f.getContext())
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(leader.Directory, "data", "signing-keys"), nil, 0o600)) // It is no directory.
	_, err = f.cluster.Operator.RotateSigningKey(f.getContext())
	require.NoError(t, err)
	f.publishVersion(2)
	require.Eventually(t, func() bool { return strings.Contains(leader.ReadLogTail(), "store the signing key") }, time.Minute, 100*time.Millisecond)
}

func TestLeaderKeepsItsRoleIfNoCoordinatorHasTheSigningKey(t *testing.T) {
	t.Parallel()
	cluster := clustertest.StartCluster(t, 3, 0)
	_, err := cluster.Operator.RotateSigningKey(t.Context())
	require.NoError(t, err)
	require.NoError(t, cluster.StopNodes())
	for _, node := range cluster.Coordinators {
		require.NoError(t, os.RemoveAll(filepath.Join(node.Directory, "data", "signing-keys")))
	}
	for _, node := range cluster.Coordinators {
		require.NoError(t, node.StartProcess())
	}
	getTerm := func() uint64 {
		status, err := cluster.Operator.Client.GetStatus(t.Context())
		require.NoError(t, err)
		return max(status.Replicas[0].Term, status.Replicas[1].Term, status.Replicas[2].Term)
	}
	require.Eventually(t, func() bool { // A busy machine can cost elections.
		term := getTerm()
		time.Sleep(6 * time.Second)
		return getTerm() == term
	}, time.Minute, time.Millisecond)
	_, err = cluster.Operator.RotateSigningKey(t.Context())
	require.NoError(t, err)
}
