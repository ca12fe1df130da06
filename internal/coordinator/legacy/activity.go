package legacy

import (
	"math"

	"sparsemerge/internal/format/protocol"
)

// recentRoundLimit is the length of MemberActivity.RecentRounds.
const recentRoundLimit = 100

// Activity is the history of the last run that the status shows. No decision depends on it.
type Activity struct {
	// EarlierRefusals are the totals of the audit log when the run was created.
	EarlierRefusals protocol.RefusalCounts    `json:"earlier_refusals,omitzero"`
	LastMerge       *protocol.Publication     `json:"last_merge,omitempty"`
	Members         map[uint32]MemberActivity `json:"members,omitempty"`
}

// observeRunCreation starts the history of a new run, and ends the automatic suspensions of the previous one.
func (s *State) observeRunCreation(log auditor) {
	if s.HasFormat(ReservationFormatVersion) {
		s.Audit.Activity = Activity{EarlierRefusals: s.Audit.GetTotals()}
		s.endSuspensions(log, math.MaxUint32)
	}
}

// observePublication records the published round, and ends the automatic suspensions that are due before the next roster forms.
func (s *State) observePublication(run *Run, round *Round, log auditor) {
	if run.Losses.Votes != nil {
		s.advanceVotes(run, round, log)
	} else {
		s.advanceLosses(run, s.countTrainers(run, round), log)
	}
	if !s.HasFormat(ReservationFormatVersion) {
		return
	}
	if len(round.Saved) > 0 {
		s.Audit.Activity.LastMerge = run.LastPublication
	}
	for _, member := range s.Members {
		outcome := protocol.RoundNotInRoster
		if _, isSaved := round.Saved[member.ID]; isSaved {
			outcome = protocol.RoundSaved
		} else if round.Roster[member.ID] > 0 {
			outcome = protocol.RoundMissed
		} else if s.Audit.Activity.Members[member.ID].RecentRounds == "" {
			continue
		}
		s.updateActivity(member.ID, func(activity *MemberActivity) {
			outcomes := activity.RecentRounds + outcome
			activity.RecentRounds = outcomes[max(0, len(outcomes)-recentRoundLimit):]
		})
	}
	s.endSuspensions(log, run.GetVersion())
}

func (s *State) updateActivity(member uint32, update func(*MemberActivity)) {
	if !s.HasFormat(ReservationFormatVersion) {
		return
	}
	if s.Audit.Activity.Members == nil {
		s.Audit.Activity.Members = map[uint32]MemberActivity{}
	}
	activity := s.Audit.Activity.Members[member]
	update(&activity)
	s.Audit.Activity.Members[member] = activity
}

// updateRefusals has no effect below ReservationFormatVersion.
func (s *State) updateRefusals(member uint32, code protocol.Code, update func(*protocol.MemberRefusals)) {
	s.updateActivity(member, func(activity *MemberActivity) {
		if activity.Refusals == nil {
			activity.Refusals = map[protocol.Code]protocol.MemberRefusals{}
		}
		refusals := activity.Refusals[code]
		update(&refusals)
		activity.Refusals[code] = refusals
	})
}
