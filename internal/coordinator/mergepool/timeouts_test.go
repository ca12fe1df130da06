package mergepool

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/shard"
	"sparsemerge/internal/platform/wait"
)

// A shard waits for at most two aggregators before this process merges it. The clock is simulated.
func TestMergeLeavesAnUnreachableAggregatorAfterTheDefaultTimeouts(t *testing.T) {
	for sendsHeartbeats, longestWait := range map[bool]time.Duration{false: 600 * time.Millisecond, true: 1500 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			m, unreachable := &merge{assignment: &assignment{pool: NewPool(PoolConfig{})}}, &session{address: "aggregator:1"}
			heartbeat := shard.Heartbeat{Address: unreachable.address}
			m.pool.registry.recordHeartbeat(heartbeat)
			unreachable.recordProgress()
			done := make(chan struct{})
			t.Cleanup(func() { <-done })
			go func() {
				defer close(done)
				for sendsHeartbeats && wait.SleepForDuration(t.Context(), shard.HeartbeatInterval) {
					m.pool.registry.recordHeartbeat(heartbeat)
				}
			}()
			startTime := time.Now()
			_, err := m.waitForResult(t.Context(), shard.Range{}, unreachable, nil, true)
			require.ErrorIs(t, err, errSessionLate)
			require.LessOrEqual(t, time.Since(startTime), longestWait+stallCheckInterval)
		})
	}
}
