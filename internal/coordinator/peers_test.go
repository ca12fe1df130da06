package coordinator_test

import (
	"crypto/tls"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/operator/localcluster/clustertest"
	"sparsemerge/internal/platform/identity"
)

// A follower that cannot apply entries never sees its own tick, so its tick stays due.
func TestAFollowerThatIsBehindProposesNoTicks(t *testing.T) {
	t.Parallel()
	f := startRun(t, 2, func(*protocol.RunSettings) {})
	sender := f.members[0]
	update := f.signUpdate(sender.key, f.createHeader(sender, 1), 10, 1)
	leaderID, err := f.cluster.Operator.FindLeader(f.getContext())
	require.NoError(t, err)
	leader, follower := f.cluster.Coordinators[leaderID-1], f.cluster.Coordinators[leaderID%3]
	getReplicaStatus := func(address string) protocol.ReplicaStatus {
		report, err := f.cluster.Operator.Client.GetReplicaReport(f.getContext(), address)
		require.NoError(t, err)
		return report.Replica
	}
	blobDirectory := filepath.Join(follower.DataDirectory, "blobs")
	require.NoError(t, os.Rename(blobDirectory, blobDirectory+".moved"))
	f.submitUpdate(sender.SelectReplica(leader.Address, 0), update, protocol.OutcomeSaved)

	startTime, startIndex := time.Now(), getReplicaStatus(leader.Address).CommitIndex
	time.Sleep(5 * time.Second) // A follower's tick is due after 2 s.
	entryCount := getReplicaStatus(leader.Address).CommitIndex - startIndex
	require.Less(t, getReplicaStatus(follower.Address).AppliedIndex, startIndex)
	require.Less(t, float64(entryCount), 3*time.Since(startTime).Seconds(), "expected at most one tick per second and replica")
}

// A replica reads Raft messages from the servers that it connects to, and nodes can share a host name.
func TestAReplicaRefusesAnAggregatorAtThePeerAddress(t *testing.T) {
	t.Parallel()
	cluster := clustertest.CreateCluster(t, 3, 1)
	credentials, err := identity.LoadCredentials(cluster.Aggregators[0].Directory)
	require.NoError(t, err)
	listener, err := tls.Listen("tcp", cluster.Coordinators[1].Address, credentials.GetServerTLS())
	require.NoError(t, err)
	defer listener.Close()
	defer time.AfterFunc(time.Minute, func() { _ = listener.Close() }).Stop()
	require.NoError(t, cluster.Coordinators[0].StartProcess())

	connection, err := listener.Accept()
	require.NoError(t, err)
	defer connection.Close()
	require.Error(t, connection.(*tls.Conn).HandshakeContext(t.Context()))
}
