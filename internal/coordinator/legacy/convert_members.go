package legacy

import (
	"sparsemerge/internal/coordinator/legacy/format6"
	"sparsemerge/internal/coordinator/round"
)

// convertRoundTerms gives each unpublished round the sets and the quorum share that format 6 derived at each use.
func convertRoundTerms(previous *format6.State, state *round.State) {
	for index, run := range state.Runs {
		current := run.Round
		if current == nil {
			continue
		}
		current.QuorumPercent = run.Settings.QuorumPercent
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
