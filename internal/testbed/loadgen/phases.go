package loadgen

import (
	"cmp"
	"slices"
	"time"
)

// PhaseNames lists the keys of Report.Phases in the order of a round.
var PhaseNames = []string{phaseView, phaseDownload, phaseUploadStart, phaseUploadEnd, phaseReceipt, phaseClose, phasePublication}

const (
	phaseView        = "view"
	phaseDownload    = "download"
	phaseUploadStart = "upload_start"
	phaseUploadEnd   = "upload_end"
	phaseReceipt     = "saved_receipt"
	phaseClose       = "close"
	phasePublication = "publication"
)

// Phase tells when half, 90% and the last of the members had finished a step, in seconds since the previous version.
// Each field is the median over the rounds.
type Phase struct {
	Half float64 `json:"half"`
	P90  float64 `json:"p90"`
	Last float64 `json:"last"`
	// LastLinkMbit is the link speed of the last member.
	LastLinkMbit float64 `json:"last_link_mbit,omitzero"`
}

type phaseEnd struct {
	seconds, linkMbit float64
}

// addPhaseEnd requires r.mutex. It ignores round 1, which includes the start.
func (r *recorder) addPhaseEnd(round uint32, phase string, endTime time.Time, linkMbit float64) {
	if events := r.timelines[round]; events != nil && !events.previousPublication.IsZero() {
		events.phaseEnds[phase] = append(events.phaseEnds[phase], phaseEnd{endTime.Sub(events.previousPublication).Seconds(), linkMbit})
	}
}

// summarizePhases covers the published rounds among the last timelineRetention. It requires r.mutex.
func (r *recorder) summarizePhases() map[string]Phase {
	phases := map[string]Phase{}
	for _, name := range PhaseNames {
		var samples [4][]float32
		for round, events := range r.timelines {
			if ends := events.phaseEnds[name]; len(ends) > 0 && round <= r.version {
				slices.SortFunc(ends, func(left, right phaseEnd) int { return cmp.Compare(left.seconds, right.seconds) })
				last := getPercentile(ends, 100)
				for index, value := range []float64{getPercentile(ends, 50).seconds, getPercentile(ends, 90).seconds, last.seconds, last.linkMbit} {
					samples[index] = append(samples[index], float32(value))
				}
			}
		}
		if getMedian := func(index int) float64 { return SummarizeSamples(samples[index]).Median }; samples[0] != nil {
			phases[name] = Phase{getMedian(0), getMedian(1), getMedian(2), getMedian(3)}
		}
	}
	return phases
}
