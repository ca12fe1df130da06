package policy

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/placement"
	"sparsemerge/internal/format/protocol"
)

// journal/selected-uploaders.md has the reasons for these values.
const (
	// sparePercent of the quorum is selected beyond it.
	sparePercent = 5
	// No spare replaces a member that is saved less often than lowestSharePercent of the average.
	lowestSharePercent = 85
	// A late member has priority in one of lateMemberPeriod rounds, and so still three times in ten.
	lateMemberPeriod = 3
	// timeoutPercent is the timeout of the selected members, in percent of the round's length.
	timeoutPercent = 110
	// latestTimeoutPercent of the deadline leaves the rest to the uploads of substitutes.
	latestTimeoutPercent = 90
	// Updates flow if flowPercent of the quorum arrives between two checks of the progress.
	flowPercent           = 2
	shortestCheckInterval = 100 * time.Millisecond
	// Servers that take less than saturationShare of their peak rate have capacity left.
	saturationShare = 1.0 / 3
	// leadTimePercent covers the variation of a lead time, and the delay of the view.
	leadTimePercent = 150
	// A minority's lead times extend the timeout up to minorityTimeoutLimit, or up to leadTimeSpread times the median.
	minorityTimeoutLimit = 3 * time.Second
	leadTimeSpread       = 2
	// largestLateness bounds how many timeouts a late quorum counts as, because the cause may have ended.
	largestLateness = 4
	// assumedBytesPerSecond, 1 Gbit/s, is the rate at which a round's uploads should end if no store knows its link.
	assumedBytesPerSecond = 1000 * bytesPerMegabit
)

// scheduleRound sets the target time and the timeout of next, and selects its uploaders.
func scheduleRound(run *round.Run, next *round.Round, stores placement.Directory) {
	settings, leadTimes, uploadSize := run.Settings, run.LeadTimes, int64(next.Descriptor.Plan.ByteLimit)
	latestTimeout := getLatestTimeout(next)
	length := min(protocol.ConvertSeconds(next.Descriptor.RoundSeconds), (latestTimeout-next.Elapsed)*100/timeoutPercent)
	untilTarget := length
	next.Uploaders = selectUploaders(run, next)
	intakeTime := computeIntakeTime(next, stores)
	if settings.Overlap && !hasFixedSteps(run) && !settings.PlannedClock {
		if settings.TrainingSeconds == 0 { // The servers' time since the close is part of the length, if an upload still fits.
			uploadTime := protocol.ConvertSeconds(getTransferSeconds(run, uploadSize))
			untilTarget = min(length, max(length-next.Elapsed, uploadTime*leadTimePercent/100, leadTimes.Median*timeoutPercent/100))
		}
		if intakeTime > 0 { // An earlier target would only make the updates wait for their turns.
			untilTarget = max(untilTarget, min(intakeTime+leadTimes.Median, (latestTimeout-next.Elapsed)*100/timeoutPercent))
			length = max(length, untilTarget)
		}
		spread := cmp.Or(intakeTime, protocol.ConvertSeconds(getQuorumBytes(next)/assumedBytesPerSecond))
		next.Uploaders.TargetSpread = max(0, min(spread, untilTarget-leadTimes.Median))
	}
	if settings.LocalSteps == 0 {
		next.Target = next.Elapsed + untilTarget
	}
	next.Uploaders.Timeout = latestTimeout
	if !settings.PlannedClock {
		measuredTimeout := min(leadTimes.Longest*leadTimePercent/100, max(minorityTimeoutLimit, leadTimeSpread*leadTimes.Median))
		queueTime := max(0, intakeTime-next.Uploaders.TargetSpread) // The updates of equal targets wait for their turns.
		next.Uploaders.Timeout = min(latestTimeout, next.Elapsed+queueTime+max(untilTarget+length*(timeoutPercent-100)/100, measuredTimeout))
		if quorumTime := min(findArrivalTime(run, next.Present, next.Descriptor.QuorumCount), largestLateness*next.Uploaders.Timeout); quorumTime > next.Elapsed+length*timeoutPercent/100 {
			if leadTimes.Median == 0 { // Most members report no lead time, so this replaces their median.
				quorumTime *= leadTimeSpread
			}
			next.Uploaders.Timeout = min(latestTimeout, max(next.Uploaders.Timeout, quorumTime))
		}
	}
}

// findArrivalTime returns the time within which the last updates of count of the present members have arrived, or 0. The
// other members cannot lengthen it.
func findArrivalTime(run *round.Run, present round.MemberSet, count int) time.Duration {
	var times []time.Duration
	for _, member := range present.ListMembers() {
		if arrivalTime := run.Participants[member].ArrivalTime; arrivalTime > 0 {
			times = append(times, arrivalTime)
		}
	}
	if slices.Sort(times); len(times) < count {
		return 0
	}
	return times[count-1]
}

