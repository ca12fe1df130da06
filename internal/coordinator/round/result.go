package round

import (
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/learning/regression"
)

// GetResult returns the version that the run delivers; see journal/result-votes.md. Until that is final, it is the last
// version unless most voters have found damage.
func (r *Run) GetResult() protocol.RunResult {
	result := protocol.RunResult{Version: r.GetVersion(), LastVersion: r.GetVersion()}
	switch {
	case r.Losses.Result != nil:
		result.Version, result.IsLastUnconfirmed = *r.Losses.Result, r.Losses.IsLastUnconfirmed
	default:
		if tally := r.Losses.getRecentTally(); tally.Damage != nil {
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
	if tally.Damage != nil {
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
	if manifest.IsZero() {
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

// ListAwaitedVoters maps each voter whose report of the last version is missing to whether it has reported an earlier
// one. It is empty if that version is untrained, or once the votes have decided on it.
// requiredCount more reports are needed for any decision.
func (r *Run) ListAwaitedVoters() (awaited map[uint32]bool, requiredCount int) {
	awaited, lastVersion := map[uint32]bool{}, r.GetVersion()
	votes, lastReports := r.Losses.Votes, r.Losses.Reports[lastVersion]
	tally := r.Losses.getRecentTally()
	if r.TrainedRoundCount == 0 || (tally.Damage != nil && tally.Damage.Version == lastVersion) ||
		(tally.Damage == nil && tally.AcceptedVersion != nil && !tally.IsAcceptedByMinority && r.skipEmptyRounds(*tally.AcceptedVersion) == lastVersion) {
		return awaited, 0
	}
	for member := range votes.Voters {
		if _, hasReported := lastReports[member]; !hasReported && !votes.Abstentions[member] {
			_, awaited[member] = tally.Baselines[member]
		}
	}
	return awaited, (tally.CountEvaluators(lastVersion, votes.Voters, nil)+1)/2 - len(lastReports)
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

func (c *RecordAbstention) computeDecision(s *State, _ *Command) (decision, error) {
	run, err := s.FindRun(c.Run)
	if err != nil || !s.IsResultPending(run) {
		return decision{}, err
	}
	votes := run.Losses.Votes
	if _, isVoter := votes.Voters[c.Member]; !isVoter || votes.Abstentions[c.Member] || run.Losses.isEvaluator(c.Member) {
		return decision{}, nil
	}
	return newEffect(func(auditor) {
		if votes.Abstentions == nil {
			votes.Abstentions = map[uint32]bool{}
		}
		votes.Abstentions[c.Member] = true
	}), nil
}

func (l *Losses) isEvaluator(member uint32) (hasReported bool) {
	for _, evaluations := range l.Reports {
		if _, hasReported := evaluations[member]; hasReported {
			return true
		}
	}
	_, hasReported = l.Votes.Tally.Baselines[member]
	return hasReported
}

// RecordResult makes the result of a finished run final, so that everyone gets the same version.
// The reports that precede the command select the version, and its own Version is ignored.
type RecordResult struct {
	Run protocol.RunID `json:"run"`
	protocol.RunResult
}

func (c *RecordResult) computeDecision(s *State, _ *Command) (decision, error) {
	run, err := s.FindRun(c.Run)
	if err != nil || !s.IsResultPending(run) || c.LastVersion != run.GetVersion() {
		return decision{}, err
	}
	return newEffect(func(auditor) {
		run.recordFinalResult()
	}), nil
}

func (r *Run) recordFinalResult() {
	version, isLastUnconfirmed := r.selectFinalResult()
	r.Losses.Result, r.Losses.IsLastUnconfirmed = &version, isLastUnconfirmed
}

// IsResultPending reports whether run has finished and needs RecordResult.
func (s *State) IsResultPending(run *Run) bool {
	return run == s.GetLastRun() && run.Ending == protocol.RunFinished && run.Losses.Result == nil
}
