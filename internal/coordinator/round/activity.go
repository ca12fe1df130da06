package round

import (
	"cmp"
	"maps"
	"time"

	"sparsemerge/internal/format/protocol"
)

// recentRoundLimit is the length of protocol.MemberActivity.RecentRounds.
const recentRoundLimit = 100

// Activity is the history of one run's refusals and stale updates. No decision depends on it.
type Activity struct {
	Counts  protocol.RefusalCounts             `json:"counts,omitzero"`
	Members map[uint32]protocol.MemberActivity `json:"members,omitempty"`
}

// Contribution is what a replaced run keeps of a member's participation.
type Contribution struct {
	SavedCount          int      `json:"saved_count,omitzero"`
	EligibleCount       int      `json:"eligible_count,omitzero"`
	LastSavedRound      uint32   `json:"last_saved_round,omitzero"`
	LongestMissedStreak int      `json:"longest_missed_streak,omitzero"`
	TokenCount          uint64   `json:"token_count,omitzero"`
	LossGain            *float64 `json:"loss_gain,omitempty"`
}

func (r *Run) getContribution(member uint32) Contribution {
	if r.IsArchived {
		return r.Contributions[member]
	}
	participant := r.Participants[member]
	return Contribution{
		SavedCount: participant.SavedCount, EligibleCount: participant.EligibleCount, LastSavedRound: participant.LastSavedRound,
		LongestMissedStreak: participant.LongestMissedStreak, TokenCount: participant.TokenCount, LossGain: cmp.Or(r.getLossGain(member), participant.LossGain),
	}
}

// recordContributions precedes archiveRun, which deletes the participants and their reports.
func (r *Run) recordContributions(members []*Member) {
	r.Contributions = map[uint32]Contribution{}
	for _, member := range members {
		if contribution := r.getContribution(member.ID); contribution != (Contribution{}) {
			r.Contributions[member.ID] = contribution
		}
	}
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

// findActivity returns that of run id. The production run also takes the refusals that belong to no run.
func (s *State) findActivity(id protocol.RunID) *Activity {
	run, err := s.FindRun(id)
	if err != nil {
		run = s.GetCurrentRun("")
	}
	if run == nil {
		return &s.Audit.Activity
	}
	return &run.Activity
}

func (a *Activity) updateMember(member uint32, update func(*protocol.MemberActivity)) {
	if a.Members == nil {
		a.Members = map[uint32]protocol.MemberActivity{}
	}
	activity := a.Members[member]
	update(&activity)
	a.Members[member] = activity
}

// updateRefusals replaces the member's map of refusals, so that a status may share the previous one.
func (a *Activity) updateRefusals(member uint32, code protocol.Code, update func(*protocol.MemberRefusals)) {
	a.updateMember(member, func(activity *protocol.MemberActivity) {
		refusals := activity.Refusals[code]
		update(&refusals)
		updated := map[protocol.Code]protocol.MemberRefusals{}
		maps.Copy(updated, activity.Refusals)
		updated[code] = refusals
		activity.Refusals = updated
	})
}

func (a *Activity) observeLoggedRefusal(record *LogRefusal, now time.Time) {
	a.Counts.AddCounts(protocol.RefusalCounts{Refusals: map[protocol.Code]uint64{record.Refusal.Code: 1}})
	a.updateRefusals(record.Member, record.Refusal.Code, func(refusals *protocol.MemberRefusals) {
		*refusals = protocol.MemberRefusals{Count: refusals.Count + 1, LastRound: record.Round, LastTime: now, LastMessage: TruncateDetail(record.Refusal.Message)}
	})
}

func (a *Activity) observeCountedRefusals(command *CountRefusals) {
	a.Counts.AddCounts(protocol.RefusalCounts{Refusals: command.Counts, StaleCount: command.StaleCount})
	for member, counts := range command.Members {
		a.updateMember(member, func(activity *protocol.MemberActivity) { activity.StaleCount += counts.StaleCount })
		for code, count := range counts.Refusals {
			a.updateRefusals(member, code, func(refusals *protocol.MemberRefusals) { refusals.Count += count })
		}
	}
}

// GetTotals returns the counts since the cluster was created.
func (a *AuditLog) GetTotals() protocol.RefusalCounts {
	return protocol.RefusalCounts{Refusals: maps.Clone(a.RefusalCounts), StaleCount: a.StaleCount}
}
