package policy

import (
	"cmp"
	"maps"
	"slices"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/protocol"
)

// refinementAttemptCount is the number of coarse rounds after which a finer step has evidently not helped.
const refinementAttemptCount = 2

// silentRoundCount is the number of consecutive missed rounds after which no update is expected from a member.
const silentRoundCount = 3

// ListExpectedSenders returns the members of which minimumUpdates must keep their full weight. As in PlanCorrection, it
// omits the silent and away members only while those are a minority.
func ListExpectedSenders(state *round.State, run *round.Run) (senders []uint32, minimumUpdates int) {
	var available []uint32
	for _, member := range state.Members {
		participant := run.Participants[member.ID]
		if run.AdmitsMember(member) || (member.State == protocol.MemberActive && participant.IsAway) {
			available = append(available, member.ID)
		}
		if run.AdmitsMember(member) && participant.MissedStreak < silentRoundCount {
			senders = append(senders, member.ID)
		}
	}
	if _, minimumUpdates = run.Settings.ComputeQuorum(len(available)); 2*len(senders) <= len(available) {
		return available, minimumUpdates
	}
	return senders, minimumUpdates
}

// PlanCorrection examines the closed round of run, if that is empty. A sender is a member whose update came from a residual
// that is not zero. If minimum_updates senders have no weight limit, the step was too coarse. If they are fewer, or a finer
// step has not helped, the round needs limited members, and it would stall the run permanently because only saved updates
// are screened. The limits that it needs then end, but only if most of the members are senders: a minority could
// otherwise train the model alone while the others are absent or away.
func PlanCorrection(state *round.State, run *round.Run) (correction round.Correction) {
	closed, evidence := run.Round, run.Screening.State
	if len(closed.Saved) > 0 {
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
	canSave := senderCount >= closed.Descriptor.MinimumUpdates && 2*senderCount > len(closed.Roster)+len(listAwayMembers(state, run, closed))
	if canSave && (!isCoarse || correction.CoarseRoundCount > refinementAttemptCount) {
		slices.SortStableFunc(limited, func(a, b uint32) int { return cmp.Compare(evidence.EvidenceSums[a], evidence.EvidenceSums[b]) })
		correction.RestoredMembers = limited[:min(max(0, missingCount), len(limited))]
	}
	return correction
}
