package round

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"sparsemerge/internal/format/protocol"
)

// GetStatus returns the replicated part of the operator's status. It shares no mutable memory with the state.
func (s *State) GetStatus(elapsed time.Duration) protocol.Status {
	status := protocol.Status{
		Runs: []protocol.RunStatus{}, Members: []protocol.MemberStatus{},
		RefusalCounts: s.Audit.getTotals(), RunRefusals: s.Audit.getRunRefusals(),
	}
	var participants map[uint32]Participant
	for _, run := range s.Runs {
		status.Runs = append(status.Runs, run.getStatus(elapsed))
		participants = run.Participants
	}
	if run := s.GetLastRun(); run != nil {
		last := &status.Runs[len(status.Runs)-1]
		last.LastMerge, last.LossRegression = cmp.Or(last.LastMerge, s.Audit.Activity.LastMerge), run.getRegression()
		last.MemberTasks = run.summarizeTasks()
		last.IsResultPending = last.IsResultUndecided && s.IsResultPending(run)
	}
	for _, member := range s.Members {
		participant := participants[member.ID]
		memberStatus := protocol.MemberStatus{
			ID: member.ID, Name: member.Name, State: member.State, StateReason: member.StateReason, EnrolsSuspended: member.EnrolsSuspended,
			PublicKey: member.PublicKey, ContractCount: member.ContractCount,
			SavedCount: participant.SavedCount, EligibleCount: participant.EligibleCount, LastSavedRound: participant.LastSavedRound,
			LongestMissedStreak: participant.LongestMissedStreak, StateLossCount: participant.StateLossCount,
			MemberActivity: s.Audit.Activity.Members[member.ID],
			Withdrawn:      participant.IsWithdrawn, Away: participant.IsAway, WithdrawalReason: participant.WithdrawalReason, HasConnected: member.HasConnected,
		}
		if run := s.GetLastRun(); run != nil && participant.LastSavedRound > run.GetVersion() {
			memberStatus.EligibleCount++ // SavedCount already includes the unpublished round.
		}
		if run := s.GetLastRun(); run != nil {
			memberStatus.LossGain = run.getLossGain(member.ID)
			memberStatus.WeightLimited = run.Screening.State.IsWeightLimited(member.ID)
		}
		if run := s.GetLastRun(); run != nil && run.Round != nil {
			memberStatus.Weight = run.Round.Roster[member.ID]
		}
		if !participant.IsAbsent {
			memberStatus.TimeoutCount = participant.TimeoutCount
			memberStatus.IsPresent = memberStatus.Weight > 0 && member.HasConnected
		}
		if member.State == protocol.MemberInvited {
			memberStatus.InvitationExpiry = member.InvitationExpiry
		}
		status.Members = append(status.Members, memberStatus)
	}
	return status
}

func (r *Run) getStatus(elapsed time.Duration) protocol.RunStatus {
	status := protocol.RunStatus{
		ID: r.ID, Name: r.Name, State: r.GetState(), Settings: r.Settings, ParameterCount: r.ParameterCount,
		Version: r.GetVersion(), TrainedRoundCount: r.TrainedRoundCount, Losses: r.ListLossPoints(), LastPublication: r.LastPublication,
	}
	status.TrainedSeconds, status.Progress = r.TrainedTime.Seconds(), r.GetProgress()
	result := r.GetResult()
	status.CurrentLoss, status.ResultVersion, status.IsLastUnconfirmed = findCurrentLoss(status.Losses), result.Version, result.IsLastUnconfirmed
	status.IsResultUndecided, status.IsResultPublic = result.IsUndecided, result.IsPublic
	if best := r.Evaluation.BestVersion; best != nil && !status.Settings.Privacy.IsRequired() { // A short public text cannot rank versions.
		status.BestVersion = new(*best)
	}
	if r.LastPublication != nil && r.LastPublication.SavedCount > 0 {
		status.LastMerge = r.LastPublication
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
