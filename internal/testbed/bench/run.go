package bench

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"sparsemerge/internal/testbed/faults"
	"sparsemerge/internal/testbed/history"
	"sparsemerge/internal/testbed/loadgen"
)

const (
	// finalCheckTimeout bounds the last checks, and the wait for the agents after the last fault.
	finalCheckTimeout = 2 * time.Minute
	pollPeriod        = 50 * time.Millisecond
)

// Report is the result of a benchmark. docs/load-generator.md defines each key.
type Report struct {
	loadgen.Report
	ResourceReport
	FaultReport
	AuditRecordCount uint64 `json:"audit_record_count"`
}

// FaultReport gives the embedded faults.Report its own field name.
type FaultReport = faults.Report

// Extent says how long a benchmark runs: until it has reached all three values.
type Extent struct {
	RoundCount int
	FaultCount int
	Duration   time.Duration
	// HasFaults injects faults for the whole benchmark. It needs Options.UseTestbed.
	HasFaults bool
}

// Validate names the first value that is out of range.
func (e Extent) Validate() error {
	switch {
	case e.RoundCount < 1:
		return fmt.Errorf("round count is %d, expected at least 1", e.RoundCount)
	case e.FaultCount < 0 || (e.FaultCount > 0 && !e.HasFaults):
		return fmt.Errorf("fault count is %d, expected 0 without faults and at least 0 with faults", e.FaultCount)
	default:
		return nil
	}
}

// GetSchedule returns the seeded fault schedule of a session with a Testbed.
func (s *Session) GetSchedule() *faults.Schedule {
	if s.schedule == nil {
		s.schedule = faults.NewSchedule(s.Testbed, s.Workload, s.options.Seed)
	}
	return s.schedule
}

// Run runs rounds for the given extent. A failure of the cluster is recorded as a violation of availability.
func (s *Session) Run(ctx context.Context, extent Extent) {
	startTime := time.Now()
	isComplete := func() bool {
		return s.Workload.GetRoundCount() >= extent.RoundCount && time.Since(startTime) >= extent.Duration &&
			(extent.FaultCount == 0 || s.schedule.GetReport().FaultCount >= extent.FaultCount)
	}
	var err error
	if !extent.HasFaults {
		err = s.Workload.RunRounds(ctx, isComplete)
	} else {
		err = s.runWithFaults(ctx, s.GetSchedule(), isComplete)
	}
	if err != nil && ctx.Err() == nil {
		s.Workload.Checker.ReportViolation(history.Availability, "%v", err)
	}
}

// runWithFaults ends the schedule when the benchmark is complete, and lets it heal its last fault.
func (s *Session) runWithFaults(ctx context.Context, schedule *faults.Schedule, isComplete func() bool) error {
	group, ctx := errgroup.WithContext(ctx)
	scheduleContext, endSchedule := context.WithCancel(ctx)
	defer endSchedule()
	group.Go(func() error { return schedule.Run(scheduleContext) })
	group.Go(func() error {
		defer endSchedule()
		return s.Workload.RunRounds(ctx, isComplete)
	})
	return group.Wait()
}

// Finish runs the last checks and returns the report. The session's run is then over.
func (s *Session) Finish(ctx context.Context) Report {
	ctx, cancel := context.WithTimeout(ctx, finalCheckTimeout)
	defer cancel()
	var report Report
	report.ResourceReport = s.sampler.buildReport(ctx, s.Workload.BuildReport())
	if s.schedule != nil {
		report.FaultReport = s.schedule.GetReport()
	}
	err := s.waitForAgents(ctx)
	if err == nil {
		report.AuditRecordCount, err = s.Workload.CheckEnd(ctx)
	}
	if err == nil && s.Cluster == nil {
		err = s.Workload.ReleaseCluster(ctx)
	}
	if err != nil {
		s.Workload.Checker.ReportViolation(history.Availability, "final checks: %v", err)
	}
	report.Report = s.Workload.BuildReport()
	return report
}

// waitForAgents waits until every agent has offered a task, and so had its residual checked, after the last round.
func (s *Session) waitForAgents(ctx context.Context) error {
	version := s.Workload.GetProgress().Version
	for {
		index := slices.IndexFunc(s.Trainers, func(trainer *loadgen.Trainer) bool { return trainer.GetCheckedRound() <= version })
		if index < 0 {
			return nil
		}
		if err := s.Workload.CheckNewVersions(ctx); err != nil {
			return fmt.Errorf("%s offered no task after version %d: %w; the end of its log:\n%s", s.agents[index].Name, version, err, s.agents[index].ReadLogTail())
		}
		time.Sleep(pollPeriod)
	}
}
