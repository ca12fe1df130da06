package httpserver

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"sync"
)

// batchSize is the plaintext per system call. crypto/tls alone makes one call per 16 KiB record.
const batchSize = 128 << 10

var batchBuffers = sync.Pool{New: func() any {
	// The ciphertext buffer has room for the records' overhead.
	return &batchBuffer{plaintext: make([]byte, batchSize), ciphertext: make([]byte, 0, batchSize+batchSize/16)}
}}

type batchBuffer struct{ plaintext, ciphertext []byte }

type connectionKey struct{}

type batchingListener struct{ net.Listener }

func (l batchingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &batchingConnection{Conn: connection}, nil
}

// batchingConnection lies below TLS, and collects the records of one batch for a single write.
type batchingConnection struct {
	net.Conn
	// mutex also orders the records that TLS writes on its own, such as alerts.
	mutex sync.Mutex
	batch *batchBuffer
}

func (c *batchingConnection) Write(record []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.batch == nil {
		return c.Conn.Write(record)
	}
	c.batch.ciphertext = append(c.batch.ciphertext, record...)
	return len(record), nil
}

func (c *batchingConnection) writeBatch(writer io.Writer, batch *batchBuffer, size int) error {
	c.mutex.Lock()
	c.batch, batch.ciphertext = batch, batch.ciphertext[:0]
	c.mutex.Unlock()
	_, err := writer.Write(batch.plaintext[:size])

	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.batch = nil
	if err == nil {
		if _, err = c.Conn.Write(batch.ciphertext); err != nil {
			_ = c.Close() // TLS does not know that its records were lost.
		}
	}
	return err
}

func attachConnection(ctx context.Context, connection net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, connection.(*tls.Conn).NetConn())
}

// CopyBody copies source to the response of a request that Serve accepted, with few system calls.
func CopyBody(writer io.Writer, request *http.Request, source io.Reader) (byteCount int64, err error) {
	connection := request.Context().Value(connectionKey{}).(*batchingConnection)
	batch := batchBuffers.Get().(*batchBuffer)
	defer batchBuffers.Put(batch)
	for {
		size, readError := source.Read(batch.plaintext)
		if size > 0 {
			if err := connection.writeBatch(writer, batch, size); err != nil {
				return byteCount, err
			}
			byteCount += int64(size)
		}
		if readError == io.EOF {
			return byteCount, nil
		} else if readError != nil {
			return byteCount, readError
		}
	}
}
