package legacy

import (
	"maps"
	"slices"

	"sparsemerge/internal/coordinator/legacy/format6"
	"sparsemerge/internal/coordinator/legacy/regression"
	"sparsemerge/internal/format/protocol"
)

// convertEvaluation records the version that release 0.5.0 would export now, which an active run keeps until it advances.
// The best version becomes the start, because version 0 may be deleted, and the baselines become its scores.
func (r *Run) convertEvaluation() format6.Evaluation {
	losses, converted := &r.Losses, format6.NewEvaluation()
	if r.Ending == protocol.RunFinished && losses.Result == nil && losses.Votes != nil {
		r.recordFinalResult()
	}
	converted.Result, converted.Curve = new(r.GetResult()), append(converted.Curve, losses.Final...)
	if losses.Votes == nil { // The run was archived before ResultFormatVersion.
		converted.BestVersion, converted.FirstOpenVersion = losses.findBestVersion(), r.GetVersion()+1
		return converted
	}
	tally := losses.getRecentTally()
	converted.StartVersion, converted.FirstOpenVersion = r.selectFallbackVersion(tally), losses.Votes.FirstOpenVersion
	if converted.LastPauseVersion = losses.LastPause.Version; !tally.IsMostlyPublic() {
		converted.BestVersion = tally.BestVersion
	}
	for member := range losses.Votes.Voters {
		converted.Voters[member] = true
	}
	for _, version := range slices.Sorted(maps.Keys(losses.Reports)) {
		for member, report := range losses.Reports[version] {
			converted.AddScore(member, protocol.Evaluation{Version: version, Loss: report.Loss, BaseLoss: report.BaseLoss, IsPublic: report.IsPublic})
		}
	}
	for member, baseline := range tally.Baselines {
		addStartScore(&converted, member, baseline)
	}
	return converted
}

// addStartScore omits a baseline that may be of a damaged version, or that does not identify its sample.
func addStartScore(converted *format6.Evaluation, member uint32, baseline regression.Baseline) {
	_, isReported := converted.Reports[member].Scores[converted.StartVersion]
	if !isReported && !baseline.IsProvisional && baseline.BaseLoss != 0 {
		converted.AddScore(member, protocol.Evaluation{
			Version: converted.StartVersion, Loss: baseline.BaseLoss + baseline.Change, BaseLoss: baseline.BaseLoss, IsPublic: baseline.IsPublic,
		})
	}
}
