package legacy

import (
	"math/bits"
	"slices"
	"strings"
	"time"

	"sparsemerge/internal/format/protocol"
)

// planAdvisoryOrder is the rule of BaseFormatVersion, which must not change. It awaits the members whose count of
// consecutively missed rounds is a power of two, for a time that follows from their reported cycles.
func (r *Run) planAdvisoryOrder(roster map[uint32]uint32, plan protocol.Plan, elapsed time.Duration) Reservations {
	getCycle := func(participant Participant) time.Duration {
		return protocol.ConvertSeconds(min(float64(participant.Statistics.CycleSeconds), r.Settings.DeadlineSeconds))
	}
	var cycles []time.Duration
	for member := range roster {
		if participant := r.Participants[member]; participant.SavedCount > 0 {
			cycles = append(cycles, getCycle(participant))
		}
	}
	reservations := Reservations{Awaited: map[uint32]bool{}}
	if len(cycles) == 0 {
		return reservations
	}
	slices.Sort(cycles)
	// A hostile tenth of the members cannot raise the 80th percentile above an honest member's cycle.
	percentile := cycles[(len(cycles)-1)*4/5]
	typical := 3*percentile + 2*time.Second
	// No claim extends the hold beyond what the slowest supported member needs, and the held members need time to upload.
	limit := min(elapsed+max(percentile, r.getLegacyCycle(plan))*3/2+2*time.Second, r.GetDeadline()*4/5)
	for member := range roster {
		participant := r.Participants[member]
		if bits.OnesCount(uint(participant.MissedStreak)) != 1 {
			continue
		}
		own := getCycle(participant)*5/4 + time.Second
		allowance := 2 * own
		if participant.SavedCount == 0 {
			allowance = typical * time.Duration(min(participant.MissedStreak, 64))
		} else if participant.MissedStreak == 1 {
			allowance = min(own, typical)
		}
		reservations.Awaited[member] = true
		reservations.Until = max(reservations.Until, min(elapsed+allowance, limit))
	}
	return reservations
}

// upgradeScreening discards the evidence of BaseFormatVersion's rules, and limits their suspensions, which only the
// text of the reason tells from the operator's.
func (s *State) upgradeScreening() {
	run := s.GetLastRun()
	if run == nil {
		return
	}
	run.Screening = Screening{Version: run.Screening.Version, Revision: run.Screening.Revision + 1}
	for _, member := range s.Members {
		if member.State == protocol.MemberSuspended && strings.Contains(member.StateReason, " in several rounds: the last has ") {
			s.limitSuspension(member, run.Participants[member.ID].LastSavedRound+legacySuspensionLength)
		}
	}
}
