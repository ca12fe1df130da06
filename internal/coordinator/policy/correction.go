package policy

import (
	"cmp"
	"maps"
	"slices"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/learning/screening"
)

// refinementAttemptCount is the number of coarse rounds after which a finer step has evidently not helped.
const refinementAttemptCount = 2

// silentRoundCount is the least number of consecutive missed rounds after which no update is expected from a member.
const silentRoundCount = 3

// listSenders returns the members that are in the next roster, and have not missed more rounds than their turns explain.
func listSenders(run *round.Run, members []uint32) []uint32 {
	limit := max(silentRoundCount, (100+run.Settings.QuorumPercent-1)/run.Settings.QuorumPercent+1)
	return slices.DeleteFunc(run.ListRoster(members), func(member uint32) bool { return run.Participants[member].MissedStreak >= limit })
}

// CountScreenedMembers counts the members without a weight limit, with which screening compares an update.
func CountScreenedMembers(state *round.State, run *round.Run) screening.Population {
	members := state.ListRunMembers(run)
	totalCount := len(members)
	members = slices.DeleteFunc(members, run.Screening.State.IsWeightLimited)
	return screening.Population{
		MemberCount: len(members), Senders: listSenders(run, members), LimitedCount: totalCount - len(members), HasDisjointRounds: run.Settings.QuorumPercent <= 50,
	}
}

// ListExpectedSenders returns the members of which minimumUpdates must keep their full weight. As in PlanCorrection, it
// omits those that send nothing only while they are a minority of the run's members.
func ListExpectedSenders(state *round.State, run *round.Run) (senders []uint32, minimumUpdates int) {
	members := state.ListRunMembers(run)
	if senders = listSenders(run, members); 2*len(senders) <= len(members) {
		senders = members
	}
	_, minimumUpdates = run.Settings.ComputeQuorum(len(members))
	return senders, minimumUpdates
}

// PlanCorrection examines the closed round of run, if that is empty. A sender is a member whose update came from a residual
// that is not zero. If minimum_updates senders have no weight limit, the step was too coarse. If they are fewer, or a finer
// step has not helped, the round needs limited members, and it would stall the run permanently because only saved updates
// are screened. The limits that it needs then end, but only if most of the members are senders: a minority could
// otherwise train the model alone while the others are absent or away. A round that has saved ends the refinement of the step,
// unless it needed that.
func PlanCorrection(state *round.State, run *round.Run) (correction round.Correction) {
	closed, evidence := run.Round, run.Screening.State
	if len(closed.Saved) > 0 {
		if needsRefinement(run) {
			correction.CoarseRoundCount = run.CoarseRoundCount
		}
		return correction
	}
	var limited []uint32
	senderCount, missingCount := 0, closed.Descriptor.MinimumUpdates
	for _, member := range slices.Sorted(maps.Keys(closed.Pending)) {
		switch {
		case !closed.Pending[member].IsNearlyEmpty:
			missingCount--
		case run.Participants[member].Statistics.Magnitude <= 0:
			continue
		case evidence.IsWeightLimited(member):
			limited = append(limited, member)
		}
		senderCount++
	}
	isCoarse := senderCount-len(limited) >= max(1, closed.Descriptor.MinimumUpdates)
	if correction.CoarseRoundCount = run.CoarseRoundCount; isCoarse {
		correction.CoarseRoundCount++
	}
	canSave := senderCount >= closed.Descriptor.MinimumUpdates && 2*senderCount > len(state.ListRunMembers(run))
	if canSave && (!isCoarse || correction.CoarseRoundCount > refinementAttemptCount) {
		slices.SortStableFunc(limited, func(a, b uint32) int { return cmp.Compare(evidence.EvidenceSums[a], evidence.EvidenceSums[b]) })
		correction.RestoredMembers = limited[:min(max(0, missingCount), len(limited))]
	}
	return correction
}
