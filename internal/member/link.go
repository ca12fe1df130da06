package member

import (
	"context"
	"net"
	"sync/atomic"

	"sparsemerge/internal/platform/tcp"
)

// link limits and counts the traffic of all connections to the cluster.
type link struct {
	limiter                  *tcp.Limiter
	bytesSent, bytesReceived atomic.Int64
}

func (l *link) dialCounted(ctx context.Context, network, address string) (net.Conn, error) {
	connection, err := tcp.Dial(ctx, network, address)
	if err != nil {
		return nil, err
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
