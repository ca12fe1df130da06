package replica

import (
	"context"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/platform/tcp"
)

func TestLogDoesNotWaitForThePacersTurns(t *testing.T) {
	t.Parallel()
	const debtTime, linkMbit = 20 * time.Second, 8
	cluster := newPacedTestCluster(t, 3, tcp.NewPacer(linkMbit))
	cluster.startAll()
	_, followers := cluster.findRoles()

	listener, err := tcp.Listen(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	go func(listener net.Listener) {
		if connection, err := listener.Accept(); err == nil {
			_, _ = io.Copy(io.Discard, connection)
			_ = connection.Close()
		}
	}(listener)
	bulk, err := cluster.pacer.Dial(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	defer bulk.Close()
	tcp.GrantPriority(bulk) // Its bytes then make every turn as late as very many transfers would.
	_, err = bulk.Write(make([]byte, int(debtTime.Seconds())*linkMbit*125_000))
	require.NoError(t, err)

	ctx, cancel := context.WithTimeout(t.Context(), debtTime*3/4)
	defer cancel()
	command := newRandomBlob(64 << 10).Content
	for err = ErrUnavailable; err != nil && ctx.Err() == nil; {
		_, err = cluster.getNode(followers[0]).SubmitCommand(ctx, command)
	}
	require.NoError(t, err)
}
