package round

import (
	"math/bits"
	"slices"
	"time"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/learning/recipe"
)

// Hold is the advisory submission order of a round: members who were saved in the previous round wait until the
// awaited members are saved, but no longer than Until. Without it the same slow members would miss every quorum.
type Hold struct {
	Awaited map[uint32]bool `json:"awaited"`
	Until   time.Duration   `json:"until"`
	// IsEnforced is false in a round that opened before Upgrade, where the order is only advice.
	IsEnforced bool `json:"is_enforced,omitzero"`
	// UploadTime is the duration of one upload on the slowest supported link.
	UploadTime time.Duration `json:"upload_time,omitzero"`
}

// planHold awaits the members whose count of consecutively missed rounds is a power of two, so that an offline member
// delays ever fewer rounds while a returning one is still noticed.
func (r *Run) planHold(roster map[uint32]uint32, plan recipe.Plan, elapsed time.Duration) Hold {
	getCycle := func(participant Participant) time.Duration {
		return protocol.ConvertSeconds(min(float64(participant.Statistics.CycleSeconds), r.Settings.DeadlineSeconds))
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
	percentile := cycles[(len(cycles)-1)*4/5]
	typical := 3*percentile + 2*time.Second
	// No claim extends the hold beyond what the slowest supported member needs, and the held members need time to upload.
	limit := min(elapsed+max(percentile, r.GetSlowestCycle(plan.ByteLimit))*3/2+2*time.Second, r.GetDeadline()*4/5)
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
