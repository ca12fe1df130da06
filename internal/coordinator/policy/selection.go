package policy

import (
	"slices"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/protocol"
)

// PlanSelection returns the selection, the pause and the result that the reports on run support. It has no undecided
// result, which takes a timeout.
func PlanSelection(run *round.Run) *round.RecordSelection {
	evaluation, reports, isFinished := &run.Evaluation, run.GetComparison(), run.Ending == protocol.RunFinished
	command := &round.RecordSelection{Run: run.ID, Revision: evaluation.Revision, LastVersion: run.GetVersion(), ClosesNomination: IsNominationClosing(run)}
	candidates := slices.DeleteFunc(reports.ListCandidates(), func(version uint32) bool {
		// Only exact scores compare the last weights of a finished run with the best version.
		return !run.IsRetained(version) || (isFinished && (evaluation.FinalVote.IsNominationClosed || version >= reports.LastTrainedVersion))
	})
	if reports.Selection = reports.UpdateSelection(candidates); isFinished {
		reports.Selection, command.IsDecided = reports.SelectResult()
	} else {
		command.Pause = reports.FindPause(evaluation.LastPauseVersion)
	}
	if evaluation.Selection != nil || reports.HasStartScores() {
		command.Selection = &reports.Selection
	}
	return command
}

// IsNominationClosing reports whether the next PlanSelection is the last that may nominate a version of run.
func IsNominationClosing(run *round.Run) bool {
	isOpen := run.Ending == protocol.RunFinished && !run.IsArchived && !run.HasResult() && !run.Evaluation.FinalVote.IsNominationClosed
	return isOpen && run.GetComparison().HasLastScore()
}
