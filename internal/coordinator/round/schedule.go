package round

import (
	"cmp"
	"slices"
	"time"

	"sparsemerge/internal/format/protocol"
)

const (
	// reservationPercent is the length of a reservation, in percent of the slowest supported member's cycle.
	reservationPercent = 110
	// reservationDeadlinePercent leaves held members the rest of the deadline for their uploads.
	reservationDeadlinePercent = 90
	bytesPerMegabit            = 125_000
	// minimumCyclePercent is the shortest cycle, in percent of its download. A delta then takes less than half of a
	// reservation, which keeps a catch-up within 1.25 times the dense size; see journal/catch-up.md.
	minimumCyclePercent = 200

	// Only one in extensionPeriod trained rounds may extend its reservations, so members cannot take turns to extend
	// every round. A member has two or three such rounds between its first expired reservation and its tenth missed round.
	extensionPeriod = 3
	// minimumExtendedReservation covers the fixed costs of a round, which a very short cycle omits.
	minimumExtendedReservation = time.Second
)

// Reservations are the slots of a round's quorum that only the Awaited members may take. Without them the same slow
// members would miss every quorum. They expire at the elapsed time Until if a quorum of updates has arrived by then.
type Reservations struct {
	Awaited map[uint32]bool `json:"awaited"`
	Until   time.Duration   `json:"until"`
	// IsEnforced is false in a round that opened before Upgrade, where the order is only advice.
	IsEnforced bool `json:"is_enforced,omitzero"`
	// UploadTime is the duration of one upload on the slowest supported link.
	UploadTime time.Duration `json:"upload_time,omitzero"`
	// Held has the members whose valid update waits for a slot.
	Held map[uint32]bool `json:"held,omitempty"`
	// IsOverdue is true if Until passed before a quorum of updates had arrived.
	IsOverdue bool `json:"is_overdue,omitzero"`
	// IsStrict makes overdue reservations expire as soon as the quorum of updates has arrived.
	IsStrict bool `json:"is_strict,omitzero"`
	// Slack is added to the expiry in an extended round.
	Slack time.Duration `json:"slack,omitzero"`
	// ExtendedUntil is the expiry in an extended round, or 0 until its quorum of updates has arrived.
	ExtendedUntil time.Duration `json:"extended_until,omitzero"`
}

// getTransferTime returns the time that size bytes take on the slowest supported link.
func (r *Run) getTransferTime(size int64) time.Duration {
	return protocol.ConvertSeconds(float64(size) / bytesPerMegabit / r.Settings.SlowestLinkMbit)
}

// GetSlowestCycle returns the time to download the newest delta, train and upload uploadSize bytes on the slowest
// supported link. It depends on nothing that a member reports.
func (r *Run) GetSlowestCycle(uploadSize int) time.Duration {
	return protocol.ConvertSeconds(r.Settings.TrainingSeconds) + r.getTransferTime(r.Retained.Deltas[r.GetVersion()].Size+int64(uploadSize))
}

// GetPreparationTimeout returns how long a minority of preparing members can delay round 1.
func (r *Run) GetPreparationTimeout() time.Duration {
	duration := protocol.ConvertSeconds(r.Settings.TrainingSeconds) + r.getTransferTime(r.Retained.Checkpoints[0].Size+r.CoordinateMapSize)
	return duration * reservationPercent / 100
}

