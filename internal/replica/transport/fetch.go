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
	"net/http/httptrace"
	"net/textproto"
	"net/url"
	"slices"
	"strconv"
	"time"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/platform/wait"
	"sparsemerge/internal/replica/blob"
	"sparsemerge/internal/replica/consensus"
)

const (
	maximumDownloadCount = 32
	// pushWait is how long a fetch waits for a push before it asks the origin whether one is on its way.
	pushWait             = 100 * time.Millisecond
	maximumPushWaitCount = 10
	// A fetch asks every reachable peer fetchPassCount times, fetchRetryInterval apart.
	fetchPassCount       = 3
	fetchRetryInterval   = 200 * time.Millisecond
	maximumIdlePollCount = 5
)

var (
	errInFlight  = errors.New("the blob is already on its way")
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
	t.waitForPush(fetch)
	var delay time.Duration // before the pass
	cause := errors.New("no peer is reachable")
	isLacking := map[uint64]bool{t.config.ID: true}
	linkFailureCounts := map[uint64]int{}
	for range fetchPassCount {
		if t.waitForBlob(t.lifetime, fetch.Digest, delay) {
			return nil
		}
		for _, source := range t.listSources(fetch) {
			session := source.getSession()
			if cause = t.fetchFromPeer(source, fetch.Digest); cause == nil || errors.Is(cause, blob.ErrWriteFailed) {
				return cause
			}
			isLacking[source.id] = errors.Is(cause, errNotOnPeer)
			if session.Err() == nil && !errors.Is(cause, errRefused) {
				if linkFailureCounts[source.id]++; linkFailureCounts[source.id] == fetchPassCount {
					t.markFailingSource(source, cause)
				}
			}
		}
		delay = fetchRetryInterval
	}
	t.mutex.Lock()
	memberIDs := slices.Collect(maps.Keys(t.addresses))
	t.mutex.Unlock()
	if !slices.ContainsFunc(memberIDs, func(id uint64) bool { return !isLacking[id] }) {
		if t.config.Store.RestoreFromFile(fetch.Digest) == nil {
			return nil
		}
		cause = consensus.ErrNoCopy
	}
	return fmt.Errorf("%w on any reachable replica: %s: %w", blob.ErrNotFound, fetch.Digest, cause)
}

// waitForPush spares a busy origin the question whether a push is on its way, for as long as its pushes arrive.
func (t *Transport) waitForPush(fetch consensus.Fetch) {
	origin := t.findPeer(fetch.Origin)
	if origin == nil {
		return
	}
	for range maximumPushWaitCount {
		if t.waitForBlob(origin.getSession(), fetch.Digest, pushWait) || origin.incomingPushCount.Load() == 0 {
			return
		}
	}
}

// listSources puts the origin first, because only it knows whether a push is on its way. Failing sources come last.
func (t *Transport) listSources(fetch consensus.Fetch) []*peer {
	preferred := []uint64{fetch.Source, fetch.Origin}
	sources := t.listReachablePeers()
	ranks := map[*peer]int{}
	for _, source := range sources {
		if !source.inflow.isFailing() {
			ranks[source] = 2 + slices.Index(preferred, source.id)
		}
	}
	slices.SortFunc(sources, func(left, right *peer) int { return cmp.Compare(ranks[right], ranks[left]) })
	return sources
}

// fetchFromPeer waits for a push that source has queued, but only briefly while none of its pushes arrive.
func (t *Transport) fetchFromPeer(source *peer, name digest.Digest) error {
	for idleCount := 0; idleCount < maximumIdlePollCount; {
		session := source.getSession()
		if err := t.downloadBlob(session, source, name); !errors.Is(err, errInFlight) {
			return err
		}
		if t.waitForBlob(session, name, fetchRetryInterval) {
			return nil
		}
		if source.incomingPushCount.Load() == 0 {
			idleCount++
		}
	}
	return fmt.Errorf("the push from replica %d does not arrive", source.id)
}

func (t *Transport) downloadBlob(session context.Context, source *peer, name digest.Digest) error {
	if err := t.downloadSlots.Acquire(session, 1); err != nil {
		return err
	}
	defer t.downloadSlots.Release(1)
	if t.config.Store.HasBlob(name) {
		return nil
	}
	ctx, watchdog, stop := wait.WithProgressTimeout(session, transferStallTimeout)
	defer stop()
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		Got1xxResponse: func(int, textproto.MIMEHeader) error { source.inflow.recordProgress(); return nil },
	})
	finishWait := source.inflow.startWait()
	response, err := t.callPeer(ctx, source, http.MethodGet, blobsPath+"/"+name.String(), url.Values{}, nil)
	if finishWait(); err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusAccepted {
		return errInFlight
	}
	release := t.claimBlobFromPeer(source, name)
	if release == nil {
		return errInFlight
	}
	defer release()
	return t.storeBlob(name, watchdog.ObserveReader(inflowReader{response.Body, &source.inflow}))
}

// serveBlob replies 202 instead of sending a blob that is in the requester's push queue.
func (t *Transport) serveBlob(writer http.ResponseWriter, request *http.Request, from uint64) error {
	name, err := digest.ParseHex(request.PathValue("digest"))
	if err != nil {
		return err
	}
	if requester := t.findPeer(from); requester != nil && requester.pushes.isPending(name) {
		writer.WriteHeader(http.StatusAccepted)
		return nil
	}
	if content := t.findBufferedContent(name); content != nil {
		t.sendContent(writer, bytes.NewReader(content), int64(len(content)))
		return nil
	}
	stopHeartbeats := startHeartbeats(writer)
	file, err := t.config.Store.OpenFile(name)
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
	t.sendContent(writer, file, t.config.Store.GetSize(name))
	return nil
}

func (t *Transport) sendContent(writer http.ResponseWriter, content io.Reader, size int64) {
	writer.Header().Set("Content-Length", strconv.FormatInt(size, 10))
	if _, err := io.CopyN(responseStream{t.lifetime, writer}, content, size); err != nil {
		t.config.Logger.Debug("sending a blob failed", "error", err)
	}
}
