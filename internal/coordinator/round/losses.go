package round

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/learning/regression"
)

const (
	// reportWindow is the number of newest versions that take reports, which arrive several short rounds late.
	reportWindow = 16
	// maximumPointCount bounds Losses.Final, and with it the state and the status of a long run.
	maximumPointCount = 500
)

// Losses aggregates the members' evaluations. Reports holds those of the versions that are not in Final yet.
type Losses struct {
	Final   []protocol.LossPoint `json:"final"`
	Reports map[uint32]reports   `json:"reports"`
	// RosterCount is the number of members that train, of which a majority decides. Before the first version it counts all.
	RosterCount int `json:"roster_count"`
	// Trend covers the versions in Final.
	Trend regression.Trend `json:"trend,omitzero"`
	// LastPause is the regression at which the run last paused itself.
	LastPause protocol.LossRegression `json:"last_pause,omitzero"`
	// Result is the version that a finished run delivers, once that is final. No later report changes it.
	Result *uint32 `json:"result,omitempty"`
}

// reports maps a member to its evaluation of one version.
type reports map[uint32]protocol.Evaluation

// aggregateReports adds the typical base loss to the typical change. Members' data differ more than versions do, so the
// paired change is far less sensitive to which members reported than the loss itself.
func (l *Losses) aggregateReports(version uint32) protocol.LossPoint {
	var baseLosses, changes []float64
	for _, evaluation := range l.Reports[version] {
		baseLosses = append(baseLosses, evaluation.BaseLoss)
		changes = append(changes, evaluation.Loss-evaluation.BaseLoss)
	}
	change := l.computeCenter(changes)
	return protocol.LossPoint{
		Version: version, Loss: l.computeCenter(baseLosses) + change, Change: change,
		ReportCount: len(changes), Representative: 2*len(changes) >= l.RosterCount,
	}
}

// computeCenter returns the median of values, or their interquartile mean under revision 0.
func (l *Losses) computeCenter(values []float64) float64 {
	slices.Sort(values)
	trimmed := (len(values) - 1) / 2
	if l.Trend.Revision == 0 {
		trimmed = (len(values) + 1) / 4
	}
	var sum float64
	for _, value := range values[trimmed : len(values)-trimmed] {
		sum += value
	}
	return sum / float64(len(values)-2*trimmed)
}

// ListPoints returns the aggregate of every evaluated version, oldest first.
func (l *Losses) ListPoints() []protocol.LossPoint {
	points := append([]protocol.LossPoint{}, l.Final...)
	for _, version := range slices.Sorted(maps.Keys(l.Reports)) {
		points = append(points, l.aggregateReports(version))
	}
	return points
}

// finalizeVersions fixes the aggregate of every version below limit.
func (l *Losses) finalizeVersions(limit uint32) {
	for _, version := range slices.Sorted(maps.Keys(l.Reports)) {
		if version < limit {
			l.Final = append(l.Final, l.aggregateReports(version))
			delete(l.Reports, version)
		}
	}
}

// getOldestOpenVersion returns the start of the report window. Its versions are retained, because one may become the best.
func (s *State) getOldestOpenVersion(run *Run) uint32 {
	window := uint32(2)
	if s.HasFormat(PolicyFormatVersion) {
		window = min(reportWindow, run.Settings.VersionRetention)
	}
	return max(run.GetVersion()+1, window) - window
}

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

// downsamplePoints removes the points whose neighbors are closest, except that of the best version.
func (l *Losses) downsamplePoints() {
	for len(l.Final) > maximumPointCount {
		removedIndex, smallestGap := 0, math.MaxInt
		for index := 1; index < len(l.Final)-1; index++ {
			point, gap := l.Final[index], int(l.Final[index+1].Version-l.Final[index-1].Version)
			if point.Representative {
				gap *= reportWindow
			}
			isBest := l.Trend.BestVersion != nil && *l.Trend.BestVersion == point.Version
			if gap < smallestGap && !isBest {
				removedIndex, smallestGap = index, gap
			}
		}
		l.Final = slices.Delete(l.Final, removedIndex, removedIndex+1)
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

// getRegression returns nil unless the last version of the recent trend has regressed.
func (l *Losses) getRegression() *protocol.LossRegression {
	trend := l.getRecentTrend()
	if trend.Regression == (protocol.LossRegression{}) {
		return nil
	}
	trend.Regression.CausedPause = regression.IsSameRegression(trend.Regression, l.LastPause)
	return &trend.Regression
}

func (r *Run) pauseOnRegression(log auditor) {
	if r.Paused || r.Ending != "" || r.Losses.Trend.Regression.VersionCount+len(r.Losses.Reports) < regression.PauseVersionCount {
		return
	}
	if current := r.Losses.getRegression(); current != nil && regression.ShouldPause(*current, r.Losses.LastPause) {
		r.Paused, r.Losses.LastPause = true, *current
		log(protocol.AuditRecord{
			Event: protocol.EventRunPausedByLoss, Run: r.ID, Round: current.Version,
			Detail: fmt.Sprintf("the median loss is %.3g above that of version %d", current.Increase, current.ReferenceVersion),
		})
	}
}

// findCurrentLoss returns the newest representative point, because only the fastest members may have evaluated a later one.
func findCurrentLoss(points []protocol.LossPoint) (current *protocol.LossPoint) {
	for _, point := range points {
		if current == nil || point.Representative || !current.Representative {
			current = &point
		}
	}
	return current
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

// Evaluate records a member's first evaluation of a recent version, and ignores any other.
type Evaluate struct {
	Run        protocol.RunID      `json:"run"`
	Member     uint32              `json:"member"`
	Evaluation protocol.Evaluation `json:"evaluation"`
}

func (c *Evaluate) computeDecision(s *State, _ *Command) (decision, error) {
	run, err := s.FindRun(c.Run)
	if err != nil {
		return decision{}, err
	}
	version := c.Evaluation.Version
	if err := run.CheckPublished(version); err != nil {
		return decision{}, err
	}
	if run != s.GetLastRun() || !s.acceptsReports(run, version) || s.GetMember(c.Member).State != protocol.MemberActive {
		return decision{}, nil
	}
	existing := run.Losses.Reports[version]
	if existing == nil {
		existing = reports{}
	}
	if _, isReported := existing[c.Member]; isReported {
		return decision{}, nil
	}
	return newEffect(func(log auditor) {
		existing[c.Member] = c.Evaluation
		run.Losses.Reports[version] = existing
		if s.HasFormat(StateMarkFormatVersion) && run.GetVersion() == 0 {
			run.Losses.RosterCount = len(s.Members)
		}
		if s.HasFormat(ReservationFormatVersion) && !s.HasFormat(PolicyFormatVersion) {
			run.pauseOnRegression(log)
		}
	}), nil
}
