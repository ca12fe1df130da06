package legacy

import (
	"maps"
	"slices"
	"time"
)

func (r *Run) scheduleFormat3Round() {
	round := r.Round
	duration := r.reserveLegacySlots(max(r.getLegacyCycle(round.Descriptor.Plan), 2*r.getLegacyTransferTime(r.Retained.Deltas[r.GetVersion()].Size)))
	round.Reservations.IsStrict = true
	for member := range round.Reservations.Awaited {
		if r.Participants[member].ExpiredCount > 0 && (r.TrainedRoundCount+1)%3 == 0 {
			round.Reservations.IsStrict, round.Reservations.Slack = false, max(0, time.Second-duration)
		}
	}
}

// limitFormat3Weights has no effect on a state of an earlier format, which has no noiseSums.
func limitFormat3Weights(roster map[uint32]uint32, noiseSums map[uint32]float64) {
	weights := slices.Sorted(maps.Values(roster))
	for member, weight := range roster {
		if noiseSums[member] > 6 {
			roster[member] = min(weight, max(1, weights[(len(weights)-1)/2]/10))
		}
	}
}
