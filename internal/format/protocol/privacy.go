package protocol

import "math"

const (
	// defaultPrivacyDelta is below one over the contract count of the largest supported member.
	defaultPrivacyDelta   = 1e-7
	maximumPrivacyDelta   = 0.01
	maximumPrivacyEpsilon = 1e6
	// largestRenyiOrder is the last of ORDERS in python/sparsemerge/privacy/budget.py.
	largestRenyiOrder = 1024.0
)

// Privacy is the contract-level differential privacy that a run requires of each member, over the whole run.
type Privacy struct {
	// Epsilon is 0 if the run does not require privacy.
	Epsilon float64 `json:"epsilon" toml:"epsilon"`
	Delta   float64 `json:"delta"   toml:"delta"`
}

// IsRequired reports whether members must train with differential privacy.
func (p Privacy) IsRequired() bool { return p.Epsilon > 0 }

// GetRequirement returns p if it is required, and otherwise the zero value.
func (p Privacy) GetRequirement() Privacy {
	if !p.IsRequired() {
		return Privacy{}
	}
	return p
}

// ValidateFields names the first setting that is out of range.
func (p Privacy) ValidateFields() error {
	if !isFiniteAndNonNegative(p.Epsilon) || p.Epsilon > maximumPrivacyEpsilon {
		return NewRefusal(CodeMalformed, "privacy.epsilon is %g, expected up to %g, or 0 for no privacy", p.Epsilon, maximumPrivacyEpsilon)
	}
	if !isFiniteAndNonNegative(p.Delta) || p.Delta > maximumPrivacyDelta || (p.IsRequired() && p.Delta == 0) {
		return NewRefusal(CodeMalformed, "privacy.delta is %g, expected above 0 and up to %g", p.Delta, maximumPrivacyDelta)
	}
	if minimum := computeMinimumEpsilon(p.Delta); p.IsRequired() && p.Epsilon <= minimum {
		return NewRefusal(CodeMalformed, "privacy.epsilon is %g, expected above %.3g at privacy.delta %g", p.Epsilon, minimum, p.Delta)
	}
	return nil
}

// computeMinimumEpsilon returns what the trainers' accounting gives for a divergence of 0, so no noise meets it.
func computeMinimumEpsilon(delta float64) float64 {
	return math.Log1p(-1/largestRenyiOrder) - math.Log(delta*largestRenyiOrder)/(largestRenyiOrder-1)
}
