package protocol

import (
	"slices"
	"strings"
	"unicode"
)

// RouteTaskScores takes a member's TaskReport, which replaces its earlier one.
const RouteTaskScores Route = "POST /v1/runs/{run}/task-scores"

// Limits of a list of task scores.
const (
	MaximumTaskCount    = 16
	maximumTaskNameSize = 64
)

// TaskScore compares an adapter with its base model on one task. Scores are from 0 to 1, and higher is better.
type TaskScore struct {
	Task      string  `json:"task"`
	BaseScore float64 `json:"base_score"`
	Score     float64 `json:"score"`
}

// TaskReport has one member's scores of a version.
type TaskReport struct {
	Version uint32      `json:"version"`
	Scores  []TaskScore `json:"scores"`
}

// TaskSummary has the median scores of the members that reported one task on one version.
type TaskSummary struct {
	TaskScore
	Version     uint32 `json:"version"`
	ReportCount int    `json:"report_count"`
}

// ValidateTaskScores refuses too many scores, a repeated or unprintable name, and a score out of range.
func ValidateTaskScores(scores []TaskScore) error {
	if len(scores) > MaximumTaskCount {
		return NewRefusal(CodeMalformed, "there are %d tasks, expected at most %d", len(scores), MaximumTaskCount)
	}
	for index, score := range scores {
		switch name := score.Task; {
		case name == "" || len(name) > maximumTaskNameSize || strings.ContainsFunc(name, func(character rune) bool { return !unicode.IsGraphic(character) }):
			return NewRefusal(CodeMalformed, "task is %.80q, expected 1 to %d bytes of printable text", name, maximumTaskNameSize)
		case slices.ContainsFunc(scores[:index], func(other TaskScore) bool { return other.Task == name }):
			return NewRefusal(CodeMalformed, "task %q has two scores", name)
		case !(min(score.Score, score.BaseScore) >= 0 && max(score.Score, score.BaseScore) <= 1):
			return NewRefusal(CodeMalformed, "task %q has score %g and base_score %g, expected values from 0 to 1", name, score.Score, score.BaseScore)
		}
	}
	return nil
}
