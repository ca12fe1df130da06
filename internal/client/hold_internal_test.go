package client

import (
	"bytes"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// Otherwise an upload that waits for its turn would leave a lost server only after the stall timeout.
func TestHeldBodyEndsWithItsConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hold, startTime := &uploadHold{released: make(chan struct{})}, time.Now()
		connection, _ := net.Pipe()
		hold.connection.Store(&connection)
		time.AfterFunc(time.Second, func() { _ = connection.Close() })
		content, err := io.ReadAll(hold.holdBody(t.Context(), bytes.NewReader(make([]byte, 800)), 800))
		require.ErrorIs(t, err, io.ErrClosedPipe)
		require.Len(t, content, 100)
		require.Less(t, time.Since(startTime), 1100*time.Millisecond)
	})
}
