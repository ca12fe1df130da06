package mergepool

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/shard"
	"sparsemerge/internal/platform/wait"
)

const (
	// prefetchInterval separates prefetch passes, so that a burst of updates forms batches.
	prefetchInterval = 20 * time.Millisecond
	// prefetchRetryDelay follows a failed prefetch pass.
	prefetchRetryDelay = time.Second
)

// merger holds the sums of one shard, in a Server or in this process.
type merger interface {
	mergeBatch(ctx context.Context, payloads [][]byte) error
	// finishSums returns the output of shard.Accumulator.EncodeSums. It is the last call.
	finishSums(ctx context.Context) ([]byte, error)
}

// session is one attempt to merge a shard in one process. It remembers which updates it has merged,
// so that the final request sends only the rest.
type session struct {
	// address is empty for a session in this process.
	address   string
	payloads  *payloadCache
	newMerger func(recordProgress func()) merger

	lastProgress atomic.Pointer[time.Time]
	// prefetchList is the newest list of updates, if no prefetch pass has taken it yet.
	prefetchList atomic.Pointer[[]digest.Digest]
	prefetching  atomic.Bool
	finishing    atomic.Bool

	// mutex is held during a pass over the updates and guards the fields below.
	mutex  sync.Mutex
	merger merger
	merged map[digest.Digest]int
}

func (s *session) recordProgress() {
	s.lastProgress.Store(new(time.Now()))
}

// prefetchUpdates merges updates in the background, with at most one goroutine.
func (s *session) prefetchUpdates(ctx context.Context, updates []digest.Digest, reportError func(error)) {
	s.prefetchList.Store(&updates)
	if s.prefetching.Swap(true) {
		return
	}
	go func() {
		for {
			delay := prefetchInterval
			if err := s.runPrefetchPass(ctx); err != nil && ctx.Err() == nil {
				reportError(err)
				delay = prefetchRetryDelay
			}
			if !wait.SleepForDuration(ctx, delay) {
				return
			}
			s.prefetching.Store(false)
			if s.prefetchList.Load() == nil || s.prefetching.Swap(true) {
				return
			}
		}
	}()
}

func (s *session) runPrefetchPass(ctx context.Context) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if updates := s.prefetchList.Swap(nil); updates != nil && !s.finishing.Load() {
		return s.mergeUpdates(ctx, *updates)
	}
	return nil
}

// computeSums returns the encoded sums of exactly updates. It starts again once if the aggregator
// has lost the session, as it does in a restart.
func (s *session) computeSums(ctx context.Context, updates []digest.Digest) (encoded []byte, err error) {
	s.finishing.Store(true)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for range 2 {
		if err = s.mergeUpdates(ctx, updates); err == nil {
			encoded, err = s.merger.finishSums(ctx)
		}
		s.merger = nil
		if !errors.Is(err, shard.ErrSessionLost) {
			break
		}
	}
	return encoded, err
}

// mergeUpdates makes the merger hold exactly updates. After an error the next call starts from zero.
func (s *session) mergeUpdates(ctx context.Context, updates []digest.Digest) error {
	missing, isSubset := s.listMissingUpdates(updates)
	if s.merger == nil || !isSubset {
		s.merger, s.merged, missing = s.newMerger(s.recordProgress), map[digest.Digest]int{}, updates
	}
	for len(missing) > 0 {
		count, err := s.mergeNextBatch(ctx, missing)
		if err != nil {
			s.merger = nil
			return err
		}
		for _, update := range missing[:count] {
			s.merged[update]++
		}
		missing = missing[count:]
	}
	return nil
}

// listMissingUpdates returns the updates that are not merged yet, and whether updates includes all merged ones.
func (s *session) listMissingUpdates(updates []digest.Digest) (missing []digest.Digest, isSubset bool) {
	unmatched := maps.Clone(s.merged)
	for _, update := range updates {
		switch unmatched[update] {
		case 0:
			missing = append(missing, update)
		case 1:
			delete(unmatched, update)
		default:
			unmatched[update]--
		}
	}
	return missing, len(unmatched) == 0
}

// mergeNextBatch merges a prefix of updates and returns its length.
func (s *session) mergeNextBatch(ctx context.Context, updates []digest.Digest) (int, error) {
	var batch [][]byte
	for group := range slices.Chunk(updates, shard.GroupSize) {
		if err := ctx.Err(); err != nil {
			return 0, err
		}
		payloads, err := s.payloads.readPayloads(group)
		if err != nil {
			return 0, err
		}
		if batch = append(batch, payloads...); shard.CountBytes(batch) >= shard.BatchSize || len(batch) == shard.MaximumBatchCount {
			break
		}
	}
	// The next batch is read into the cache while this one is merged. A failed read is repeated, and reported, on use.
	go func() { _, _ = s.payloads.readPayloads(updates[len(batch):min(2*len(batch), len(updates))]) }()
	return len(batch), s.merger.mergeBatch(ctx, batch)
}
