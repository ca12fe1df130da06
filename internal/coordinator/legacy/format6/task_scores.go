package format6

import (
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
