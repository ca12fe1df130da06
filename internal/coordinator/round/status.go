package round

import (
	"maps"
	"slices"
	"time"

	"sparsemerge/internal/format/protocol"
)

// GetStatus returns the replicated part of the operator's status of selected, which may be nil. It shares no mutable
// memory with the state. getElapsed returns the time that has passed in the round of a run.
func (s *State) GetStatus(selected *Run, getElapsed func(*Run) time.Duration) protocol.Status {
	status := protocol.Status{
		Runs: []protocol.RunStatus{}, OtherRuns: []protocol.RunStatus{}, Members: []protocol.MemberStatus{},
		RefusalCounts: s.Audit.GetTotals(), IsKeyRotationDue: s.IsKeyRotationDue,
	}
	activity := &s.Audit.Activity
	if selected != nil {
		activity = &selected.Activity
	}
	status.RunRefusals.AddCounts(activity.Counts)
	selectedIndex := slices.Index(s.Runs, selected)
	for index, run := range s.Runs {
		if runStatus := s.getRunStatus(run, getElapsed(run)); index <= selectedIndex && run.Experiment == selected.Experiment {
			status.Runs = append(status.Runs, runStatus)
		} else {
			runStatus.Losses = nil
			status.OtherRuns = append(status.OtherRuns, runStatus)
		}
	}
	for _, member := range s.Members {
		memberStatus := protocol.MemberStatus{
			ID: member.ID, Name: member.Name, State: member.State, StateReason: member.StateReason, EnrolsSuspended: member.EnrolsSuspended,
			PublicKey: member.PublicKey, ContractCount: member.ContractCount, HasConnected: member.HasConnected, MemberActivity: activity.Members[member.ID],
		}
		if member.State == protocol.MemberInvited {
			memberStatus.InvitationExpiry = member.InvitationExpiry
		}
		if selected != nil {
			selected.addParticipation(&memberStatus)
		}
		status.Members = append(status.Members, memberStatus)
	}
	return status
}

func (r *Run) addParticipation(status *protocol.MemberStatus) {
	participant, contribution := r.Participants[status.ID], r.getContribution(status.ID)
	status.IsOutsideRun, status.RecentRounds, status.TokenCount = !r.IncludesMember(status.ID), participant.RecentRounds, contribution.TokenCount
	status.SavedCount, status.EligibleCount, status.LastSavedRound = contribution.SavedCount, contribution.EligibleCount, contribution.LastSavedRound
	status.LongestMissedStreak, status.StateLossCount = contribution.LongestMissedStreak, participant.StateLossCount
	status.Withdrawn, status.Away, status.WithdrawalReason = participant.IsWithdrawn, participant.IsAway, participant.WithdrawalReason
	status.Declining, status.IsJoining = participant.IsDeclining && !participant.HasLegacyDecline, participant.IsJoining
	status.LossGain, status.WeightLimited = contribution.LossGain, r.Screening.State.IsWeightLimited(status.ID)
	if participant.LastSavedRound > r.GetVersion() {
		status.EligibleCount++ // SavedCount already includes the unpublished round.
	}
	if r.Round != nil {
		status.Weight = r.Round.Roster[status.ID]
	}
	if !participant.IsAbsent {
		status.TimeoutCount, status.IsPresent = participant.TimeoutCount, status.Weight > 0 && status.HasConnected
	}
}

func (s *State) getRunStatus(r *Run, elapsed time.Duration) protocol.RunStatus {
	status := protocol.RunStatus{
		ID: r.ID, Name: r.Name, State: r.GetState(), Settings: r.Settings, ParameterCount: r.ParameterCount,
		Version: r.GetVersion(), TrainedRoundCount: r.TrainedRoundCount, Losses: r.ListLossPoints(), LastPublication: r.LastPublication,
	}
	status.Experiment, status.IsArchived, status.LastMerge = r.Experiment, r.IsArchived, r.LastMerge
	for _, member := range r.Members.ListMembers() {
		status.Members = append(status.Members, s.GetMember(member).Name)
	}
	slices.Sort(status.Members)
	if !r.IsArchived {
		status.LossRegression, status.MemberTasks = r.getRegression(), r.summarizeTasks()
	}
	status.TrainedSeconds, status.Progress = r.TrainedTime.Seconds(), r.GetProgress()
	result := r.GetResult()
	status.CurrentLoss, status.ResultVersion, status.IsLastUnconfirmed = FindCurrentLoss(status.Losses), result.Version, result.IsLastUnconfirmed
	status.IsResultUndecided, status.IsResultPublic, status.IsResultPending = result.IsUndecided, result.IsPublic, result.IsUndecided && r.IsResultPending()
	status.IsResultInherited, status.UnconfirmedVersion = result.IsInherited, result.UnconfirmedVersion
	if selection := r.Evaluation.Selection; selection != nil && !status.Settings.Privacy.IsRequired() { // A short public text cannot rank versions.
		status.BestVersion = new(selection.BestVersion)
	}
	if rounds := slices.Collect(maps.Keys(r.Retained.Payloads)); len(rounds) > 0 {
		status.OldestPayloadRound = slices.Min(rounds)
	}
	if r.Round != nil {
		status.Round = &protocol.RoundStatus{
			Descriptor: r.Round.Descriptor, Open: !r.Round.Closed, SavedCount: len(r.Round.Saved), PendingCount: len(r.Round.Pending),
			ElapsedSeconds: elapsed.Seconds(), AwaitsTrainers: r.IsAwaitingTrainers(),
		}
	}
	return status
}
