package round

import (
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/learning/regression"
)

// publicTextTolerance is the noise of a private run's loss, as a fraction of it. All members evaluate one short text,
// so more reports do not reduce it.
const publicTextTolerance = 0.02

// GetResult selects the version that the run delivers; see journal/run-result.md.
func (r *Run) GetResult() protocol.RunResult {
	result, trend := protocol.RunResult{Version: r.GetVersion(), LastVersion: r.GetVersion()}, r.Losses.getRecentTrend()
	worseVersion := r.Losses.findWorseVersion(trend)
	if trend.BestVersion == nil || worseVersion == 0 {
		return result
	}
	points := map[uint32]protocol.LossPoint{}
	for _, point := range r.Losses.ListPoints() {
		points[point.Version] = point
	}
	best, tolerance := points[*trend.BestVersion], 0.0
	if r.Settings.Privacy.IsRequired() {
		tolerance = publicTextTolerance * best.Loss
	}
	// The reference of a regression can be far newer than the best version, if most members have stopped reporting.
	if points[worseVersion].Change-best.Change > tolerance {
		result.Version = *trend.BestVersion
	}
	return result
}

// findWorseVersion returns the newest version of the recent trend if it is clearly worse than the reference, or else 0.
func (l *Losses) findWorseVersion(trend regression.Trend) uint32 {
	var newest uint32
	for version, evaluations := range l.Reports {
		if 2*len(evaluations) > l.RosterCount {
			newest = max(newest, version)
		}
	}
	if newest > 0 && trend.IsClearlyWorse(l.Reports[newest]) {
		return newest
	}
	return trend.Regression.Version
}

// ListAwaitedEvaluators returns the members of a finished run that have evaluated an earlier version but not the last.
// It returns none if the run has no best version, because no evaluation of the last one can then change the result.
func (r *Run) ListAwaitedEvaluators() (members []uint32) {
	trend := r.Losses.getRecentTrend()
	if r.Ending != protocol.RunFinished || trend.BestVersion == nil {
		return nil
	}
	for member, participant := range r.Participants {
		_, isEvaluator := trend.ReferenceChanges[member]
		if _, hasReported := r.Losses.Reports[r.GetVersion()][member]; isEvaluator && !hasReported && !participant.IsWithdrawn {
			members = append(members, member)
		}
	}
	return members
}
