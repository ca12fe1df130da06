package httpserver

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/identity"
	"sparsemerge/internal/platform/tcp"
)

func TestNewestHandshakeIsServedFirstAndOldOnesExpire(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		stack, results := &handshakeStack{activeCount: handshakesPerCore, waiterLimit: 4}, make(chan string, 4)
		openQueue := make(chan struct{})
		close(openQueue)
		for index := range cap(results) {
			go func() { results <- fmt.Sprint(index, stack.waitForTurn(openQueue) == nil) }()
			time.Sleep(handshakeWaitTimeout * 2 / 7)
		}
		stack.passTurn(1)
		synctest.Wait()
		require.Equal(t, []string{"0 false", "3 true", "2 true", "1 true"}, []string{<-results, <-results, <-results, <-results})
		require.Equal(t, handshakesPerCore-1, stack.activeCount)
	})
}

func TestOldestHandshakeIsDroppedAboveTheLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stack, startTime := &handshakeStack{activeCount: math.MaxInt, waiterLimit: 1}, time.Now()
		time.AfterFunc(time.Second, func() { _ = stack.waitForTurn(nil) })
		require.ErrorIs(t, stack.waitForTurn(nil), errHandshakeTimeout)
		require.Equal(t, time.Second, time.Since(startTime))
		time.Sleep(2 * handshakeWaitTimeout)
	})
}

func createCredentials(t *testing.T) (server *identity.Credentials, member *tls.Config) {
	directory := t.TempDir()
	authority, err := identity.CreateAuthority(t.TempDir())
	require.NoError(t, err)
	require.NoError(t, authority.IssueCredentials(directory, identity.Subject{Role: identity.RoleCoordinator, Name: "coordinator-1", Hosts: []string{"127.0.0.1"}, Lifetime: time.Hour}))
	credentials, err := identity.LoadCredentials(directory)
	require.NoError(t, err)
	memberTLS, err := identity.NewMemberTLS(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), credentials.AuthorityDigest, identity.RoleCoordinator)
	require.NoError(t, err)
	return credentials, memberTLS
}

// stalledConnection reports the server's first response, and never delivers it.
type stalledConnection struct {
	net.Conn
	ctx       context.Context
	responses chan<- error
}

func (c stalledConnection) Read(buffer []byte) (int, error) {
	_, err := c.Conn.Read(buffer)
	c.responses <- err
	<-c.ctx.Done()
	return 0, c.ctx.Err()
}

func TestStalledHandshakesHoldNoTurn(t *testing.T) {
	credentials, memberTLS := createCredentials(t)
	socket, err := tcp.Listen(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	go func() {
		_ = serveListener(t.Context(), socket, math.MaxInt32, credentials, http.NotFoundHandler(), slog.New(slog.DiscardHandler))
	}()
	responses := make(chan error)
	for range 2*handshakesPerCore*runtime.GOMAXPROCS(0) + 2 {
		for _, sendsWholeHello := range []bool{false, true} {
			connection, err := net.Dial("tcp", socket.Addr().String())
			require.NoError(t, err)
			t.Cleanup(func() { _ = connection.Close() })
			if sendsWholeHello {
				require.NoError(t, connection.SetReadDeadline(time.Now().Add(handshakeWaitTimeout*2/3)))
				go func() { _ = tls.Client(stalledConnection{connection, t.Context(), responses}, memberTLS).Handshake() }()
				err = <-responses
			} else {
				_, err = connection.Write([]byte{22}) // the first byte of a ClientHello
			}
			require.NoError(t, err)
		}
	}
}

func TestMembersLeaveConnectionsToNodesAndToEachOther(t *testing.T) {
	const connectionLimit = 6
	credentials, memberTLS := createCredentials(t)
	socket, err := tcp.Listen(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	shortages := make(chan bool)
	go func() {
		_ = serveListener(t.Context(), socket, connectionLimit*3/2, credentials, http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			if request.URL.Path == "/wait" {
				shortages <- IsShortOfConnections(request.Context())
				<-request.Context().Done()
			}
		}), slog.New(slog.DiscardHandler))
	}()
	// sendRequest opens a connection and leaves it open.
	sendRequest := func(ctx context.Context, config *tls.Config, path string) error {
		request, _ := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+socket.Addr().String()+path, nil)
		response, err := (&http.Transport{TLSClientConfig: config.Clone()}).RoundTrip(request)
		if err == nil {
			_, _ = io.Copy(io.Discard, response.Body)
			err = response.Body.Close()
		}
		return err
	}
	for range 3 * connectionLimit {
		require.NoError(t, sendRequest(t.Context(), memberTLS, "/"), "a new connection replaces an idle one")
		time.Sleep(10 * time.Millisecond) // The server marks a connection as idle after its response.
	}
	var isShort bool
	for range connectionLimit {
		go func() { _ = sendRequest(t.Context(), memberTLS, "/wait") }()
		isShort = <-shortages
	}
	require.True(t, isShort)
	require.Error(t, sendRequest(t.Context(), memberTLS, "/"))
	require.NoError(t, sendRequest(t.Context(), credentials.GetClientTLS(), "/"))
}

