package coordinator

import (
	"context"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/shard"
)

// findExclusion implements mergepool.PoolConfig.FindExclusion.
func (m *machine) findExclusion(name string) (exclusion shard.Exclusion) {
	m.readState(func(state *round.State) { exclusion = state.AggregatorExclusions[name] })
	return exclusion
}

// recordExclusions commits the exclusions that the state lacks, also after this replica has ceased to lead.
func (c *coordinator) recordExclusions(ctx context.Context) error {
	for name, exclusion := range c.pool.ListExclusions() {
		if _, err := c.log.executeCommand(ctx, &round.Command{ExcludeAggregator: &round.ExcludeAggregator{Name: name, Exclusion: exclusion}}); err != nil {
			return err
		}
	}
	return nil
}
