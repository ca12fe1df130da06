package member

import (
	"context"
	"errors"
	"net"
	"sync/atomic"

	"sparsemerge/internal/platform/tcp"
)

// link limits and counts the traffic of all connections to the cluster.
type link struct {
	limiter                  *tcp.Limiter
	bytesSent, bytesReceived atomic.Int64
}

// dialCounted returns a connection whose close, also at the exit of the process, discards what the kernel has not delivered.
func (l *link) dialCounted(ctx context.Context, network, address string) (net.Conn, error) {
	connection, err := tcp.Dial(ctx, network, address)
	if err != nil {
		return nil, err
	}
	if err := connection.(*net.TCPConn).SetLinger(0); err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	return &countedConnection{Conn: l.limiter.LimitConnection(connection), link: l}, nil
}

type countedConnection struct {
	net.Conn
	link *link
}

func (c *countedConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.link.bytesReceived.Add(int64(count))
	return count, err
}

func (c *countedConnection) Write(buffer []byte) (int, error) {
	count, err := c.Conn.Write(buffer)
	c.link.bytesSent.Add(int64(count))
	return count, err
}
