package round

import (
	"fmt"
	"time"

	"sparsemerge/internal/format/protocol"
)

// ComputeViewTag returns a text that changes whenever the view of any member changes for a reason other than that
// member's own state.
func (s *State) ComputeViewTag() string {
	run := s.GetLastRun()
	return fmt.Sprintf("%s.%t", s.computeCommonTag(), run != nil && run.Round != nil && !run.Round.Closed && run.Round.needsSubstitutes())
}

func (s *State) computeCommonTag() string {
	if number := s.GetKeyEpoch().Number; number > 0 {
		return fmt.Sprintf("%s.%d", s.computeRunTag(), number)
	}
	return s.computeRunTag()
}

func (s *State) computeRunTag() string {
	run := s.GetLastRun()
	if run == nil || run.Ending == protocol.RunRestored {
		return string(protocol.RunNone)
	}
	tag := fmt.Sprintf("%s.%s.%d", run.ID, run.GetState(), run.GetVersion())
	if run.Round != nil {
		tag += fmt.Sprintf(".%t", run.Round.Closed)
	}
	return tag
}

// BuildView returns the view of member, or of the operator if member is nil, and the descriptor that the caller signs
// into it. elapsed is the time that has passed in the open round.
func (s *State) BuildView(member *Member, elapsed time.Duration) (protocol.View, *protocol.Descriptor) {
	view := protocol.View{Tag: s.computeCommonTag(), RunState: protocol.RunNone, Revocations: s.Revocations, KeyEpoch: s.GetKeyEpoch().Number}
	view.Tag += s.Revocations.FormatTag()
	if member != nil {
		view.Tag += "." + string(member.State)
		view.Member = protocol.MemberView{ID: member.ID, Name: member.Name, State: member.State, ContractCount: member.ContractCount}
		view.Member.StateMark = new(member.StateMark)
	}
	run := s.GetLastRun()
	if run == nil || run.Ending == protocol.RunRestored {
		return view, nil
	}
	view.Run, view.RunState, view.Version, view.Manifest = run.ID, run.GetState(), run.GetVersion(), run.GetLastManifest()
	view.ProtocolLevel, view.Rounds, view.Privacy = protocol.TrainerLevel, run.GetTotalRoundCount(), run.Settings.Privacy.GetRequirement()
	view.SlowestLinkMbit = run.Settings.SlowestLinkMbit
	participant := run.Participants[view.Member.ID]
	view.Member.LastSavedRound, view.Member.Withdrawn = participant.LastSavedRound, participant.IsWithdrawn && !participant.IsDeclining
	view.Member.TimeoutCount = participant.TimeoutCount
	if view.Member.Declining, view.Member.Away = participant.IsDeclining, participant.IsAway; view.Member.Declining {
		view.Tag += fmt.Sprintf(".declining.%t", participant.IsAway)
	} else if participant.IsWithdrawn {
		view.Tag += ".withdrawn"
	}
	round := run.Round
	if round == nil {
		return view, nil
	}
	if view.Member.Weight = round.Roster[view.Member.ID]; view.Member.Weight > 0 {
		view.Member.NormBound = round.Descriptor.Plan.GetNormBound(view.Member.Weight)
	}
	if view.RoundOpen = !round.Closed; view.RoundOpen {
		view.RemainingSeconds = max(0, round.GetDeadline()-elapsed).Seconds()
		if elapsed < round.Target {
			view.TargetSeconds = max(time.Millisecond, round.getMemberTarget(view.Member.ID)-elapsed).Seconds()
		}
		if view.Member.IsStandby = round.isOnStandby(view.Member.ID); view.Member.IsStandby {
			view.Tag += ".standby"
			view.Member.HoldSeconds = max(0, round.Uploaders.Timeout-elapsed).Seconds()
		}
	}
	descriptor := round.Descriptor
	return view, &descriptor
}
