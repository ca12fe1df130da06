package round

import (
	"math/bits"
	"slices"
	"time"
)

// Hold is the advisory submission order of a round: members who were saved in the previous round wait until the
// awaited members are saved, but no longer than Until. Without it the same slow members would miss every quorum.
type Hold struct {
	Awaited map[uint32]bool `json:"awaited"`
	Until   time.Duration   `json:"until"`
}

// planHold awaits the members whose count of consecutively missed rounds is a power of two, so that an offline member
// delays ever fewer rounds while a returning one is still noticed.
func (r *Run) planHold(roster map[uint32]uint32, elapsed time.Duration) Hold {
	limit := r.GetDeadline() * 4 / 5 // The held members need the remainder to upload.
	getCycle := func(participant Participant) time.Duration {
		return convertSeconds(min(float64(participant.Statistics.CycleSeconds), r.Settings.DeadlineSeconds))
	}
	var cycles []time.Duration
	for member := range roster {
		if participant := r.Participants[member]; participant.SavedCount > 0 {
			cycles = append(cycles, getCycle(participant))
		}
	}
	hold := Hold{Awaited: map[uint32]bool{}}
	if len(cycles) == 0 {
		return hold
	}
	slices.Sort(cycles)
	// A hostile tenth of the members cannot raise the 80th percentile above an honest member's cycle.
	typical := 3*cycles[(len(cycles)-1)*4/5] + 2*time.Second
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
		hold.Awaited[member] = true
		hold.Until = max(hold.Until, min(elapsed+allowance, limit))
	}
	return hold
}

// IsHeld reports whether member should wait, until Hold.Until at the latest, before it uploads.
func (r *Run) IsHeld(member uint32) bool {
	return r.Round != nil && !r.Round.Closed && len(r.Round.Hold.Awaited) > 0 &&
		r.Participants[member].LastSavedRound == r.Round.Descriptor.BaseVersion
}
