package policy

import (
	"slices"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/protocol"
)

// PlanSelection returns the best version, the pause and the result that the reports on run support. It has no undecided
// result, which takes a timeout.
func PlanSelection(run *round.Run) *round.RecordSelection {
	selection, evaluation, reports := &round.RecordSelection{Run: run.ID}, &run.Evaluation, run.GetComparison()
	candidates, lastVersion := []uint32{evaluation.StartVersion}, run.GetVersion()
	for version := evaluation.FirstOpenVersion; version <= lastVersion; version++ {
		candidates = append(candidates, version)
	}
	// A voter asks for the best version once it has reported the last one. It would lack the exact score of a later nominee.
	hasPreviewScore := func(version uint32) bool { return reports.HasScore(version, true) }
	if run.Ending == protocol.RunFinished && reports.HasScore(lastVersion, false) {
		candidates = slices.DeleteFunc(candidates, hasPreviewScore)
	}
	if version, isSelected := reports.SelectBestVersion(candidates); isSelected {
		selection.BestVersion, reports.BestVersion = &version, version
	}
	if run.Ending != protocol.RunFinished {
		selection.Pause = reports.FindPause(evaluation.LastPauseVersion)
	} else if run.HasLastWeights(reports.BestVersion) && !hasPreviewScore(reports.BestVersion) {
		selection.Result = &protocol.RunResult{Version: lastVersion, LastVersion: lastVersion}
	} else if version, isDecided := reports.SelectResult(lastVersion); isDecided {
		selection.Result = &protocol.RunResult{Version: version, LastVersion: lastVersion}
	}
	return selection
}
