package policy

import (
	"cmp"
	"slices"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/learning/recipe"
)

// limitStatistics makes the step that follows an empty round fine enough for minimumUpdates of the members in contact.
// The median's step would leave a much smaller update nearly empty in every round; see journal/minimum-updates.md.
func limitStatistics(members []recipe.Statistics, run *round.Run, next *round.Round, minimumUpdates int) {
	if run.LastPublication == nil || run.LastPublication.SavedCount > 0 {
		return
	}
	var reports []round.Statistics
	for member, weight := range next.Roster {
		if participant := run.Participants[member]; !participant.IsAbsent && weight >= next.MinimumWeight && participant.Statistics.Magnitude > 0 {
			reports = append(reports, participant.Statistics)
		}
	}
	if len(reports) < minimumUpdates {
		return
	}
	slices.SortFunc(reports, func(a, b round.Statistics) int { return cmp.Compare(b.Magnitude, a.Magnitude) })
	limit := reports[minimumUpdates-1]
	for index := range members {
		member := &members[index]
		member.Magnitude, member.Norm = min(member.Magnitude, float64(limit.Magnitude)), min(member.Norm, float64(limit.Norm))
	}
}
