package legacy

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"sparsemerge/internal/coordinator/legacy/format6"
	"sparsemerge/internal/coordinator/legacy/regression"
	"sparsemerge/internal/format/protocol"
)

// reportWindow is the number of newest versions that take reports, which arrive several short rounds late.
const reportWindow = 16

// Losses aggregates the members' evaluations. Reports holds those of the versions that are not in Final yet.
type Losses struct {
	Final   []protocol.LossPoint `json:"final"`
	Reports map[uint32]reports   `json:"reports"`
	// Votes takes the place of RosterCount and Trend, except in the earlier runs of a state that was upgraded.
	Votes *Votes `json:"votes,omitempty"`
	// RosterCount is the number of members that train, of which a majority decides. Before the first version it counts all.
	RosterCount int `json:"roster_count"`
	// Trend covers the versions in Final.
	Trend regression.Trend `json:"trend,omitzero"`
	// LastPause is the regression at which the run last paused itself.
	LastPause regression.LossRegression `json:"last_pause,omitzero"`
	// Result is the version that a finished run delivers, once that is final. No later report changes it.
	Result *uint32 `json:"result,omitempty"`
	// IsLastUnconfirmed is that of RunResult while Result is set.
	IsLastUnconfirmed bool `json:"is_last_unconfirmed,omitzero"`
}

// reports maps a member to its evaluation of one version.
type reports map[uint32]regression.Evaluation

// aggregateReports adds the typical base loss to the typical change. Members' data differ more than versions do, so the
// paired change is far less sensitive to which members reported than the loss itself. In a run without privacy, it omits the
// losses on public text, and returns no point if there are no others.
func (l *Losses) aggregateReports(version uint32) []protocol.LossPoint {
	var baseLosses, changes []float64
	for _, evaluation := range l.Reports[version] {
		if l.Votes == nil || !evaluation.IsPublic || l.Votes.Tally.IsPrivate {
			baseLosses = append(baseLosses, evaluation.BaseLoss)
			changes = append(changes, evaluation.Loss-evaluation.BaseLoss)
		}
	}
	if len(changes) == 0 {
		return nil
	}
	change, voterCount := l.computeCenter(changes), l.RosterCount
	if l.Votes != nil {
		voterCount = l.Votes.Voters.CountVoters(version)
	}
	return []protocol.LossPoint{{
		Version: version, Loss: l.computeCenter(baseLosses) + change, Change: change,
		ReportCount: len(changes), Representative: 2*len(changes) >= voterCount,
	}}
}

// computeCenter returns the median of values, or their interquartile mean under revision 0.
func (l *Losses) computeCenter(values []float64) float64 {
	slices.Sort(values)
	trimmed := (len(values) - 1) / 2
	if l.Votes == nil && l.Trend.Revision == 0 {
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
		points = append(points, l.aggregateReports(version)...)
	}
	return points
}

// finalizeVersions fixes the aggregate of every version below limit.
func (l *Losses) finalizeVersions(limit uint32) {
	for _, version := range slices.Sorted(maps.Keys(l.Reports)) {
		if version < limit {
			l.Final = append(l.Final, l.aggregateReports(version)...)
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

// downsamplePoints bounds the length of Final, and keeps the point of the best version.
func (l *Losses) downsamplePoints() {
	bestVersion := l.Trend.BestVersion
	if l.Votes != nil {
		bestVersion = l.Votes.Tally.BestVersion
	}
	l.Final = format6.DownsampleCurve(l.Final, *cmp.Or(bestVersion, new(uint32))) // Version 0 is the first point, which stays anyway.
}

// findBestVersion returns nil if most members have evaluated no version.
func (l *Losses) findBestVersion() *uint32 {
	if l.Votes != nil {
		return l.getRecentTally().BestVersion
	}
	return getBestVersion(l.getRecentTrend(), l.ListPoints())
}

func (r *Run) pauseRun(cause regression.LossRegression, log auditor) {
	r.Paused, r.Losses.LastPause = true, cause
	log(protocol.AuditRecord{
		Event: protocol.EventRunPausedByLoss, Run: r.ID, Round: cause.Version,
		Detail: fmt.Sprintf("the median loss is %.3g above that of version %d", cause.Increase, cause.ReferenceVersion),
	})
}

// Evaluate records a member's first evaluation of a recent version, and ignores any other.
type Evaluate struct {
	Run        protocol.RunID        `json:"run"`
	Member     uint32                `json:"member"`
	Evaluation regression.Evaluation `json:"evaluation"`
}

func (c *Evaluate) applyTo(s *State, log auditor) {
	run, version := s.GetLastRun(), c.Evaluation.Version
	if run == nil || run.ID != c.Run || version > run.GetVersion() {
		return
	}
	if _, isReported := run.Losses.Reports[version][c.Member]; isReported {
		return
	}
	if run.Losses.Votes != nil {
		c.addVote(s, run)
	} else if s.acceptsReports(run, version) && s.GetMember(c.Member).State == protocol.MemberActive {
		run.Losses.addReport(c.Member, regression.Evaluation{Version: version, Loss: c.Evaluation.Loss, BaseLoss: c.Evaluation.BaseLoss})
		if s.HasFormat(StateMarkFormatVersion) && run.GetVersion() == 0 {
			run.Losses.RosterCount = len(s.Members)
		}
		if s.HasFormat(ReservationFormatVersion) && !s.HasFormat(PolicyFormatVersion) {
			run.pauseOnRegression(log)
		}
	}
}

func (l *Losses) addReport(member uint32, report regression.Evaluation) {
	if l.Reports[report.Version] == nil {
		l.Reports[report.Version] = reports{}
	}
	l.Reports[report.Version][member] = report
}
