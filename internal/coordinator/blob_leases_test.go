package coordinator

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/digest"
)

func TestBlobLeaseEndsWithItsLastUseOrItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var leases blobLeases
		var isFirstReleased, isSecondReleased atomic.Bool
		names := []digest.Digest{{1}, {2}}
		leases.addLease(names, time.Minute, func() { isFirstReleased.Store(true) })
		leases.addLease(names, time.Minute, func() { isSecondReleased.Store(true) })

		finish := leases.startUse(names[0])
		time.Sleep(time.Hour)
		finish(true)
		leases.startUse(names[1])(false)
		require.False(t, isFirstReleased.Load(), "a slow download and a failed one")

		leases.startUse(names[1])(true)
		require.True(t, isFirstReleased.Load())
		require.False(t, isSecondReleased.Load(), "a concurrent backup")

		time.Sleep(2 * time.Minute)
		require.True(t, isSecondReleased.Load(), "an interrupted backup")
		leases.mutex.Lock()
		defer leases.mutex.Unlock()
		require.Empty(t, leases.leases)
	})
}
