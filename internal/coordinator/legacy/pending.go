package legacy

import (
	"maps"
	"slices"
)

// countMissingUpdates returns how many more updates that are not nearly empty the round needs before it saves any.
func (r *Round) countMissingUpdates() int {
	if len(r.Saved) > 0 {
		return 0
	}
	count := r.Descriptor.MinimumUpdates
	for _, pending := range r.Pending {
		if !pending.IsNearlyEmpty {
			count--
		}
	}
	return count
}

// isMinimumUnreachable reports whether a quorum is pending, and the other members in contact are too few to reach
// minimum_updates. The step is then too coarse, and only the next round's plan can correct it.
func (r *Run) isMinimumUnreachable() bool {
	missingCount := r.Round.countMissingUpdates()
	for member, weight := range r.Round.Roster {
		if _, isPending := r.Round.Pending[member]; !isPending && !r.Participants[member].IsAbsent && weight >= r.Round.MinimumWeight {
			missingCount--
		}
	}
	return len(r.Round.Pending) >= r.Round.Descriptor.QuorumCount && missingCount > 0
}

// hasOutstandingUpdate reports whether the update of a live member may still become pending. The next plan is corrected
// from the pending updates, so a minority that uploads first must not close the round before the others' have arrived.
func (r *Run) hasOutstandingUpdate() bool {
	reservations := r.Round.Reservations
	for member := range r.Round.Roster {
		if _, isPending := r.Round.Pending[member]; !isPending && !r.Participants[member].IsAbsent {
			return r.Round.Elapsed < reservations.Until || len(reservations.Awaited) > 0
		}
	}
	return false
}

// savePendingUpdates saves every pending update that has or finds a slot, and holds the others.
func (r *Run) savePendingUpdates() {
	for _, member := range slices.Sorted(maps.Keys(r.Round.Pending)) {
		if pending := r.Round.Pending[member]; pending.HasSlot || r.Round.countFreeSlots() > 0 {
			r.saveUpdate(member, pending.Update)
		} else {
			r.Round.markDeferred(member)
		}
		delete(r.Round.Pending, member)
	}
}

// excludeMember drops the reservation and the pending update of a member whose key is no longer valid.
func (s *State) excludeMember(member uint32) {
	if run := s.GetLastRun(); run != nil && run.Round != nil {
		run.releaseReservation(member)
		delete(run.Round.Pending, member)
	}
}
