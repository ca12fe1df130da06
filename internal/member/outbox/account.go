// Package outbox is the state machine that moves a member's gradient mass between its residual, its outbox and the
// cluster. It has no I/O, clock or goroutine: a transition changes an Account, and may return a Change of the stored
// vector. The agent commits both together, or neither.
package outbox

import (
	"fmt"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
)

// Update is a signed update that was taken from the stored vector. It is the outbox until IsSaved, and is immutable.
type Update struct {
	Round      uint32        `json:"round"`
	Digest     digest.Digest `json:"digest"`
	LevelValue float64       `json:"level_value"`
	IsSaved    bool          `json:"is_saved"`
	// Sequence is that of the last delta in the residual at that time.
	Sequence uint64 `json:"sequence"`
	// Terms are absent in an update of a release before 0.5.0.
	Terms   protocol.RoundTerms `json:"terms,omitzero"`
	Content []byte              `json:"-"`
}

// Account describes the stored vector of one run. The residual is that vector minus Update. Only a saved update is ever
// subtracted from the vector, so returning an unsaved one just drops Update, which is exact. A decay applies to the whole
// vector, so a saved update is subtracted only as far as it has not decayed.
type Account struct {
	AcceptedSequence uint64  `json:"accepted_sequence"`
	Update           *Update `json:"update,omitempty"`
	// IsOutboxUnsent holds from the creation of the outbox until an upload is about to send its last byte.
	IsOutboxUnsent  bool   `json:"is_outbox_unsent,omitzero"`
	LastUpdateRound uint32 `json:"last_update_round"`
	LastSavedRound  uint32 `json:"last_saved_round"`
	// StandbyRound is the round of the last delta if the member was on standby, until an update is taken.
	StandbyRound uint32 `json:"standby_round,omitzero"`
	// SavedUpdate is the last saved update that Update has held. It is only reported.
	SavedUpdate *Update `json:"saved_update,omitempty"`
	// SavedSequence is the Sequence of the last saved update.
	SavedSequence uint64 `json:"saved_sequence"`
	// IsDecayDue holds from the creation of an update until the next decay, or until the update returns to the residual.
	IsDecayDue bool `json:"is_decay_due"`
	// DecayedShare is the share of Update that decays have removed from the stored vector.
	DecayedShare float64 `json:"decayed_share,omitzero"`
	// DeltaProgress is the run's progress in the round of the last delta.
	DeltaProgress float64 `json:"delta_progress,omitzero"`

	SavedCount  int `json:"saved_count"`
	MissedCount int `json:"missed_count"`
}

// Change sets vector = Decay*(vector - Saved) + Gain*delta. Saved may be nil, and its levels have SavedLevelValue.
// Without a delta, a Decay of 0 means 1.
type Change struct {
	Saved                        *Update
	SavedLevelValue, Decay, Gain float64
}

// Demand says whether the round of a delta needs an update of the member.
type Demand int

// Demands.
const (
	DemandUpdate  Demand = iota // the round is open, or its state is unknown
	DemandStandby               // it needs one only if it calls substitutes
	DemandNone                  // it has closed
)

// GetOutbox returns the update whose outcome is unknown, or nil.
func (a *Account) GetOutbox() *Update {
	if a.Update == nil || a.Update.IsSaved {
		return nil
	}
	return a.Update
}

// GetLastUpdate returns the outbox or the last saved update, or nil if the account has neither.
func (a *Account) GetLastUpdate() *Update {
	if a.Update == nil && a.SavedUpdate != nil && a.SavedUpdate.Round == a.LastSavedRound {
		return a.SavedUpdate
	}
	return a.Update
}

// IsLastDeltaUnsent reports whether the last delta is in neither the outbox nor a saved update.
func (a *Account) IsLastDeltaUnsent() bool {
	return a.SavedSequence < a.AcceptedSequence && (a.Update == nil || a.Update.Sequence < a.AcceptedSequence)
}

