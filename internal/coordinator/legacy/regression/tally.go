package regression

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"sparsemerge/internal/learning/statistics"
)

// outlierVoterPercent of the voters report a clear rise even while the model improves.
const outlierVoterPercent = 4

// Voters maps each member whose reports count to the first version on which it votes.
type Voters map[uint32]uint32

// IsVoter reports whether member votes on version.
func (v Voters) IsVoter(member, version uint32) bool {
	firstVersion, isVoter := v[member]
	return isVoter && firstVersion <= version
}

// CountVoters returns the denominator of every majority on version.
func (v Voters) CountVoters(version uint32) (count int) {
	for _, firstVersion := range v {
		if firstVersion <= version {
			count++
		}
	}
	return count
}

// Tally summarizes the votes on a run's versions. Rejection and a pause need most voters, and support for a version needs half
// of CountEvaluators, so a missing report is an abstention. journal/result-votes.md has the reasons. No method modifies a Tally.
type Tally struct {
	// IsPrivate is true if the run requires privacy. Its noise can do small damage, and it has only losses on public text.
	IsPrivate bool                `json:"is_private,omitzero"`
	Baselines map[uint32]Baseline `json:"baselines,omitempty"`
	// InitialBaselines are those of the run whose result is version 0. They replace a missing report of that version.
	InitialBaselines map[uint32]Baseline `json:"initial_baselines,omitempty"`
	// BestVersion is the newest version at which the loss of most evaluators did not rise, or nil.
	BestVersion *uint32 `json:"best_version,omitempty"`
	// AcceptedVersion is the newest version that at least half of the evaluators found not clearly worse, or nil.
	AcceptedVersion *uint32 `json:"accepted_version,omitempty"`
	// IsAcceptedByMinority is true if those were fewer than half of the voters, so first reports can undo the acceptance.
	IsAcceptedByMinority bool `json:"is_accepted_by_minority,omitzero"`
	// Rejection is nil unless most voters found a version after AcceptedVersion clearly worse.
	Rejection *Rejection `json:"damage,omitempty"`
	// Regression is zero unless the newest evaluated version has regressed.
	Regression LossRegression `json:"regression,omitzero"`
}

// Rejection describes the newest version that most voters found clearly worse than the best.
type Rejection struct {
	Version uint32 `json:"version"`
	// Increase is the rise that most voters reported, and BestChange their median Baseline.Change.
	Increase   float64 `json:"increase"`
	BestChange float64 `json:"best_change"`
}

// AddVersion returns the tally after the reports of version, all of which are from members of voters. reporters has the
// members with a report of version or a later one.
func (t Tally) AddVersion(version uint32, reports map[uint32]Evaluation, voters Voters, reporters map[uint32]bool) Tally {
	cast, voterCount := t.castVotes(version, reports, voters), voters.CountVoters(version)
	evaluatorCount, acceptedCount := t.CountEvaluators(version, voters, reporters), cast.countMatches(vote.isAccepted)
	// Only a tally that was converted from a Trend gets the reports of versions up to its best one again.
	if t.BestVersion == nil || version > *t.BestVersion {
		t.Regression = t.updateRegression(version, cast, voterCount)
		switch {
		case 2*cast.countMatches(vote.isWorse) > voterCount:
			bestChange := statistics.ComputeMedian(cast.listValues(vote.getEarlierChange))
			t.Rejection = &Rejection{Version: version, Increase: findMajorityRise(cast, voterCount), BestChange: bestChange}
		case len(cast) > 0 && 2*acceptedCount >= evaluatorCount:
			t.AcceptedVersion, t.IsAcceptedByMinority, t.Rejection = &version, 2*acceptedCount < voterCount, nil
			if t.isImprovement(cast, version, voters, evaluatorCount) {
				t.BestVersion = &version
			}
		}
	}
	t.Baselines = t.updateBaselines(version, reports)
	return t
}

// isImprovement reports whether the loss of most evaluators did not rise. Failing that, it omits those with losses on public
// text while the others are most voters, because their drift would hide a slow rise of the held-out losses.
func (t Tally) isImprovement(cast votes, version uint32, voters Voters, evaluatorCount int) bool {
	if 2*cast.countMatches(func(entry vote) bool { return entry.rise+entry.deficit <= 0 }) > evaluatorCount {
		return true
	}
	heldOutCount := evaluatorCount
	for member := range voters {
		if voters.IsVoter(member, version) && (t.Baselines[member].IsPublic || cast[member].report.IsPublic) {
			heldOutCount--
		}
	}
	if t.IsPrivate || 2*heldOutCount <= voters.CountVoters(version) {
		return 2*cast.countMatches(vote.isImproved) > evaluatorCount
	}
	return 2*cast.countMatches(func(entry vote) bool { return !entry.report.IsPublic && entry.isImproved() }) > heldOutCount
}

