package transport

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/replica/blob"
	"sparsemerge/internal/replica/consensus"
)

const (
	// maximumBufferedBytes bounds the content that waits in memory for the local disk.
	maximumBufferedBytes = 256 << 20
	// offerGracePeriod is how long OfferBlobs waits for the other peers once a majority has the blob. A peer that still lacks
	// it then holds all later entries. The period must end before the others delete the blob.
	offerGracePeriod = 5 * time.Second
	// maximumOfferCount bounds the offers for one command, because a peer deletes an offered blob unless the command
	// follows within 10 s. The peers fetch the other blobs, concurrently and pinned, when the command arrives.
	maximumOfferCount = 16
)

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
		waitForPeers := t.startOffers(t.listReachableMembers(), []digest.Digest{name})
		if err := t.FetchBlob(t.lifetime, consensus.Fetch{Digest: name}); err != nil {
			t.config.Logger.Error("storing a blob failed", "error", err)
			_ = waitForPeers(t.lifetime) // The buffer is their only source.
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

// OfferBlobs asks the peers to fetch those of the local blobs that they lack, and waits for a majority.
// Calling it before the proposal keeps a large transfer from holding up the log. Peers that fail are ignored.
func (t *Transport) OfferBlobs(ctx context.Context, names []digest.Digest) error {
	if len(names) == 0 {
		return nil
	}
	for _, name := range names {
		if !t.config.Store.HasBlob(name) {
			return fmt.Errorf("%w: %s has no content and is not in the local store", blob.ErrNotFound, name)
		}
	}
	return t.startOffers(t.listReachableMembers(), names[:min(len(names), maximumOfferCount)])(ctx)
}

func (t *Transport) startOffers(targets []*peer, names []digest.Digest) (waitForMajority func(context.Context) error) {
	finished := make(chan struct{}, len(targets))
	for _, target := range targets {
		go func() {
			t.offerToPeer(target, names)
			finished <- struct{}{}
		}()
	}
	return func(ctx context.Context) error {
		var grace <-chan time.Time
		for finishedCount := range targets {
			if 2*finishedCount >= len(targets) && grace == nil {
				grace = time.After(offerGracePeriod)
			}
			select {
			case <-finished:
			case <-grace:
				return nil
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return nil
	}
}

func (t *Transport) offerToPeer(target *peer, names []digest.Digest) {
	for _, name := range names {
		content, _ := t.findBuffer(name)
		query := url.Values{"size": {fmt.Sprint(max(int64(len(content)), t.config.Store.GetSize(name)))}}
		response, err := t.callPeer(target.getSession(), target, http.MethodPost, offersPath+"/"+name.String(), query, nil)
		if err != nil {
			t.config.Logger.Debug("offer failed", "peer", target.id, "error", err)
			return
		}
		_ = response.Body.Close() // the body is empty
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
