package legacy

import (
	"sparsemerge/internal/coordinator/legacy/regression"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
)

// GetResult returns the version that the run delivers; see journal/result-votes.md. Until that is final, it is the last
// version unless most voters have found damage.
func (r *Run) GetResult() protocol.RunResult {
	result := protocol.RunResult{Version: r.GetVersion(), LastVersion: r.GetVersion()}
	switch {
	case r.Losses.Result != nil:
		result.Version, result.IsLastUnconfirmed = *r.Losses.Result, r.Losses.IsLastUnconfirmed
	case r.Losses.Votes == nil:
		result.Version = r.selectTrendResult()
	default:
		if tally := r.Losses.getRecentTally(); tally.Rejection != nil {
			result.Version = r.selectFallbackVersion(tally)
		}
	}
	return result
}

// selectFallbackVersion returns the best version or else version 0. A run of an earlier release may retain neither.
func (r *Run) selectFallbackVersion(tally regression.Tally) uint32 {
	if tally.BestVersion != nil {
		return *tally.BestVersion
	}
	if _, isRetained := r.Retained.Checkpoints[0]; isRetained {
		return 0
	}
	return r.GetVersion()
}

// skipEmptyRounds returns the newest version that has the weights of version.
func (r *Run) skipEmptyRounds(version uint32) uint32 {
	for {
		if delta, isRetained := r.Retained.Deltas[version+1]; !isRetained || !delta.Digest.IsZero() {
			return version
		}
		version++
	}
}

// selectFinalResult delivers no unconfirmed version of a run that most voters evaluate. Their intervals are powers of
// two, so they have stopped evaluating if they have accepted no version of the run's second half.
func (r *Run) selectFinalResult() (version uint32, isLastUnconfirmed bool) {
	tally, lastVersion := r.Losses.getRecentTally(), r.GetVersion()
	if tally.Rejection != nil {
		return r.selectFallbackVersion(tally), false
	}
	if tally.AcceptedVersion == nil || !r.isEvaluatedByMostVoters(tally) {
		return lastVersion, false
	}
	newestEqual := r.skipEmptyRounds(*tally.AcceptedVersion)
	if newestEqual == lastVersion || r.countTrainedVersions(newestEqual) > max(reportWindow, newestEqual) {
		return lastVersion, false
	}
	return *tally.AcceptedVersion, true
}

// isEvaluatedByMostVoters omits the voters that joined after tally.AcceptedVersion and have had no time for a report.
func (r *Run) isEvaluatedByMostVoters(tally regression.Tally) bool {
	voterCount := 0
	for member, firstVersion := range r.Losses.Votes.Voters {
		if _, hasReported := tally.Baselines[member]; hasReported || firstVersion <= *tally.AcceptedVersion || r.HasSkippedEvaluation(member) {
			voterCount++
		}
	}
	return 2*len(tally.Baselines) > voterCount
}

// countTrainedVersions counts the versions after version, except the retained ones of empty rounds.
func (r *Run) countTrainedVersions(version uint32) uint32 {
	count := r.GetVersion() - version
	for laterVersion, delta := range r.Retained.Deltas {
		if laterVersion > version && delta.Digest.IsZero() {
			count--
		}
	}
	return count
}

// collectResultBaselines returns the members' baselines if manifest is that of the result, and they have accepted it.
func (r *Run) collectResultBaselines(manifest digest.Digest) map[uint32]regression.Baseline {
	if r.Losses.Votes == nil || manifest.IsZero() {
		return nil
	}
	tally, version := r.Losses.getRecentTally(), r.GetResult().Version
	isResult := func(candidate *uint32) bool {
		return candidate != nil && r.skipEmptyRounds(*candidate) == r.skipEmptyRounds(version)
	}
	if manifest != r.Manifests[version] || (!isResult(tally.BestVersion) && !isResult(tally.AcceptedVersion)) {
		return nil
	}
	return tally.CollectInitialBaselines()
}

// HasSkippedEvaluation reports whether member has trained for several rounds without any report. The Python trainer
// evaluates its first version after its first delta.
func (r *Run) HasSkippedEvaluation(member uint32) bool {
	const minimumSavedCount = 3
	return r.Participants[member].SavedCount >= minimumSavedCount && !r.Losses.isEvaluator(member)
}

// RecordAbstention ends the wait for a member that requests the result and has never reported. Another member's report
// may still be in transit.
type RecordAbstention struct {
	Run    protocol.RunID `json:"run"`
	Member uint32         `json:"member"`
}

func (c *RecordAbstention) applyTo(s *State, _ auditor) {
	run := s.findRun(c.Run)
	if run == nil || !s.IsResultPending(run) || run.Losses.Votes == nil {
		return
	}
	votes := run.Losses.Votes
	if _, isVoter := votes.Voters[c.Member]; isVoter && !run.Losses.isEvaluator(c.Member) {
		if votes.Abstentions == nil {
			votes.Abstentions = map[uint32]bool{}
		}
		votes.Abstentions[c.Member] = true
	}
}

// isEvaluator requires Votes.
func (l *Losses) isEvaluator(member uint32) bool {
	_, hasBaseline := l.Votes.Tally.Baselines[member]
	return hasBaseline || l.collectReporters()[member]
}

// RecordResult makes the result of a finished run final, so that everyone gets the same version. From
// ResultFormatVersion on, the reports that precede the command select the version, and its own Version is ignored.
type RecordResult struct {
	Run protocol.RunID `json:"run"`
	protocol.RunResult
}

func (c *RecordResult) applyTo(s *State, _ auditor) {
	switch run := s.findRun(c.Run); {
	case run == nil || !s.IsResultPending(run) || c.LastVersion != run.GetVersion():
	case run.Losses.Votes != nil:
		run.recordFinalResult()
	default:
		run.Losses.Result = new(c.Version)
	}
}

func (r *Run) recordFinalResult() {
	version, isLastUnconfirmed := r.selectFinalResult()
	r.Losses.Result, r.Losses.IsLastUnconfirmed = &version, isLastUnconfirmed
}

// IsResultPending reports whether run has finished and needs RecordResult.
func (s *State) IsResultPending(run *Run) bool {
	return s.HasFormat(PolicyFormatVersion) && run == s.GetLastRun() && run.Ending == protocol.RunFinished && run.Losses.Result == nil
}
