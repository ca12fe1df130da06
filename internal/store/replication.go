package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http/httptrace"
	"net/textproto"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/placement"
	"sparsemerge/internal/platform/httpserver"
)

const (
	// copySilenceTimeout ends a copy over a failed link, on which not even the receiver's heartbeats arrive. A copy to a
	// hung disk ends once the directory says so.
	copySilenceTimeout = 3 * time.Second
	copyCheckInterval  = 250 * time.Millisecond
	// laggingUploadLimit bounds the uploads whose copies continue after the receipt. A store fetches later what it then lacks.
	laggingUploadLimit = 64
)

// replication copies one upload to a store of each replica.
type replication struct {
	store     *Store
	spool     *spool
	directory placement.Directory
	// results receives one value for each replica of candidates.
	candidates placement.Targets
	results    chan copyResult
	// ctx ends all copies, and endRetries their attempts at further stores.
	ctx, retryContext  context.Context
	cancel, endRetries context.CancelFunc
	copies             sync.WaitGroup
	// finishSpool passes the update's digest, or a zero one, to the copies. Only its first call has an effect.
	finishSpool func(digest.Digest)
}

type copyResult struct {
	placement.Confirmation
	replica uint64
	err     error
}

// newReplication takes ownership of spool. The caller must call close.
func newReplication(store *Store, directory placement.Directory, spool *spool) *replication {
	r := &replication{store: store, spool: spool, directory: directory}
	r.ctx, r.cancel = context.WithCancel(context.Background())
	r.retryContext, r.endRetries = context.WithCancel(r.ctx)
	var once sync.Once
	r.finishSpool = func(name digest.Digest) {
		once.Do(func() {
			spool.name = name
			close(spool.finished)
		})
	}
	return r
}

func (r *replication) startCopies(member uint32) {
	r.candidates = r.directory.ListCandidates(r.store.config.Credentials.Name, member)
	r.results = make(chan copyResult, len(r.candidates))
	for replica, stores := range r.candidates {
		r.copies.Go(func() {
			confirmation, err := r.copyToReplica(stores)
			r.results <- copyResult{confirmation, replica, err}
		})
	}
}

// copyToReplica streams to the first store while the upload arrives. If that fails, it tries each store with the complete upload.
func (r *replication) copyToReplica(stores []placement.Store) (placement.Confirmation, error) {
	confirmation, err := r.copyToStore(stores[0])
	<-r.spool.finished
	for _, target := range slices.Concat(stores[1:], stores[:1]) {
		if err == nil || r.spool.name.IsZero() || r.retryContext.Err() != nil {
			break
		}
		confirmation, err = r.copyToStore(target)
	}
	return confirmation, err
}

func (r *replication) copyToStore(target placement.Store) (placement.Confirmation, error) {
	ctx, cancel := context.WithCancelCause(r.ctx)
	defer cancel(nil)
	reader := &spoolReader{ctx: ctx, spool: r.spool}
	var hasHeartbeat atomic.Bool
	go func() { cancel(r.waitForFailure(ctx, target, reader, &hasHeartbeat)) }()
	if target.Name == r.store.config.Credentials.Name {
		result := make(chan error, 1)
		go func() { result <- r.store.writePayload(reader, r.spool.size) }() // A hung disk cannot be interrupted.
		select {
		case err := <-result:
			return placement.Confirmation{Store: target.Name, Instance: r.store.instance}, err
		case <-ctx.Done():
			return placement.Confirmation{}, context.Cause(ctx)
		}
	}
	traced := httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{Got1xxResponse: func(int, textproto.MIMEHeader) error {
		hasHeartbeat.Store(true)
		return nil
	}})
	response, peer, err := r.store.callStore(traced, target.Address, routeAddPayload.GetMethod(), routeAddPayload.FormatPath(),
		reader, r.spool.size+int64(len(digest.Digest{})))
	if err != nil {
		return placement.Confirmation{}, err
	}
	defer response.Body.Close()
	instance, err := io.ReadAll(io.LimitReader(response.Body, maximumReplySize))
	return placement.Confirmation{Store: peer.Name, Instance: string(instance)}, err
}

// waitForFailure returns why a copy should end. It counts intervals, so that a pause of this process does not count.
func (r *replication) waitForFailure(ctx context.Context, target placement.Store, reader *spoolReader, hasHeartbeat *atomic.Bool) error {
	select {
	case <-r.spool.finished:
	case <-ctx.Done():
	}
	ticker := time.NewTicker(copyCheckInterval)
	defer ticker.Stop()
	isLocal, offset := target.Name == r.store.config.Credentials.Name, int64(0)
	for silence := time.Duration(0); silence < copySilenceTimeout+2*httpserver.GetLoadDelay(); silence += copyCheckInterval {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return nil
		}
		listed, _ := r.store.GetDirectory().FindStore(target.Name)
		if listed.IsUnavailable && !target.IsUnavailable {
			return fmt.Errorf("%s has become unavailable", target.Name)
		}
		if current := reader.offset.Load(); current != offset || (hasHeartbeat.Swap(false) || isLocal) && !listed.IsUnavailable {
			offset, silence = current, 0
		}
	}
	return fmt.Errorf("%s was silent for %s during a copy", target.Name, copySilenceTimeout)
}

// waitForMajority makes the stores fsync the update. It returns the Stores and Confirmations of a placement.Upload.
func (r *replication) waitForMajority(ctx context.Context, name digest.Digest) (stores []string, confirmations []placement.Confirmation, err error) {
	r.finishSpool(name)
	defer r.endRetries()
	for !r.directory.IsMajority(len(confirmations)) {
		if !r.directory.IsMajority(len(confirmations) + len(r.candidates)) {
			return nil, nil, errors.Join(fmt.Errorf("fewer than a majority of the %d replicas can store the update", r.directory.ReplicaCount), err)
		}
		select {
		case <-ctx.Done():
			return nil, nil, ctx.Err()
		case result := <-r.results:
			if delete(r.candidates, result.replica); result.err != nil {
				err = errors.Join(err, result.err)
			} else {
				stores, confirmations = append(stores, result.Store), append(confirmations, result.Confirmation)
			}
		}
	}
	for _, lagging := range r.candidates {
		stores = append(stores, lagging[0].Name)
	}
	return stores, confirmations, nil
}

// close frees the spool once the remaining copies have ended, without waiting for that.
func (r *replication) close() {
	r.finishSpool(digest.Digest{})
	r.endRetries()
	mayLag := r.store.laggingUploads.TryAcquire(1)
	if !mayLag {
		r.cancel()
	}
	go func() {
		if r.copies.Wait(); mayLag {
			r.store.laggingUploads.Release(1)
		}
		r.cancel()
		r.spool.close()
	}()
}
