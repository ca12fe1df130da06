package policy_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/placement"
)

func TestRoundIsPlannedFromTheLinksOfTheStores(t *testing.T) {
	for _, hasOverlap := range []bool{true, false} {
		for _, linkSeconds := range []float64{100, 300} {
			c := newConsortium(t, 400)
			c.run.Settings.Overlap, c.run.Settings.TrainingSeconds = hasOverlap, 0
			c.openRound()
			descriptor := c.run.Round.Descriptor
			c.state.Stores = placement.Directory{ReplicaCount: 3}
			for id := range uint64(3) {
				c.state.Stores.Stores = append(c.state.Stores.Stores, placement.Store{
					Name: fmt.Sprint("coordinator-", id+1), Replica: id + 1, LinkMbit: float64(descriptor.Plan.ByteLimit*descriptor.QuorumCount) / 125_000 / linkSeconds,
				})
			}
			c.trainRound(time.Second)
			next := c.run.Round
			require.InDelta(t, 1.3*linkSeconds, next.Uploaders.Timeout.Seconds(), 0.2*linkSeconds)
			if hasOverlap {
				require.InDelta(t, 1.15*linkSeconds, next.Uploaders.TargetSpread.Seconds(), 0.1*linkSeconds)
				require.Greater(t, next.Descriptor.RoundSeconds, linkSeconds)
			}
		}
	}
}
