package protocol

const (
	// defaultPrivacyDelta is below one over the contract count of the largest supported member.
	defaultPrivacyDelta   = 1e-7
	maximumPrivacyDelta   = 0.01
	maximumPrivacyEpsilon = 1e6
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
	return nil
}