// scheduleRound sets the target time of the round that has just opened, and reserves one slot of its quorum for each
// member that needs one. If there are more such members than slots, they take turns.
func (r *Run) scheduleRound(hasCurrentFormat bool) {
	round := r.Round
	cycle := r.GetSlowestCycle(round.Descriptor.Plan.ByteLimit)
	if hasCurrentFormat {
		cycle = max(cycle, r.getTransferTime(r.Retained.Deltas[r.GetVersion()].Size)*minimumCyclePercent/100)
	}
	duration := min(cycle*reservationPercent/100, round.getLatestExpiry()-round.Elapsed)
	round.Reservations = Reservations{
		Awaited: map[uint32]bool{}, Until: round.Elapsed + duration, IsEnforced: true, IsStrict: hasCurrentFormat,
		UploadTime: r.getTransferTime(int64(round.Descriptor.Plan.ByteLimit)),
	}
	if r.Settings.LocalSteps == 0 {
		round.Target = round.Elapsed + duration*100/reservationPercent
	}
	var candidates []uint32
	for member := range round.Roster {
		if r.needsReservation(r.Participants[member]) {
			candidates = append(candidates, member)
		}
	}
	// An expired reservation counts like a save. Otherwise members that never upload would keep the first positions.
	getLastTurn := func(member uint32) uint32 {
		return max(r.Participants[member].LastSavedRound, r.Participants[member].LastExpiredRound)
	}
	slices.SortFunc(candidates, func(a, b uint32) int {
		return cmp.Or(cmp.Compare(getLastTurn(a), getLastTurn(b)), cmp.Compare(r.Participants[a].LastSavedRound, r.Participants[b].LastSavedRound), cmp.Compare(a, b))
	})
	for _, member := range candidates[:min(len(candidates), round.Descriptor.QuorumCount)] {
		round.Reservations.Awaited[member] = true
		switch expiredCount := r.Participants[member].ExpiredCount; {
		case hasCurrentFormat && expiredCount > 0 && (r.TrainedRoundCount+1)%extensionPeriod == 0:
			round.Reservations.IsStrict, round.Reservations.Slack = false, max(0, minimumExtendedReservation-duration)
		case !hasCurrentFormat && expiredCount%9 >= 6: // The rule of ReservationFormatVersion, which must not change.
			round.Reservations.Until = min(round.Elapsed+max(duration, minimumExtendedReservation), round.getLatestExpiry())
		}
	}
}

// needsReservation is true for a member in contact that missed the previous round. A member that has been too late
// for a reservation also needs one while it is saved less often than the average: a round that closed without it would
// leave it behind for several more.
func (r *Run) needsReservation(participant Participant) bool {
	isBelowAverage := 100*participant.SavedCount < r.Settings.QuorumPercent*participant.EligibleCount
	return !participant.IsAbsent && (participant.LastSavedRound < r.GetVersion() || (participant.LastExpiredRound > 0 && isBelowAverage))
}

// releaseReservation frees the slot of a member that will not use it.
func (r *Run) releaseReservation(member uint32) {
	if r.Round != nil && r.Round.Reservations.IsEnforced {
		delete(r.Round.Reservations.Awaited, member)
	}
}

func (r *Round) countReservedSlots() int {
	if !r.Reservations.IsEnforced {
		return 0
	}
	return len(r.Reservations.Awaited)
}

// countFreeSlots returns the slots of the quorum that are neither taken nor reserved.
func (r *Round) countFreeSlots() int {
	count := r.Descriptor.QuorumCount - len(r.Saved) - r.countReservedSlots()
	for _, pending := range r.Pending {
		if pending.HasSlot {
			count--
		}
	}
	return count
}

// CountAvailableSlots returns how many slots of an open round the member competes for. With 0 its update must wait.
func (s *State) CountAvailableSlots(id protocol.RunID, number, member uint32) int {
	_, round := s.findRound(id, number)
	switch {
	case round == nil || round.Closed:
		return 0
	case round.countReservedSlots() == 0 || round.Reservations.Awaited[member]:
		// Pending updates do not count here, so nearly empty ones cannot keep out those that minimum_updates needs.
		return round.Descriptor.QuorumCount - len(round.Saved)
	}
	return max(0, round.countFreeSlots())
}

// RecordContacts commits which members have lost or regained contact. An absent member gets no reservation.
type RecordContacts struct {
	Run     protocol.RunID `json:"run"`
	Present []uint32       `json:"present,omitempty"`
	Absent  []uint32       `json:"absent,omitempty"`
}

func (c *RecordContacts) computeDecision(s *State, _ *Command) (decision, error) {
	run, err := s.FindRun(c.Run)
	if err != nil || run.Ending != "" || len(c.Present)+len(c.Absent) == 0 {
		return decision{}, err
	}
	return newEffect(func(auditor) {
		for _, member := range c.Present {
			run.changeParticipant(member, func(participant *Participant) { participant.IsAbsent = false })
			if run.IsAwaitingTrainers() {
				run.Round.AwaitsTrainers = false
			}
		}
		for _, member := range c.Absent {
			run.changeParticipant(member, func(participant *Participant) { participant.IsAbsent = true })
			run.releaseReservation(member)
		}
	}), nil
}