func TestOneAggregatorCannotTakeTheConnectionsOfMembers(t *testing.T) {
	const connectionLimit = 32
	authority, err := identity.CreateAuthority(t.TempDir())
	require.NoError(t, err)
	issueCredentials := func(role identity.Role) *identity.Credentials {
		directory := t.TempDir()
		require.NoError(t, authority.IssueCredentials(directory, identity.Subject{Role: role, Name: string(role) + "-1", Hosts: []string{"127.0.0.1"}, Lifetime: time.Hour}))
		credentials, err := identity.LoadCredentials(directory)
		require.NoError(t, err)
		return credentials
	}
	server, aggregator := issueCredentials(identity.RoleCoordinator), issueCredentials(identity.RoleAggregator)
	memberTLS, err := identity.NewMemberTLS(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), server.AuthorityDigest, identity.RoleCoordinator)
	require.NoError(t, err)
	for _, path := range []string{"/idle", "/busy"} {
		socket, err := tcp.Listen(t.Context(), "127.0.0.1:0")
		require.NoError(t, err)
		go func() {
			_ = serveListener(t.Context(), socket, connectionLimit*3/2, server, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if request.URL.Path == "/busy" {
					_ = http.NewResponseController(writer).Flush()
					<-request.Context().Done()
				}
			}), slog.New(slog.DiscardHandler))
		}()
		sendRequest := func(config *tls.Config, path string) error {
			response, err := (&http.Client{Transport: &http.Transport{TLSClientConfig: config}}).Get("https://" + socket.Addr().String() + path)
			if err == nil {
				t.Cleanup(func() { _ = response.Body.Close() })
			}
			return err
		}
		require.NoError(t, sendRequest(aggregator.GetClientTLS(), path))
		for range 2 * connectionLimit {
			_ = sendRequest(aggregator.GetClientTLS(), path)
		}
		require.NoError(t, sendRequest(memberTLS, "/idle"), path)
	}
}

func TestConnectionsWithoutARequestMakeRoomForMembers(t *testing.T) {
	const connectionLimit = 6
	credentials, memberTLS := createCredentials(t)
	socket, err := tcp.Listen(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	go func() {
		_ = serveListener(t.Context(), socket, connectionLimit*3/2, credentials, http.NotFoundHandler(), slog.New(slog.DiscardHandler))
	}()
	for range connectionLimit {
		connection, err := net.Dial("tcp", socket.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
	}
	require.Eventually(t, func() bool {
		response, err := (&http.Client{Transport: &http.Transport{TLSClientConfig: memberTLS.Clone()}}).Get("https://" + socket.Addr().String())
		return err == nil && response.Body.Close() == nil
	}, headerTimeout*3/4, 200*time.Millisecond)
}

func TestOnlyAMembersUpdateAndTrustedPeersOutlastADisconnection(t *testing.T) {
	updatePath := protocol.RouteSubmitUpdate.FormatPath(protocol.RunID{})
	for _, example := range []struct {
		role        identity.Role
		path        string
		isResumable bool
	}{
		{identity.RoleMember, updatePath, true}, {identity.RoleOperator, "/other", true},
		{identity.RoleMember, protocol.RouteEnrol.FormatPath(), false}, {identity.RoleAggregator, updatePath, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			var handlerContext context.Context
			openQueue := make(chan struct{})
			close(openQueue)
			supervised := &supervisor{
				memberQueue: openQueue,
				lifetime:    t.Context(), identifyPeer: func(*tls.ConnectionState) identity.Peer { return identity.Peer{Role: example.role} },
				handler: http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
					handlerContext = request.Context()
					<-handlerContext.Done()
				}),
			}
			ctx, disconnect := context.WithCancel(t.Context())
			request := httptest.NewRequestWithContext(ctx, http.MethodPost, example.path, strings.NewReader("body"))
			for name, value := range map[string]string{protocol.HeaderHeartbeat: "1", protocol.HeaderUpload: "id", protocol.HeaderUploadOffset: "0"} {
				request.Header.Set(name, value)
			}
			go supervised.ServeHTTP(httptest.NewRecorder(), request)
			synctest.Wait()
			disconnect()
			synctest.Wait()
			require.Equal(t, example.isResumable, handlerContext.Err() == nil, example)
		})
	}
}
