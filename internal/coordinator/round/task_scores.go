package round

import (
	"cmp"
	"maps"
	"slices"

	"sparsemerge/internal/format/protocol"
)

// taskReportLimit bounds the log entries that one member's task scores add to a run.
const taskReportLimit = 100

// TaskRecord is a member's newest task report, and the number of its reports.
type TaskRecord struct {
	protocol.TaskReport
	Count int `json:"count"`
}

// RecordTaskScores stores scores that only the status shows. No decision depends on them.
type RecordTaskScores struct {
	Run    protocol.RunID      `json:"run"`
	Member uint32              `json:"member"`
	Report protocol.TaskReport `json:"report"`
}

func (c *RecordTaskScores) computeDecision(s *State, _ *Command) (decision, error) {
	run, err := s.FindRun(c.Run)
	if err != nil {
		return decision{}, err
	}
	record := run.TaskRecords[c.Member]
	switch err := run.CheckPublished(c.Report.Version); {
	case err != nil || (record.Version == c.Report.Version && slices.Equal(record.Scores, c.Report.Scores)):
		return decision{}, err
	case run.IsArchived:
		return decision{}, protocol.NewRefusal(protocol.CodeConflict, "run %q takes no task scores, because a later run exists", run.Name)
	case record.Count >= taskReportLimit:
		return decision{}, protocol.NewRefusal(protocol.CodeConflict, "member %d has already reported task scores %d times in this run", c.Member, record.Count)
	}
	return newEffect(func(auditor) {
		if run.TaskRecords == nil {
			run.TaskRecords = map[uint32]TaskRecord{}
		}
		run.TaskRecords[c.Member] = TaskRecord{TaskReport: c.Report, Count: record.Count + 1}
	}), nil
}

// summarizeTasks returns the pairs of a task and a version that the most members have reported.
func (r *Run) summarizeTasks() []protocol.TaskSummary {
	groups := map[protocol.TaskSummary][]protocol.TaskScore{}
	for _, record := range r.TaskRecords {
		for _, score := range record.Scores {
			key := protocol.TaskSummary{TaskScore: protocol.TaskScore{Task: score.Task}, Version: record.Version}
			groups[key] = append(groups[key], score)
		}
	}
	summaries := slices.SortedFunc(maps.Keys(groups), func(left, right protocol.TaskSummary) int {
		return cmp.Or(len(groups[right])-len(groups[left]), cmp.Compare(left.Task, right.Task), cmp.Compare(left.Version, right.Version))
	})
	summaries = summaries[:min(len(summaries), protocol.MaximumTaskCount)]
	for index, key := range summaries {
		var baseScores, scores []float64
		for _, score := range groups[key] {
			baseScores, scores = append(baseScores, score.BaseScore), append(scores, score.Score)
		}
		summaries[index].BaseScore, summaries[index].Score, summaries[index].ReportCount = computeCenter(baseScores), computeCenter(scores), len(scores)
	}
	return summaries
}

// getLossGain returns how far the member's newest held-out loss is below the base model's, or nil if it has reported none.
func (r *Run) getLossGain(member uint32) *float64 {
	report := r.Evaluation.Reports[member]
	if len(report.Scores) == 0 || report.IsPublic {
		return nil
	}
	return new(report.BaseLoss - report.Scores[slices.Max(slices.Collect(maps.Keys(report.Scores)))].Loss)
}
