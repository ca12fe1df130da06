package transport

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"sparsemerge/internal/platform/tcp"
	"sparsemerge/internal/platform/wait"
	"sparsemerge/internal/replica/consensus"
)

const (
	// streamTimeout is how long a stream may be silent before its reader opens a new connection.
	streamTimeout     = 2 * time.Second
	keepaliveInterval = 500 * time.Millisecond
	reconnectInterval = 50 * time.Millisecond

	unreachableQueueLength = 16
)

// SendMessage queues a message. If the peer does not drain its queue, the oldest message is dropped.
// It must be called from one goroutine.
func (t *Transport) SendMessage(message consensus.Message) {
	target := t.findPeer(message.To)
	if target == nil {
		return
	}
	queue := target.lanes[message.GetLane()].messages
	// A backlog for an unreachable peer is obsolete by the time that it returns.
	isReachable := target.getSession().Err() == nil
	for len(queue) == cap(queue) || !isReachable && len(queue) >= unreachableQueueLength {
		select {
		case <-queue:
		default:
		}
	}
	queue <- message
}

// serveStream sends one lane's messages, gob-encoded, until the peer disconnects or opens a newer stream.
// The request names the peer's address, so that a replica with an obsolete membership can connect back.
func (t *Transport) serveStream(writer http.ResponseWriter, request *http.Request, from uint64) error {
	query := request.URL.Query()
	laneIndex, err := strconv.ParseUint(query.Get("lane"), 10, 8)
	if err != nil || consensus.Lane(laneIndex) >= consensus.LaneCount {
		return fmt.Errorf("lane %q does not exist", query.Get("lane"))
	}
	t.mutex.Lock()
	target := t.peers[from]
	if t.addresses[from] == "" {
		target = t.connectPeer(from, query.Get("address"))
	}
	t.mutex.Unlock()
	if target == nil {
		return fmt.Errorf("replica %d is not a member", from)
	}
	if err := http.NewResponseController(writer).SetReadDeadline(time.Time{}); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(request.Context())
	defer cancel()
	defer context.AfterFunc(target.lifetime, cancel)()
	served := &target.lanes[laneIndex]
	target.mutex.Lock()
	if served.cancelStream != nil {
		served.cancelStream()
	}
	served.cancelStream = cancel
	target.mutex.Unlock()

	// A stream that waited for its turns behind hundreds of uploads' copies would time out, and lose the messages on its way.
	defer tcp.GrantPriority(tcp.GetConnection(request.Context()))()
	err = t.writeStream(ctx, writer, served.messages)
	t.config.Logger.Debug("outgoing stream ended", "peer", from, "lane", laneIndex, "error", err)
	t.config.Receiver.ReportDisconnect(from)
	return nil
}

func (t *Transport) writeStream(ctx context.Context, writer http.ResponseWriter, messages <-chan consensus.Message) error {
	encoder, controller := gob.NewEncoder(writer), http.NewResponseController(writer)
	keepalive := time.NewTimer(0)
	defer keepalive.Stop()
	for {
		var message consensus.Message // the zero message is a keepalive
		select {
		case <-ctx.Done():
			return ctx.Err()
		case message = <-messages:
		case <-keepalive.C:
		}
		if err := encoder.Encode(&message); err != nil {
			return err
		}
		if len(messages) == 0 {
			if err := controller.Flush(); err != nil {
				return err
			}
		}
		keepalive.Reset(keepaliveInterval)
	}
}

// runStreamReaders reads one connection per lane at a time, which keeps the lane's messages in order.
// The lanes end together, so that heartbeats never mark a peer as reachable whose proposals cannot arrive.
func (t *Transport) runStreamReaders(source *peer) {
	for {
		var wasConnected atomic.Bool
		readers, ctx := errgroup.WithContext(source.lifetime)
		for lane := range consensus.LaneCount {
			readers.Go(func() error { return t.readStream(ctx, source, lane, &wasConnected) })
		}
		err := readers.Wait()
		t.config.Logger.Debug("incoming streams ended", "peer", source.id, "error", err)
		if errors.Is(err, wait.ErrNoProgress) && wasConnected.Load() { // Otherwise this would cancel a slow handshake.
			t.config.Client.CloseIdleConnections() // whatever broke this connection silently has broken those too
			t.config.BlobClient.CloseIdleConnections()
		}
		if wasConnected.Load() {
			t.markUnreachable(source, err)
			t.config.Receiver.ReportDisconnect(source.id)
		}
		if !wait.SleepForDuration(source.lifetime, reconnectInterval) {
			return
		}
	}
}

// readStream returns only with an error.
func (t *Transport) readStream(ctx context.Context, source *peer, lane consensus.Lane, wasConnected *atomic.Bool) error {
	ctx, watchdog, stop := wait.WithProgressTimeout(ctx, streamTimeout+t.config.GetExtraTimeout())
	defer stop()
	t.mutex.Lock()
	query := url.Values{"lane": {strconv.Itoa(int(lane))}, "address": {t.addresses[t.config.ID]}}
	t.mutex.Unlock()
	response, err := t.callPeer(ctx, source, http.MethodGet, streamPath, query, nil)
	if err != nil {
		return errors.Join(err, context.Cause(ctx))
	}
	defer response.Body.Close()
	wasConnected.Store(true)
	decoder := gob.NewDecoder(watchdog.ObserveReader(response.Body))
	for {
		watchdog.SetTimeout(streamTimeout + t.config.GetExtraTimeout())
		var message consensus.Message
		if err := decoder.Decode(&message); err != nil {
			return errors.Join(err, context.Cause(ctx))
		}
		hasLease := t.config.HasLease()
		if !t.config.IsReplica(response.TLS, source.id) {
			return fmt.Errorf("the certificate of replica %d has expired or is revoked", source.id)
		}
		t.markReachable(source)
		switch {
		case message.From != source.id:
		case hasLease:
			t.config.Receiver.ReceiveMessage(message)
		default:
			t.config.Receiver.RefuseMessage(message)
		}
	}
}
