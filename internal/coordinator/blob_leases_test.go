package coordinator

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLeaseLastsUntilItsEndOrItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var leases blobLeases
		var releaseCount atomic.Int32
		for _, id := range []string{"ended", "ended", "renewed", "abandoned"} {
			leases.extendLease(id, func() { releaseCount.Add(1) })
		}
		leases.endLease("ended")
		require.EqualValues(t, 2, releaseCount.Load())
		for range 5 {
			time.Sleep(leaseTimeout * 2 / 3)
			require.True(t, leases.renewLease("renewed"))
		}
		require.EqualValues(t, 3, releaseCount.Load())
		require.False(t, leases.renewLease("abandoned"))
		time.Sleep(2 * leaseTimeout)
		require.EqualValues(t, 4, releaseCount.Load())
	})
}
