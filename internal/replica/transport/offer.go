package transport

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/replica/blob"
	"sparsemerge/internal/replica/consensus"
)

const (
	// offerGracePeriod is how long OfferBlobs waits for the other peers once a majority has the blob.
	offerGracePeriod = time.Second
	// maximumOfferCount bounds the offers for one command, because a peer deletes an offered blob unless the command
	// follows within 10 s. The peers fetch the other blobs, concurrently and pinned, when the command arrives.
	maximumOfferCount = 16
)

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
	targets := t.listReachableMembers()
	finished := make(chan struct{}, len(targets))
	for _, target := range targets {
		go func() {
			t.offerToPeer(target, names[:min(len(names), maximumOfferCount)])
			finished <- struct{}{}
		}()
	}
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

func (t *Transport) offerToPeer(target *peer, names []digest.Digest) {
	for _, name := range names {
		response, err := t.callPeer(target.getSession(), target, http.MethodPost, offersPath+"/"+name.String(), url.Values{}, nil)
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
	return t.FetchBlob(request.Context(), consensus.Fetch{Digest: name, Source: from})
}
