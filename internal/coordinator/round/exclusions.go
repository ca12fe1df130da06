package round

import "sparsemerge/internal/format/shard"

// ExcludeAggregator replaces an earlier exclusion of the aggregator whose certificate has the given name.
type ExcludeAggregator struct {
	Name      string          `json:"name"`
	Exclusion shard.Exclusion `json:"exclusion"`
}

func (c *ExcludeAggregator) computeDecision(s *State, _ *Command) (decision, error) {
	if !c.Exclusion.FaultTime.After(s.AggregatorExclusions[c.Name].FaultTime) {
		return decision{}, nil
	}
	return newEffect(func(auditor) {
		if s.AggregatorExclusions == nil {
			s.AggregatorExclusions = map[string]shard.Exclusion{}
		}
		s.AggregatorExclusions[c.Name] = c.Exclusion
	}), nil
}
