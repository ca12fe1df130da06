package history

import (
	"fmt"
	"math"

	"sparsemerge/internal/codec"
	"sparsemerge/internal/recipe"
)

// Ledger accounts for one member's gradient mass in float64. For every coordinate,
//
//	accepted deltas = saved updates + residual + declared decay
//
// must hold whenever the member's outbox is empty. A Ledger is not safe for concurrent use.
type Ledger struct {
	residual []float64
	// tolerances bound the rounding error that the agent's float32 arithmetic has accumulated.
	tolerances []float64
}

// NewLedger returns the ledger of a member with a zero residual.
func NewLedger(parameterCount int) *Ledger {
	return &Ledger{residual: make([]float64, parameterCount), tolerances: make([]float64, parameterCount)}
}

// AddDelta records a local delta that the agent accepted under plan.
func (l *Ledger) AddDelta(plan recipe.Plan, delta []float32) {
	for index, value := range delta {
		kept, added := plan.Decay*l.residual[index], plan.Gain*plan.Anneal*float64(value)
		l.residual[index] = kept + added
		// Four epsilons also cover an update that leaves the residual and returns because it was not saved.
		l.tolerances[index] = plan.Decay*l.tolerances[index] + 4*float32Epsilon*(math.Abs(kept)+math.Abs(added))
	}
}

// SubtractUpdate records a saved update.
func (l *Ledger) SubtractUpdate(plan recipe.Plan, weight uint32, entries codec.Entries) {
	for position, index := range entries.Indices {
		value := float64(entries.Levels[position]) * plan.Step / float64(weight)
		l.residual[index] -= value
		l.tolerances[index] += 4 * float32Epsilon * math.Abs(value)
	}
}

// CompareResidual reports the first coordinate at which residual differs from the ledger by more than the rounding error
// plus precision, the error with which the caller observed it. It then adopts residual, so that errors do not accumulate.
func (l *Ledger) CompareResidual(residual []float64, precision float64) (err error) {
	for index, actual := range residual {
		tolerance := l.tolerances[index] + precision
		if difference := math.Abs(actual - l.residual[index]); err == nil && (difference > tolerance || math.IsNaN(difference)) {
			err = fmt.Errorf("residual is %g at index %d, expected %g within %g", actual, index, l.residual[index], tolerance)
		}
		l.residual[index], l.tolerances[index] = actual, precision
	}
	return err
}
