package transport

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/url"

	"sparsemerge/internal/platform/tcp"
)

const (
	samplePath = "/v1/raft/sample"
	// receiverWriteSize is what the receiver of a sample writes to prove that it could store a blob.
	receiverWriteSize = 8 << 10
	maximumSampleSize = 16 << 20
)

// ExchangeSample sends size bytes to a peer and receives as many, on a connection that carries blobs. Both directions have
// priority at the pacer, because a leader that waited behind its own transfers would seem to have a slow link.
func (t *Transport) ExchangeSample(ctx context.Context, id uint64, size int64) error {
	target := t.findPeer(id)
	if target == nil {
		return fmt.Errorf("replica %d is not a member", id)
	}
	revokePriority := func() {}
	defer func() { revokePriority() }()
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
		revokePriority()
		revokePriority = tcp.GrantPriority(info.Conn)
	}})
	response, err := t.callPeer(ctx, target, http.MethodPost, samplePath, url.Values{}, bytes.NewReader(make([]byte, size)))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	return err
}

func (t *Transport) serveSample(writer http.ResponseWriter, request *http.Request, _ uint64) error {
	size, err := io.Copy(io.Discard, http.MaxBytesReader(writer, request.Body, maximumSampleSize))
	if err != nil {
		return err
	}
	if err := t.config.Store.WriteSample(request.Context(), receiverWriteSize); err != nil {
		return err
	}
	defer tcp.GrantPriority(tcp.GetConnection(request.Context()))()
	_, _ = writer.Write(make([]byte, size)) // The peer detects a truncated response.
	return nil
}
