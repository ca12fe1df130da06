package format6

import (
	"cmp"
	"iter"
	"slices"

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
