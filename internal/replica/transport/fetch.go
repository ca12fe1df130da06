package transport

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"time"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/platform/wait"
	"sparsemerge/internal/replica/blob"
	"sparsemerge/internal/replica/consensus"
)

const (
	// A fetch asks every reachable peer fetchPassCount times, fetchRetryInterval apart.
	fetchPassCount     = 3
	fetchRetryInterval = 200 * time.Millisecond
	// failureDuration is how long a failure of the link counts. Small blobs may still arrive, so a success does not end it.
	failureDuration = 15 * time.Second
	// sizeHeader states the size of the whole blob in the response for a range.
	sizeHeader = "Sparsemerge-Size"
)

var (
	errNotOnPeer = errors.New("the peer lacks the blob")
	errRefused   = errors.New("refused the request")
)

// FetchBlob makes a blob durable on the local disk. The error wraps blob.ErrWriteFailed if the disk refused
// it, and blob.ErrNotFound if no reachable peer supplied it. It also wraps consensus.ErrNoCopy if every member lacks it.
func (t *Transport) FetchBlob(ctx context.Context, fetch consensus.Fetch) error {
	results := t.fetches.DoChan(string(fetch.Digest[:]), func() (any, error) {
		if !t.addWorker() {
			return nil, errClosed
		}
		defer t.workers.Done()
		return nil, t.fetchFromPeers(fetch)
	})
	select {
	case <-ctx.Done():
		return ctx.Err()
	case result := <-results:
		return result.Err
	}
}

func (t *Transport) fetchFromPeers(fetch consensus.Fetch) error {
	defer t.config.Store.PinBlobs(fetch.Digest)()
	cause := errors.New("no peer is reachable")
	isLacking := map[uint64]bool{t.config.ID: true}
	linkFailureCounts := map[uint64]int{}
	for pass := 0; pass < fetchPassCount && (pass == 0 || wait.SleepForDuration(t.lifetime, fetchRetryInterval)); pass++ {
		content, isBuffered := t.findBuffer(fetch.Digest)
		if t.config.Store.HasBlob(fetch.Digest) {
			return nil
		}
		if isBuffered {
			return t.storeBlob(fetch.Digest, bytes.NewReader(content))
		}
		for _, source := range t.listSources(fetch) {
			session := source.getSession()
			if cause = t.downloadBlob(session, source, fetch); cause == nil || errors.Is(cause, blob.ErrWriteFailed) {
				return cause
			}
			isLacking[source.id], fetch.Size = errors.Is(cause, errNotOnPeer) && fetch.Size <= rangeSize, 0 // A relay may be the cause, so no further attempt has one.
			if session.Err() == nil && !errors.Is(cause, errRefused) {
				if linkFailureCounts[source.id]++; linkFailureCounts[source.id] == fetchPassCount || errors.Is(cause, wait.ErrNoProgress) {
					t.markFailingSource(source, cause)
				}
			}
		}
	}
	t.mutex.Lock()
	memberIDs := slices.Collect(maps.Keys(t.addresses))
	t.mutex.Unlock()
	if t.config.Store.RestoreFromFile(fetch.Digest) == nil {
		return nil
	}
	if !slices.ContainsFunc(memberIDs, func(id uint64) bool { return !isLacking[id] }) {
		cause = consensus.ErrNoCopy
	}
	return fmt.Errorf("%w on any reachable replica: %s: %w", blob.ErrNotFound, fetch.Digest, cause)
}

func (t *Transport) storeBlob(name digest.Digest, source io.Reader) error {
	staged, err := t.config.Store.StageBlob(name, source)
	if err != nil {
		return err
	}
	return staged.CommitBlob()
}

// IsFailingSource reports whether blob transfers from the peer have recently failed while its messages arrived.
func (t *Transport) IsFailingSource(id uint64) bool {
	found := t.findPeer(id)
	return found != nil && found.isFailing()
}

func (p *peer) isFailing() bool {
	failureTime := p.failureTime.Load()
	return failureTime != nil && time.Since(*failureTime) < failureDuration
}

func (t *Transport) markFailingSource(source *peer, cause error) {
	if !source.isFailing() {
		t.config.Logger.Warn("blob transfers from a reachable peer fail", "peer", source.id, "error", cause)
	}
	source.failureTime.Store(new(time.Now()))
	t.config.BlobClient.CloseIdleConnections()
}

// listSources puts the origin first, then the source. Failing sources come last.
func (t *Transport) listSources(fetch consensus.Fetch) []*peer {
	preferred := []uint64{fetch.Source, fetch.Origin}
	sources := t.listReachablePeers()
	ranks := map[*peer]int{}
	for _, source := range sources {
		if !source.isFailing() {
			ranks[source] = 2 + slices.Index(preferred, source.id)
		}
	}
	slices.SortFunc(sources, func(left, right *peer) int { return cmp.Compare(ranks[right], ranks[left]) })
	return sources
}

// serveBlob sends one range, or the whole blob if the request has no offset.
func (t *Transport) serveBlob(writer http.ResponseWriter, request *http.Request, _ uint64) error {
	name, err := digest.ParseHex(request.PathValue("digest"))
	if err != nil {
		return err
	}
	if content, isBuffered := t.findBuffer(name); isBuffered {
		t.sendContent(writer, request, bytes.NewReader(content), int64(len(content)))
		return nil
	}
	originID, _ := strconv.ParseUint(request.URL.Query().Get("origin"), 10, 64) // No peer has the ID 0.
	offset, _ := strconv.ParseInt(request.URL.Query().Get("offset"), 10, 64)
	if origin := t.findPeer(originID); origin != nil && !t.config.Store.HasBlob(name) {
		relayed := t.readOwnedRange(origin, rangeID{name, offset})
		if relayed.err == nil {
			writer.Header().Set("Content-Length", strconv.Itoa(len(relayed.content)))
			_, _ = writer.Write(relayed.content) // A peer that stops reading has the range from origin.
		}
		return relayed.err
	}
	stopHeartbeats := startHeartbeats(writer)
	open := t.config.Store.OpenFile
	if offset > 0 {
		open = t.config.Store.OpenForRange
	}
	file, err := open(name)
	stopHeartbeats()
	if errors.Is(err, blob.ErrCorrupt) {
		t.workers.Go(func() {
			t.config.Logger.Warn("repairing a corrupt blob", "error", errors.Join(err, t.FetchBlob(t.lifetime, consensus.Fetch{Digest: name})))
		})
	}
	if errors.Is(err, blob.ErrCorrupt) || errors.Is(err, blob.ErrNotFound) {
		t.config.Receiver.ReportLostBlob(name, err)
	}
	if err != nil {
		return err
	}
	defer file.Close()
	t.sendContent(writer, request, file, t.config.Store.GetSize(name))
	return nil
}

func (t *Transport) sendContent(writer http.ResponseWriter, request *http.Request, content io.ReaderAt, size int64) {
	length := size
	offset, err := strconv.ParseInt(request.URL.Query().Get("offset"), 10, 64)
	if err == nil {
		length = max(0, min(size-offset, rangeSize))
	}
	writer.Header().Set(sizeHeader, strconv.FormatInt(size, 10))
	writer.Header().Set("Content-Length", strconv.FormatInt(length, 10))
	if _, err := io.Copy(writer, io.NewSectionReader(content, offset, length)); err != nil {
		t.config.Logger.Debug("sending a blob failed", "error", err)
	}
}
