package format6

import (
	"maps"

	"sparsemerge/internal/format/protocol"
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
	Voters map[uint32]bool `json:"voters"`
	// Reports has each member's scores on its newest sample, and SampleCounts the number of its samples.
	Reports      map[uint32]Report `json:"reports"`
	SampleCounts map[uint32]uint32 `json:"sample_counts"`
	// Curve covers the versions below FirstOpenVersion. Of those, only the start and the best take further reports.
	Curve            []protocol.LossPoint `json:"curve"`
	FirstOpenVersion uint32               `json:"first_open_version,omitzero"`
	// StartVersion is 0, except in a run of an earlier release, which may have deleted that version.
	StartVersion uint32  `json:"start_version,omitzero"`
	BestVersion  *uint32 `json:"best_version,omitempty"`
	// LastPauseVersion is the version because of which the run last paused itself.
	LastPauseVersion uint32 `json:"last_pause_version,omitzero"`
	// Result is nil until it is recorded for a finished run. A run of an earlier release has one until it advances.
	Result *protocol.RunResult `json:"result,omitempty"`
}

// NewEvaluation returns an Evaluation without voters.
func NewEvaluation() Evaluation {
	return Evaluation{Voters: map[uint32]bool{}, Reports: map[uint32]Report{}, SampleCounts: map[uint32]uint32{}}
}

// getFallbackVersion returns the newest version that is known to be no worse than the start.
func (e *Evaluation) getFallbackVersion() uint32 {
	if e.BestVersion != nil {
		return *e.BestVersion
	}
	return e.StartVersion
}

// AddScore replaces the member's report if evaluation is of another sample.
func (e *Evaluation) AddScore(member uint32, evaluation protocol.Evaluation) {
	if !e.Reports[member].MatchesSample(evaluation) {
		e.Reports[member] = Report{BaseLoss: evaluation.BaseLoss, IsPublic: evaluation.IsPublic, Scores: map[uint32]Score{}}
		e.SampleCounts[member]++
	}
	e.Reports[member].Scores[evaluation.Version] = Score{Loss: evaluation.Loss, Degradation: evaluation.Degradation, IsPreview: evaluation.IsPreview}
}

// isTrainer reports whether member belongs to the voters. Until an update is saved all members do, so that the first to
// start are no majority. An absent member stays for reportWindow rounds after its last saved update. One that is away
// stays until it returns, or a minority that trains at night would select the result.
func (r *Run) isTrainer(member *Member) bool {
	participant := r.Participants[member.ID]
	if member.State != protocol.MemberActive || !r.IncludesMember(member.ID) || (participant.IsWithdrawn && !participant.IsAway) {
		return false
	}
	isRecent := participant.SavedCount > 0 && r.GetVersion() < participant.LastSavedRound+reportWindow
	return r.TrainedRoundCount == 0 || isRecent || !participant.IsAbsent || participant.IsAway
}

func (s *State) addVoters(run *Run) {
	for _, member := range s.Members {
		if run.isTrainer(member) {
			run.Evaluation.Voters[member.ID] = true
		}
	}
}

// removeInactiveVoters applies a suspension, a revocation or a new invitation at once, also to a finished run.
func (s *State) removeInactiveVoters() {
	for _, run := range s.ListCurrentRuns() {
		for _, member := range s.Members {
			if member.State != protocol.MemberActive {
				delete(run.Evaluation.Voters, member.ID)
				delete(run.Evaluation.Reports, member.ID)
			}
		}
	}
}

// advanceEvaluation follows the publication of round. An empty round removes no voter, so an outage gives a minority no
// majority, and a member that has withdrawn still votes on the last version that it has trained.
func (s *State) advanceEvaluation(run *Run, round *Round) {
	run.Evaluation.Result = nil
	s.addVoters(run)
	maps.DeleteFunc(run.Evaluation.Voters, func(member uint32, _ bool) bool {
		_, isSaved := round.Saved[member]
		return len(round.Saved) > 0 && !isSaved && !run.isTrainer(s.GetMember(member))
	})
	window := min(reportWindow, run.Settings.VersionRetention) // An open version may become the best, so it must be retained.
	run.closeVersions(max(run.GetVersion()+1, window) - window)
}

// closeVersions moves the versions below limit to the curve.
func (r *Run) closeVersions(limit uint32) {
	e := &r.Evaluation
	e.Curve, e.FirstOpenVersion = DownsampleCurve(r.appendPoints(e.Curve, limit), e.getFallbackVersion()), max(limit, e.FirstOpenVersion)
	for _, report := range e.Reports {
		report.PruneScores(e.FirstOpenVersion, e.StartVersion, e.getFallbackVersion(), e.LastPauseVersion)
	}
}

// Evaluate stores a member's first evaluation, on one sample, of an open version, the start or the best version.
// That of a version replaces that of its preview.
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
	if !isNew || (score.Version < e.FirstOpenVersion && score.Version != e.StartVersion && score.Version != e.getFallbackVersion()) {
		return decision{}, nil
	}
	return newEffect(func(auditor) {
		e.AddScore(c.Member, score)
		if score.TokenCount > 0 && !score.IsPublic {
			run.changeParticipant(c.Member, func(participant *Participant) { participant.TokenCount = max(participant.TokenCount, score.TokenCount) })
		}
		if !e.Voters[c.Member] && run.Ending == "" { // The contacts of a finished run are not recorded.
			s.addVoters(run)
		}
		// The other voters may be about to report too. Each can renew the wait for an undecided result only once.
		if e.Voters[c.Member] && score.Version == run.GetVersion() && e.SampleCounts[c.Member] == 1 && !run.HasResult() {
			e.Result = nil
		}
	}), nil
}
