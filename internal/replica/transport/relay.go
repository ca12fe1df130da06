package transport

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"sparsemerge/internal/format/digest"
)

const (
	// From minimumRelayedSize on, a second transfer takes longer than a second hop between regions.
	minimumRelayedSize = 12 << 20
	// All receivers together read originRangeCount ranges from the origin at a time, about twice what fills 1 Gbit/s across
	// regions. More would overflow its link's buffer, and all arrive together, so that the two hops would not overlap.
	originRangeCount = 12
	// A relayed range may take relayTimeout longer than this replica's own.
	relayTimeout = 250 * time.Millisecond
	// After stalledRangeCount late ranges in a row, a relay is not asked for stalledRelayPeriod. Lost packets delay single ranges.
	stalledRangeCount, stalledRelayPeriod = 10, 30 * time.Second
	// relayedRangeCount ranges stay in memory for the other receivers of an offer.
	relayedRangeCount = rangeConcurrency
)

type rangeID struct {
	blob   digest.Digest
	offset int64
}

type rangeResult struct {
	content []byte
	size    int64
	err     error
}

// relayedDownload divides the ranges of an offered blob among its receivers, which relay them to each other. So origin sends
// the blob once, unless a receiver is late. A group has one range of each receiver. See journal/publication.md.
type relayedDownload struct {
	transport *Transport
	origin    *peer
	receivers []*peer
	// ownedReads has this replica's read of each group. The last group may have none.
	ownedReads []ownedRead
}

type ownedRead struct {
	// finished closes after duration is set.
	finished chan struct{}
	duration time.Duration
}

// planRelayedDownload returns nil if the concurrency of the download's reader does not cover a group.
func (t *Transport) planRelayedDownload(origin *peer, size int64, concurrency int) *relayedDownload {
	self, rangeCount := &peer{id: t.config.ID}, int((size+rangeSize-1)/rangeSize)
	receivers := append(slices.DeleteFunc(t.listReachableMembers(), func(member *peer) bool { return member == origin }), self)
	if len(receivers) > min(concurrency, rangeCount) {
		return nil
	}
	slices.SortFunc(receivers, func(left, right *peer) int { return cmp.Compare(left.id, right.id) })
	download := &relayedDownload{transport: t, origin: origin, receivers: receivers}
	for index := slices.Index(receivers, self); index < rangeCount; index += len(receivers) {
		download.ownedReads = append(download.ownedReads, ownedRead{finished: make(chan struct{})})
	}
	return download
}

// readRange is called once for each range, in the order of a rangeReader.
func (d *relayedDownload) readRange(ctx context.Context, id rangeID) rangeResult {
	t, index := d.transport, int(id.offset/rangeSize)
	group, relay := index/len(d.receivers), d.receivers[index%len(d.receivers)]
	if earlier := group - max(1, originRangeCount/len(d.receivers)); earlier >= 0 {
		select {
		case <-d.ownedReads[earlier].finished:
		case <-ctx.Done():
			return rangeResult{err: ctx.Err()}
		}
	}
	owned := &d.ownedReads[min(group, len(d.ownedReads)-1)]
	if relay.id == t.config.ID {
		startTime := time.Now()
		result := t.readOwnedRange(d.origin, id)
		owned.duration = time.Since(startTime)
		close(owned.finished)
		return result
	}
	if stallTime := relay.relayStallTime.Load(); stallTime != nil && time.Since(*stallTime) < stalledRelayPeriod {
		return t.readRange(ctx, d.origin, id, 0)
	}
	return d.readFromRelay(relay, id, owned)
}

// readFromRelay also asks the origin if the relay fails or is late. A relay gets its range at about the same time as this
// replica gets its own, so the timeout starts only then. The slower read continues, because a cancellation would close its connection.
func (d *relayedDownload) readFromRelay(relay *peer, id rangeID, owned *ownedRead) rangeResult {
	relayed, direct := make(chan rangeResult, 1), make(chan rangeResult, 1)
	go func() { relayed <- d.transport.readRange(relay.getSession(), relay, id, d.origin.id) }()
	readDirectly := sync.OnceFunc(func() {
		go func() { direct <- d.transport.readRange(d.origin.getSession(), d.origin, id, 0) }()
	})
	var timeout <-chan time.Time
	for finished, isLate := owned.finished, false; ; {
		select {
		case <-finished:
			finished, timeout = nil, time.After(relayTimeout+owned.duration)
		case <-timeout:
			readDirectly()
			if relay.lateRangeCount.Add(1) >= stalledRangeCount {
				relay.relayStallTime.Store(new(time.Now()))
				relay.lateRangeCount.Store(0)
			}
			isLate = true
		case result := <-relayed:
			if result.err == nil {
				if !isLate {
					relay.lateRangeCount.Store(0)
				}
				return result
			}
			readDirectly()
		case result := <-direct:
			return result
		}
	}
}

// readOwnedRange reads a range from origin once, for this replica and for those that ask it as their relay.
func (t *Transport) readOwnedRange(origin *peer, id rangeID) rangeResult {
	read := sync.OnceValue(func() rangeResult { return t.readRange(origin.getSession(), origin, id, 0) })
	if earlier, isCached, _ := t.ownedRanges.PeekOrAdd(id, read); isCached {
		read = earlier
	}
	if read().err != nil {
		t.ownedRanges.Remove(id)
	}
	return read()
}
