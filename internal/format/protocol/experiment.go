package protocol

import (
	"regexp"
	"strings"
)

const (
	// ParameterExperiment selects the experiment that RouteView shows in place of the production run.
	ParameterExperiment = "experiment"
	// ParameterRun selects the run of RouteStatus by its name or at least 8 digits of its id. The default is the production run.
	ParameterRun = "run"
	// ParameterStateOnly limits RouteStatus to the replicated state, which needs no answer from another server.
	ParameterStateOnly = "state_only"
	// MaximumExperimentCount bounds the experiments that are not archived. Each needs memory for its weights on every replica.
	MaximumExperimentCount = 8
)

var experimentPattern = regexp.MustCompile(`^[a-z0-9][a-z0-9_-]{0,62}$`)

// ValidateExperiment refuses a name that a member could not use as the name of a directory.
func ValidateExperiment(name string) error {
	if !experimentPattern.MatchString(name) {
		return NewRefusal(CodeMalformed, "experiment name is %.80q, expected 1 to 63 lowercase letters, digits, - or _, starting with a letter or digit", name)
	}
	return nil
}

// MatchesRun reports whether selector, a value of ParameterRun, is the name of a run or the start of its id.
func MatchesRun(selector, name string, id RunID) bool {
	const minimumPrefixLength = 8
	return name == selector || (len(selector) >= minimumPrefixLength && strings.HasPrefix(id.String(), selector))
}

// NewNameConflict returns the refusal of a run whose name would make ParameterRun ambiguous.
func NewNameConflict(name string) error {
	return NewRefusal(CodeConflict, "the production run and an experiment cannot both have the name %q", name)
}
