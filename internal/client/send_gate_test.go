package client_test

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/protocol"
)

// congestedConnection blocks each write from isBlocked on, as a socket with a full queue does.
type congestedConnection struct {
	net.Conn
	isBlocked *atomic.Bool
	closed    chan struct{}
	once      sync.Once
}

func (c *congestedConnection) Write(content []byte) (int, error) {
	if c.isBlocked.Load() {
		<-c.closed
	}
	return c.Conn.Write(content)
}

func (c *congestedConnection) Close() error {
	c.once.Do(func() { close(c.closed) })
	return c.Conn.Close()
}

func TestCanceledUploadClosesItsConnectionWithoutAnotherWrite(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	connection := &congestedConnection{isBlocked: new(atomic.Bool), closed: make(chan struct{})}
	server := httptest.NewTLSServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		connection.isBlocked.Store(true)
		cancel()
		<-connection.closed
	}))
	defer server.Close()
	defer connection.Close()
	server.Client().Transport.(*http.Transport).DialContext = func(ctx context.Context, network, address string) (_ net.Conn, err error) {
		connection.Conn, err = new(net.Dialer).DialContext(ctx, network, address)
		return connection, err
	}
	cluster := client.NewClient(client.Config{HTTP: server.Client(), Coordinators: []string{server.Listener.Addr().String()}, AttemptLimit: 1})
	go func() { _, _, _ = cluster.SubmitUpdate(ctx, protocol.RunID{}, make([]byte, 1000)) }()
	select {
	case <-connection.closed:
	case <-time.After(time.Minute):
		require.Fail(t, "the connection of the canceled upload is still open")
	}
}

func TestEachSendGateWithholdsTheEndOfABody(t *testing.T) {
	var completeCount atomic.Int64
	server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if _, err := io.Copy(io.Discard, request.Body); err == nil {
			completeCount.Add(1)
		}
		_, _ = io.WriteString(writer, "{}")
	}))
	defer server.Close()
	cluster := client.NewClient(client.Config{HTTP: server.Client(), Coordinators: []string{server.Listener.Addr().String()}, AttemptLimit: 1})
	errWithheld := errors.New("withheld")
	for _, results := range [][]error{{errWithheld}, {errWithheld, nil}, {nil, errWithheld}, {nil, nil}} {
		ctx := t.Context()
		for _, result := range results {
			ctx = client.WithSendGate(ctx, func() error { return result })
		}
		err := cluster.ReportEvaluation(ctx, protocol.RunID{}, protocol.Evaluation{})
		require.Equal(t, errors.Join(results...) == nil, err == nil, err)
	}
	server.Close()
	require.EqualValues(t, 1, completeCount.Load())
}
