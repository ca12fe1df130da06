package policy

import (
	"cmp"
	"slices"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/learning/screening"
	"sparsemerge/internal/learning/statistics"
)

// nearlyEmptyDivisor defines a nearly empty update: it has less than this fraction of the entries that a round admits.
const nearlyEmptyDivisor = 20

// listRoster returns the members of the next round, or nil if they are too few. An automatic suspension ends only while
// rounds continue, so it ends early if the round needs the member.
func listRoster(state *round.State, run *round.Run) (members []*round.Member) {
	var suspended []*round.Member
	for _, member := range state.Members {
		if run.AdmitsMember(member) {
			members = append(members, member)
		} else if run.CanRecallMember(member) {
			suspended = append(suspended, member)
		}
	}
	missingCount := max(0, run.Settings.CountRequiredMembers(run.GetVersion() == 0)-len(members))
	if missingCount > len(suspended) {
		return nil
	}
	slices.SortStableFunc(suspended, func(a, b *round.Member) int { return cmp.Compare(a.SuspensionEnd, b.SuspensionEnd) })
	return append(members, suspended[:missingCount]...)
}

// computeMinimumEntries also considers ByteLimit, which admits about one entry per byte.
func computeMinimumEntries(plan protocol.Plan, parameterCount int) int {
	return max(1, min(plan.CountSelectedEntries(parameterCount), plan.ByteLimit)/nearlyEmptyDivisor)
}

// canSaveRound reports whether a plan should adapt to group, so that it can save a round without the rest of the roster.
// Limited members may complete the updates of others, but only a majority of the roster overrules the screening.
func canSaveRound(run *round.Run, group []uint32, rosterCount, minimumUpdates int) bool {
	unlimitedCount := len(slices.DeleteFunc(slices.Clone(group), run.Screening.State.IsWeightLimited))
	return len(group) >= max(1, minimumUpdates) && (2*unlimitedCount >= minimumUpdates || 2*len(group) > rosterCount)
}

// listLimitedMembers returns the members that have a limited weight. minimumUpdates of the members in contact, or of all
// if those cannot save a round, keep their full weight: otherwise no round could save an update, and no limit could end.
// Members in contact may send nothing, so run.ExemptMembers keep it too.
func listLimitedMembers(run *round.Run, members []*round.Member, minimumUpdates int) (limited []uint32) {
	var roster []uint32
	for _, member := range members {
		roster = append(roster, member.ID)
	}
	available := slices.DeleteFunc(slices.Clone(roster), func(member uint32) bool { return run.Participants[member].IsAbsent })
	if !canSaveRound(run, available, len(roster), minimumUpdates) {
		available = slices.Clone(roster)
	}
	evidence := run.Screening.State
	slices.SortStableFunc(available, func(a, b uint32) int { return cmp.Compare(evidence.NoiseSums[a], evidence.NoiseSums[b]) })
	exempt := slices.Concat(available[:min(minimumUpdates, len(available))], run.ExemptMembers)
	for _, member := range roster {
		if evidence.IsWeightLimited(member) && !slices.Contains(exempt, member) {
			limited = append(limited, member)
		}
	}
	return limited
}

// assignWeights returns each member's weight, and the smallest weight that counts towards minimumUpdates.
func assignWeights(run *round.Run, members []*round.Member, minimumUpdates int) (roster map[uint32]uint32, minimumWeight uint32) {
	var weights, fullWeights []uint32
	limitedMembers := listLimitedMembers(run, members, minimumUpdates)
	for _, member := range members {
		weights = append(weights, min(member.ContractCount, run.Settings.WeightCap))
	}
	if run.Settings.HasEqualWeights() {
		minimumWeight = max(slices.Min(weights), screening.WeightLimitDivisor)
		weights = slices.Repeat([]uint32{minimumWeight}, len(members))
	}
	for index, member := range members {
		if !slices.Contains(limitedMembers, member.ID) {
			fullWeights = append(fullWeights, weights[index])
		}
	}
	median := statistics.ComputeMedian(fullWeights)
	roster = map[uint32]uint32{}
	for index, member := range members {
		if roster[member.ID] = weights[index]; run.Settings.WeightCapRatio > 1 {
			roster[member.ID] = uint32(min(float64(weights[index]), run.Settings.WeightCapRatio*float64(median)))
		}
	}
	for _, member := range limitedMembers {
		roster[member] = min(roster[member], run.Screening.State.ComputeWeightLimit(member, median))
	}
	return roster, minimumWeight
}
