package loadgen

import (
	"maps"
	"math"
	"slices"

	"sparsemerge/internal/testbed/history"
)

// Report holds the results of a workload. docs/load-generator.md defines each key.
type Report struct {
	ViolationCount         int     `json:"violation_count"`
	RoundsPublished        int     `json:"rounds_published"`
	UploadBytesMax         int     `json:"upload_bytes_max"`
	DownloadBytesMedian    int64   `json:"download_bytes_median"`
	TurnaroundP99Seconds   float64 `json:"turnaround_p99_seconds,omitempty"`
	SlowestTransferSeconds float64 `json:"slowest_transfer_seconds,omitempty"`
	AcknowledgementP99     float64 `json:"ack_p99_seconds"`
	PublishMedianSeconds   float64 `json:"publish_median_seconds"`
	PauseMaxSeconds        float64 `json:"pause_max_seconds"`
	ShardImbalance         float64 `json:"shard_imbalance"`
	InclusionRateMin       float64 `json:"inclusion_rate_min"`
	LongestMissedStreak    int     `json:"longest_missed_streak"`
	UnsavedUploadShare     float64 `json:"unsaved_upload_share"`
	SavedBytesPerSecond    int64   `json:"saved_bytes_per_second"`
	// These are absent in lockstep.
	LongestRoundToMedian   float64 `json:"longest_round_to_median,omitempty"`
	VersionIntervalSeconds float64 `json:"version_interval_seconds,omitempty"`
	TrainingFractionMedian float64 `json:"training_fraction_median,omitempty"`
	TrainingFractionMin    float64 `json:"training_fraction_min,omitempty"`
	RoundToTargetMax       float64 `json:"round_to_target_max,omitempty"`

	Counts     map[string]int          `json:"counts"`
	Stages     map[string]Distribution `json:"stages"`
	Phases     map[string]Phase        `json:"phases,omitempty"`
	LastRounds []Round                 `json:"last_rounds,omitempty"`
	Violations []history.Violation     `json:"violations,omitempty"`
}

const reportedRoundCount = 50

// Round is the time from one version to the next, and the bytes of this generator's members in that version.
type Round struct {
	Version    uint32  `json:"version"`
	Seconds    float64 `json:"seconds"`
	SavedBytes int64   `json:"saved_bytes"`
}

// RoundSummary holds the distribution of the rounds' seconds, and their throughput.
type RoundSummary struct {
	Distribution
	SavedBytesPerSecond float64
}

// SummarizeRounds returns zeros for no rounds.
func SummarizeRounds(rounds []Round) RoundSummary {
	var samples []float32
	var seconds, savedBytes float64
	for _, round := range rounds {
		samples, seconds, savedBytes = append(samples, float32(round.Seconds)), seconds+round.Seconds, savedBytes+float64(round.SavedBytes)
	}
	return RoundSummary{SummarizeSamples(samples), ComputeRatio(savedBytes, seconds)}
}

// ComputeRatio returns the rounded quotient, or 0 if divisor is 0.
func ComputeRatio(dividend, divisor float64) float64 {
	if divisor == 0 {
		return 0
	}
	return roundFigure(dividend / divisor)
}

// Distribution summarizes durations in seconds. Percentiles are by nearest rank.
type Distribution struct {
	Count  int     `json:"count"`
	Median float64 `json:"median"`
	P90    float64 `json:"p90"`
	P99    float64 `json:"p99"`
	Max    float64 `json:"max"`
}

func roundFigure(value float64) float64 { return math.Round(1e4*value) / 1e4 }

// SummarizeSamples sorts samples.
func SummarizeSamples(samples []float32) Distribution {
	if len(samples) == 0 {
		return Distribution{}
	}
	slices.Sort(samples)
	getFigure := func(percent int) float64 { return roundFigure(float64(getPercentile(samples, percent))) }
	return Distribution{len(samples), getFigure(50), getFigure(90), getFigure(99), getFigure(100)}
}

func getPercentile[T any](sorted []T, percent int) T { return sorted[(percent*len(sorted)+99)/100-1] }

// GetUploadCount returns the number of updates that got a receipt.
func (r Report) GetUploadCount() int { return r.Counts[countSaved] + r.Counts[countStale] }

// GetMergedCount returns the number of updates in the checked versions.
func (r Report) GetMergedCount() int { return r.Counts[countMergedUpdates] }

// BuildReport returns the results so far.
func (w *Workload) BuildReport() Report {
	r := w.recorder
	r.mutex.Lock()
	defer r.mutex.Unlock()
	deltaSizes := SummarizeSamples(r.deltaSizes)
	report := Report{
		RoundsPublished: r.roundCount, UploadBytesMax: r.maximumUploadSize, DownloadBytesMedian: int64(deltaSizes.Median),
		PauseMaxSeconds: r.overallLongestPause.Seconds(), ShardImbalance: r.imbalance, InclusionRateMin: 1, LongestMissedStreak: r.longestMissedStreak,
		Counts: maps.Clone(r.counts), Stages: map[string]Distribution{}, Phases: r.summarizePhases(),
	}
	report.Violations, report.ViolationCount = w.Checker.GetViolations()
	for stage, samples := range r.samples {
		report.Stages[stage] = SummarizeSamples(samples)
	}
	report.TurnaroundP99Seconds = report.Stages[stageTurnaround].P99
	report.AcknowledgementP99 = report.Stages[stageAcknowledgement].P99
	report.PublishMedianSeconds = report.Stages[stagePublication].Median
	if speed := w.config.Links.Minimum * bytesPerMegabit; speed > 0 {
		report.SlowestTransferSeconds = (float64(r.maximumUploadSize) + deltaSizes.Max) / speed
	}
	report.UnsavedUploadShare = ComputeRatio(float64(r.uploadedBytes-r.savedBytes), float64(r.uploadedBytes))
	rounds := SummarizeRounds(r.rounds)
	report.SavedBytesPerSecond, report.LastRounds = int64(rounds.SavedBytesPerSecond), slices.Clone(r.rounds[max(0, len(r.rounds)-reportedRoundCount):])
	var trainingFractions []float32
	for _, m := range w.members {
		if !m.isDelaying {
			report.InclusionRateMin = min(report.InclusionRateMin, float64(r.savedCounts[m.id])/float64(max(1, r.savedCounts[m.id]+r.missedCounts[m.id])))
			trainingFractions = append(trainingFractions, float32(r.trainingTimes[m.id].Seconds()/r.endTime.Sub(r.startTime).Seconds()))
		}
	}
	if !r.endTime.IsZero() {
		report.TrainingFractionMedian, report.TrainingFractionMin = SummarizeSamples(trainingFractions).Median, roundFigure(float64(slices.Min(trainingFractions)))
		report.RoundToTargetMax, report.VersionIntervalSeconds = roundFigure(r.maximumRoundRatio), report.Stages[stageRound].Median
		report.LongestRoundToMedian = ComputeRatio(rounds.Max, rounds.Median)
	}
	return report
}
