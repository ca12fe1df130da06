package round

import (
	"slices"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/learning/comparison"
)

const (
	// reportWindow is the number of newest versions that take reports, which arrive several short rounds late.
	reportWindow = 16
	// initialSampleLimit is how many samples a member may report on at version 0. Each version admits another, which
	// bounds the member's log entries.
	initialSampleLimit = 8
)

// Evaluation stores the members' reports on a run, and what RecordSelection has selected from them.
type Evaluation struct {
	// Voters is false for a member that is suspended or revoked.
	Voters map[uint32]bool `json:"voters"`
	// Reports has each member's scores on its newest sample, and SampleCounts the number of its samples.
	Reports      map[uint32]comparison.Report `json:"reports"`
	SampleCounts map[uint32]uint32            `json:"sample_counts"`
	// Curve covers the versions below FirstOpenVersion. Later reports of those do not change it.
	Curve            []protocol.LossPoint `json:"curve"`
	FirstOpenVersion uint32               `json:"first_open_version,omitzero"`
	// StartVersion is 0, except in a run of an earlier release, which may have deleted that version.
	StartVersion uint32 `json:"start_version,omitzero"`
	// Selection is nil until most voters have evaluated the start.
	Selection *comparison.Selection `json:"selection,omitempty"`
	// Revision counts the changes of Voters and the selections, each of which outdates a planned RecordSelection.
	Revision uint64 `json:"revision,omitzero"`
	// LastPauseVersion is the version because of which the run last paused itself.
	LastPauseVersion uint32 `json:"last_pause_version,omitzero"`
	// Result is nil until it is recorded for a finished run.
	Result    *protocol.RunResult `json:"result,omitempty"`
	FinalVote FinalVote           `json:"final_vote,omitzero"`
}

// NewEvaluation returns an Evaluation without voters.
func NewEvaluation() Evaluation {
	return Evaluation{Voters: map[uint32]bool{}, Reports: map[uint32]comparison.Report{}, SampleCounts: map[uint32]uint32{}}
}

// GetSelection returns Selection, or the start in its place.
func (e *Evaluation) GetSelection() comparison.Selection {
	if e.Selection != nil {
		return *e.Selection
	}
	return comparison.Selection{BestVersion: e.StartVersion, ConfirmedVersion: e.StartVersion}
}

// listPinnedVersions returns the versions that stay retained and take reports, however old they are.
func (e *Evaluation) listPinnedVersions() []uint32 {
	selection := e.GetSelection()
	return []uint32{e.StartVersion, selection.BestVersion, selection.ConfirmedVersion}
}

// AddScore replaces the member's report if evaluation is of another sample.
func (e *Evaluation) AddScore(member uint32, evaluation protocol.Evaluation) {
	if !e.Reports[member].MatchesSample(evaluation) {
		e.Reports[member] = comparison.Report{BaseLoss: evaluation.BaseLoss, IsPublic: evaluation.IsPublic, Scores: map[uint32]comparison.Score{}}
		e.SampleCounts[member]++
	}
	e.Reports[member].Scores[evaluation.Version] = comparison.Score{Loss: evaluation.Loss, Degradation: evaluation.Degradation, IsPreview: evaluation.IsPreview}
}

// advanceEvaluation follows the publication of round.
func (s *State) advanceEvaluation(run *Run, round *Round) {
	s.AddVoters(run)
	run.removeDepartedVoters(round)
	window := min(reportWindow, run.Settings.VersionRetention) // An open version may become the best, so it must be retained.
	run.closeVersions(max(run.GetVersion()+1, window) - window)
}

// closeVersions moves the versions below limit to the curve.
func (r *Run) closeVersions(limit uint32) {
	e := &r.Evaluation
	e.Curve, e.FirstOpenVersion = DownsampleCurve(r.appendPoints(e.Curve, limit), e.GetSelection().BestVersion), max(limit, e.FirstOpenVersion)
	referenceVersions := append(e.listPinnedVersions(), e.LastPauseVersion)
	for _, report := range e.Reports {
		report.PruneScores(e.FirstOpenVersion, referenceVersions...)
	}
}

// GetComparison returns the voters' reports, which the caller must not modify.
func (r *Run) GetComparison() comparison.Comparison {
	e := &r.Evaluation
	reports := make(map[uint32]comparison.Report, len(e.Voters))
	for member, isVoter := range e.Voters {
		if isVoter {
			reports[member] = e.Reports[member]
		}
	}
	return comparison.Comparison{
		Selection: e.GetSelection(), Reports: reports, IsPrivate: r.Settings.Privacy.IsRequired(),
		StartVersion: e.StartVersion, LastTrainedVersion: r.findLastTrainedVersion(), LastVersion: r.GetVersion(),
	}
}

// findLastTrainedVersion returns the oldest version that is known to have the weights of the newest.
func (r *Run) findLastTrainedVersion() uint32 {
	if r.TrainedRoundCount == 0 {
		return 0
	}
	for version := r.GetVersion(); ; version-- {
		if delta, isRetained := r.Retained.Deltas[version]; !isRetained || !delta.Digest.IsZero() {
			return version
		}
	}
}

// Evaluate stores a member's first evaluation, on one sample, of an open or a pinned version, or of a retained one that
// is the newest that the member has evaluated. That of a version replaces that of its preview.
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
	e, score := &run.Evaluation, c.Evaluation
	if err := run.CheckPublished(score.Version); err != nil || run.IsArchived || s.GetMember(c.Member).State != protocol.MemberActive {
		return decision{}, err
	}
	score.IsPublic = score.IsPublic || run.Settings.Privacy.IsRequired()
	score.IsPreview = score.IsPreview && score.Version != e.StartVersion
	isNew := e.SampleCounts[c.Member] < initialSampleLimit+run.GetVersion()
	if report := e.Reports[c.Member]; report.MatchesSample(score) {
		earlier, isReported := report.Scores[score.Version]
		isNew = !isReported || (earlier.IsPreview && !score.IsPreview)
	}
	isOpen := score.Version >= e.FirstOpenVersion || slices.Contains(e.listPinnedVersions(), score.Version)
	if !isNew || (!isOpen && (e.Reports[c.Member].HasScoreAfter(score.Version) || !run.IsRetained(score.Version))) {
		return decision{}, nil
	}
	return newEffect(func(auditor) {
		e.AddScore(c.Member, score)
		if score.TokenCount > 0 && !score.IsPublic {
			run.changeParticipant(c.Member, func(participant *Participant) { participant.TokenCount = max(participant.TokenCount, score.TokenCount) })
		}
		if !e.Voters[c.Member] && !run.HasEnded() {
			s.AddVoters(run)
		}
		if e.Voters[c.Member] && !score.IsPreview {
			e.renewWait(c.Member)
		}
	}), nil
}
