package httpserver

import (
	"crypto/tls"
	"crypto/x509"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/identity"
)

// pipeListener accepts in-memory connections, whose deadlines follow the virtual clock of synctest.
type pipeListener chan net.Conn

func (l pipeListener) Accept() (net.Conn, error) {
	if connection, isOpen := <-l; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func (l pipeListener) Close() error   { close(l); return nil }
func (l pipeListener) Addr() net.Addr { return &net.UnixAddr{} }

// sendRequest returns everything that the server sends until it closes the connection.
func sendRequest(t *testing.T, handler http.Handler, request string) string {
	server, listener := newServer(t.Context(), nil, handler, slog.New(slog.DiscardHandler)), make(pipeListener)
	go func() { _ = server.Serve(listener) }()
	defer func() { require.NoError(t, server.Close()) }()
	clientEnd, serverEnd := net.Pipe()
	listener <- serverEnd
	require.NoError(t, clientEnd.SetDeadline(time.Now().Add(24*time.Hour)))
	_, err := io.WriteString(clientEnd, request)
	require.NoError(t, err)
	response, err := io.ReadAll(clientEnd)
	require.NoError(t, err)
	return string(response)
}

func TestAnIncompleteBodyTimesOutWithoutARoute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		response := sendRequest(t, http.NewServeMux(), "POST /unknown HTTP/1.1\r\nHost: node\r\nContent-Length: 10\r\n\r\n12345")
		require.Contains(t, response, "404 Not Found")
	})
}

func TestAHandlerOutlastsTheReadTimeout(t *testing.T) {
	handler := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		select {
		case <-time.After(time.Hour):
			writer.WriteHeader(http.StatusAccepted)
		case <-request.Context().Done():
		}
	})
	for _, request := range []string{"GET / HTTP/1.1\r\nHost: node\r\n\r\n", "POST / HTTP/1.1\r\nHost: node\r\nContent-Length: 2\r\n\r\n{}"} {
		synctest.Test(t, func(t *testing.T) { require.Contains(t, sendRequest(t, handler, request), "202 Accepted") })
	}
}

func TestConnectionEndsOnceItsClientCertificateIsInvalid(t *testing.T) {
	for name, invalidateCertificate := range map[string]func(*identity.Credentials){
		"expired": func(*identity.Credentials) { time.Sleep(2 * time.Hour) },
		"revoked": func(credentials *identity.Credentials) {
			credentials.AddRevocations(protocol.Revocations{credentials.Name: time.Now().Add(time.Hour)})
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			credentials, _ := createCredentials(t)
			certificate, err := credentials.GetClientTLS().GetClientCertificate(nil)
			require.NoError(t, err)
			requestCount := 0
			handler := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				request.TLS = &tls.ConnectionState{PeerCertificates: []*x509.Certificate{certificate.Leaf}}
				if requestCount++; requestCount == 2 {
					invalidateCertificate(credentials)
				}
				closeInvalidClients(credentials, http.NotFoundHandler()).ServeHTTP(writer, request)
			})
			responses := sendRequest(t, handler, strings.Repeat("GET / HTTP/1.1\r\nHost: node\r\n\r\n", 3))
			require.Equal(t, 2, strings.Count(responses, "404 Not Found"), name)
		})
	}
}
