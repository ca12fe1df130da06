package round

import (
	"fmt"
	"strings"
	"time"

	"sparsemerge/internal/format/protocol"
)

// View is a protocol.View with the messages that the caller signs into it, each of which may be nil.
type View struct {
	protocol.View
	UnsignedDescriptor *protocol.Descriptor
	UnsignedDisclosure *protocol.Disclosure
}

// ComputeViewTag returns a text that changes whenever the run changes the view of any member.
func (r *Run) ComputeViewTag() string {
	return fmt.Sprintf("%s.%t", r.computeCommonTag(), r.Round != nil && !r.Round.Closed && r.Round.needsSubstitutes())
}

func (r *Run) computeCommonTag() string {
	tag := fmt.Sprintf("%s.%s.%d", r.ID, r.GetState(), r.GetVersion())
	if r.Round != nil {
		tag += fmt.Sprintf(".%t", r.Round.Closed)
	}
	return tag
}

// isVisible takes nil for the operator.
func (r *Run) isVisible(member *Member) bool {
	return r.Ending != protocol.RunRestored && (member == nil || r.IncludesMember(member.ID))
}

// BuildView returns the view that member, or the operator if that is nil, has of an experiment or of the production run.
// elapsed is the time that has passed in its open round.
func (s *State) BuildView(experiment string, member *Member, elapsed time.Duration) View {
	view := View{View: protocol.View{
		Tag: string(protocol.RunNone), Experiment: experiment, RunState: protocol.RunNone, Revocations: s.Revocations, KeyEpoch: s.GetKeyEpoch().Number,
	}}
	if member != nil {
		view.Member = protocol.MemberView{ID: member.ID, Name: member.Name, State: member.State, ContractCount: member.ContractCount, StateMark: new(member.StateMark)}
	}
	for _, run := range s.ListCurrentRuns() {
		if !run.isVisible(member) {
			continue
		}
		if run.Experiment != "" {
			view.Experiments = append(view.Experiments, run.Experiment)
		}
		if run.Experiment == experiment {
			view.addRun(run, elapsed)
			if member != nil {
				offer := s.getDisclosure(run, member) // Its other fields change only with the run, or change no minimum.
				view.UnsignedDisclosure, view.Tag = offer, fmt.Sprintf("%s.%d.%t", view.Tag, offer.ComputeMinimumUpdates(offer.RosterCount), offer.HasUnequalWeights)
			}
		}
	}
	view.Tag += fmt.Sprintf(".%d%s.%s.%s", view.KeyEpoch, s.Revocations.FormatTag(), view.Member.State, strings.Join(view.Experiments, "."))
	return view
}

func (v *View) addRun(run *Run, elapsed time.Duration) {
	v.Tag = run.computeCommonTag()
	v.Run, v.RunState, v.Version, v.Manifest = run.ID, run.GetState(), run.GetVersion(), run.GetLastManifest()
	v.ProtocolLevel, v.Rounds, v.Privacy = protocol.TrainerLevel, run.GetTotalRoundCount(), run.Settings.Privacy.GetRequirement()
	v.SlowestLinkMbit = run.Settings.SlowestLinkMbit
	participant := run.Participants[v.Member.ID]
	v.Member.LastSavedRound, v.Member.Withdrawn = participant.LastSavedRound, participant.IsWithdrawn && !participant.IsDeclining
	v.Member.TimeoutCount = participant.TimeoutCount
	if v.Member.Declining, v.Member.Away = participant.IsDeclining, participant.IsAway; v.Member.Declining {
		v.Tag += fmt.Sprintf(".declining.%t", participant.IsAway)
	} else if participant.IsWithdrawn {
		v.Tag += ".withdrawn"
	}
	round := run.Round
	if round == nil {
		return
	}
	if v.Member.Weight = round.Roster[v.Member.ID]; v.Member.Weight > 0 {
		v.Member.NormBound = round.Descriptor.Plan.GetNormBound(v.Member.Weight)
	}
	if v.RoundOpen = !round.Closed; v.RoundOpen {
		v.RemainingSeconds = max(0, round.GetDeadline()-elapsed).Seconds()
		if elapsed < round.Target {
			v.TargetSeconds = max(time.Millisecond, round.getMemberTarget(v.Member.ID)-elapsed).Seconds()
			v.LastTargetSeconds = (round.Target - elapsed).Seconds()
		}
		v.Member.IsSubstitute = round.isUnselected(v.Member.ID) && round.needsSubstitutes()
		if v.Member.IsStandby = round.isOnStandby(v.Member.ID); v.Member.IsStandby {
			v.Tag += ".standby"
			v.Member.TimeoutSeconds = max(0, round.Uploaders.Timeout-elapsed).Seconds()
		}
	}
	v.UnsignedDescriptor = new(round.Descriptor)
}
