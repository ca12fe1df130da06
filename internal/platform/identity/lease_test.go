package identity

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
)

// pipeListener accepts in-memory connections, which work under a fake clock.
type pipeListener chan net.Conn

func (l pipeListener) Addr() net.Addr { return &net.TCPAddr{} }
func (l pipeListener) Close() error   { close(l); return nil }

func (l pipeListener) Accept() (net.Conn, error) {
	if connection, isOpen := <-l; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}

// requestConfirmation sends one request from client to a server that answers with statusCode after delay.
func requestConfirmation(t *testing.T, client, server *Credentials, statusCode int, delay time.Duration) {
	clientEnd, serverEnd := net.Pipe()
	listener := make(pipeListener, 1)
	listener <- tls.Server(serverEnd, server.GetServerTLS())
	httpServer := &http.Server{Handler: server.PublishRevocations(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		time.Sleep(delay)
		writer.WriteHeader(statusCode)
	}))}
	go func() { _ = httpServer.Serve(listener) }()
	defer httpServer.Close()
	defer clientEnd.Close()
	response, err := client.EnforceRevocations(&http.Client{Transport: &http.Transport{
		TLSClientConfig: client.GetClientTLS(),
		DialContext:     func(context.Context, string, string) (net.Conn, error) { return clientEnd, nil },
	}}).Get("https://127.0.0.1")
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
}

func issueCoordinators(t *testing.T, ids ...uint64) (issued []*Credentials) {
	authority := createTestAuthority(t)
	for _, id := range ids {
		directory := t.TempDir()
		subject := Subject{Name: FormatNodeName(RoleCoordinator, id), Role: RoleCoordinator, Hosts: []string{"127.0.0.1"}, Lifetime: time.Hour}
		require.NoError(t, authority.IssueCredentials(directory, subject))
		credentials, err := LoadCredentials(directory)
		require.NoError(t, err)
		issued = append(issued, credentials)
	}
	return issued
}

func TestConfirmationNeedsSuccessAndExpiresFromRequestStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := issueCoordinators(t, 1, 2)
		for range 2 {
			requestConfirmation(t, nodes[0], nodes[1], http.StatusServiceUnavailable, 0)
			require.Zero(t, nodes[0].CountConfirmations())
			requestConfirmation(t, nodes[0], nodes[1], http.StatusOK, LeaseDuration-time.Millisecond)
			require.Equal(t, 1, nodes[0].CountConfirmations())
			time.Sleep(time.Millisecond)
			require.Zero(t, nodes[0].CountConfirmations())
		}
	})
}

func TestConfirmationsCountDistinctUnrevokedOtherCoordinators(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := issueCoordinators(t, 1, 1, 2, 2, 3)
		for _, server := range nodes[1:] {
			requestConfirmation(t, nodes[0], server, http.StatusOK, 0)
		}
		require.Equal(t, 2, nodes[0].CountConfirmations())
		nodes[4].CommitRevocations(protocol.Revocations{"coordinator-2": PermanentCutoff})
		requestConfirmation(t, nodes[0], nodes[4], http.StatusOK, 0)
		require.Equal(t, 1, nodes[0].CountConfirmations())
	})
}

func TestUncommittedRevocationsAreNeitherPublishedNorStored(t *testing.T) {
	nodes := issueCoordinators(t, 1, 2, 3)
	nodes[0].CommitRevocations(protocol.Revocations{"operator": PermanentCutoff})
	requestConfirmation(t, nodes[1], nodes[0], http.StatusOK, 0)
	require.Contains(t, nodes[1].GetRevocations(), "operator")

	expected := protocol.Revocations{"monitor": PermanentCutoff}
	nodes[1].CommitRevocations(expected)
	requestConfirmation(t, nodes[2], nodes[1], http.StatusOK, 0)
	require.Equal(t, expected, nodes[2].GetRevocations())
	stored, err := ReadRevocations(filepath.Dir(nodes[1].identityPath))
	require.NoError(t, err)
	require.Equal(t, expected, stored)
}
