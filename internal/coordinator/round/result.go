package round

import "sparsemerge/internal/format/protocol"

// publicTextTolerance is the noise of a private run's loss, as a fraction of it. All members evaluate one short text,
// so more reports do not reduce it.
const publicTextTolerance = 0.02

// GetResult selects the version that the run delivers; see journal/run-result.md.
func (r *Run) GetResult() protocol.RunResult {
	result, trend := protocol.RunResult{Version: r.GetVersion(), LastVersion: r.GetVersion()}, r.Losses.getRecentTrend()
	if trend.BestVersion == nil || trend.Regression == (protocol.LossRegression{}) {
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
	if points[trend.Regression.Version].Change-best.Change > tolerance {
		result.Version = *trend.BestVersion
	}
	return result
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
