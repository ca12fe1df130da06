package policy

import (
	"math"
	"slices"
	"time"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/placement"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/learning/statistics"
)

// journal/round-length.md has the reasons for these values.
const (
	bytesPerMegabit = 125_000
	// plannedClockLatencySeconds is the time from a close to the next opening on the planned clock, which measures nothing.
	plannedClockLatencySeconds = 1
	// transferOverhead covers the headers of TLS, TCP and IP, and lost packets.
	transferOverhead = 1.05
	// shortestTrainingSeconds bounds the rate of versions of a small adapter.
	shortestTrainingSeconds = 1
	// firstDeltaUpdateCount is the assumed size of a delta, in updates, so that round 1 trains as long as the later ones.
	firstDeltaUpdateCount = 1.5
	// largestDeltaShare is the share of a round that its delta may take on the slowest supported link. The rest lets a
	// member catch up; an agent reports its link as too slow above 0.9.
	largestDeltaShare = 0.8
	// computeSpread is how many times longer than the median a supported member's step is.
	computeSpread = 4
	// pipelinedRoundsPerStep is the most rounds that the median member's step spans.
	pipelinedRoundsPerStep = 2
	// fixedTrainingSeconds applies where steps do not follow the round: with local_steps, and in a private run, whose
	// members size one batch by the round.
	fixedTrainingSeconds = 60
	// unmeasuredRoundCount is the least estimate before such a round was measured. It ends with its steps, possibly in a
	// fraction of its planned length, and a private member cannot recover the budget that a low estimate has spent.
	unmeasuredRoundCount = 64
	// overlapRoundCount is how many round lengths a member trains on after its upload, while it has no new task.
	overlapRoundCount = 2
	// arrivalResolution is the interval of the ticks, from which the time of an arrival is known.
	arrivalResolution = time.Second
)

// hasFixedSteps reports whether the steps of a round are independent of the time that remains in it.
func hasFixedSteps(run *round.Run) bool {
	return run.Settings.LocalSteps > 0 || run.Settings.Privacy.IsRequired()
}

// getTransferSeconds returns the time that size bytes take on the slowest supported link.
func getTransferSeconds(run *round.Run, size int64) float64 {
	return float64(size) / bytesPerMegabit / run.Settings.SlowestLinkMbit
}

// computeIntakeTime returns the time in which the stores' links carry the quorum of next, or 0 if no store knows its link.
func computeIntakeTime(next *round.Round, stores placement.Directory) time.Duration {
	if _, bytesPerSecond := stores.GetIntake(); bytesPerSecond > 0 {
		return protocol.ConvertSeconds(getQuorumBytes(next) / bytesPerSecond)
	}
	return 0
}

func getQuorumBytes(next *round.Round) float64 {
	return float64(next.Descriptor.Plan.ByteLimit) * float64(next.Descriptor.QuorumCount)
}

// computeRoundLength returns how long a member on the slowest supported link trains in next, and how long next lasts.
func computeRoundLength(run *round.Run, next *round.Round, stores placement.Directory) (trainingSeconds, roundSeconds float64) {
	settings, uploadSize := run.Settings, int64(next.Descriptor.Plan.ByteLimit)
	deltaSize := findDeltaSize(run)
	if deltaSize == 0 && settings.TrainingSeconds == 0 {
		deltaSize = int64(firstDeltaUpdateCount * float64(uploadSize))
	}
	transferSeconds := getTransferSeconds(run, uploadSize+deltaSize)
	isFixed := hasFixedSteps(run)
	longestSeconds := settings.DeadlineSeconds * latestTimeoutPercent / timeoutPercent
	switch trainingSeconds = settings.TrainingSeconds; {
	case trainingSeconds > 0:
	case isFixed:
		trainingSeconds = min(fixedTrainingSeconds, longestSeconds)
	default:
		stepSeconds := computeMedianStep(run, next.Present)
		if !settings.Overlap { // A blocking member uploads only after a whole step.
			stepSeconds *= computeSpread
		} else { // In the other rounds a member sends from its residual, which the partitions' turns need.
			stepSeconds /= pipelinedRoundsPerStep
		}
		linkSeconds := transferOverhead * transferSeconds
		if settings.PlannedClock {
			linkSeconds = transferSeconds + plannedClockLatencySeconds
		}
		trainingSeconds = min(max(shortestTrainingSeconds, linkSeconds, stepSeconds), longestSeconds)
	}
	if roundSeconds = trainingSeconds + transferSeconds; settings.Overlap && !isFixed {
		if roundSeconds = max(trainingSeconds, transferSeconds); !settings.PlannedClock {
			roundSeconds = max(roundSeconds, run.LeadTimes.Median.Seconds(), computeIntakeTime(next, stores).Seconds())
		}
	}
	return trainingSeconds, min(max(roundSeconds, getTransferSeconds(run, deltaSize)/largestDeltaShare), longestSeconds)
}

