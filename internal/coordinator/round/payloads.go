package round

import (
	"cmp"
	"iter"
	"maps"
	"math"
	"slices"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/placement"
	"sparsemerge/internal/format/protocol"
)

// SetStores replaces the directory of stores, if it is the next revision.
type SetStores struct {
	Directory placement.Directory `json:"directory"`
}

func (c *SetStores) computeDecision(s *State, _ *Command) (decision, error) {
	if c.Directory.Revision != s.Stores.Revision+1 {
		return decision{}, protocol.NewRefusal(protocol.CodeUnavailable, "the list of stores has changed to revision %d; retry", s.Stores.Revision)
	}
	return newEffect(func(auditor) { s.Stores = c.Directory }), nil
}

// RetainedUpdate is an update of a published round whose payload still exists.
type RetainedUpdate struct {
	protocol.SavedUpdate
	Size   int      `json:"size,omitzero"`
	Stores []string `json:"stores,omitempty"`
}

func (r *Round) listRetainedUpdates() (updates []RetainedUpdate) {
	for _, update := range r.ListUpdates() {
		saved := r.Saved[update.Member]
		updates = append(updates, RetainedUpdate{SavedUpdate: update, Size: saved.Size, Stores: saved.Stores})
	}
	return updates
}

// GetPayload returns the location of the update of member in a round.
func (u SavedUpdate) GetPayload(round, member uint32) placement.Payload {
	return placement.Payload{Digest: u.Digest, Size: u.Size, Round: round, Member: member, Stores: u.Stores}
}

// iteratePayloads yields the retained, saved and pending payloads from firstRound on, in any order.
func (r *Run) iteratePayloads(firstRound uint32) iter.Seq[placement.Payload] {
	return func(yield func(placement.Payload) bool) {
		for round, updates := range r.Retained.Payloads {
			for index := 0; index < len(updates) && round >= firstRound; index++ {
				update := updates[index]
				if !yield(SavedUpdate{Digest: update.Update, Size: update.Size, Stores: update.Stores}.GetPayload(round, update.Member)) {
					return
				}
			}
		}
		if r.Round == nil {
			return
		}
		for member, saved := range r.Round.Saved {
			if !yield(saved.GetPayload(r.Round.Descriptor.Round, member)) {
				return
			}
		}
		for member, pending := range r.Round.Pending {
			if !yield(pending.Update.GetPayload(r.Round.Descriptor.Round, member)) {
				return
			}
		}
	}
}

// ListPayloads returns the retained payloads from firstRound on and those of the unpublished round, sorted by round and member.
func (r *Run) ListPayloads(firstRound uint32) []placement.Payload {
	return slices.SortedFunc(r.iteratePayloads(firstRound), func(left, right placement.Payload) int {
		return cmp.Or(cmp.Compare(left.Round, right.Round), cmp.Compare(left.Member, right.Member))
	})
}

// FindPayload returns the location of a retained, saved or pending update. It searches the unpublished rounds first, which
// the merges read.
func (s *State) FindPayload(name digest.Digest) (_ placement.Payload, isFound bool) {
	for _, firstRound := range []uint32{math.MaxUint32, 0} {
		for _, run := range s.ListCurrentRuns() {
			for payload := range run.iteratePayloads(firstRound) {
				if payload.Digest == name {
					return payload, true
				}
			}
		}
	}
	return placement.Payload{}, false
}

// GetRetention returns the rounds whose payloads the stores must keep. An archived run has none.
func (s *State) GetRetention() (retention placement.Retention) {
	for _, run := range s.Runs {
		kept := placement.RoundRange{Run: run.ID, First: 1}
		if !run.IsArchived {
			kept.First, kept.Last = slices.Min(append(slices.Collect(maps.Keys(run.Retained.Payloads)), run.GetVersion()+1)), math.MaxUint32
		}
		retention = append(retention, kept)
	}
	return retention
}

// RemoveStores turns every payload into a blob that ListBlobs returns, so that the state does not depend on any store.
func (s *State) RemoveStores() {
	s.Stores = placement.Directory{}
	for _, run := range s.Runs {
		for _, updates := range run.Retained.Payloads {
			for index := range updates {
				updates[index].Stores = nil
			}
		}
		if run.Round == nil {
			continue
		}
		for member, saved := range run.Round.Saved {
			saved.Stores = nil
			run.Round.Saved[member] = saved
		}
		for member, pending := range run.Round.Pending {
			pending.Update.Stores = nil
			run.Round.Pending[member] = pending
		}
	}
}
