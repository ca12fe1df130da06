package history

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/codec"
)

func TestSharedSegmentsAreSummedOncePerUpdate(t *testing.T) {
	shared := &codec.Entries{Indices: []uint32{0, 100}, Levels: []int32{1, -2}}
	for mergedCount, expectedViolationCount := range map[int]int{3: 0, 2: 1} {
		h := newTestHistory(t)
		var updates []testUpdate
		for member := uint32(1); member <= testQuorumCount; member++ {
			update := h.sendEntries(member, codec.Entries{Indices: []uint32{0, 100, 2048, 2148}, Levels: []int32{1, -2, 1, -2}})
			update.update.Segments = make(Segments, h.config.Partitioning.GetPartitionCount())
			for _, stripe := range []int{0, 2} {
				update.update.Segments[h.config.Partitioning.GetStripePartition(stripe)] = shared
			}
			updates = append(updates, update)
		}
		require.NoError(t, h.CheckVersion(h.buildVersion(updates, updates[:mergedCount])))
		violations, _ := h.GetViolations()
		require.Len(t, violations, expectedViolationCount)
	}
}
