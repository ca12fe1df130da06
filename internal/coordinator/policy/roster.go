package policy

import (
	"slices"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/learning/screening"
	"sparsemerge/internal/learning/statistics"
)

const (
	// largestDerivedMinimum is where further updates no longer lower the exposure much; see journal/minimum-updates.md.
	largestDerivedMinimum = 20
	// nearlyEmptyDivisor defines a nearly empty update: it has less than this fraction of the entries that a round admits.
	nearlyEmptyDivisor = 20
)

// listRoster returns the members of the next round, or nil if they are too few.
func listRoster(state *round.State, run *round.Run) (members []*round.Member) {
	suspendedCount := 0
	for _, member := range state.Members {
		switch {
		case run.AdmitsMember(member):
			members = append(members, member)
		case member.State == protocol.MemberSuspended && !run.Participants[member.ID].IsWithdrawn && run.GetVersion() > 0:
			suspendedCount++ // It counts, because a suspension ends only while rounds continue.
		}
	}
	if len(members)+suspendedCount < run.Settings.CountRequiredMembers(run.GetVersion() == 0) {
		return nil
	}
	return members
}

// computeQuorum returns the number of saved updates that close a round, and the fewest that it saves.
func computeQuorum(settings protocol.RunSettings, rosterCount int) (quorumCount, minimumUpdates int) {
	quorumCount, minimumUpdates = (rosterCount*settings.QuorumPercent+99)/100, settings.GetLeastUpdateCount()
	if settings.MinimumUpdates == 0 {
		minimumUpdates = min(max(minimumUpdates, (quorumCount+1)/2), largestDerivedMinimum)
	}
	return max(quorumCount, min(minimumUpdates, rosterCount)), minimumUpdates
}

// computeMinimumEntries also considers ByteLimit, which admits about one entry per byte.
func computeMinimumEntries(plan protocol.Plan) int {
	return max(1, min(plan.EntryLimit, plan.ByteLimit)/nearlyEmptyDivisor)
}

// assignWeights returns each member's weight, and the smallest weight that counts towards minimumUpdates. That many
// members always keep their full weight, or no round could save an update and no limit could end.
func assignWeights(run *round.Run, members []*round.Member, minimumUpdates int) (roster map[uint32]uint32, minimumWeight uint32) {
	var weights, fullWeights, limitedMembers []uint32
	for _, member := range members {
		weights = append(weights, min(member.ContractCount, run.Settings.WeightCap))
	}
	if run.Settings.HasEqualWeights() {
		minimumWeight = max(slices.Min(weights), screening.WeightLimitDivisor)
		weights = slices.Repeat([]uint32{minimumWeight}, len(members))
	}
	for index, member := range members {
		if run.Screening.State.IsWeightLimited(member.ID) && len(members)-len(limitedMembers) > minimumUpdates {
			limitedMembers = append(limitedMembers, member.ID)
		} else {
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
