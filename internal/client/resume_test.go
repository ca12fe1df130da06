package client_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/httpserver"
	"sparsemerge/internal/platform/identity"
	"sparsemerge/internal/platform/tcp"
)

// fragileConnection sends about 8 MB/s, and breaks after remainingBytes.
type fragileConnection struct {
	net.Conn
	remainingBytes int
	sentBytes      *atomic.Int64
}

func (c *fragileConnection) Write(content []byte) (int, error) {
	if c.remainingBytes -= len(content); c.remainingBytes < 0 {
		_ = c.Close()
		return 0, syscall.ECONNRESET
	}
	time.Sleep(time.Duration(len(content)) * time.Second / 8e6)
	c.sentBytes.Add(int64(len(content)))
	return c.Conn.Write(content)
}

func TestUpdateLargerThanAnyConnectionCarriesArrivesOnce(t *testing.T) {
	t.Parallel()
	const connectionSize = 12 << 20
	content, _ := createDelta()
	update, directory := bytes.Repeat(content, 100), t.TempDir()
	authority, err := identity.CreateAuthority(t.TempDir())
	require.NoError(t, err)
	require.NoError(t, authority.IssueCredentials(directory, identity.Subject{Role: identity.RoleCoordinator, Name: "coordinator-1", Hosts: []string{"127.0.0.1"}, Lifetime: time.Hour}))
	credentials, err := identity.LoadCredentials(directory)
	require.NoError(t, err)
	unused, err := tcp.Listen(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	require.NoError(t, unused.Close())
	var sentBytes, receivedBytes atomic.Int64
	receipt := createReceipt(t, update)
	go func() {
		_ = httpserver.ServeNode(t.Context(), unused.Addr().String(), nil, credentials, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			received, _ := io.ReadAll(request.Body)
			receivedBytes.Add(int64(len(received)))
			if bytes.Equal(received, update) {
				_ = json.NewEncoder(writer).Encode(receipt)
			}
		}), slog.New(slog.DiscardHandler))
	}()
	httpClient, _, err := client.NewMemberHTTP(clusterKey, credentials.AuthorityDigest, new(identity.RevocationList), client.TransportOptions{
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			connection, err := tcp.Dial(ctx, network, address)
			return &fragileConnection{connection, connectionSize, &sentBytes}, err
		},
	})
	require.NoError(t, err)
	member := client.NewClient(client.Config{HTTP: httpClient, Coordinators: []string{unused.Addr().String()}, Keys: protocol.KeyChain{ClusterKey: clusterKey.Public().(ed25519.PublicKey)}})
	_, _, err = member.SubmitUpdate(createHangContext(t), protocol.NewRunID(), update)
	require.NoError(t, err)
	require.EqualValues(t, len(update), receivedBytes.Load())
	require.Less(t, sentBytes.Load(), int64(2*len(update)))
}

type roundTripFunc func(*http.Request) (*http.Response, error)

func (f roundTripFunc) RoundTrip(request *http.Request) (*http.Response, error) { return f(request) }

func TestClientStaysWithABusyServerAndRetriesAfterItsDelayWithJitter(t *testing.T) {
	const retryDelay = 7 * time.Second
	synctest.Test(t, func(t *testing.T) {
		hosts, intervals, lastTime := map[string]bool{}, map[time.Duration]bool{}, time.Now()
		refusal, err := json.Marshal(protocol.NewBusyRefusal(retryDelay, "busy"))
		require.NoError(t, err)
		_, err = client.NewClient(client.Config{AttemptLimit: 10, Coordinators: []string{"first", "second"}, HTTP: &http.Client{
			Transport: roundTripFunc(func(request *http.Request) (*http.Response, error) {
				if len(hosts) > 0 {
					intervals[time.Since(lastTime)] = true
				}
				hosts[request.Host], lastTime = true, time.Now()
				return &http.Response{StatusCode: http.StatusServiceUnavailable, Body: io.NopCloser(bytes.NewReader(refusal))}, nil
			}),
		}}).GetView(t.Context(), "")
		require.ErrorIs(t, err, client.ErrUnreachable)
		require.Len(t, hosts, 1)
		require.Len(t, intervals, 9)
		for interval := range intervals {
			require.InDelta(t, 1.5*retryDelay.Seconds(), interval.Seconds(), 0.5*retryDelay.Seconds())
		}
	})
}

func TestTimeoutsFollowServersThatAreAllLate(t *testing.T) {
	var requestCount atomic.Int32
	replicas := func(int, *http.Request) (time.Duration, bool) {
		requestCount.Add(1)
		return 3 * time.Second, true
	}
	runSimulation(t, 3, replicas, func(ctx context.Context, t *testing.T, coordinators *client.Client) {
		for index := range 23 {
			if index == 3 {
				requestCount.Store(0)
			}
			require.NoError(t, coordinators.ReportEvaluation(ctx, protocol.RunID{}, protocol.Evaluation{}))
		}
		require.EqualValues(t, 20, requestCount.Load(), "no request is repeated")
	})
}
