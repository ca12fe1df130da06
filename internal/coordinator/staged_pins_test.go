package coordinator

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/digest"
)

func TestStagedBlobsExpireOnlyAfterTheLastUpload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pins stagedPins
		var releaseCount atomic.Int32
		for _, duration := range []time.Duration{0, stagingPeriod / 2, 3 * stagingPeriod} {
			finish := pins.startUpload()
			time.Sleep(duration)
			pins.addPin(digest.Digest{1}, func() { releaseCount.Add(1) })
			finish()
			time.Sleep(stagingPeriod / 2)
		}
		require.Zero(t, releaseCount.Load())

		pins.releasePin(digest.Digest{1})
		require.EqualValues(t, 1, releaseCount.Load(), "other commands have staged the same blob")
		time.Sleep(stagingPeriod)
		require.EqualValues(t, 3, releaseCount.Load())
	})
}