// IsMostlyPublic reports whether most baselines are of public text.
func (t Tally) IsMostlyPublic() bool {
	publicCount := 0
	for _, baseline := range t.Baselines {
		if baseline.IsPublic {
			publicCount++
		}
	}
	return 2*publicCount > len(t.Baselines)
}

// CountEvaluators returns the number of voters on version that have a baseline or are in reporters, or of all voters unless
// those are a majority. Counting voters that never report would let a single rise discard a run. It would not keep damage
// out of the result: members that are half of the evaluators and a minority of the voters can have any run deliver its last
// version by never reporting.
func (t Tally) CountEvaluators(version uint32, voters Voters, reporters map[uint32]bool) int {
	evaluatorCount, voterCount := 0, voters.CountVoters(version)
	for member := range voters {
		if _, hasBaseline := t.Baselines[member]; voters.IsVoter(member, version) && (hasBaseline || reporters[member]) {
			evaluatorCount++
		}
	}
	if 2*evaluatorCount <= voterCount {
		return voterCount
	}
	return evaluatorCount
}

// findBaseline returns the baseline of member, or else the one that report starts.
func (t Tally) findBaseline(member, version uint32, report Evaluation) (baseline Baseline, isNew bool) {
	baseline, isFound := t.Baselines[member]
	if !isFound && version > 0 {
		baseline, isFound = t.InitialBaselines[member]
	}
	if isFound && baseline.matchesSample(report) {
		baseline.BaseLoss, baseline.SampleChangeCount = cmp.Or(baseline.BaseLoss, report.BaseLoss), 0
		return baseline, false
	}
	started := Baseline{Change: getChange(report), LastChange: getChange(report), BaseLoss: report.BaseLoss, IsProvisional: version > 0}
	if isFound {
		started.SampleChangeCount = baseline.SampleChangeCount + 1
	}
	if t.Rejection != nil {
		started.Deficit = t.Rejection.Increase
		if isFound { // All members may change their samples, and then no established one can end a deficit.
			started.Deficit = max(0, min(t.Rejection.Increase, started.Change-t.Rejection.BestChange))
		}
	}
	return started, true
}

// getDrift returns the vote.drift of report.
func (t Tally) getDrift(report Evaluation) float64 {
	if report.IsPublic && !t.IsPrivate {
		return driftTolerance * report.BaseLoss
	}
	return 0
}

// castVotes omits the reports that have nothing to be compared with.
func (t Tally) castVotes(version uint32, reports map[uint32]Evaluation, voters Voters) votes {
	cast, provisionalVoters := make(votes, len(reports)), []uint32{}
	for member, report := range reports {
		baseline, isNew := t.findBaseline(member, version, report)
		own := vote{report: report, rise: baseline.computeRise(report), deficit: baseline.Deficit, noise: baseline.Noise}
		againstBaseModel := vote{report: report, rise: getChange(report), noise: baseline.Noise}
		own.drift, againstBaseModel.drift = t.getDrift(report), t.getDrift(report)
		switch {
		case !voters.IsVoter(member, version):
		case version == 0:
			cast[member] = own
		case isNew && (t.BestVersion == nil || baseline.SampleChangeCount > 1): // No other comparison will become possible.
			if t.Rejection != nil {
				againstBaseModel.deficit = max(0, -t.Rejection.BestChange)
			}
			cast[member] = againstBaseModel
		case isNew:
		case !baseline.IsProvisional || !isAboveBaseModel(report) || own.drift > 0:
			cast[member] = own
		case own.rise >= 0 || t.BestVersion == nil:
			cast[member] = againstBaseModel
		default:
			cast[member], provisionalVoters = own, append(provisionalVoters, member)
		}
	}
	t.reviewProvisionalVotes(cast, provisionalVoters)
	return cast
}

// reviewProvisionalVotes lets the members that have evaluated a best version judge what preceded a provisional baseline.
// A deficit only estimates that, so it lapses once most of them accept the version. The loss of provisionalVoters falls, but is above
// the base model's: either an earlier regression, or a sample that the adapter does not suit yet. Unless the established members
// agree, such a voter abstains.
func (t Tally) reviewProvisionalVotes(cast votes, provisionalVoters []uint32) {
	established, establishedCount := votes{}, 0
	for member, baseline := range t.Baselines {
		if entry, hasVoted := cast[member]; !baseline.IsProvisional {
			if establishedCount++; hasVoted {
				established[member] = entry
			}
		}
	}
	if 2*established.countMatches(vote.isAccepted) > establishedCount {
		for member, entry := range cast {
			entry.deficit = 0
			cast[member] = entry
		}
	}
	isRejected := 2*established.countMatches(vote.isWorse) > establishedCount
	isHealthy := 4*established.countMatches(vote.isAccepted) > 3*establishedCount
	for _, member := range provisionalVoters {
		provisional := cast[member]
		if isRejected {
			provisional.rise, provisional.deficit = getChange(provisional.report), 0
		} else if !isHealthy {
			provisional.deficit = provisional.getEarlierChange()
		}
		cast[member] = provisional
	}
}

