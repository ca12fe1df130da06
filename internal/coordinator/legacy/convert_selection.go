package legacy

import (
	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/learning/comparison"
)

// convertSelection applies the rule of package comparison to what an earlier release has selected for run.
func convertSelection(state *round.State, run *round.Run, bestVersion *uint32) {
	e, result := &run.Evaluation, run.Evaluation.Result
	if run.IsArchived && result != nil { // It has no reports, and may have deleted its start.
		if e.StartVersion = result.Version; result.IsUndecided {
			result.UnconfirmedVersion = result.Version
		}
	}
	if bestVersion != nil {
		e.Selection = &comparison.Selection{BestVersion: *bestVersion, ConfirmedVersion: e.StartVersion}
	}
	if run.IsArchived {
		return
	}
	if !run.HasEnded() { // Its result is the provisional one of a release before 0.6.0.
		e.Result = nil
		state.AddVoters(run)
	}
	reports := run.GetComparison()
	selection := reports.UpdateSelection(nil)
	if run.HasResult() {
		if isConfirmed, _ := reports.VerifyVersion(result.Version); !isConfirmed {
			e.Result = nil
		} else if selection.ConfirmedVersion = result.Version; !isVersionConfirmed(reports, selection.BestVersion) || selection.BestVersion > result.Version {
			selection.BestVersion = result.Version
		}
	}
	if e.Selection != nil || reports.HasStartScores() {
		e.Selection = &selection
	}
}

func isVersionConfirmed(reports comparison.Comparison, version uint32) bool {
	isConfirmed, _ := reports.VerifyVersion(version)
	return isConfirmed
}
