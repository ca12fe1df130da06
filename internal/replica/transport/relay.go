package transport

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"sync"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/platform/wait"
)

const (
	// From minimumRelayedSize on, a second transfer takes longer than a second hop between regions.
	minimumRelayedSize = 16 << 20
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

// readOfferedRange divides the ranges among the receivers of an offer, which relay them to each other. So origin sends the
// blob once, unless a receiver is late. See journal/publication.md.
func (t *Transport) readOfferedRange(ctx context.Context, origin *peer, id rangeID) (rangeResult, error) {
	receivers := append(slices.DeleteFunc(t.listReachableMembers(), func(member *peer) bool { return member == origin }), &peer{id: t.config.ID})
	slices.SortFunc(receivers, func(left, right *peer) int { return cmp.Compare(left.id, right.id) })
	relay := receivers[int(id.offset/rangeSize)%len(receivers)]
	sources := []string{strconv.FormatUint(relay.id, 10), "origin"}
	if relay.id == t.config.ID {
		sources = sources[:1]
	}
	return wait.FetchHedged(ctx, &t.relayHedger, sources, func(_ context.Context, source string) (result rangeResult, _ error) {
		switch { // The slower read continues, because a cancellation would close its connection.
		case relay.id == t.config.ID:
			result = t.readOwnedRange(origin, id)
		case source == "origin":
			result = t.readRange(origin.getSession(), origin, id, 0)
		default:
			result = t.readRange(relay.getSession(), relay, id, origin.id)
		}
		return result, result.err
	})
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
