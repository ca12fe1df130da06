package policy

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/protocol"
)

// journal/selected-uploaders.md has the reasons for these values.
const (
	// sparePercent of the quorum is selected beyond it.
	sparePercent = 5
	// timeoutPercent is the timeout of the selected members, in percent of the round's length or of the longest lead time.
	timeoutPercent = 110
	// latestTimeoutPercent of the deadline leaves the rest to the uploads of substitutes.
	latestTimeoutPercent = 90
	// A minority's reports count up to minorityLeadTimeLimit, or up to leadTimeSpread times the median.
	minorityLeadTimeLimit = 3 * time.Second
	leadTimeSpread        = 2
)

// scheduleRound sets the target time and the timeout of next, and selects its uploaders.
func scheduleRound(run *round.Run, next *round.Round) {
	latestTimeout := next.GetDeadline() * latestTimeoutPercent / 100
	length := min(protocol.ConvertSeconds(next.Descriptor.RoundSeconds), (latestTimeout-next.Elapsed)*100/timeoutPercent)
	if run.Settings.LocalSteps == 0 {
		next.Target = next.Elapsed + length
	}
	next.Uploaders = selectUploaders(run, next)
	next.Uploaders.Timeout = latestTimeout
	if !run.Settings.PlannedClock {
		leadTime := min(run.LeadTimes.Longest, max(minorityLeadTimeLimit, leadTimeSpread*run.LeadTimes.Median))
		next.Uploaders.Timeout = min(latestTimeout, next.Elapsed+max(length, leadTime)*timeoutPercent/100)
	}
}

// selectUploaders takes the quorum, the spares, and as many members as were recently late, from the front of the queue.
// It takes all in round 1 and after an empty round, whose successor needs every member's statistics.
func selectUploaders(run *round.Run, next *round.Round) round.Uploaders {
	quorumCount, version := next.Descriptor.QuorumCount, run.GetVersion()
	uploaders := round.Uploaders{SpareCount: (quorumCount*sparePercent + 50) / 100}
	selectedCount := quorumCount + uploaders.SpareCount + slices.Max(run.RecentLateCounts[:])
	if run.LastPublication == nil || run.LastPublication.SavedCount == 0 {
		selectedCount = len(next.Roster)
	}
	behindCount, overdueCount := 0, 0
	for index, entry := range listQueue(run, next) {
		if entry.lastSavedRound < version && behindCount < quorumCount+uploaders.SpareCount {
			uploaders.Behind.AddMember(entry.member)
			if behindCount++; entry.lastSavedRound+1 < version && overdueCount < quorumCount {
				uploaders.Overdue.AddMember(entry.member)
				overdueCount++
			}
		} else if index >= selectedCount {
			continue
		}
		uploaders.Selected.AddMember(entry.member)
	}
	return uploaders
}

type queueEntry struct {
	member, lastTurnRound, lastSavedRound uint32
}

// listQueue orders the roster by the members' last turns. An unused turn counts like a save, or members that never upload
// would keep the first positions. Ties follow the round's secret key, so that no member can compute the others'
// positions, and no member's turns coincide with the partition period.
//
// Absent members come last, because one may return before the plan is committed. The opening drops the others.
func listQueue(run *round.Run, next *round.Round) []queueEntry {
	var present, absent []queueEntry
	for _, member := range slices.Sorted(maps.Keys(next.Roster)) {
		participant := run.Participants[member]
		entry := queueEntry{member, max(participant.LastSavedRound, participant.LastTurnRound), participant.LastSavedRound}
		if participant.IsAbsent {
			absent = append(absent, entry)
		} else {
			present = append(present, entry)
		}
	}
	rand.New(rand.NewChaCha8(next.ChecksumKey)).Shuffle(len(present), func(i, j int) { present[i], present[j] = present[j], present[i] })
	slices.SortStableFunc(present, func(a, b queueEntry) int {
		return cmp.Or(cmp.Compare(a.lastTurnRound, b.lastTurnRound), cmp.Compare(a.lastSavedRound, b.lastSavedRound))
	})
	return append(present, absent...)
}

// GetNextEvent returns the elapsed time from which a tick does more than advance the time of the open round.
func GetNextEvent(run *round.Run) time.Duration {
	if run.Round.HasTimedOut() {
		return run.Round.GetDeadline()
	}
	return run.Round.Uploaders.Timeout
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
	if run.Round.HasTimedOut() { // From then on, a round without a quorum in contact only waits.
		requiredCount = run.Round.Descriptor.QuorumCount
	}
	return &round.Tick{Run: run.ID, Round: run.Round.Descriptor.Round, Elapsed: elapsed, IsIdle: presentCount < requiredCount}
}

// GetPreparationTimeout returns how long a minority of preparing members can delay first, which is round 1.
func GetPreparationTimeout(run *round.Run, first *round.Round) time.Duration {
	seconds := first.Descriptor.TrainingSeconds + getTransferSeconds(run, run.Retained.Checkpoints[0].Size+run.CoordinateMapSize)
	return protocol.ConvertSeconds(seconds * timeoutPercent / 100)
}
