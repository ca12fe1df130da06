package round

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"sparsemerge/internal/format/protocol"
)

// GetProgressTag returns a text that changes whenever the view of any member changes for a reason other than that
// member's own state.
func (s *State) GetProgressTag() string {
	run := s.GetLastRun()
	if run == nil || run.Ending == protocol.RunRestored {
		return string(protocol.RunNone)
	}
	tag := fmt.Sprintf("%s.%s.%d", run.ID, run.GetState(), run.GetVersion())
	if run.Round != nil {
		tag += fmt.Sprintf(".%t.%t", run.Round.Closed, len(run.Round.Hold.Awaited) > 0)
	}
	return tag
}

// GetView returns the view of member, or of the operator if member is nil, and the descriptor that the caller signs
// into it. elapsed is the time that has passed in the open round.
func (s *State) GetView(member *Member, elapsed time.Duration) (protocol.View, *protocol.Descriptor) {
	view := protocol.View{Tag: s.GetProgressTag(), RunState: protocol.RunNone}
	if member != nil {
		view.Tag += "." + string(member.State)
		view.Member = protocol.MemberView{ID: member.ID, Name: member.Name, State: member.State}
	}
	run := s.GetLastRun()
	if run == nil || run.Ending == protocol.RunRestored {
		return view, nil
	}
	view.Run, view.RunState, view.Version, view.Manifest = run.ID, run.GetState(), run.GetVersion(), run.Manifests[run.GetVersion()]
	view.Member.LastSavedRound = run.Participants[view.Member.ID].LastSavedRound
	if run.Round == nil {
		return view, nil
	}
	view.Member.Weight = run.Round.Roster[view.Member.ID]
	if view.RoundOpen = !run.Round.Closed; view.RoundOpen {
		view.RemainingSeconds = max(0, run.GetDeadline()-elapsed).Seconds()
	}
	if run.IsHeld(view.Member.ID) {
		view.Member.HoldSeconds = max(0, run.Round.Hold.Until-elapsed).Seconds()
	}
	descriptor := run.Round.Descriptor
	return view, &descriptor
}

// GetStatus returns the replicated part of the operator's status. It shares no mutable memory with the state.
func (s *State) GetStatus(elapsed time.Duration) protocol.Status {
	status := protocol.Status{
		Runs: []protocol.RunStatus{}, Members: []protocol.MemberStatus{},
		Refusals: maps.Clone(s.Audit.RefusalCounts), StaleCount: s.Audit.StaleCount,
	}
	var participants map[uint32]Participant
	for _, run := range s.Runs {
		status.Runs = append(status.Runs, run.getStatus(elapsed))
		participants = run.Participants
	}
	for _, member := range s.Members {
		participant := participants[member.ID]
		memberStatus := protocol.MemberStatus{
			ID: member.ID, Name: member.Name, State: member.State, StateReason: member.StateReason,
			PublicKey: member.PublicKey, ContractCount: member.ContractCount,
			SavedCount: participant.SavedCount, EligibleCount: participant.EligibleCount, LastSavedRound: participant.LastSavedRound,
			LongestMissedStreak: participant.LongestMissedStreak, StateLossCount: participant.StateLossCount,
		}
		if run := s.GetLastRun(); run != nil && participant.LastSavedRound > run.GetVersion() {
			memberStatus.EligibleCount++ // SavedCount already includes the unpublished round.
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
		Version: r.GetVersion(), TrainedRoundCount: r.TrainedRoundCount, Losses: r.Losses.ListPoints(), LastPublication: r.LastPublication,
	}
	status.BestVersion = FindBestVersion(status.Losses)
	if rounds := slices.Collect(maps.Keys(r.Retained.Payloads)); len(rounds) > 0 {
		status.OldestPayloadRound = slices.Min(rounds)
	}
	if r.Round != nil {
		status.Round = &protocol.RoundStatus{
			Descriptor: r.Round.Descriptor, Open: !r.Round.Closed, SavedCount: len(r.Round.Saved), ElapsedSeconds: elapsed.Seconds(),
		}
	}
	return status
}
