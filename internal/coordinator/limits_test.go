package coordinator_test

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/identity"
)

// openConnection connects the member to the first coordinator.
func (f *fixture) openConnection(member *testMember) net.Conn {
	tlsConfig, err := identity.NewMemberTLS(member.key, f.cluster.Operator.Credentials.AuthorityDigest, identity.RoleCoordinator)
	require.NoError(f, err)
	connection, err := (&tls.Dialer{Config: tlsConfig}).DialContext(f.getContext(), "tcp", f.cluster.Coordinators[0].Address)
	require.NoError(f, err)
	f.Cleanup(func() { _ = connection.Close() })
	return connection
}

// startRequest sends a request with a body that may be shorter than contentLength. statuses receives the response's status
// code, or 0 if the connection ends without one.
func (f *fixture) startRequest(connection net.Conn, requestLine string, contentLength int, body []byte, statuses chan<- int) {
	require.NoError(f, connection.SetDeadline(time.Now().Add(time.Minute)))
	_, err := fmt.Fprintf(connection, "%s HTTP/1.1\r\nHost: %s\r\nSparsemerge-Protocol: 2\r\nContent-Length: %d\r\n\r\n%s", requestLine, connection.RemoteAddr(), contentLength, body)
	require.NoError(f, err)
	go func() {
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		if err != nil {
			statuses <- 0
			return
		}
		_ = response.Body.Close() // This reads the rest of the response, so the connection can be reused.
		statuses <- response.StatusCode
	}()
}

func TestANewUploadInterruptsOneThatIsStillArriving(t *testing.T) {
	f := startRun(t, 2, func(*protocol.RunSettings) {})
	member, statuses := f.members[0], make(chan int, 2)
	update := f.signUpdate(member.key, f.createHeader(member, 1), 10, 1)
	requestLine := "POST " + protocol.RouteSubmitUpdate.FormatPath(f.run)
	for range 2 {
		f.startRequest(f.openConnection(member), requestLine, len(update), update[:len(update)-1], statuses)
	}
	require.Equal(t, http.StatusRequestTimeout, <-statuses)

	// The body timeout would have ended both uploads.
	select {
	case status := <-statuses:
		require.Fail(t, "both uploads ended", "status %d", status)
	case <-time.After(time.Second):
	}
	completeStatuses := make(chan int, 1)
	f.startRequest(f.openConnection(member), requestLine, len(update), update, completeStatuses)
	require.Equal(t, http.StatusOK, <-completeStatuses)
	require.Equal(t, http.StatusRequestTimeout, <-statuses)
}

func TestAMemberHasAtMost32RequestsAndARevocationEndsThem(t *testing.T) {
	const requestLimit, excessCount = 32, 3
	f := startRun(t, 2, func(*protocol.RunSettings) {})
	member, statuses := f.members[0], make(chan int, requestLimit+excessCount)
	requestLine := "GET " + protocol.RouteView.FormatPath() + "?tag=" + f.waitForRound(member, 1).Tag
	for range requestLimit + excessCount {
		f.startRequest(f.openConnection(member), requestLine, 0, nil, statuses)
	}
	for range excessCount {
		require.Equal(t, http.StatusServiceUnavailable, <-statuses)
	}
	require.NoError(t, f.cluster.Operator.Client.ChangeMember(f.getContext(), protocol.MemberChange{Name: "firm 0", Action: protocol.ActionRevoke}))
	for range requestLimit {
		require.Equal(t, http.StatusForbidden, <-statuses)
	}
}

func TestStalledUploadsDelayNoOtherUpload(t *testing.T) {
	const stalledCount, honestCount = 520, 10
	f := startRun(t, stalledCount+honestCount, func(*protocol.RunSettings) {})
	requestLine := "POST " + protocol.RouteSubmitUpdate.FormatPath(f.run)
	var updates [][]byte
	for _, member := range f.members {
		updates = append(updates, f.signUpdate(member.key, f.createHeader(member, 1), 10, 1))
	}
	// The handshakes must not use up the first stalled upload's timeout. An unused connection would time out as well.
	var connections []net.Conn
	for _, member := range f.members {
		connection, statuses := f.openConnection(member), make(chan int, 1)
		f.startRequest(connection, "GET "+protocol.RouteView.FormatPath(), 0, nil, statuses)
		require.NotZero(t, <-statuses)
		connections = append(connections, connection)
	}
	stalledStatuses, honestStatuses := make(chan int, stalledCount), make(chan int, honestCount)
	for index, update := range updates {
		if index < stalledCount {
			f.startRequest(connections[index], requestLine, len(update), update[:len(update)-1], stalledStatuses)
		} else {
			f.startRequest(connections[index], requestLine, len(update), update, honestStatuses)
			require.Equal(t, http.StatusOK, <-honestStatuses)
		}
	}
	require.Empty(t, stalledStatuses, "the honest uploads waited for the timeout of stalled ones")
}
