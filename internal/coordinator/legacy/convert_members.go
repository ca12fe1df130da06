package legacy

import (
	"sparsemerge/internal/coordinator/legacy/format6"
	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/learning/recipe"
)

// convertDeclines keeps the members that decline a run out of its members, as format 6 did. They would otherwise raise a
// derived minimum_updates beyond the members that train, and a run cannot lower it.
func convertDeclines(state *round.State) {
	for _, run := range state.Runs {
		for member, participant := range run.Participants {
			participant.HasLegacyDecline = participant.IsDeclining && !participant.IsAway
			run.Participants[member] = participant
		}
	}
}

// convertRoundTerms gives each unpublished round the sets, the quorum share and the estimate that format 6 derived at each use.
func convertRoundTerms(previous *format6.State, state *round.State) {
	for index, run := range state.Runs {
		current := run.Round
		if current == nil {
			continue
		}
		current.QuorumPercent = run.Settings.QuorumPercent
		current.EstimatedMagnitude = recipe.EstimateInitialMagnitude(current.Descriptor.Plan)
		for member, participant := range run.Participants { // Format 6 has no estimate of a report's own round.
			participant.EstimatedMagnitude = current.EstimatedMagnitude
			run.Participants[member] = participant
		}
		for _, member := range state.ListRunMembers(run) {
			current.Members.AddMember(member)
		}
		for member, weight := range current.Roster {
			current.Members.AddMember(member)
			current.Present.AddMember(member)
			if weight < previous.Runs[index].Round.MinimumWeight {
				current.Limited.AddMember(member)
			}
		}
	}
}
