package policy

import (
	"maps"
	"slices"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/learning/statistics"
)

const (
	// nearlyEmptyDivisor defines a nearly empty update: it has less than this fraction of the entries that a round admits.
	nearlyEmptyDivisor = 20
	// equalWeight is constant, so that it shows no member's contract count.
	equalWeight = 10_000
)

// computeMinimumEntries also considers ByteLimit, which admits about one entry per byte.
func computeMinimumEntries(plan protocol.Plan, parameterCount int) int {
	return max(1, min(plan.CountSelectedEntries(parameterCount), plan.ByteLimit)/nearlyEmptyDivisor)
}

// assignWeights returns the weight of each of the run's members.
func assignWeights(state *round.State, run *round.Run, members []uint32) map[uint32]uint32 {
	weights, evidence := map[uint32]uint32{}, run.Screening.State
	var fullWeights []uint32
	for _, member := range members {
		if weights[member] = equalWeight; !run.Settings.HasEqualWeights() {
			weights[member] = min(state.GetMember(member).ContractCount, run.Settings.WeightCap)
		}
		if !evidence.IsWeightLimited(member) {
			fullWeights = append(fullWeights, weights[member])
		}
	}
	if len(fullWeights) == 0 {
		fullWeights = slices.Collect(maps.Values(weights))
	}
	median := statistics.ComputeMedian(fullWeights)
	for member, weight := range weights {
		if evidence.IsWeightLimited(member) {
			weights[member] = min(weight, evidence.ComputeWeightLimit(member, median))
		} else if run.Settings.WeightCapRatio > 1 {
			weights[member] = uint32(min(float64(weight), run.Settings.WeightCapRatio*float64(median)))
		}
	}
	return weights
}
