package coordinator_test

import (
	"crypto/tls"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/operator/localcluster/clustertest"
	"sparsemerge/internal/platform/identity"
)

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
