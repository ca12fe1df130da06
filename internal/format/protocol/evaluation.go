package protocol

import "fmt"

// RouteCandidate returns the Candidate of the requesting member.
const RouteCandidate Route = "GET /v1/runs/{run}/candidate"

const (
	// DegradationLimit is the Evaluation.Degradation above which a version is worse than its start.
	DegradationLimit = 1
	// maximumLoss keeps sums of losses finite.
	maximumLoss = 1e9
	// maximumTokenCount keeps the sum over all members within a uint64.
	maximumTokenCount = 1 << 47
)

// Evaluation is a member's loss on its own held-out data. Only evaluations with the same BaseLoss are compared.
type Evaluation struct {
	Version  uint32  `json:"version"`
	Loss     float64 `json:"loss"`
	BaseLoss float64 `json:"base_loss"` // of the base model without the adapter
	// IsPublic is true if both losses are of the run's public text, which is all that a private member may report.
	IsPublic bool `json:"is_public,omitzero"`
	// IsPreview is true if the loss is that of the version's preview. It can warn and nominate a best version, but is no vote.
	IsPreview bool `json:"is_preview,omitzero"`
	// Degradation is a regression that Loss does not show, such as answers that no longer end. It is measured on public data.
	Degradation float64 `json:"damage,omitzero"`
	// TokenCount is the number of tokens on which the member has trained in the run. Only the operator's status shows it.
	TokenCount uint64 `json:"token_count,omitzero"`
}

// ValidateFields refuses values that are negative or too large.
func (e Evaluation) ValidateFields() error {
	for _, value := range []float64{e.Loss, e.BaseLoss, e.Degradation} {
		if !isFiniteAndNonNegative(value) || value > maximumLoss {
			return NewRefusal(CodeMalformed, "loss %g, base_loss %g and damage %g must be between 0 and %g", e.Loss, e.BaseLoss, e.Degradation, float64(maximumLoss))
		}
	}
	if e.TokenCount > maximumTokenCount {
		return NewRefusal(CodeMalformed, "token_count is %d, expected at most %d", e.TokenCount, maximumTokenCount)
	}
	return nil
}

// Candidate names a version that a member must evaluate in order to vote.
type Candidate struct {
	// Version is nil if the cluster needs none.
	Version *uint32 `json:"version,omitempty"`
}

// LossRegression describes a version that most voters find clearly worse than an earlier one.
type LossRegression struct {
	Version          uint32 `json:"version"`
	ReferenceVersion uint32 `json:"reference_version"`
	// Increase is the rise of the loss that most voters have reached. It can be negative if IsDegraded.
	Increase float64 `json:"increase"`
	// IsDegraded is true if most voters have reported an Evaluation.Degradation above DegradationLimit.
	IsDegraded bool `json:"is_damaged,omitzero"`
	// CausedPause is true if the run has paused itself since ReferenceVersion.
	CausedPause bool `json:"caused_pause"`
}

// FormatCause returns one clause that states the regression.
func (r LossRegression) FormatCause() string {
	if r.IsDegraded {
		return fmt.Sprintf("most members find that version %d no longer ends its answers as version %d does", r.Version, r.ReferenceVersion)
	}
	return fmt.Sprintf("the members' median loss has regressed by %.3g from version %d to version %d", r.Increase, r.ReferenceVersion, r.Version)
}
