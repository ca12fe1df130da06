package wait

import (
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// Each round trip needs the network poller, as each Raft message does.
func TestNetworkEventsOvertakeABurstWithLowPriority(t *testing.T) {
	const burstSize, roundTripCount = 5000, 10
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	queue, err := NewYieldQueue(t.Context())
	require.NoError(t, err)
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	defer writer.Close()
	var finishedCount atomic.Int32
	var burst sync.WaitGroup
	for range burstSize {
		burst.Go(func() {
			YieldProcessor(WithLowPriority(t.Context(), queue))
			finishedCount.Add(1)
		})
	}
	for range roundTripCount {
		go func() { _, _ = writer.Write([]byte{0}) }()
		_, err := reader.Read(make([]byte, 1))
		require.NoError(t, err)
	}
	require.Less(t, finishedCount.Load(), int32(burstSize/5))
	burst.Wait()
}
