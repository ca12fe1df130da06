package legacy

// This file has the rules for the losses of a run without Votes. Logs below ResultFormatVersion replay under them.

import (
	"maps"
	"slices"

	"sparsemerge/internal/coordinator/legacy/format6"
	"sparsemerge/internal/coordinator/legacy/regression"
	"sparsemerge/internal/format/protocol"
)

func (s *State) acceptsReports(run *Run, version uint32) bool {
	final := run.Losses.Final
	return version >= s.getOldestOpenVersion(run) && (len(final) == 0 || version > final[len(final)-1].Version)
}

// countTrainers returns the Losses.RosterCount that follows the published round. Members that stay offline do not count,
// or the others could never reach a majority. An empty round does not lower it, so an outage gives a minority no say.
func (s *State) countTrainers(run *Run, round *Round) (count int) {
	if !s.HasFormat(PolicyFormatVersion) {
		return len(round.Roster)
	}
	for member := range round.Roster {
		participant := run.Participants[member]
		if !participant.IsAbsent || (participant.SavedCount > 0 && participant.MissedStreak < reportWindow) {
			count++
		}
	}
	if len(round.Saved) == 0 {
		return max(count, run.Losses.RosterCount)
	}
	return count
}

// advanceLosses closes the versions that have left the window, or that a majority's reports have passed by two.
func (s *State) advanceLosses(run *Run, rosterCount int, log auditor) {
	losses, limit := &run.Losses, s.getOldestOpenVersion(run)
	losses.RosterCount = rosterCount
	for version, evaluations := range losses.Reports {
		if version > limit && 2*len(evaluations) > rosterCount {
			limit = version - 1
		}
	}
	for _, version := range slices.Sorted(maps.Keys(losses.Reports)) {
		// A few members must not start or end a regression with a version that the others skip.
		isSkipped := s.HasFormat(PolicyFormatVersion) && 4*len(losses.Reports[version]) <= min(rosterCount, len(losses.Trend.ReferenceChanges))
		if version < limit && !isSkipped && s.HasFormat(ReservationFormatVersion) {
			losses.Trend = losses.Trend.AddVersion(version, losses.Reports[version], rosterCount)
		}
	}
	losses.finalizeVersions(limit)
	if s.HasFormat(PolicyFormatVersion) {
		losses.downsamplePoints()
		run.pauseOnRegression(log)
	}
}

// getRecentTrend extends Trend with the recent versions that most of the roster has evaluated.
func (l *Losses) getRecentTrend() regression.Trend {
	trend := l.Trend
	for _, version := range slices.Sorted(maps.Keys(l.Reports)) {
		if 2*len(l.Reports[version]) > l.RosterCount {
			trend = trend.AddVersion(version, l.Reports[version], l.RosterCount)
		}
	}
	return trend
}

func (r *Run) pauseOnRegression(log auditor) {
	if r.Paused || r.Ending != "" || r.Losses.Trend.Regression.VersionCount+len(r.Losses.Reports) < regression.PauseVersionCount {
		return
	}
	current := r.Losses.getRecentTrend().Regression
	current.CausedPause = regression.IsSameRegression(current, r.Losses.LastPause)
	if current.Version != 0 && regression.ShouldPause(current, r.Losses.LastPause) {
		r.pauseRun(current, log)
	}
}

// getBestVersion returns the best version of trend, which covers points, or nil.
func getBestVersion(trend regression.Trend, points []protocol.LossPoint) *uint32 {
	if trend.Revision > 0 {
		return trend.BestVersion
	}
	return findLowestVersion(points)
}

// upgradeTrend selects the rules of the state's format, and keeps the best version, whose weights are retained.
func (s *State) upgradeTrend(losses *Losses) {
	if s.HasFormat(StateMarkFormatVersion) {
		losses.Trend.BestVersion, losses.Trend.Revision = getBestVersion(losses.Trend, losses.Final), 1
	}
	if s.HasFormat(PolicyFormatVersion) {
		losses.Trend.Revision = regression.CurrentRevision
	}
}

