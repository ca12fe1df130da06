package round

import "sparsemerge/internal/format/protocol"

// hasDeparted reports whether member has left the run for good. An absence or a refusal is no departure, because
// the others would otherwise become a majority.
func (r *Run) hasDeparted(member uint32) bool {
	participant := r.Participants[member]
	return participant.IsWithdrawn && !participant.IsDeclining
}

// hasIgnoredExperiment reports whether the run is an experiment that is open to all members, and has trained without any
// contact from member. Members opt in to an experiment, so such a member is no voter until it does.
func (r *Run) hasIgnoredExperiment(member uint32) bool {
	participant := r.Participants[member]
	hasOptedIn := !participant.IsAbsent || participant.SavedCount > 0 || r.Evaluation.SampleCounts[member] > 0
	return r.Experiment != "" && r.Members == nil && r.TrainedRoundCount > 0 && !hasOptedIn
}

func isSuspendedOrRevoked(member *Member) bool {
	return member.State == protocol.MemberSuspended || member.State == protocol.MemberRevoked || member.EnrolsSuspended
}

// AddVoters makes a voter of every member of run, which must not have ended.
func (s *State) AddVoters(run *Run) {
	for _, member := range s.ListRunMembers(run) {
		if !run.Evaluation.Voters[member] && !run.hasIgnoredExperiment(member) {
			run.Evaluation.Voters[member] = true
			run.Evaluation.Revision++
		}
	}
}

// removeDepartedVoters follows the publication of round. A member still votes on the last version that it has trained.
func (r *Run) removeDepartedVoters(round *Round) {
	for member := range r.Evaluation.Voters {
		if _, isSaved := round.Saved[member]; len(round.Saved) > 0 && !isSaved && (r.hasDeparted(member) || r.hasIgnoredExperiment(member)) {
			delete(r.Evaluation.Voters, member)
			r.Evaluation.Revision++
		}
	}
}

// applyMemberStatesToVoters applies a suspension, its end or a revocation at once, also to a finished run. A member with a
// new invitation remains a voter, but loses the reports of its earlier key.
func (s *State) applyMemberStatesToVoters() {
	for _, run := range s.ListCurrentRuns() {
		e := &run.Evaluation
		for _, member := range s.Members {
			if _, hasReport := e.Reports[member.ID]; hasReport && member.State != protocol.MemberActive {
				if gain := run.getLossGain(member.ID); gain != nil {
					run.changeParticipant(member.ID, func(participant *Participant) { participant.LossGain = gain })
				}
				delete(e.Reports, member.ID)
				e.Revision++
			}
			if isVoter, isListed := e.Voters[member.ID]; isListed && isVoter == isSuspendedOrRevoked(member) {
				e.Voters[member.ID] = !isVoter
				e.Revision++
			}
		}
	}
}

func (e *Evaluation) countVoters() (count int) {
	for _, isVoter := range e.Voters {
		if isVoter {
			count++
		}
	}
	return count
}
