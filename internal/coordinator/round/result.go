package round

import (
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/learning/regression"
)

// publicTextTolerance is the noise of a private run's loss, as a fraction of it. All members evaluate one short text,
// so more reports do not reduce it. It does not apply to a version that is worse than the base model.
const publicTextTolerance = 0.02

// GetResult returns the version that the run delivers; see journal/run-result.md.
func (r *Run) GetResult() protocol.RunResult {
	if r.Losses.Result != nil {
		return protocol.RunResult{Version: *r.Losses.Result, LastVersion: r.GetVersion()}
	}
	return protocol.RunResult{Version: r.selectResult(), LastVersion: r.GetVersion()}
}

// selectResult returns the last version, unless the newest that a majority has evaluated is clearly worse than the best.
func (r *Run) selectResult() uint32 {
	trend := r.Losses.getRecentTrend()
	bestVersion := r.findFallbackVersion(trend)
	if bestVersion == nil || (!trend.IsWorse && trend.Regression.VersionCount == 0) {
		return r.GetVersion()
	}
	if r.Settings.Privacy.IsRequired() {
		points := r.Losses.ListPoints()
		current := findCurrentLoss(points)
		for _, best := range points {
			if best.Version == *bestVersion && current.Change <= 0 && current.Change-best.Change <= publicTextTolerance*best.Loss {
				return r.GetVersion()
			}
		}
	}
	return *bestVersion
}

// findFallbackVersion returns the best version or else version 0, or nil if that is not retained.
func (r *Run) findFallbackVersion(trend regression.Trend) *uint32 {
	if _, isRetained := r.Retained.Checkpoints[0]; isRetained && trend.BestVersion == nil && trend.Revision > 1 {
		return new(uint32)
	}
	return getBestVersion(trend, r.Losses.Final)
}

// ListAwaitedEvaluators returns the members that have evaluated an earlier version but not the last, and the number of
// reports of the last.
func (r *Run) ListAwaitedEvaluators() (members []uint32, reportCount int) {
	lastReports := r.Losses.Reports[r.GetVersion()]
	for member, participant := range r.Participants {
		if _, hasReported := lastReports[member]; !hasReported && !participant.IsWithdrawn && r.Losses.isEvaluator(member) {
			members = append(members, member)
		}
	}
	return members, len(lastReports)
}

func (l *Losses) isEvaluator(member uint32) bool {
	for _, evaluations := range l.Reports {
		if _, hasReported := evaluations[member]; hasReported {
			return true
		}
	}
	_, hasReported := l.Trend.ReferenceChanges[member]
	return hasReported
}

// RecordResult makes the result of a finished run final, so that everyone gets the same version.
type RecordResult struct {
	Run protocol.RunID `json:"run"`
	protocol.RunResult
}

func (c *RecordResult) computeDecision(s *State, _ *Command) (decision, error) {
	run, err := s.FindRun(c.Run)
	if err != nil || !s.IsResultPending(run) || c.LastVersion != run.GetVersion() {
		return decision{}, err
	}
	return newEffect(func(auditor) { run.Losses.Result = &c.Version }), nil
}

// IsResultPending reports whether run has finished and needs RecordResult.
func (s *State) IsResultPending(run *Run) bool {
	return s.HasFormat(PolicyFormatVersion) && run == s.GetLastRun() && run.Ending == protocol.RunFinished && run.Losses.Result == nil
}