// findDeltaSize returns the size of the newest retained download of a round, or 0. An empty round has none.
func findDeltaSize(run *round.Run) int64 {
	for age := range uint32(len(run.Retained.Deltas)) {
		if size := run.GetRoundDownload(run.GetVersion() - age).Size; size > 0 {
			return size
		}
	}
	return 0
}

// computeMedianStep counts a missing report as 0, so that only a majority of the present members can lengthen a round.
func computeMedianStep(run *round.Run, present round.MemberSet) float64 {
	var stepSeconds []float64
	for _, member := range present.ListMembers() {
		stepSeconds = append(stepSeconds, float64(run.Participants[member].Statistics.StepSeconds))
	}
	return statistics.ComputeMedian(stepSeconds)
}

// OutageTimeout is the longest interval between two ticks of a cluster that has a quorum, with an election between them.
const OutageTimeout = 5 * time.Second

// ComputeTrainedTime returns what the closed round of run adds to its duration. The round closed at the elapsed time closeTime.
func ComputeTrainedTime(run *round.Run, closeTime time.Duration) time.Duration {
	if run.Settings.PlannedClock {
		return protocol.ConvertSeconds(run.Round.Descriptor.RoundSeconds)
	}
	current := run.Round
	length, limit := protocol.ConvertSeconds(current.Descriptor.RoundSeconds), current.GetDeadline()
	if current.Elapsed >= limit { // The saved members stopped training long before the round stopped waiting for its quorum.
		limit = length
	} else if majorityTime := findArrivalTime(run, current.Present, current.Present.CountMembers()/2+1); majorityTime > 0 {
		// Most members stop overlapRoundCount lengths after their uploads, however long a minority holds the round.
		limit = min(limit, max(length, majorityTime+arrivalResolution)+overlapRoundCount*length)
	}
	return min(closeTime-current.IdleTime, limit)
}

// countRemainingRounds includes the next round, which is planned to last roundSeconds.
func countRemainingRounds(run *round.Run, roundSeconds float64) int {
	if run.Settings.DurationSeconds == 0 {
		return run.Settings.Rounds - run.TrainedRoundCount
	}
	if run.RepeatsLastRound() { // Private members have spent the rest of their budget on it.
		return 1
	}
	leastCount := 1.0
	if !run.Settings.PlannedClock {
		roundSeconds = statistics.ComputeMedian(append(slices.Clone(run.RecentRoundTimes), protocol.ConvertSeconds(roundSeconds))).Seconds()
		if len(run.RecentRoundTimes) == 0 {
			leastCount = 2 // A quorum can close the round long before its planned end.
			if hasFixedSteps(run) {
				leastCount = unmeasuredRoundCount
			}
		}
	}
	count := math.Round((run.Settings.DurationSeconds - run.TrainedTime.Seconds()) / roundSeconds)
	return int(min(max(count, leastCount), protocol.MaximumRoundCount))
}
