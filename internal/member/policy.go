package member

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"sparsemerge/internal/format/protocol"
)

// Policy is the table [policy] of ConfigFileName. For each key that it omits, the member's firstRun sets the limit.
type Policy struct {
	MinimumUpdates      *int     `toml:"minimum_updates,omitempty"`
	BaseModels          []string `toml:"base_models,omitempty"`
	Objectives          []string `toml:"objectives,omitempty"`
	AllowUnequalWeights *bool    `toml:"allow_unequal_weights,omitempty"`
	// MaximumEpsilon is infinite if a run need not be private.
	MaximumEpsilon *float64 `toml:"maximum_epsilon,omitempty"`
	MaximumDelta   *float64 `toml:"maximum_delta,omitempty"`
}

// validateFields refuses an empty list too, because a rewrite of the file would omit it.
func (p Policy) validateFields() error {
	switch {
	case p.MinimumUpdates != nil && *p.MinimumUpdates < 1:
		return fmt.Errorf("policy.minimum_updates is %d, expected at least 1", *p.MinimumUpdates)
	case p.BaseModels != nil && len(p.BaseModels) == 0:
		return fmt.Errorf("policy.base_models is empty, expected a list such as %s", formatList([]string{"organization/model"}))
	case p.Objectives != nil && len(p.Objectives) == 0:
		return fmt.Errorf("policy.objectives is empty, expected a list such as %s", formatList([]string{protocol.DefaultObjective}))
	case p.MaximumEpsilon != nil && !(*p.MaximumEpsilon > 0):
		return fmt.Errorf("policy.maximum_epsilon is %g, expected above 0, or inf to accept runs without privacy", *p.MaximumEpsilon)
	case p.MaximumDelta != nil && !(*p.MaximumDelta > 0):
		return fmt.Errorf("policy.maximum_delta is %g, expected above 0", *p.MaximumDelta)
	}
	return nil
}

// violation is a property of a run, and the line of [policy] that would accept it.
type violation struct {
	cause, line string
	// requirement is what the operator learns. It names none of the allowed values of a list.
	requirement string
}

// policyCheck compares a run with a member's limits.
type policyCheck struct {
	Policy
	// firstRun is nil until the member has joined a run.
	firstRun *firstRun
	// ownBudget applies in every run. It is zero if the member has none.
	ownBudget protocol.Privacy
}

