package round

import (
	"cmp"
	"maps"
	"slices"
)

// PendingUpdate is a replicated update that waits for a slot of the quorum, or for minimum_updates.
type PendingUpdate struct {
	Update        SavedUpdate `json:"update"`
	IsNearlyEmpty bool        `json:"is_nearly_empty,omitempty"`
	// HasSlot is true if the update waits only for minimum_updates.
	HasSlot bool `json:"has_slot,omitempty"`
}

// countMissingUpdates returns how many more updates that are not nearly empty must arrive before the round saves any.
func (r *Round) countMissingUpdates() int {
	return r.countMissing(func(PendingUpdate) bool { return true })
}

// countMissingSlots is countMissingUpdates for the updates that have a slot.
func (r *Round) countMissingSlots() int {
	return r.countMissing(func(pending PendingUpdate) bool { return pending.HasSlot })
}

func (r *Round) countMissing(isCounted func(PendingUpdate) bool) int {
	if len(r.Saved) > 0 {
		return 0
	}
	count := r.Descriptor.MinimumUpdates
	for _, pending := range r.Pending {
		if !pending.IsNearlyEmpty && isCounted(pending) {
			count--
		}
	}
	return count
}

// countFreeSlots returns how many slots of the quorum the arriving update of member competes for or, for member 0, a pending one.
func (r *Round) countFreeSlots(member uint32) int {
	priorityCount := r.Uploaders.countPrioritySlots(member)
	if member != 0 && r.HasTimedOut() && r.CountArrivedUpdates()+1 >= r.Descriptor.QuorumCount { // This update ends the priority.
		priorityCount = 0
	}
	count := r.Descriptor.QuorumCount - len(r.Saved) - priorityCount
	if len(r.Saved) > 0 {
		return count
	}
	for _, pending := range r.Pending {
		// Without priority slots, nearly empty updates cannot keep out those that minimum_updates needs.
		if pending.HasSlot && (priorityCount > 0 || !pending.IsNearlyEmpty) {
			count--
		}
	}
	return count
}

// settleUpdates saves the pending updates that can be saved, longest-unsaved member first, and closes the round at its quorum.
func (r *Run) settleUpdates() {
	round := r.Round
	if round == nil || round.Closed {
		return
	}
	if round.Elapsed >= round.GetDeadline() || (round.HasTimedOut() && round.CountArrivedUpdates() >= round.Descriptor.QuorumCount) {
		r.endPriority()
	}
	if len(round.Saved) == 0 || round.countFreeSlots(0) > 0 {
		r.savePendingUpdates()
	}
	round.Closed = len(round.Saved) >= round.Descriptor.QuorumCount
}

func (r *Run) savePendingUpdates() {
	round := r.Round
	members := slices.SortedFunc(maps.Keys(round.Pending), func(a, b uint32) int {
		return cmp.Or(cmp.Compare(r.Participants[a].LastSavedRound, r.Participants[b].LastSavedRound), cmp.Compare(a, b))
	})
	freeCount, missingCount := round.countFreeSlots(0), round.countMissingSlots()
	for _, member := range members {
		if pending := round.Pending[member]; min(freeCount, missingCount) > 0 && !pending.HasSlot && !pending.IsNearlyEmpty {
			pending.HasSlot, freeCount, missingCount = true, freeCount-1, missingCount-1
			round.Pending[member] = pending
		}
	}
	if missingCount > 0 {
		return
	}
	for _, member := range members {
		if round.Pending[member].HasSlot {
			r.saveUpdate(member)
		}
	}
	for _, member := range members {
		if _, isPending := round.Pending[member]; isPending && round.countFreeSlots(0) > 0 {
			r.saveUpdate(member)
		}
	}
}

func (r *Run) saveUpdate(member uint32) {
	r.Round.Saved[member] = r.Round.Pending[member].Update
	delete(r.Round.Pending, member)
	r.changeParticipant(member, func(participant *Participant) {
		participant.LastSavedRound = r.Round.Descriptor.Round
		participant.SavedCount++
		participant.TimeoutCount = 0
	})
}

// isMinimumUnreachable reports whether a quorum is pending, and the other members in contact are too few to reach
// minimum_updates. The step is then too coarse, and only the next round's plan can correct it. That plan follows the
// pending updates, so the round waits for the other members' until its timeout.
func (r *Run) isMinimumUnreachable() bool {
	round := r.Round
	if len(round.Pending) < round.Descriptor.QuorumCount {
		return false
	}
	missingCount, isComplete := round.countMissingUpdates(), true
	for member := range round.Roster {
		if !round.HasArrived(member) && !r.Participants[member].IsAbsent {
			if isComplete = false; !round.Limited.HasMember(member) {
				missingCount--
			}
		}
	}
	return missingCount > 0 && (isComplete || round.HasTimedOut())
}

// excludeMember drops the turn and the pending update of a member whose key is no longer valid.
func (s *State) excludeMember(member uint32) {
	for _, run := range s.Runs {
		if run.Round != nil {
			run.deselectMember(member)
			delete(run.Round.Pending, member)
			run.settleUpdates()
		}
	}
}

// IsPending reports whether the unpublished round has stored the update as pending.
func (s *State) IsPending(save *Save) bool {
	_, round := s.findRound(save.Run, save.Round)
	return round != nil && round.Pending[save.Member].Update.Digest == save.Update.Digest
}
