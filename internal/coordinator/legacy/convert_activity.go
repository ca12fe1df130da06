package legacy

import (
	"maps"

	"sparsemerge/internal/coordinator/legacy/format6"
	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/protocol"
)

// convertActivity gives the production run all refusals since its creation, because format 6 does not record their runs.
func convertActivity(state *format6.State, converted *round.State) {
	activity, earlier := converted.Audit.Activity, state.Audit.Activity.EarlierRefusals
	activity.Counts = converted.Audit.GetTotals()
	activity.Counts.StaleCount -= earlier.StaleCount
	for code, count := range earlier.Refusals {
		activity.Counts.Refusals[code] -= count
	}
	maps.DeleteFunc(activity.Counts.Refusals, func(_ protocol.Code, count uint64) bool { return count == 0 })
	if len(activity.Counts.Refusals) == 0 {
		activity.Counts.Refusals = nil
	}
	if run := converted.GetCurrentRun(""); run != nil {
		run.Activity, activity = activity, round.Activity{}
	}
	converted.Audit.Activity = activity
}
