package replica

import (
	"context"
	"errors"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/platform/tcp"
)

func TestLogDoesNotWaitForThePacersTurns(t *testing.T) {
	t.Parallel()
	const debtTime, linkMbit = 20 * time.Second, 2
	cluster := newPacedTestCluster(t, 3, tcp.NewPacer(linkMbit))
	cluster.startAll()
	_, followers := cluster.findRoles()

	listener, err := tcp.Listen(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			go func() {
				_, _ = io.Copy(io.Discard, connection)
				_ = connection.Close()
			}()
		}
	}()
	const writeSize = 8000 // A connection's first write of this size counts without waiting.
	for range int(debtTime.Seconds()) * linkMbit * 125_000 / writeSize {
		bulk, err := cluster.pacer.Dial(t.Context(), "tcp", listener.Addr().String())
		require.NoError(t, err)
		_, err = bulk.Write(make([]byte, writeSize))
		require.NoError(t, errors.Join(err, bulk.Close()))
	}

	ctx, cancel := context.WithTimeout(t.Context(), debtTime*3/4)
	defer cancel()
	command := newRandomBlob(64 << 10).Content
	for err = ErrUnavailable; err != nil && ctx.Err() == nil; {
		_, err = cluster.getNode(followers[0]).SubmitCommand(ctx, command)
	}
	require.NoError(t, err)
}
