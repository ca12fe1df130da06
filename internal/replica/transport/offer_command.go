package transport

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"golang.org/x/sync/errgroup"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/replica/blob"
	"sparsemerge/internal/replica/consensus"
)

// offerConcurrency lets the small blobs of a restore, one for each version, share their fsyncs.
const offerConcurrency = 64

var errPeerDiskFailed = errors.New("its disk refuses the blob")

type offeredBlob struct {
	Digest digest.Digest `json:"digest"`
	Size   int64         `json:"size"`
}

// OfferBlobs asks the peers to fetch those of a command's blobs that they lack, and to pin all of them until release is
// called. It waits for a majority, and then up to gracePeriod for the others, because a peer that lacks an entry's blob
// holds all later entries. It fails only if disks are among the reasons why no majority has the blobs.
func (t *Transport) OfferBlobs(ctx context.Context, names []digest.Digest, gracePeriod time.Duration) (release func(), _ error) {
	if len(names) == 0 {
		return func() {}, nil
	}
	offered := make([]offeredBlob, len(names))
	for index, name := range names {
		content, isBuffered := t.findBuffer(name)
		if !isBuffered && !t.config.Store.HasBlob(name) {
			return nil, fmt.Errorf("%w: %s has no content and is not in the local store", blob.ErrNotFound, name)
		}
		offered[index] = offeredBlob{name, max(int64(len(content)), t.config.Store.GetSize(name))}
	}
	body, err := json.Marshal(offered)
	if err != nil {
		return nil, err
	}
	targets := t.listReachableMembers()
	held, release := context.WithCancel(t.lifetime)
	results := make(chan error, len(targets))
	for _, target := range targets {
		go t.holdOffer(held, target, body, results)
	}
	if err := t.waitForOffers(ctx, len(targets), results, gracePeriod); err != nil {
		release()
		return nil, err
	}
	return release, nil
}

// holdOffer sends one result, and keeps the response open until held ends.
func (t *Transport) holdOffer(held context.Context, target *peer, body []byte, results chan<- error) {
	response, err := t.callPeer(target.getSession(), target, http.MethodPost, offersPath, url.Values{}, bytes.NewReader(body))
	if results <- err; err != nil {
		t.config.Logger.Debug("offer failed", "peer", target.id, "error", err)
		return
	}
	<-held.Done()
	_ = response.Body.Close() // the body is empty
}

func (t *Transport) waitForOffers(ctx context.Context, targetCount int, results <-chan error, gracePeriod time.Duration) error {
	t.mutex.Lock()
	missingCount := (len(t.addresses) - 1) / 2 // A learner makes the count even, and raises no quorum.
	t.mutex.Unlock()
	var grace <-chan time.Time
	var diskError error
	hasOtherError := false // The entry may still reach such a peer, for example with the blobs of another one.
	for finishedCount := range targetCount {
		if grace == nil && (missingCount <= 0 || hasOtherError && 2*finishedCount >= targetCount) {
			grace = time.After(gracePeriod)
		}
		select {
		case err := <-results:
			switch {
			case err == nil:
				missingCount--
			case errors.Is(err, errPeerDiskFailed):
				diskError = err
			default:
				hasOtherError = true
			}
		case <-grace:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	if missingCount > 0 && diskError != nil {
		return fmt.Errorf("%w: no majority can store the blobs of the command: %w", consensus.ErrUnavailable, diskError)
	}
	return nil
}

// serveCommandOffer answers once it has all blobs, and pins them until the sender closes the response or is unreachable.
func (t *Transport) serveCommandOffer(writer http.ResponseWriter, request *http.Request, from uint64) error {
	var offered []offeredBlob
	if err := json.NewDecoder(request.Body).Decode(&offered); err != nil {
		return err
	}
	names := make([]digest.Digest, len(offered))
	for index, candidate := range offered {
		names[index] = candidate.Digest
	}
	defer t.config.Store.PinBlobs(names...)()
	var missingSize int64
	for _, candidate := range offered {
		if !t.config.Store.HasBlob(candidate.Digest) {
			missingSize += candidate.Size
		}
	}
	if err := t.config.Store.CheckFreeSpace(missingSize); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(request.Context())
	group.SetLimit(offerConcurrency)
	for _, candidate := range offered {
		if ctx.Err() != nil {
			break
		}
		finished := make(chan struct{})
		group.Go(func() error {
			defer close(finished)
			return t.FetchBlob(ctx, consensus.Fetch{Digest: candidate.Digest, Source: from, Size: candidate.Size})
		})
		if candidate.Size > rangeSize { // The receivers relay the ranges of one blob at a time.
			<-finished
		}
	}
	if err := errors.Join(group.Wait(), request.Context().Err()); err != nil {
		return err
	}
	if sender := t.findPeer(from); sender != nil && http.NewResponseController(writer).Flush() == nil {
		select {
		case <-request.Context().Done():
		case <-sender.getSession().Done():
		}
	}
	return nil
}