// updateBaselines replaces a baseline only at the best version, or with the first report on another sample.
func (t Tally) updateBaselines(version uint32, reports map[uint32]Evaluation) map[uint32]Baseline {
	baselines := make(map[uint32]Baseline, max(len(t.Baselines), len(reports)))
	maps.Copy(baselines, t.Baselines)
	for member, report := range reports {
		baseline, _ := t.findBaseline(member, version, report)
		if t.BestVersion != nil && *t.BestVersion == version {
			baseline = baseline.moveToReport(report, t.getDrift(report))
		}
		baselines[member] = baseline.addReport(report)
	}
	return baselines
}

// findMajorityRise returns the largest rise that more than half of voterCount have reported.
func findMajorityRise(cast votes, voterCount int) float64 {
	rises := cast.listValues(func(entry vote) float64 { return entry.rise })
	slices.Sort(rises)
	return rises[len(rises)-1-voterCount/2]
}

// updateRegression counts a version, or resets the count, only with half of the voters. Over a quarter can start or end a warning.
func (t Tally) updateRegression(version uint32, cast votes, voterCount int) LossRegression {
	regression := t.Regression
	if 4*len(cast) <= voterCount {
		return regression
	}
	tolerance, increase := computeTolerance(len(cast)), findMajorityRise(cast, len(cast))
	if 2*cast.countRises(tolerance) <= len(cast) {
		recoveredCount := cast.countMatches(func(entry vote) bool { return entry.rise+entry.deficit <= entry.getRiseLimit(tolerance) })
		if regression.VersionCount == 0 || 2*recoveredCount >= voterCount {
			return LossRegression{}
		}
		return regression
	}
	if isConfirmedByMajority(cast, voterCount) {
		regression.VersionCount++
		increase = findMajorityRise(cast, voterCount)
	} else if regression.VersionCount > 0 {
		return regression
	}
	regression.FirstVersion, regression.Version, regression.Increase = cmp.Or(regression.FirstVersion, version), version, increase
	if t.BestVersion != nil {
		regression.ReferenceVersion = *t.BestVersion
	}
	return regression
}

// isConfirmedByMajority reports whether a rise remains after discarding the highest votes of half of the voters, which may
// be false. One remaining rise must be severe, or more than the outliers exceed maximumTolerance, or most of them exceed the
// tolerance for their count.
func isConfirmedByMajority(cast votes, voterCount int) bool {
	discardedCount := voterCount / 2
	remainingCount := len(cast) - discardedCount
	if remainingCount <= 0 {
		return false
	}
	tolerance := max(1.5*maximumTolerance/math.Sqrt(float64(remainingCount)), minimumTolerance)
	severeCount := cast.countMatches(func(entry vote) bool { return entry.rise > max(entry.drift, severeTolerance*entry.report.BaseLoss) })
	return severeCount > discardedCount || cast.countRises(maximumTolerance) > discardedCount+voterCount*outlierVoterPercent/100 ||
		2*(cast.countRises(tolerance)-discardedCount) > remainingCount
}

// RemoveMembers returns the tally without the baselines of the members that are not in voters.
func (t Tally) RemoveMembers(voters Voters) Tally {
	t.Baselines, t.InitialBaselines = maps.Clone(t.Baselines), maps.Clone(t.InitialBaselines)
	isRemoved := func(member uint32, _ Baseline) bool { _, isVoter := voters[member]; return !isVoter }
	maps.DeleteFunc(t.Baselines, isRemoved)
	maps.DeleteFunc(t.InitialBaselines, isRemoved)
	return t
}

// CollectInitialBaselines returns the InitialBaselines of a run that starts from BestVersion or AcceptedVersion. It omits
// those that may be of a damaged version, or that do not identify their sample.
func (t Tally) CollectInitialBaselines() map[uint32]Baseline {
	baselines := map[uint32]Baseline{}
	for member, baseline := range t.Baselines {
		if !baseline.IsProvisional && baseline.BaseLoss != 0 {
			baselines[member] = Baseline{Change: baseline.Change, BaseLoss: baseline.BaseLoss, LastChange: baseline.Change, Noise: baseline.Noise}
		}
	}
	return baselines
}

// ShouldPause reports whether the regression pauses a run that lastPause, if it is not zero, has paused before. After the
// operator has resumed, the same regression pauses the run again only if it lasts as long again and has not shrunk.
func (t Tally) ShouldPause(lastPause LossRegression) bool {
	if t.ContinuesRegression(lastPause) {
		return t.Regression.VersionCount >= lastPause.VersionCount+PauseVersionCount && t.Regression.Increase >= lastPause.Increase
	}
	return t.Regression.VersionCount >= PauseVersionCount
}

// ContinuesRegression reports whether no recovery has followed earlier. Late reports can move FirstVersion.
func (t Tally) ContinuesRegression(earlier LossRegression) bool {
	return earlier.VersionCount > 0 && t.Regression.FirstVersion <= earlier.Version
}
