package format6

import (
	"maps"
	"time"

	"sparsemerge/internal/format/protocol"
)

// recentRoundLimit is the length of protocol.MemberActivity.RecentRounds.
const recentRoundLimit = 100

// Activity is the history of refusals, in any run, since the production run was created. No decision depends on it.
type Activity struct {
	// EarlierRefusals are the totals of the audit log at that time.
	EarlierRefusals protocol.RefusalCounts             `json:"earlier_refusals,omitzero"`
	Members         map[uint32]protocol.MemberActivity `json:"members,omitempty"`
}

// observePublication records the published round.
func (s *State) observePublication(run *Run, round *Round) {
	s.advanceEvaluation(run, round)
	if len(round.Saved) > 0 {
		run.LastMerge = run.LastPublication
	}
	for _, member := range s.Members {
		outcome := protocol.RoundNotInRoster
		if _, isSaved := round.Saved[member.ID]; isSaved {
			outcome = protocol.RoundSaved
		} else if round.Roster[member.ID] > 0 {
			outcome = protocol.RoundMissed
		} else if run.Participants[member.ID].RecentRounds == "" {
			continue
		}
		run.changeParticipant(member.ID, func(participant *Participant) {
			outcomes := participant.RecentRounds + outcome
			participant.RecentRounds = outcomes[max(0, len(outcomes)-recentRoundLimit):]
		})
	}
}

func (s *State) updateActivity(member uint32, update func(*protocol.MemberActivity)) {
	if s.Audit.Activity.Members == nil {
		s.Audit.Activity.Members = map[uint32]protocol.MemberActivity{}
	}
	activity := s.Audit.Activity.Members[member]
	update(&activity)
	s.Audit.Activity.Members[member] = activity
}

// updateRefusals replaces the member's map of refusals, so that a status may share the previous one.
func (s *State) updateRefusals(member uint32, code protocol.Code, update func(*protocol.MemberRefusals)) {
	s.updateActivity(member, func(activity *protocol.MemberActivity) {
		refusals := activity.Refusals[code]
		update(&refusals)
		updated := map[protocol.Code]protocol.MemberRefusals{}
		maps.Copy(updated, activity.Refusals)
		updated[code] = refusals
		activity.Refusals = updated
	})
}

func (s *State) observeLoggedRefusal(record *LogRefusal, now time.Time) {
	s.updateRefusals(record.Member, record.Refusal.Code, func(refusals *protocol.MemberRefusals) {
		*refusals = protocol.MemberRefusals{Count: refusals.Count + 1, LastRound: record.Round, LastTime: now, LastMessage: TruncateDetail(record.Refusal.Message)}
	})
}

func (s *State) observeCountedRefusals(member uint32, counts protocol.RefusalCounts) {
	s.updateActivity(member, func(activity *protocol.MemberActivity) { activity.StaleCount += counts.StaleCount })
	for code, count := range counts.Refusals {
		s.updateRefusals(member, code, func(refusals *protocol.MemberRefusals) { refusals.Count += count })
	}
}

// GetTotals returns the counts since the cluster was created.
func (a *AuditLog) GetTotals() protocol.RefusalCounts {
	return protocol.RefusalCounts{Refusals: maps.Clone(a.RefusalCounts), StaleCount: a.StaleCount}
}
