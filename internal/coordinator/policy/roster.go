package policy

import (
	"slices"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/learning/screening"
	"sparsemerge/internal/learning/statistics"
)

// nearlyEmptyDivisor defines a nearly empty update: it has less than this fraction of the entries that a round admits.
const nearlyEmptyDivisor = 20

// listRoster returns the members of the next round, or nil if they are too few, and its minimum_updates. Members that are
// away count towards that, or the versions of a small night shift would show most of each member's update.
func listRoster(state *round.State, run *round.Run) (members []*round.Member, minimumUpdates int) {
	rosterCount, availableCount, _ := state.CountRunMembers(run)
	if rosterCount < run.Settings.CountRequiredMembers(availableCount, run.GetVersion() == 0) {
		return nil, 0
	}
	_, minimumUpdates = run.Settings.ComputeQuorum(availableCount)
	return slices.DeleteFunc(slices.Clone(state.Members), func(member *round.Member) bool { return !run.AdmitsMember(member) }), minimumUpdates
}

// listAwayMembers returns the members that are outside the roster of current only because they have announced their absence.
func listAwayMembers(state *round.State, run *round.Run, current *round.Round) (members []uint32) {
	for _, member := range state.Members {
		if member.State == protocol.MemberActive && run.Participants[member.ID].IsAway && current.Roster[member.ID] == 0 {
			members = append(members, member.ID)
		}
	}
	return members
}

// computeMinimumEntries also considers ByteLimit, which admits about one entry per byte.
func computeMinimumEntries(plan protocol.Plan, parameterCount int) int {
	return max(1, min(plan.CountSelectedEntries(parameterCount), plan.ByteLimit)/nearlyEmptyDivisor)
}

// assignWeights returns each member's weight, and the smallest weight that counts towards minimum_updates.
func assignWeights(run *round.Run, members []*round.Member) (roster map[uint32]uint32, minimumWeight uint32) {
	var weights, fullWeights []uint32
	evidence := run.Screening.State
	for _, member := range members {
		weights = append(weights, min(member.ContractCount, run.Settings.WeightCap))
	}
	if run.Settings.HasEqualWeights() {
		minimumWeight = max(slices.Min(weights), screening.MaximumDivisor)
		weights = slices.Repeat([]uint32{minimumWeight}, len(members))
	}
	for index, member := range members {
		if !evidence.IsWeightLimited(member.ID) {
			fullWeights = append(fullWeights, weights[index])
		}
	}
	if len(fullWeights) == 0 {
		fullWeights = slices.Clone(weights)
	}
	median := statistics.ComputeMedian(fullWeights)
	roster = map[uint32]uint32{}
	for index, member := range members {
		switch weight := weights[index]; {
		case evidence.IsWeightLimited(member.ID):
			roster[member.ID] = min(weight, evidence.ComputeWeightLimit(member.ID, median))
		case run.Settings.WeightCapRatio > 1:
			roster[member.ID] = uint32(min(float64(weight), run.Settings.WeightCapRatio*float64(median)))
		default:
			roster[member.ID] = weight
		}
	}
	return roster, minimumWeight
}