// findLowestVersion returns the representative version that lowered the loss most, or nil.
func findLowestVersion(points []protocol.LossPoint) *uint32 {
	var best *protocol.LossPoint
	for _, point := range points {
		if point.Representative && (best == nil || point.Change <= best.Change) {
			best = &point
		}
	}
	if best == nil {
		return nil
	}
	return &best.Version
}

// selectTrendResult returns the last version, unless the newest that a majority has evaluated is clearly worse than the best.
func (r *Run) selectTrendResult() uint32 {
	trend := r.Losses.getRecentTrend()
	bestVersion := r.findFallbackVersion(trend)
	if bestVersion == nil || (!trend.IsWorse && trend.Regression.VersionCount == 0) {
		return r.GetVersion()
	}
	if r.Settings.Privacy.IsRequired() {
		points := r.Losses.ListPoints()
		current := format6.FindCurrentLoss(points)
		for _, best := range points {
			if best.Version == *bestVersion && current.Change <= 0 && current.Change-best.Change <= regression.PublicTextTolerance*best.Loss {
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

// startVotes replaces the trend of the newest run.
func (s *State) startVotes(run *Run) {
	losses, tally := &run.Losses, run.convertTrend()
	losses.Votes = &Votes{Voters: regression.Voters{}, FirstOpenVersion: s.getOldestOpenVersion(run)}
	if len(losses.Final) > 0 {
		losses.Votes.FirstOpenVersion = max(losses.Votes.FirstOpenVersion, losses.Final[len(losses.Final)-1].Version+1)
	}
	s.addVoters(run, 0)
	tally.IsPrivate = run.Settings.Privacy.IsRequired()
	losses.Votes.Tally, losses.Trend, losses.RosterCount = tally.RemoveMembers(losses.Votes.Voters), regression.Trend{}, 0
	losses.removeUncountedReports()
	for _, evaluations := range losses.Reports {
		for member, report := range evaluations {
			report.IsPublic = run.Settings.Privacy.IsRequired()
			evaluations[member] = report
		}
	}
}

// convertTrend keeps the best version, the members' references and any damage after the best version.
func (r *Run) convertTrend() regression.Tally {
	losses, trend, points := &r.Losses, r.Losses.Trend, r.Losses.ListPoints()
	if trend.Revision > 0 {
		trend = losses.getRecentTrend()
	}
	tally := regression.Tally{BestVersion: getBestVersion(trend, points), Baselines: map[uint32]regression.Baseline{}}
	if r.Ending == "" { // The members of a finished run may already have its last version.
		tally.AcceptedVersion = tally.BestVersion
	}
	if trend.ReferenceVersion == losses.Trend.ReferenceVersion { // The open reports are counted again.
		tally.Regression = losses.Trend.Regression
	}
	for member, change := range trend.ReferenceChanges {
		tally.Baselines[member] = regression.Baseline{Change: change, LastChange: change}
	}
	current := format6.FindCurrentLoss(points)
	if current == nil {
		return tally
	}
	var best protocol.LossPoint
	for _, point := range points {
		if tally.BestVersion != nil && point.Version == *tally.BestVersion {
			best = point
		}
	}
	increase := max(0, current.Change-best.Change)
	if len(trend.ReferenceChanges) == 0 && tally.BestVersion != nil { // BaseFormatVersion stored only the aggregates.
		for member, report := range losses.Reports[current.Version] {
			change := report.Loss - report.BaseLoss
			tally.Baselines[member] = regression.Baseline{Change: change - increase, LastChange: change, BaseLoss: report.BaseLoss}
		}
	}
	isWorse := r.selectTrendResult() != r.GetVersion()
	if trend.Revision < 2 { // It has no IsWorse.
		isWorse = tally.BestVersion != nil && current.Representative && regression.IsClearlyWorse(*current, best, r.Settings.Privacy.IsRequired())
	}
	if isWorse {
		tally.Rejection = &regression.Rejection{Version: current.Version, Increase: increase, BestChange: best.Change}
	}
	return tally
}
