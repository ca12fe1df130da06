package history

import (
	"fmt"
	"math"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/learning/recipe"
)

// Ledger accounts for one member's gradient mass in float64. For every coordinate,
//
//	accepted deltas = saved updates + residual + outbox + declared decay
//
// must hold. A Ledger is not safe for concurrent use.
type Ledger struct {
	// OutboxRound is the round of the update that is unresolved at the next delta, or 0.
	OutboxRound uint32

	residual []float64
	// tolerances bound the rounding error that the agent's float32 arithmetic has accumulated.
	tolerances []float64
	isDecayDue bool
	// The update of decayedRound has been multiplied by outboxDecay while it was unresolved.
	decayedRound uint32
	outboxDecay  float64
}

// NewLedger returns the ledger of a member with a zero residual.
func NewLedger(parameterCount int) *Ledger {
	return &Ledger{residual: make([]float64, parameterCount), tolerances: make([]float64, parameterCount)}
}

// AddDelta records a local delta that the agent accepted under plan.
func (l *Ledger) AddDelta(plan recipe.Plan, delta []float32) {
	if l.OutboxRound != 0 && l.OutboxRound != l.decayedRound {
		l.isDecayDue, l.decayedRound, l.outboxDecay = true, l.OutboxRound, 1
	}
	if plan.DecaysAfterSave && !l.isDecayDue && plan.Decay > 0 {
		plan.Decay = 1
	}
	if l.isDecayDue = false; l.OutboxRound != 0 {
		l.outboxDecay *= plan.Decay
	}
	for index, value := range delta {
		kept, added := plan.Decay*l.residual[index], plan.Gain*plan.Anneal*float64(value)
		l.residual[index] = kept + added
		l.tolerances[index] = plan.Decay*l.tolerances[index] + 2*float32Epsilon*(math.Abs(kept)+math.Abs(added))
	}
}

// SelectUpdate records an update without a delta, in a round with decay.
func (l *Ledger) SelectUpdate(decay float64) {
	if l.isDecayDue && decay > 0 {
		for index := range l.residual {
			l.residual[index] *= decay
			l.tolerances[index] = decay*l.tolerances[index] + 2*float32Epsilon*math.Abs(l.residual[index])
		}
	}
	l.isDecayDue = false
}

// SubtractUpdate records the update that round has saved.
func (l *Ledger) SubtractUpdate(round uint32, plan recipe.Plan, weight uint32, entries codec.Entries) {
	if l.isDecayDue = round != l.decayedRound; !l.isDecayDue {
		plan.Step *= l.outboxDecay
	}
	for position, index := range entries.Indices {
		value := float64(entries.Levels[position]) * plan.Step / float64(weight)
		l.residual[index] -= value
		l.tolerances[index] += float32Epsilon * (2*math.Abs(value) + math.Abs(l.residual[index]))
	}
}

// CompareResidual reports the first coordinate at which residual plus outbox, which may be nil, differs from the ledger by more
// than the rounding error. It then adopts that sum, so that rounding errors do not accumulate.
func (l *Ledger) CompareResidual(residual, outbox []float32) (err error) {
	for index, value := range residual {
		actual, sumError := float64(value), 0.0
		if outbox != nil && outbox[index] != 0 {
			actual, sumError = actual+float64(outbox[index]), float32Epsilon*(math.Abs(actual)+math.Abs(float64(outbox[index])))
		}
		tolerance := l.tolerances[index] + sumError + math.SmallestNonzeroFloat32
		if difference := math.Abs(actual - l.residual[index]); err == nil && (difference > tolerance || math.IsNaN(difference)) {
			err = fmt.Errorf("residual is %g at index %d, expected %g within %g", actual, index, l.residual[index], tolerance)
		}
		l.residual[index], l.tolerances[index] = actual, sumError
	}
	return err
}
