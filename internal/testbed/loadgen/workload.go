package loadgen

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/operator"
	"sparsemerge/internal/platform/wait"
	"sparsemerge/internal/testbed/history"
)

const (
	// stallTimeout is how long the cluster may leave uploads unanswered, a closed round unpublished, or a round open
	// after its deadline before the workload fails.
	stallTimeout = 2 * time.Minute
	probePeriod  = 50 * time.Millisecond
)

// Workload is a roster of simulated members and their run.
type Workload struct {
	Run     protocol.RunID
	Checker *history.Checker
	// AgentInvitations has one invitation for each of Config.AgentCount.
	AgentInvitations []protocol.Invitation

	config         Config
	operator       *operator.Operator
	startTime      time.Time
	partitioning   *codec.Partitioning
	contractCounts map[string]uint32
	members        []*member
	hostileMembers []*member
	trainers       []*Trainer
	recorder       *recorder
	isShaped       atomic.Bool
	generator      *generator
	// memberContractCounts has the members of all generators, by id.
	memberContractCounts map[uint32]uint32

	// values hold appliedVersion, which exceeds checkedVersion until its check is complete.
	values         []float32
	appliedVersion uint32
	checkedVersion atomic.Uint32
	// auditSequence is that of the last record that readWeightLimits has seen.
	auditSequence uint64
}

// RunRounds runs and checks rounds until isDone, which it calls between versions.
func (w *Workload) RunRounds(ctx context.Context, isDone func() bool) error {
	return w.runObserved(ctx, func(ctx context.Context) error {
		if !w.config.isLockstep() {
			return w.runIndependentMembers(ctx, isDone)
		}
		for !isDone() {
			if err := w.runLockstepRound(ctx, func(context.Context, int) bool { return true }); err != nil {
				return err
			}
		}
		return nil
	})
}

// RunRound runs and checks one round in lockstep. Each member calls mayUpload with its index once all updates are
// ready, and uploads when that returns true.
func (w *Workload) RunRound(ctx context.Context, mayUpload func(ctx context.Context, index int) bool) error {
	return w.runObserved(ctx, func(ctx context.Context) error { return w.runLockstepRound(ctx, mayUpload) })
}

// runObserved runs foreground beside the observer of the rounds, the stall detector and the hostile members.
func (w *Workload) runObserved(ctx context.Context, foreground func(context.Context) error) error {
	background := []func(context.Context) error{w.detectStall, func(ctx context.Context) error {
		_, err := w.waitForView(ctx, w.operator.Client, func(client.View) bool { return false })
		return err
	}}
	for _, m := range w.hostileMembers {
		background = append(background, m.sendInvalidInput)
	}
	if w.config.ProbeReplicas {
		for _, address := range w.operator.Client.GetCoordinators() {
			background = append(background, func(ctx context.Context) error { return w.probeReplica(ctx, address) })
		}
	}
	return runWithBackground(ctx, foreground, background)
}

// probeReplica records the views that one replica returns. A replica may refuse to answer, but must not answer wrongly.
func (w *Workload) probeReplica(ctx context.Context, address string) error {
	for replica := w.operator.Client.SelectReplica(address, 1); wait.SleepForDuration(ctx, probePeriod); {
		read := w.Checker.BeginRead()
		if view, err := replica.GetView(ctx, ""); err == nil {
			w.Checker.RecordView(read, view.View, view.Round)
			w.recorder.addCount(countProbes)
		}
	}
	return ctx.Err()
}

// runWithBackground cancels the background functions when foreground returns. It returns the first failure.
func runWithBackground(ctx context.Context, foreground func(context.Context) error, background []func(context.Context) error) error {
	errFinished := errors.New("foreground function finished")
	group, ctx := errgroup.WithContext(ctx)
	for _, function := range background {
		group.Go(func() error { return function(ctx) })
	}
	group.Go(func() error {
		if err := foreground(ctx); err != nil {
			return err
		}
		return errFinished
	})
	if err := group.Wait(); !errors.Is(err, errFinished) {
		return err
	}
	return nil
}

func (w *Workload) detectStall(ctx context.Context) error {
	for wait.SleepForDuration(ctx, time.Second) {
		timeout := max(stallTimeout, 2*w.recorder.getLongestTarget()) // An early upload is answered after the round's target time.
		if w.recorder.hasUploadBefore(time.Now().Add(-timeout)) {
			return fmt.Errorf("an upload has had no reply for %s", timeout)
		}
		pause, sincePublication := w.recorder.getStall()
		if pause > timeout || sincePublication > stallTimeout+protocol.ConvertSeconds(w.config.DeadlineSeconds) {
			return fmt.Errorf("the cluster stalled: last publication %s ago, and pending work without progress for %s", sincePublication, pause)
		}
	}
	return ctx.Err()
}

// ReadView adds one view of the run to the history.
func (w *Workload) ReadView(ctx context.Context) error {
	_, err := w.readView(ctx, w.operator.Client, "", protocol.ReadinessUnreported)
	return err
}

// CheckNewVersions checks the versions that were published after the last round, without measuring them.
func (w *Workload) CheckNewVersions(ctx context.Context) error {
	view, err := w.readView(ctx, w.operator.Client, "", protocol.ReadinessUnreported)
	if err != nil {
		return err
	}
	w.reviewStatus(ctx)
	return w.checkVersionsThrough(ctx, view.Version, false)
}

// CheckEnd stops the trainers and the run, resends old updates, and checks the remaining versions and the audit log.
func (w *Workload) CheckEnd(ctx context.Context) (auditRecordCount uint64, err error) {
	for _, trainer := range w.trainers {
		trainer.Stop()
	}
	w.Checker.ExpectStop()
	run, err := w.operator.ControlRun(ctx, "", protocol.ActionStop)
	if err != nil {
		return 0, fmt.Errorf("stop the run: %w", err)
	}
	if err := w.runOnMembers(ctx, func(ctx context.Context, m *member) error { return m.resendFirstUpload(ctx) }); err != nil {
		return 0, err
	}
	for _, m := range slices.Concat(w.members, w.hostileMembers) {
		m.http.CloseIdleConnections()
	}
	if err := w.checkVersionsThrough(ctx, run.Version, false); err != nil {
		return 0, err
	}
	if err := w.checkTimedTrainers(ctx); err != nil {
		return 0, err
	}
	summary := history.NewAuditSummary(w.Run)
	if err := w.operator.Client.ReadAudit(ctx, 0, func(record protocol.AuditRecord) error { summary.AddRecord(record); return nil }); err != nil {
		return 0, fmt.Errorf("read the audit log: %w", err)
	}
	w.Checker.CheckAudit(summary)
	for _, trainer := range w.trainers {
		if count := summary.StateLossCounts[trainer.member]; count < len(trainer.lossRounds) {
			w.Checker.ReportViolation(history.StateLossReport, "agent %d declared %d losses, but the audit log has %d", trainer.member, len(trainer.lossRounds), count)
		}
	}
	return summary.RecordCount, nil
}
