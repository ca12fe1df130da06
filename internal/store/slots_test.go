package store

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
)

func TestOnlyTheNewestUploadWaitsBehindAPendingOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const waiterCount = 100
		var slots uploadSlots
		pending, err := slots.acquireSlot(t.Context(), "member", func() {})
		require.NoError(t, err)
		pending.markComplete()
		var results [waiterCount]chan error
		for index := range results {
			results[index] = make(chan error, 1)
			go func() {
				_, err := slots.acquireSlot(t.Context(), "member", func() {})
				results[index] <- err
			}()
			synctest.Wait()
		}
		for _, result := range results[:waiterCount-1] {
			require.Len(t, result, 1)
			require.Equal(t, protocol.CodeIncomplete, protocol.GetCode(<-result))
		}
		require.Empty(t, results[waiterCount-1])
		pending.releaseSlot()
		require.NoError(t, <-results[waiterCount-1])
	})
}
