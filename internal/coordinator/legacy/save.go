package legacy

import (
	"sparsemerge/internal/format/protocol"
)

// Save saves a validated update in the open round, or stores it as pending.
type Save struct {
	Run           protocol.RunID `json:"run"`
	Round         uint32         `json:"round"`
	Member        uint32         `json:"member"`
	PreviousRound uint32         `json:"previous_round"`
	Weight        uint32         `json:"weight"`
	Update        SavedUpdate    `json:"update"`
	Statistics    Statistics     `json:"statistics"`
	EntryCount    int            `json:"entry_count,omitzero"`
}

func (c *Save) applyTo(s *State, _ auditor) {
	run, round := s.findRound(c.Run, c.Round)
	if round == nil || round.Closed || round.hasStoredUpdate(c.Member) || !round.hasSlotFor(c.Member) {
		return
	}
	state := s.GetMember(c.Member).State
	if state == protocol.MemberRevoked || state == protocol.MemberInvited || c.Weight == 0 || c.Weight != round.Roster[c.Member] ||
		c.PreviousRound != run.Participants[c.Member].LastSavedRound {
		return
	}
	missingCount, isNearlyEmpty := round.countMissingUpdates(), c.EntryCount < round.Descriptor.MinimumEntries || c.Weight < round.MinimumWeight
	if !isNearlyEmpty {
		missingCount--
	}
	round.AwaitsTrainers = false
	statistics := c.Statistics
	if !s.HasFormat(ReservationFormatVersion) {
		statistics.VersionDivergence = 0
	}
	if !s.HasFormat(PolicyFormatVersion) {
		statistics.StepSeconds = 0
	}
	// Statistics of pending updates count, or a step that makes every update nearly empty would never be corrected.
	run.changeParticipant(c.Member, func(participant *Participant) { participant.Statistics = statistics })
	hasSlot := !isNearlyEmpty || round.Reservations.Awaited[c.Member]
	delete(round.Reservations.Awaited, c.Member)
	delete(round.Reservations.Deferred, c.Member)
	if missingCount > 0 {
		if round.Pending == nil {
			round.Pending = map[uint32]PendingUpdate{}
		}
		round.Pending[c.Member] = PendingUpdate{Update: c.Update, IsNearlyEmpty: isNearlyEmpty, HasSlot: hasSlot}
		return
	}
	run.saveUpdate(c.Member, c.Update)
	run.savePendingUpdates()
	round.Closed = len(round.Saved) >= round.Descriptor.QuorumCount
}

func (r *Run) saveUpdate(member uint32, update SavedUpdate) {
	r.Round.Saved[member] = update
	r.changeParticipant(member, func(participant *Participant) {
		participant.LastSavedRound = r.Round.Descriptor.Round
		participant.SavedCount++
		participant.ExpiredCount = 0
	})
}
