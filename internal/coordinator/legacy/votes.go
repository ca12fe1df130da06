package legacy

import (
	"maps"
	"slices"

	"sparsemerge/internal/coordinator/legacy/regression"
	"sparsemerge/internal/format/protocol"
)

// Votes decides on the best version, the pauses and the result of a run from ResultFormatVersion on. Losses.Reports then
// has only reports of Voters.
type Votes struct {
	Voters regression.Voters `json:"voters"`
	// Tally covers the versions below FirstOpenVersion, which take no more reports.
	Tally            regression.Tally `json:"tally"`
	FirstOpenVersion uint32           `json:"first_open_version,omitzero"`
	// Abstentions has the voters that have requested the result of the newest version without ever having reported.
	Abstentions map[uint32]bool `json:"abstentions,omitempty"`
}

// isTrainer reports whether member belongs to the voters. Until an update is saved all members do, so that the first to
// start are no majority. An absent member stays for reportWindow rounds after its last saved update.
func (r *Run) isTrainer(member *Member) bool {
	participant := r.Participants[member.ID]
	if member.State != protocol.MemberActive || participant.IsWithdrawn {
		return false
	}
	return r.TrainedRoundCount == 0 || !participant.IsAbsent || (participant.SavedCount > 0 && participant.MissedStreak < reportWindow)
}

// addVoters makes every trainer a voter, a new one from firstVersion on.
func (s *State) addVoters(run *Run, firstVersion uint32) {
	voters := run.Losses.Votes.Voters
	for _, member := range s.Members {
		if _, isVoter := voters[member.ID]; !isVoter && run.isTrainer(member) {
			voters[member.ID] = firstVersion
		}
	}
}

// removeVoters removes members with their baselines and their open reports.
func (l *Losses) removeVoters(isRemoved func(member uint32) bool) {
	voters, previousCount := l.Votes.Voters, len(l.Votes.Voters)
	if maps.DeleteFunc(voters, func(member, _ uint32) bool { return isRemoved(member) }); len(voters) == previousCount {
		return
	}
	l.Votes.Tally = l.Votes.Tally.RemoveMembers(voters)
	l.removeUncountedReports()
}

func (l *Losses) removeUncountedReports() {
	for version, evaluations := range l.Reports {
		maps.DeleteFunc(evaluations, func(member uint32, _ regression.Evaluation) bool {
			_, isVoter := l.Votes.Voters[member]
			return !isVoter
		})
		if len(evaluations) == 0 {
			delete(l.Reports, version)
		}
	}
}

// removeInactiveVoters applies a suspension, a revocation or a new invitation at once, also to a finished run.
func (s *State) removeInactiveVoters() {
	if run := s.GetLastRun(); run != nil && run.Losses.Votes != nil {
		run.Losses.removeVoters(func(member uint32) bool { return s.GetMember(member).State != protocol.MemberActive })
	}
}

// advanceVotes follows the publication of round. An empty round removes no voter, so an outage gives a minority no
// majority, and a member that has withdrawn still votes on the last version that it has trained.
func (s *State) advanceVotes(run *Run, round *Round, log auditor) {
	losses := &run.Losses
	s.addVoters(run, run.GetVersion()-1)
	if len(round.Saved) > 0 {
		losses.removeVoters(func(member uint32) bool {
			_, isSaved := round.Saved[member]
			return !isSaved && !run.isTrainer(s.GetMember(member))
		})
	}
	losses.Votes.Abstentions = nil
	losses.closeVersions(max(s.getOldestOpenVersion(run), losses.findPassedVersion()))
	losses.downsamplePoints()
	if tally := losses.getRecentTally(); !run.Paused && run.Ending == "" && tally.ShouldPause(losses.LastPause) {
		run.pauseRun(tally.Regression, log)
	}
}

// findPassedVersion returns the newest version that every voter's reports have passed. A majority is not enough, because
// it may include false reports and would then exclude the slower honest ones.
func (l *Losses) findPassedVersion() uint32 {
	newestVersions := map[uint32]uint32{}
	for version, evaluations := range l.Reports {
		for member := range evaluations {
			newestVersions[member] = max(newestVersions[member], version)
		}
	}
	if len(newestVersions) == 0 || len(newestVersions) < len(l.Votes.Voters) {
		return 0
	}
	return max(1, slices.Min(slices.Collect(maps.Values(newestVersions)))) - 1
}

// collectReporters returns the members that have reported an open version.
func (l *Losses) collectReporters() map[uint32]bool {
	reporters := map[uint32]bool{}
	for _, evaluations := range l.Reports {
		for member := range evaluations {
			reporters[member] = true
		}
	}
	return reporters
}

// closeVersions adds the versions below limit to the tally.
func (l *Losses) closeVersions(limit uint32) {
	reporters := l.collectReporters()
	for _, version := range slices.Sorted(maps.Keys(l.Reports)) {
		if version < limit {
			l.Votes.Tally = l.Votes.Tally.AddVersion(version, l.Reports[version], l.Votes.Voters, reporters)
		}
	}
	l.Votes.FirstOpenVersion = max(limit, l.Votes.FirstOpenVersion)
	l.finalizeVersions(limit)
}

// getRecentTally extends the tally with the open versions. The first few reports of one neither start nor end a warning.
func (l *Losses) getRecentTally() regression.Tally {
	tally, reporters := l.Votes.Tally, l.collectReporters()
	for _, version := range slices.Sorted(maps.Keys(l.Reports)) {
		previous := tally.Regression
		tally = tally.AddVersion(version, l.Reports[version], l.Votes.Voters, reporters)
		if 2*len(l.Reports[version]) <= l.Votes.Voters.CountVoters(version) {
			tally.Regression = previous
		}
	}
	return tally
}

// addVote records a trainer's first report of an open version. A trainer that has started since the last publication
// becomes a voter, unless the run has ended: its contacts are then no longer recorded.
func (c *Evaluate) addVote(s *State, run *Run) {
	report := c.Evaluation
	_, isVoter := run.Losses.Votes.Voters[c.Member]
	canJoin := run.Ending == "" && run.isTrainer(s.GetMember(c.Member))
	if report.Version < run.Losses.Votes.FirstOpenVersion || (!isVoter && !canJoin) {
		return
	}
	if !isVoter {
		s.addVoters(run, run.GetVersion())
	}
	report.IsPublic = report.IsPublic || run.Settings.Privacy.IsRequired()
	run.Losses.addReport(c.Member, report)
}
