package bench

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"sparsemerge/internal/testbed/history"
	"sparsemerge/internal/testbed/loadgen"
)

const (
	// finalCheckTimeout bounds the last checks, the wait for the agents after the last fault, and the release of a given cluster.
	finalCheckTimeout = 2 * time.Minute
	pollPeriod        = 50 * time.Millisecond
)

// Report is the result of a benchmark. docs/load-generator.md defines each key.
type Report struct {
	loadgen.Report
	ResourceReport
	FaultReport
	AuditRecordCount uint64                `json:"audit_record_count"`
	Agents           []loadgen.AgentReport `json:"agents,omitempty"`
}

// StopCondition ends a benchmark once it has reached RoundCount, FaultCount and Duration.
type StopCondition struct {
	RoundCount int
	FaultCount int
	Duration   time.Duration
	// HasFaults injects faults for the whole benchmark. It needs Options.Injector.
	HasFaults bool
}

// ValidateRanges names the first value that is out of range.
func (c StopCondition) ValidateRanges() error {
	switch {
	case c.RoundCount < 1:
		return fmt.Errorf("round count is %d, expected at least 1", c.RoundCount)
	case c.FaultCount < 0 || (c.FaultCount > 0 && !c.HasFaults):
		return fmt.Errorf("fault count is %d, expected 0 without faults and at least 0 with faults", c.FaultCount)
	default:
		return nil
	}
}

// RunRounds runs rounds until condition is met. A failure of the cluster is recorded as a violation of availability.
func (s *Session) RunRounds(ctx context.Context, condition StopCondition) {
	startTime := time.Now()
	isComplete := func() bool {
		return s.Workload.GetRoundCount() >= condition.RoundCount && time.Since(startTime) >= condition.Duration &&
			(condition.FaultCount == 0 || s.options.Injector.GetReport().FaultCount >= condition.FaultCount)
	}
	var err error
	if !condition.HasFaults {
		err = s.Workload.RunRounds(ctx, isComplete)
	} else {
		err = s.runWithFaults(ctx, isComplete)
	}
	if err != nil && ctx.Err() == nil {
		s.Workload.Checker.ReportViolation(history.Availability, "%v", err)
	}
}

// runWithFaults ends the schedule when the benchmark is complete, and lets it heal its last fault.
func (s *Session) runWithFaults(ctx context.Context, isComplete func() bool) error {
	group, ctx := errgroup.WithContext(ctx)
	scheduleContext, endSchedule := context.WithCancel(ctx)
	defer endSchedule()
	group.Go(func() error { return s.options.Injector.RunSchedule(scheduleContext) })
	group.Go(func() error {
		defer endSchedule()
		return s.Workload.RunRounds(ctx, isComplete)
	})
	return group.Wait()
}

// FinishRun runs the last checks and returns the report. The session's run is then over.
func (s *Session) FinishRun(ctx context.Context) Report {
	ctx, cancel := context.WithTimeout(ctx, finalCheckTimeout)
	defer cancel()
	var report Report
	report.Report = s.Workload.BuildReport()
	for _, trainer := range s.Trainers {
		report.Agents = append(report.Agents, trainer.BuildReport())
	}
	report.ResourceReport = s.sampler.buildReport(ctx, report.Report)
	if s.options.Injector != nil {
		report.FaultReport = s.options.Injector.GetReport()
	}
	err := s.waitForAgents(ctx)
	if err == nil {
		report.AuditRecordCount, err = s.Workload.CheckEnd(ctx)
	}
	if err != nil {
		s.Workload.Checker.ReportViolation(history.Availability, "final checks: %v", err)
	}
	checked := s.Workload.BuildReport()
	report.Counts, report.Violations, report.ViolationCount = checked.Counts, checked.Violations, checked.ViolationCount
	return report
}

// waitForAgents waits until every agent has offered a task, and so had its residual checked, after the last round.
func (s *Session) waitForAgents(ctx context.Context) error {
	version := s.Workload.GetProgress().Version
	isUnchecked := func(trainer *loadgen.Trainer) bool { return !trainer.IsTimed() && trainer.GetCheckedRound() <= version }
	for {
		index := slices.IndexFunc(s.Trainers, isUnchecked)
		if index < 0 {
			return nil
		}
		err := s.Workload.CheckNewVersions(ctx)
		// An agent that has sent an update from its residual has no task in that round, nor has one that lags on a slow link,
		// or that has returned from a shift.
		if err == nil && (s.options.Network != nil || s.options.ShiftRoundCount > 0 || s.Trainers[index].IsSavedWithoutTask(ctx, version)) {
			err = s.Workload.RunRounds(ctx, func() bool { return !slices.ContainsFunc(s.Trainers, isUnchecked) })
		}
		if err != nil {
			return fmt.Errorf("%s offered no task after version %d: %w; the end of its log:\n%s", s.agents[index].Name, version, err, s.agents[index].ReadLogTail())
		}
		time.Sleep(pollPeriod)
	}
}