// listViolations returns one violation per key, whose line accepts all of disclosures.
func (c policyCheck) listViolations(subject protocol.Subject, disclosures []protocol.Disclosure) (violations []violation) {
	addViolation := func(isExplicit bool, cause, limit, line, requirement string) {
		source := "the first run that this member joined had"
		if isExplicit {
			source = "the policy has"
		}
		violations = append(violations, violation{fmt.Sprintf("%s, but %s %s", cause, source, limit), line, requirement})
	}
	addListViolation := func(isExplicit bool, key, name, value string, allowed, missing []string) {
		addViolation(isExplicit, fmt.Sprintf("its %s is %s", name, quoteText(value)), strings.Trim(formatList(allowed), "[]"),
			key+" = "+formatList(slices.Concat(allowed, missing)), "another "+name)
	}
	baseModels, objectives := c.BaseModels, c.Objectives
	if baseModels == nil && c.firstRun != nil {
		baseModels = []string{c.firstRun.FormatBaseModel()}
	}
	if objectives == nil && c.firstRun != nil {
		objectives = []string{c.firstRun.Objective}
	}
	if model := subject.FormatBaseModel(); baseModels != nil && !slices.Contains(baseModels, model) && !slices.Contains(baseModels, subject.BaseModel) {
		addListViolation(c.BaseModels != nil, "base_models", "base model", model, baseModels, []string{model})
	}
	// A mix discloses each of its kinds of records, so it needs and allows exactly those.
	allowedKinds := strings.Split(strings.Join(objectives, "+"), "+")
	missingKinds := slices.DeleteFunc(strings.Split(subject.Objective, "+"), func(kind string) bool { return slices.Contains(allowedKinds, kind) })
	if objectives != nil && len(missingKinds) > 0 {
		addListViolation(c.Objectives != nil, "objectives", "objective", subject.Objective, objectives, missingKinds)
	}

	lowestMinimum, requiredMinimum, hasUnequalWeights, weakest := math.MaxInt, 0, false, protocol.Privacy{}
	for _, disclosure := range disclosures {
		minimum := disclosure.ComputeMinimumUpdates(disclosure.RosterCount)
		if required := c.getRequiredMinimum(disclosure.RosterCount); minimum < required {
			requiredMinimum = max(requiredMinimum, required)
		}
		privacy := c.getEffectivePrivacy(disclosure.Privacy)
		lowestMinimum, hasUnequalWeights = min(lowestMinimum, minimum), hasUnequalWeights || disclosure.HasUnequalWeights
		weakest = protocol.Privacy{Epsilon: max(weakest.Epsilon, privacy.Epsilon), Delta: max(weakest.Delta, privacy.Delta)}
	}
	if requiredMinimum > 0 {
		addViolation(c.MinimumUpdates != nil, fmt.Sprintf("its minimum_updates is %d", lowestMinimum), strconv.Itoa(requiredMinimum),
			fmt.Sprintf("minimum_updates = %d", lowestMinimum), fmt.Sprintf("minimum_updates %d", requiredMinimum))
	}
	if hasUnequalWeights && !getLimit(c.AllowUnequalWeights, c.firstRun == nil || c.firstRun.HasUnequalWeights) {
		addViolation(c.AllowUnequalWeights != nil, "its weights are unequal", "equal weights", "allow_unequal_weights = true", "equal weights")
	}
	first := protocol.Privacy{Epsilon: math.Inf(1), Delta: math.Inf(1)}
	if c.firstRun != nil && c.firstRun.Privacy.IsRequired() {
		first = c.firstRun.Privacy
	}
	epsilon, delta := getLimit(c.MaximumEpsilon, first.Epsilon), getLimit(c.MaximumDelta, first.Delta)
	if limit := fmt.Sprintf("epsilon %g", epsilon); weakest.Epsilon > epsilon && math.IsInf(weakest.Epsilon, 1) {
		addViolation(c.MaximumEpsilon != nil, "it requires no privacy", limit, "maximum_epsilon = inf", limit)
	} else if weakest.Epsilon > epsilon {
		addViolation(c.MaximumEpsilon != nil, fmt.Sprintf("its epsilon is %g", weakest.Epsilon), limit, fmt.Sprintf("maximum_epsilon = %g", weakest.Epsilon), limit)
	}
	if limit := fmt.Sprintf("delta %g", delta); weakest.Delta > delta && (c.MaximumDelta != nil || !math.IsInf(epsilon, 1)) {
		addViolation(c.MaximumDelta != nil, fmt.Sprintf("its delta is %g", weakest.Delta), limit, fmt.Sprintf("maximum_delta = %g", weakest.Delta), limit)
	}
	return violations
}

// getRequiredMinimum lets a derived minimum fall as it would have in the first run, when members leave for good.
func (c policyCheck) getRequiredMinimum(rosterCount int) int {
	if c.firstRun == nil {
		return getLimit(c.MinimumUpdates, 1)
	}
	return getLimit(c.MinimumUpdates, c.firstRun.ComputeMinimumUpdates(rosterCount))
}

// getEffectivePrivacy returns the stricter of the two budgets, or an infinite epsilon if the member has neither.
func (c policyCheck) getEffectivePrivacy(required protocol.Privacy) protocol.Privacy {
	if c.ownBudget.IsRequired() && (!required.IsRequired() || c.ownBudget.Epsilon < required.Epsilon) {
		return c.ownBudget
	}
	if !required.IsRequired() {
		return protocol.Privacy{Epsilon: math.Inf(1)}
	}
	return required
}

func getLimit[Value any](explicit *Value, fallback Value) Value {
	if explicit != nil {
		return *explicit
	}
	return fallback
}

// quoteText returns a TOML string. The operator chooses text, so it must neither end the line nor act on a terminal.
func quoteText(text string) string {
	var quoted strings.Builder
	for _, character := range text {
		switch {
		case character == '"' || character == '\\':
			quoted.WriteString(`\` + string(character))
		case strconv.IsPrint(character):
			quoted.WriteRune(character)
		default:
			fmt.Fprintf(&quoted, `\U%08X`, character)
		}
	}
	return `"` + quoted.String() + `"`
}

func formatList(values []string) string {
	var quoted []string
	for _, value := range values {
		quoted = append(quoted, quoteText(value))
	}
	return "[" + strings.Join(quoted, ", ") + "]"
}
