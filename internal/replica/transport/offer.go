package transport

import (
	"context"
	"net/http"
	"net/url"
	"strconv"
	"sync"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/replica/consensus"
)

// maximumBufferedBytes bounds the content that waits in memory for the local disk.
const maximumBufferedBytes = 256 << 20

// DistributeBlob starts to write content to the local disk and asks reachable peers to fetch it, which it serves from
// memory meanwhile. It waits only while too much content is in memory.
func (t *Transport) DistributeBlob(ctx context.Context, name digest.Digest, content []byte) error {
	weight := min(int64(len(content)), maximumBufferedBytes)
	if err := t.bufferedBytes.Acquire(ctx, weight); err != nil {
		return err
	}
	if !t.addWorker() {
		t.bufferedBytes.Release(weight)
		return errClosed
	}
	t.buffers.Store(name, &content)
	go func() {
		defer t.workers.Done()
		defer t.bufferedBytes.Release(weight)
		defer t.buffers.CompareAndDelete(name, &content)
		var offers sync.WaitGroup
		for _, target := range t.listReachableMembers() {
			offers.Go(func() { t.offerToPeer(target, name, len(content)) })
		}
		if err := t.FetchBlob(t.lifetime, consensus.Fetch{Digest: name}); err != nil {
			t.config.Logger.Error("storing a blob failed", "error", err)
			offers.Wait() // The buffer is their only source.
		}
	}()
	return nil
}

// findBuffer returns the content of a blob that DistributeBlob is writing.
func (t *Transport) findBuffer(name digest.Digest) (content []byte, isFound bool) {
	if buffer, isFound := t.buffers.Load(name); isFound {
		return *buffer.(*[]byte), true
	}
	return nil, false
}

// offerToPeer joins an open offer of the same blob. Each offer occupies a connection until the peer has the blob, so the
// repeated submits of an overloaded replica would otherwise add a TLS handshake each.
func (t *Transport) offerToPeer(target *peer, name digest.Digest, size int) {
	_, err, _ := target.offers.Do(string(name[:]), func() (any, error) {
		response, err := t.callPeer(target.getSession(), target, http.MethodPost, offersPath+"/"+name.String(), url.Values{"size": {strconv.Itoa(size)}}, nil)
		if err != nil {
			return nil, err
		}
		return nil, response.Body.Close() // the body is empty
	})
	if err != nil {
		t.config.Logger.Debug("offer failed", "peer", target.id, "error", err)
	}
}

func (t *Transport) serveOffer(_ http.ResponseWriter, request *http.Request, from uint64) error {
	name, err := digest.ParseHex(request.PathValue("digest"))
	if err != nil {
		return err
	}
	size, _ := strconv.ParseInt(request.URL.Query().Get("size"), 10, 64) // An earlier release states none.
	return t.FetchBlob(request.Context(), consensus.Fetch{Digest: name, Source: from, Size: size})
}
