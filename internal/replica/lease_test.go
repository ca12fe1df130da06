package replica

import (
	"context"
	"crypto/tls"
	"encoding/gob"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"sparsemerge/internal/replica/consensus"
)

const mockTerm = 1000

func newHeartbeat(raftSender uint64) consensus.Message {
	return consensus.Message{From: 9, To: 1, Raft: &raftpb.Message{
		Type: raftpb.MsgHeartbeat.Enum(), From: &raftSender, To: new(uint64(1)), Term: new(uint64(mockTerm)),
	}}
}

// deliverFromMock restarts replica 1 alone. A mock with the certificate of certificateID then serves the streams of
// the unknown replica message.From. The result is the status of replica 1 after it has processed those streams.
func (c *testCluster) deliverFromMock(certificateID uint64, message consensus.Message) Status {
	for _, replica := range c.replicas {
		replica.stop()
	}
	// The confirmations belong to the credentials, which outlive a restart in this process.
	require.Eventually(c.t, func() bool { return c.replicas[1].config.CountConfirmations() == 0 }, testTimeout, time.Millisecond)
	node := c.startReplica(1)
	message.Formation = &consensus.Formation{} // that of an empty log, which conflicts with none
	var streamCount atomic.Int32
	mock := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch request.URL.Query().Get("lane") {
		case "":
		case strconv.Itoa(int(message.GetLane())):
			streamCount.Add(1)
			_ = gob.NewEncoder(writer).Encode(message)
		default:
			<-request.Context().Done()
		}
	}))
	mock.Listener = tls.NewListener(mock.Listener, c.issueCredentials(certificateID).GetServerTLS())
	mock.Config.ErrorLog = c.replicas[1].server.Config.ErrorLog
	mock.Start()
	defer mock.Close()
	defer c.replicas[1].stop()
	for deadline := time.Now().Add(testTimeout); streamCount.Load() < 3; time.Sleep(consensus.TickInterval) {
		require.Equal(c.t, http.StatusOK, c.requestStream(message.From, message.From, mock.Listener.Addr().String()))
		require.True(c.t, time.Now().Before(deadline), "replica 1 opened %d streams", streamCount.Load())
	}
	require.ErrorIs(c.t, node.WaitForReadIndex(c.t.Context()), ErrUnavailable) // follows the messages through the event loop
	return node.GetStatus()
}

// requestStream returns the status code with which replica 1 answers the certificate of certificateID.
func (c *testCluster) requestStream(certificateID, from uint64, address string) int {
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: c.issueCredentials(certificateID).GetClientTLS()}}
	defer client.CloseIdleConnections()
	response, err := client.Get(fmt.Sprintf("https://%s/v1/raft/stream?from=%d&to=1&lane=0&address=%s", c.peers[1], from, address))
	require.NoError(c.t, err)
	require.NoError(c.t, response.Body.Close())
	return response.StatusCode
}

func TestMessageNeedsLeaseAndCertificateOfItsSender(t *testing.T) {
	for name, test := range map[string]struct {
		voterCount, certificateID uint64
		message                   consensus.Message
		isObeyed                  bool
	}{
		"heartbeat with lease":    {3, 9, newHeartbeat(9), true},
		"probe with lease":        {3, 9, consensus.Message{From: 9, To: 1, Probe: &consensus.Probe{Term: mockTerm}}, true},
		"heartbeat without lease": {5, 9, newHeartbeat(9), false},
		"probe without lease":     {5, 9, consensus.Message{From: 9, To: 1, Probe: &consensus.Probe{Term: mockTerm}}, false},
		"another certificate":     {3, 8, newHeartbeat(9), false},
		"another Raft sender":     {3, 9, newHeartbeat(2), false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			status := startTestCluster(t, test.voterCount).deliverFromMock(test.certificateID, test.message)
			require.Equal(t, test.isObeyed, status.Term >= mockTerm, "term %d", status.Term)
		})
	}
}

func TestRequestNeedsCertificateOfItsSender(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 3)
	cluster.startReplica(1)
	for from, expectedStatus := range map[uint64]int{2: http.StatusOK, 3: http.StatusForbidden, 9: http.StatusForbidden} {
		require.Equal(t, expectedStatus, cluster.requestStream(2, from, cluster.peers[2]), "from=%d", from)
	}
}

func TestReplicaWithEmptyDiskDoesNotCountTowardsItsLease(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 3)
	cluster.requireReplicated(1, cluster.submitBlobs(1, 1))
	for _, replica := range cluster.replicas {
		replica.stop()
	}
	restarted := cluster.replicas[1]
	restarted.config.CountConfirmations = func() int { return 1 }
	require.True(t, cluster.startReplica(1).HasLease())
	restarted.stop()
	require.NoError(t, os.RemoveAll(restarted.config.DataDirectory))
	require.False(t, cluster.startReplica(1).HasLease())
}

func TestReplicaThatMissedReplacementFormsMajorityWithNewVoter(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 3)
	names := cluster.submitBlobs(1, 1)
	cluster.requireReplicated(1, names)
	cluster.replicas[1].stop()
	address := cluster.addReplica(4, true).server.Listener.Addr().String()
	require.NoError(t, cluster.retryWhileUnavailable(func(ctx context.Context) error { return cluster.getNode(2).ReplaceVoter(ctx, 3, 4, address) }))
	cluster.startReplica(4)
	for _, id := range []uint64{2, 4} {
		cluster.waitForStatus(id, func(status Status) bool { return len(status.RetiredIDs) > 0 })
	}
	cluster.replicas[2].stop()
	cluster.replicas[3].stop()
	cluster.startReplica(1)
	cluster.requireReplicated(1, append(names, cluster.submitBlobs(4, 1)...))
}

// A stream can outlive its certificate, because a renewal needs no restart.
func TestStreamReconnectsWhenItsCertificateExpires(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 3)
	var hasExpired atomic.Bool
	var validity sync.Map // by connection: whether it was opened after the expiry
	cluster.replicas[1].config.IsReplica = func(connection *tls.ConnectionState, _ uint64) bool {
		isRenewed, _ := validity.LoadOrStore(connection, hasExpired.Load())
		return isRenewed.(bool) || !hasExpired.Load()
	}
	cluster.startAll()
	hasExpired.Store(true)
	cluster.replicas[1].config.Client.CloseIdleConnections()
	cluster.requireReplicated(1, cluster.submitBlobs(1, 1))
}
