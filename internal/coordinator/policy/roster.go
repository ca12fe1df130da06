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
	if !state.HasFormat(round.ResultFormatVersion) { // A replica of an earlier release would not open the round.
		return members
	}
	slices.SortStableFunc(suspended, func(a, b *round.Member) int { return cmp.Compare(a.SuspensionEnd, b.SuspensionEnd) })
	return append(members, suspended[:missingCount]...)
}

// computeMinimumEntries also considers ByteLimit, which admits about one entry per byte.
func computeMinimumEntries(plan protocol.Plan, parameterCount int) int {
	return max(1, min(plan.CountSelectedEntries(parameterCount), plan.ByteLimit)/nearlyEmptyDivisor)
}

// listLimitedMembers returns the members that have a limited weight. minimumUpdates of the members in contact, or of all
// if those are too few, keep their full weight: otherwise no round could save an update, and no limit could end.
// Members in contact may send nothing, so every member has its full weight after a round that enough updates left empty.
func listLimitedMembers(run *round.Run, members []*round.Member, minimumUpdates int) (limited []uint32) {
	if run.CoarseRoundCount > 0 {
		return nil
	}
	available := slices.DeleteFunc(slices.Clone(members), func(member *round.Member) bool { return run.Participants[member.ID].IsAbsent })
	if len(available) < minimumUpdates {
		available = slices.Clone(members)
	}
	evidence := run.Screening.State
	slices.SortStableFunc(available, func(a, b *round.Member) int { return cmp.Compare(evidence.NoiseSums[a.ID], evidence.NoiseSums[b.ID]) })
	for _, member := range members {
		if evidence.IsWeightLimited(member.ID) && !slices.Contains(available[:min(minimumUpdates, len(available))], member) {
			limited = append(limited, member.ID)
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
