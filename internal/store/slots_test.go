package store

import (
	"context"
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

// hookedContext calls onDone when a select evaluates its channels.
type hookedContext struct {
	context.Context
	onDone func()
}

func (c hookedContext) Done() <-chan struct{} {
	c.onDone()
	return nil
}

func TestSupersededUploadDoesNotTakeASlotThatIsReleasedAtOnce(t *testing.T) {
	for range 100 { // A select chooses randomly among its ready channels.
		var slots uploadSlots
		first, err := slots.acquireSlot(t.Context(), "member", nil)
		require.NoError(t, err)
		_, err = slots.acquireSlot(hookedContext{t.Context(), func() {
			slots.registerSlot(&uploadSlot{key: "member"}, make(chan struct{}))
			first.releaseSlot()
		}}, "member", nil)
		require.Equal(t, protocol.CodeIncomplete, protocol.GetCode(err))
	}
}