// AcceptDelta accounts for the next delta, which has stepCount steps of round. If needsUpdate, FillOutbox follows.
func (a *Account) AcceptDelta(round *protocol.Descriptor, stepCount int, demand Demand) (change Change, needsUpdate bool) {
	a.AcceptedSequence++
	change = a.TakeSavedUpdate()
	change.Decay, change.Gain = a.takeDecay(round, stepCount), round.Plan.Gain*round.Plan.Anneal
	a.DecayedShare = 1 - change.Decay*(1-a.DecayedShare)
	if a.LastUpdateRound >= round.Round || demand == DemandUpdate {
		return change, a.LastUpdateRound < round.Round
	}
	if a.MissedCount++; demand == DemandStandby {
		a.StandbyRound = round.Round
	}
	return change, false
}

// takeDecay returns the decay that applies to the next delta. A delta without steps after an empty round only resends the
// residual, and does not decay it, or the member would soon have nothing to send.
func (a *Account) takeDecay(round *protocol.Descriptor, stepCount int) float64 {
	isResend := stepCount == 0 && a.DeltaProgress == round.Progress
	a.DeltaProgress = round.Progress
	if !a.IsDecayDue && (isResend || (round.Plan.DecaysAfterSave && round.Plan.Decay > 0)) {
		return 1
	}
	a.IsDecayDue = false
	return round.Plan.Decay
}

// PrepareSelection returns the change that precedes an update without a delta. It has the decay of the last saved update,
// unless a delta has had it. A decay of 0 would leave nothing to select, and waits for a delta. FillOutbox follows.
func (a *Account) PrepareSelection(round *protocol.Descriptor) Change {
	change := a.TakeSavedUpdate()
	if a.IsDecayDue {
		change.Decay = round.Plan.Decay
	}
	return change
}

// GetStoredLevelValue returns the value that a level of a saved Update has in the stored vector.
func (a *Account) GetStoredLevelValue() float64 { return a.Update.LevelValue * (1 - a.DecayedShare) }

// TakeSavedUpdate returns the change that subtracts a saved Update from the stored vector, if there is one.
func (a *Account) TakeSavedUpdate() (change Change) {
	if a.Update != nil && a.Update.IsSaved {
		change.SavedLevelValue = a.GetStoredLevelValue()
		change.Saved, a.SavedUpdate, a.Update = a.Update, a.Update, nil
	}
	return change
}

// FillOutbox makes update the outbox. It must be taken from the stored vector after AcceptDelta or PrepareSelection.
func (a *Account) FillOutbox(update Update) error {
	if a.Update != nil {
		return fmt.Errorf("the update of round %d is unresolved, so round %d gets none", a.Update.Round, update.Round)
	}
	if a.StandbyRound == update.Round { // The outcome of this update decides.
		a.MissedCount--
	}
	update.Sequence = a.AcceptedSequence
	a.Update, a.LastUpdateRound, a.StandbyRound, a.IsOutboxUnsent = &update, update.Round, 0, true
	a.IsDecayDue, a.DecayedShare = true, 0
	return nil
}

// ReleaseOutbox precedes the last byte of an upload, from which on the cluster may save the outbox.
func (a *Account) ReleaseOutbox() { a.IsOutboxUnsent = false }

// RetractOutbox returns an outbox that was never released to the residual, so that its round may get another update.
func (a *Account) RetractOutbox() (isRetracted bool) {
	if isRetracted = a.GetOutbox() != nil && a.IsOutboxUnsent; isRetracted {
		a.Update, a.LastUpdateRound, a.IsDecayDue = nil, a.Update.Round-1, false
	}
	return isRetracted
}

// ResolveOutbox empties the outbox. An update that was not saved returns to the residual.
func (a *Account) ResolveOutbox(isSaved bool) {
	if !isSaved {
		a.Update, a.IsDecayDue = nil, false
		a.MissedCount++
		return
	}
	saved := *a.Update
	saved.IsSaved = true
	a.Update, a.LastSavedRound, a.SavedSequence = &saved, saved.Round, saved.Sequence
	a.SavedCount++
}

// ClearMass accompanies a stored vector that restarts at zero, after a discard or a loss.
func (a *Account) ClearMass() {
	a.TakeSavedUpdate()
	a.Update, a.StandbyRound = nil, 0
}