// selectUploaders takes the quorum, the spares, and as many members as recent rounds have lacked, from the front of the queue.
// A member that has missed a timeout since its last save does not count. It takes all in round 1 and after an empty round,
// whose successor needs every member's statistics.
func selectUploaders(run *round.Run, next *round.Round) round.Uploaders {
	quorumCount := next.Descriptor.QuorumCount
	uploaders := round.Uploaders{SpareCount: (quorumCount*sparePercent + 50) / 100}
	selectedCount := quorumCount + uploaders.SpareCount + run.CountExtraUploaders()
	if run.LastPublication == nil || run.LastPublication.SavedCount == 0 {
		selectedCount = len(next.Roster)
	}
	behindCount, overdueCount := 0, 0
	for index, entry := range listQueue(run, next) {
		if needsPriority(run, run.Participants[entry.member]) && behindCount < quorumCount+uploaders.SpareCount {
			uploaders.Behind.AddMember(entry.member)
			if behindCount++; overdueCount < quorumCount && isOverdue(run, run.Participants[entry.member]) {
				uploaders.Overdue.AddMember(entry.member)
				overdueCount++
			}
		} else if index >= selectedCount {
			continue
		}
		if uploaders.Selected.AddMember(entry.member); run.Participants[entry.member].TimeoutCount > 0 {
			selectedCount++
		}
	}
	return uploaders
}

// needsPriority is true for a member that missed the last round. One that keeps missing its timeouts would delay every round.
func needsPriority(run *round.Run, participant round.Participant) bool {
	isLate := participant.TimeoutCount >= protocol.LateMemberThreshold
	return participant.LastSavedRound < run.GetVersion() && (!isLate || participant.LastTurnRound+lateMemberPeriod <= run.GetVersion()+1)
}

// isOverdue reports whether a member that missed the last round must not miss the next. Without the test of its share, the
// members that always arrive last would be saved only in every third round.
func isOverdue(run *round.Run, participant round.Participant) bool {
	return participant.LastSavedRound+1 < run.GetVersion() ||
		100*100*participant.SavedCount < lowestSharePercent*run.Settings.QuorumPercent*participant.EligibleCount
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

// GetNextEvent returns the elapsed time from which a tick does more than advance the time of the open round. From one
// interval before the timeout until substitutes are called, the leader checks the progress in each interval.
func GetNextEvent(run *round.Run) time.Duration {
	uploaders := run.Round.Uploaders
	interval := uploaders.Timeout * (timeoutPercent - 100) / timeoutPercent
	switch {
	case uploaders.CallsSubstitutes || uploaders.Timeout == 0: // A round of an earlier format has no selection.
		return run.Round.GetDeadline()
	case uploaders.SpareCount == 0 || (uploaders.CheckTime > 0 && !run.Round.HasTimedOut()):
		return uploaders.Timeout
	case uploaders.CheckTime == 0:
		return max(0, uploaders.Timeout-interval)
	}
	return min(uploaders.CheckTime+max(interval, shortestCheckInterval), getLatestTimeout(run.Round))
}

func getLatestTimeout(current *round.Round) time.Duration {
	return current.GetDeadline() * latestTimeoutPercent / 100
}

// isCongested reports whether the servers rather than the members seem to delay a round, so that substitutes would only
// add to the load. A quorum without spares is too small to congest them. Members choose when they send, so the evidence
// must be beyond a few of them: the servers take updates at a good part of the highest rate that they have shown, or so
// many are missing that the substitutes could not complete the quorum.
func isCongested(run *round.Run, elapsed time.Duration) bool {
	current := run.Round
	uploaders, arrivedCount, quorumCount := current.Uploaders, current.CountArrivedUpdates(), current.Descriptor.QuorumCount
	if uploaders.SpareCount == 0 || elapsed >= getLatestTimeout(current) {
		return false
	}
	flowCount := arrivedCount - uploaders.CheckedCount
	isFlowing := 100*flowCount >= flowPercent*quorumCount && float64(flowCount) >= saturationShare*findPeakIntake(run, elapsed-uploaders.CheckTime)
	isMostMissing := current.Present.CountMembers()-uploaders.Selected.CountMembers() < quorumCount && 2*arrivedCount < quorumCount
	return isFlowing || (isMostMissing && elapsed < 2*uploaders.Timeout)
}

// findPeakIntake returns the most updates that the servers have taken per interval in the open round of run.
func findPeakIntake(run *round.Run, interval time.Duration) float64 {
	var times []time.Duration
	for member := range run.Round.Roster {
		if run.Round.HasArrived(member) {
			times = append(times, run.Participants[member].ArrivalTime)
		}
	}
	slices.Sort(times)
	window, peakCount := max(interval, arrivalResolution), 0
	for first, start := range times {
		end, _ := slices.BinarySearch(times, start+window)
		peakCount = max(peakCount, end-first)
	}
	return float64(peakCount) * interval.Seconds() / window.Seconds()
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
	tick := &round.Tick{Run: run.ID, Round: run.Round.Descriptor.Round, Elapsed: elapsed, IsIdle: presentCount < requiredCount}
	tick.ChecksProgress = elapsed >= GetNextEvent(run)
	tick.CallsSubstitutes = tick.ChecksProgress && elapsed >= run.Round.Uploaders.Timeout && !isCongested(run, elapsed)
	return tick
}

// GetPreparationTimeout returns how long a minority of preparing members can delay first, which is round 1.
func GetPreparationTimeout(run *round.Run, first *round.Round) time.Duration {
	seconds := first.Descriptor.TrainingSeconds + getTransferSeconds(run, run.Retained.Checkpoints[0].Size+run.CoordinateMapSize)
	return protocol.ConvertSeconds(seconds * timeoutPercent / 100)
}
