package policy

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/protocol"
)

// journal/reserved-slots.md has the reasons for these values.
const (
	// reservationPercent is the length of a reservation, in percent of the round's.
	reservationPercent = 110
	// latestExpiryPercent of the deadline leaves the rest to the uploads of held members.
	latestExpiryPercent = 90
	// One in gracePeriod trained rounds has a grace time. Members cannot change that period, and each has three such
	// rounds before its tenth miss.
	gracePeriod = 3
)

// scheduleRound sets the target time of next, and reserves one slot of its quorum for each member that needs one. If
// there are more such members than slots, they take turns.
func scheduleRound(run *round.Run, next *round.Round) {
	length := min(protocol.ConvertSeconds(next.Descriptor.RoundSeconds), (getLatestExpiry(next)-next.Elapsed)*100/reservationPercent)
	if run.Settings.LocalSteps == 0 {
		next.Target = next.Elapsed + length
	}
	next.Reservations = round.Reservations{
		Awaited: map[uint32]bool{}, Until: next.Elapsed + length*reservationPercent/100,
		UploadTime: protocol.ConvertSeconds(getTransferSeconds(run, int64(next.Descriptor.Plan.ByteLimit))),
	}
	var candidates, absentCandidates []uint32
	for _, member := range slices.Sorted(maps.Keys(next.Roster)) {
		switch participant := run.Participants[member]; {
		case !needsReservation(run, participant):
		case participant.IsAbsent:
			absentCandidates = append(absentCandidates, member)
		default:
			candidates = append(candidates, member)
		}
	}
	// An unused reservation counts like a save. Otherwise members that never upload would keep the first positions.
	getLastTurn := func(member uint32) uint32 {
		participant := run.Participants[member]
		return max(participant.LastSavedRound, participant.LastExpiredRound, participant.LastReservedRound)
	}
	slices.SortFunc(candidates, func(a, b uint32) int {
		return cmp.Or(cmp.Compare(getLastTurn(a), getLastTurn(b)), cmp.Compare(run.Participants[a].LastSavedRound, run.Participants[b].LastSavedRound), cmp.Compare(a, b))
	})
	// A member may return before this decision is committed. The opening drops the slots of those that are still absent.
	candidates = append(candidates, absentCandidates...)
	for _, member := range candidates[:min(len(candidates), next.Descriptor.QuorumCount)] {
		next.Reservations.Awaited[member] = true
	}
}

// needsReservation is true for a member that missed the previous round. A member that has been too late
// for a reservation also needs one while it is saved less often than the average: a round that closed without it would
// leave it behind for several more. That excludes a pipelined trainer, which reports its step time: it does not fall
// behind, and with long steps it has nothing new to send right after a save, so every round would last until the expiry.
func needsReservation(run *round.Run, participant round.Participant) bool {
	isBelowAverage := 100*participant.SavedCount < run.Settings.QuorumPercent*participant.EligibleCount
	isPipelined := run.Settings.Overlap && run.Settings.LocalSteps == 0 && participant.Statistics.StepSeconds > 0
	return participant.LastSavedRound < run.GetVersion() || (participant.LastExpiredRound > 0 && isBelowAverage && !isPipelined)
}

func getLatestExpiry(current *round.Round) time.Duration {
	return current.GetDeadline() * latestExpiryPercent / 100
}

// computeExpiry returns the elapsed time at which the reservations of the open round expire. A late quorum, or a
// reservation below latencySeconds, shows that the plan understates the round; the grace time is the sum of both errors.
func computeExpiry(run *round.Run, elapsed time.Duration) time.Duration {
	current, reservations := run.Round, run.Round.Reservations
	if !current.HasQuorumArrived() || run.Settings.PlannedClock {
		return getLatestExpiry(current)
	}
	expiry := reservations.Until
	if (run.TrainedRoundCount+1)%gracePeriod == 0 {
		lateness := max(0, cmp.Or(reservations.QuorumTime, elapsed)-reservations.Until)
		graceTime := lateness + protocol.ConvertSeconds(max(0, latencySeconds-current.Descriptor.RoundSeconds*reservationPercent/100))
		expiry += lateness + graceTime
	}
	return min(expiry, getLatestExpiry(current))
}

// GetNextEvent returns the elapsed time from which a tick does more than advance the time of the open round.
func GetNextEvent(run *round.Run) time.Duration {
	if run.Round.CountReservedSlots() == 0 {
		return run.Round.GetDeadline()
	}
	if run.Round.HasQuorumArrived() && run.Round.Reservations.QuorumTime == 0 {
		return run.Round.Reservations.Until // That tick measures the lateness.
	}
	return computeExpiry(run, 0)
}

// PlanTick returns the tick of the open round at the elapsed time.
func PlanTick(run *round.Run, elapsed time.Duration) *round.Tick {
	presentCount := 0
	for member := range run.Round.Roster {
		if !run.Participants[member].IsAbsent {
			presentCount++
		}
	}
	requiredCount := max(1, run.Round.Descriptor.MinimumUpdates)
	if run.Round.Elapsed >= run.Round.Reservations.Until { // From then on, a round without a quorum in contact only waits.
		requiredCount = run.Round.Descriptor.QuorumCount
	}
	return &round.Tick{
		Run: run.ID, Round: run.Round.Descriptor.Round, Elapsed: elapsed,
		ExpiresReservations: elapsed >= computeExpiry(run, elapsed), IsIdle: presentCount < requiredCount,
	}
}

// GetPreparationTimeout returns how long a minority of preparing members can delay first, which is round 1.
func GetPreparationTimeout(run *round.Run, first *round.Round) time.Duration {
	seconds := first.Descriptor.TrainingSeconds + getTransferSeconds(run, run.Retained.Checkpoints[0].Size+run.CoordinateMapSize)
	return protocol.ConvertSeconds(seconds * reservationPercent / 100)
}
