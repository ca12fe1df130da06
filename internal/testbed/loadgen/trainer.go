package loadgen

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/format/weights"
	"sparsemerge/internal/learning/recipe"
	agent "sparsemerge/internal/member"
	"sparsemerge/internal/platform/wait"
	"sparsemerge/internal/testbed/history"
)

const (
	trainerRetryInterval = 50 * time.Millisecond
	// lossReportTaskCount is the number of tasks within which an agent must notice a rolled-back disk. An upload that was
	// in flight when the disk was replaced can be saved after the first of them.
	lossReportTaskCount = 2
	// deferredTaskLimit bounds the saved updates that a timed trainer holds until its next check.
	deferredTaskLimit = 32
	// levelDeviation is the standard deviation of a delta's int8 levels.
	levelDeviation = 2
)

// Trainer drives an agent process through its socket with synthetic deltas. At each task, it compares the agent's residual
// with its own ledger of the deltas it submitted and the updates in the cluster's manifests. That blocks the agent and
// waits for the checker, so a timed trainer defers it. Crash, Pause and ExpectStateLoss must not be called concurrently.
type Trainer struct {
	workload *Workload
	member   uint32
	// Directory is the agent's.
	Directory string
	client    *agent.TrainerClient
	// Stop ends the trainer and waits for it.
	Stop       func()
	pauseMutex sync.Mutex
	isAbsent   atomic.Bool
	isTimed    bool
	group      sync.WaitGroup
	// levels, rotated, are each delta.
	levels []byte
	// A pipelined trainer's steps count from startTime. It would pause from pauseTime until its next task.
	startTime, pauseTime time.Time
	pausedTime           atomic.Int64

	savedMutex sync.Mutex
	// savedUpdates are in checked versions, and not yet in the ledger.
	savedUpdates []agentUpdate
	savedCount   int
	checkedRound atomic.Uint32

	// The remaining fields are the checker's record, which survives a Crash.
	ledger *history.Ledger
	task   agent.Task
	// deferredTasks precede task. Their deltas were accepted, but are not in the ledger.
	deferredTasks  []agent.Task
	isConfirmed    bool
	lastSavedRound uint32
	// selectedRound is that of the last update without a delta in the ledger.
	selectedRound uint32
	// knownRecordCount is the number of records that the agent's ledger had received at the last task.
	knownRecordCount   int
	lossToleranceCount int
	// lossRounds holds the last saved round of each declared loss. The cluster logs a repeated report once.
	lossRounds map[uint32]bool
}

// agentUpdate is an agent's update in a published version.
type agentUpdate struct {
	manifest protocol.Manifest
	weight   uint32
	entries  codec.Entries
}

// StartTrainer starts the trainer of the agent in directory. Call it after CreateRun and before the first round.
func (w *Workload) StartTrainer(directory string, member uint32, hasFaults bool) *Trainer {
	t := &Trainer{
		workload: w, member: member, Directory: directory, client: agent.NewTrainerClient(directory), levels: make([]byte, w.config.ParameterCount),
		ledger: history.NewLedger(w.config.ParameterCount), task: agent.Task{Sequence: 1}, lossRounds: map[uint32]bool{}, startTime: time.Now(),
	}
	random := rand.New(rand.NewPCG(w.config.Seed, uint64(member)))
	for index := range t.levels {
		t.levels[index] = byte(int8(math.Round(levelDeviation * random.NormFloat64())))
	}
	if t.isTimed = !hasFaults && w.config.StepSeconds > 0 && w.config.ShiftRoundCount == 0; t.isTimed {
		w.Checker.ExpectInclusion(member)
	}
	t.client.TakesPreviews = true
	if member%2 == 0 {
		t.client.Mode = agent.ModePipelined
	}
	w.trainers = append(w.trainers, t)
	t.startTasks()
	return t
}

func (t *Trainer) startTasks() {
	ctx, cancel := context.WithCancel(context.Background())
	t.Stop = func() { cancel(); t.group.Wait() }
	t.group.Go(func() {
		for previousID := ""; ctx.Err() == nil; {
			var err error
			if previousID, err = t.runTask(ctx, previousID); err != nil {
				slog.Debug("trainer step failed", "member", t.member, "error", err)
				wait.SleepForDuration(ctx, trainerRetryInterval)
			}
		}
	})
}

// SimulateCrash abandons the request in flight and forgets the current task.
func (t *Trainer) SimulateCrash() (restart func()) {
	t.Stop()
	return t.startTasks
}

// PauseTraining holds the next delta back, so that it misses its round.
func (t *Trainer) PauseTraining() (resume func()) {
	t.pauseMutex.Lock()
	return t.pauseMutex.Unlock
}

// ExpectStateLoss permits the agent to declare its residual lost. Call it while the trainer is crashed.
func (t *Trainer) ExpectStateLoss() { t.lossToleranceCount, t.task.ID = lossReportTaskCount, "" }

// GetCheckedRound returns the round of the last task at which the residual was checked.
func (t *Trainer) GetCheckedRound() uint32 { return t.checkedRound.Load() }

// IsTimed reports whether the trainer defers its checks until CheckEnd.
func (t *Trainer) IsTimed() bool { return t.isTimed }

// AgentReport holds an agent's share of the checked rounds, and the share of the time that its trainer would have trained.
type AgentReport struct {
	IsPipelined      bool    `json:"is_pipelined"`
	InclusionRate    float64 `json:"inclusion_rate"`
	TrainingFraction float64 `json:"training_fraction"`
}

// BuildReport returns the results so far.
func (t *Trainer) BuildReport() AgentReport {
	t.savedMutex.Lock()
	defer t.savedMutex.Unlock()
	return AgentReport{
		t.client.Mode == agent.ModePipelined, ComputeRatio(float64(t.savedCount), float64(t.workload.GetRoundCount())),
		roundFigure(1 - ComputeRatio(float64(t.pausedTime.Load()), float64(time.Since(t.startTime)))),
	}
}

// IsSavedWithoutTask reports whether a round after version has saved the agent although no task of such a round was checked.
func (t *Trainer) IsSavedWithoutTask(ctx context.Context, version uint32) bool {
	status, err := t.client.GetStatus(ctx)
	return err == nil && status.LastSavedRound > version && t.GetCheckedRound() <= version
}

// runTask returns the id of the task that it completed.
func (t *Trainer) runTask(ctx context.Context, previousID string) (string, error) {
	if t.isAbsent.Load() {
		return previousID, t.waitForShift(ctx)
	}
	task, err := t.client.GetTask(ctx, previousID)
	receiveTime, config := time.Now(), t.workload.config
	if err == nil && task != nil && task.State != agent.TaskFinished {
		t.workload.Checker.RecordTask(t.member, task.Round)
	}
	switch {
	case err != nil:
		return "", err
	case task == nil:
		return previousID, nil
	case task.State == agent.TaskFinished:
		return task.ID, nil
	case task.ID == t.task.ID:
	case t.isTimed && (t.task.ID == "" || (t.isConfirmed && task.Sequence == t.task.Sequence+1 && len(t.deferredTasks) < deferredTaskLimit)):
		previousVersion := t.task.Version
		t.group.Go(func() { _ = t.checkVersion(ctx, task, previousVersion) }) // A later version may have replaced the file.
		if t.isConfirmed {
			t.deferredTasks = append(t.deferredTasks, t.task)
		}
		t.task, t.isConfirmed = *task, false
	default:
		if err := t.checkTask(ctx, task); err != nil {
			return "", err
		}
	}
	trainingTime, stepTime := protocol.ConvertSeconds(task.TrainingSeconds), protocol.ConvertSeconds(config.StepSeconds)
	if config.ScheduledPercent < 100 || config.isLockstep() {
		trainingTime = min(trainingTime, protocol.ConvertSeconds(config.TrainingSeconds/computeSpread))
	}
	firstBoundary := stepTime
	if t.client.Mode == agent.ModePipelined && stepTime > 0 {
		firstBoundary -= receiveTime.Sub(t.startTime) % stepTime
	}
	if !t.pauseTime.IsZero() {
		t.pausedTime.Add(int64(max(0, receiveTime.Sub(t.pauseTime))))
	}
	wait.SleepForDuration(ctx, findSubmissionTime(trainingTime, firstBoundary, stepTime)-time.Since(receiveTime))
	request := agent.DeltaRequest{Run: task.Run, Round: task.Round, Sequence: task.Sequence, StepCount: 1, StepSeconds: float32(config.StepSeconds)}
	content, scale := t.generateLevels(task)
	if t.pauseTime = time.Now(); t.client.Mode == agent.ModePipelined {
		request.Scale, t.pauseTime = scale, t.pauseTime.Add(protocol.ConvertSeconds(task.OverlapSeconds))
	} else {
		content = weights.ViewBytes(scaleLevels(content, scale))
	}
	t.pauseMutex.Lock()
	t.pauseMutex.Unlock() //nolint:staticcheck // The empty critical section waits for the end of a Pause.
	if err := os.WriteFile(task.ResultPath, content, 0o600); err != nil {
		return "", err
	}
	if err := t.client.SubmitDeltaRequest(ctx, request); err != nil {
		return "", err
	}
	t.isConfirmed = true
	t.workload.Checker.RecordDelta(t.member, task.Round)
	return task.ID, nil
}

// generateLevels returns the same int8 levels for every attempt at a task, and the value of one.
func (t *Trainer) generateLevels(task *agent.Task) (levels []byte, scale float32) {
	offset := rand.New(rand.NewPCG(uint64(task.Round), task.Sequence)).IntN(len(t.levels))
	return slices.Concat(t.levels[offset:], t.levels[:offset]), float32(task.LearningRate / levelDeviation)
}

func scaleLevels(levels []byte, scale float32) []float32 {
	delta := make([]float32, len(levels))
	for index, level := range levels {
		delta[index] = scale * float32(int8(level))
	}
	return delta
}

// checkVersion checks the agent's version for task, which follows a task with previousVersion.
func (t *Trainer) checkVersion(ctx context.Context, task *agent.Task, previousVersion uint32) error {
	w := t.workload
	version, err := t.readVersion(ctx, task)
	if err != nil {
		return err
	}
	manifest, _, err := w.operator.Client.GetManifest(ctx, w.Run, version.Version)
	if err != nil {
		return err
	}
	if version.IsPreview {
		manifest.Weights = manifest.Preview.Weights
	}
	if task.Version < previousVersion || version.Version < task.Version || weights.ComputeDigest(w.partitioning, version.Values) != manifest.Weights {
		w.Checker.ReportViolation(history.VersionOrder, "agent %d offered version %d after version %d; its weights must have digest %s",
			t.member, task.Version, previousVersion, manifest.Weights)
	}
	return nil
}

// checkTask checks the agent's version and residual. After an error it has changed nothing.
func (t *Trainer) checkTask(ctx context.Context, task *agent.Task) error {
	state, err := agent.ReadLedger(t.Directory)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(state.Records, func(record agent.LedgerRecord) bool {
		return record.Event == agent.EventSaved && record.Round >= task.Round
	}) {
		return errors.New("an update from the residual was saved since the agent issued the task")
	}
	if err := t.checkVersion(ctx, task, t.task.Version); err != nil {
		return err
	}
	for t.workload.checkedVersion.Load() < task.Round-1 {
		if !wait.SleepForDuration(ctx, checkPollPeriod) {
			return ctx.Err()
		}
	}
	return t.checkLedger(ctx, state, task)
}

func (w *Workload) checkTimedTrainers(ctx context.Context) error {
	var group errgroup.Group
	for _, trainer := range w.trainers {
		if trainer.isTimed {
			group.Go(func() error { return trainer.checkEnd(ctx) })
		}
	}
	return group.Wait()
}

// checkEnd checks the residual of a stopped trainer, as if for a task after the agent's last saved update.
func (t *Trainer) checkEnd(ctx context.Context) error {
	state, err := agent.ReadLedger(t.Directory)
	if err != nil {
		return err
	}
	next := agent.Task{Round: 1, Sequence: 1}
	for _, record := range state.Records {
		if next.Sequence = max(next.Sequence, record.Sequence+1); record.Event == agent.EventSaved {
			next.Round = record.Round + 1
		}
	}
	return t.checkLedger(ctx, state, &next)
}

// checkLedger compares state with the deltas before task, and the updates that were saved before its round.
func (t *Trainer) checkLedger(ctx context.Context, state agent.Ledger, task *agent.Task) error {
	w, acceptedTasks, isAccepted := t.workload, t.deferredTasks, task.Sequence == t.task.Sequence+1 && (t.isTimed || t.task.Round < task.Round)
	if isAccepted {
		acceptedTasks = append(acceptedTasks, t.task)
	}
	plans := make([]recipe.Plan, len(acceptedTasks))
	for index, accepted := range acceptedTasks {
		manifest, _, err := w.operator.Client.GetManifest(ctx, w.Run, accepted.Round)
		if err != nil {
			return err
		}
		plans[index] = manifest.Plan
	}
	for index, record := range state.Records { // The expected decay is the round's, whatever the agent has declared.
		if record.Event == agent.EventSelected && record.Round > t.selectedRound {
			plan, err := w.getPlan(ctx, record.Round)
			if err != nil {
				return err
			}
			state.Records[index].Decay = plan.Decay
		}
	}
	for index, accepted := range acceptedTasks {
		t.addDelta(&accepted, plans[index], state.Records)
	}
	t.replayUpdates(state.Records)
	t.subtractSavedUpdates(task.Round - 1)
	if guarantee, err := t.checkResidual(state, task, isAccepted); err != nil {
		w.Checker.ReportViolation(guarantee, "agent %d at the task of round %d: %v", t.member, task.Round, err)
	}
	w.recorder.addCount(countResidualChecks)
	t.task, t.deferredTasks, t.isConfirmed = *task, nil, false
	t.checkedRound.Store(task.Round)
	return nil
}

// addDelta takes from records only the order of the delta and the updates that the agent has created without one.
func (t *Trainer) addDelta(task *agent.Task, plan recipe.Plan, records []agent.LedgerRecord) {
	if index := slices.IndexFunc(records, func(record agent.LedgerRecord) bool {
		return record.Event == agent.EventAccepted && record.Round == task.Round
	}); index >= 0 {
		records = records[:index]
	}
	t.replayUpdates(records)
	t.ledger.AddDelta(plan, scaleLevels(t.generateLevels(task)))
}

// replayUpdates applies the saves and selections of records that the ledger lacks.
func (t *Trainer) replayUpdates(records []agent.LedgerRecord) {
	t.ledger.OutboxRound = 0
	for _, record := range records {
		switch {
		case record.Event == agent.EventSaved:
			t.subtractSavedUpdates(record.Round)
		case record.Event == agent.EventSelected && record.Round > t.selectedRound:
			t.ledger.SelectUpdate(record.Decay)
			t.selectedRound = record.Round
		}
		if record.Event != agent.EventAccepted && record.Event != agent.EventSelected {
			t.ledger.OutboxRound = 0
		} else if !record.Update.IsZero() { // Several deltas can be accepted while one update is unresolved.
			t.ledger.OutboxRound = record.Round
		}
	}
}

func (t *Trainer) checkResidual(state agent.Ledger, task *agent.Task, isAccepted bool) (history.Guarantee, error) {
	recordCount := state.DeletedCount + len(state.Records)
	var lastRecord agent.LedgerRecord
	var knownSavedRound, reportedRound uint32
	for _, lastRecord = range state.Records {
		switch lastRecord.Event {
		case agent.EventLost:
			if knownSavedRound = max(knownSavedRound, lastRecord.Round); !lastRecord.IsRepeated {
				reportedRound = lastRecord.Round
			}
		case agent.EventSaved:
			knownSavedRound = max(knownSavedRound, lastRecord.Round)
		default:
		}
	}
	isAfterRestore, isLossTolerated := t.lossToleranceCount == lossReportTaskCount, t.lossToleranceCount > 0
	isLossDeclared := lastRecord.Event == agent.EventLost && (isAfterRestore || recordCount > t.knownRecordCount)
	t.knownRecordCount, t.lossToleranceCount = recordCount, max(0, t.lossToleranceCount-1)
	if isLossDeclared {
		t.lossRounds[reportedRound] = true
		t.workload.recorder.addCount(countDeclaredLosses)
		t.ledger = history.NewLedger(len(state.Residual))
	}
	difference := t.ledger.CompareResidual(state.Residual, state.Outbox)
	switch {
	case isLossDeclared && !isLossTolerated:
		return history.Conservation, fmt.Errorf("it discarded its residual although its disk was intact: %s", lastRecord.Reason)
	case isLossDeclared:
		return history.Conservation, difference
	case isAfterRestore && (knownSavedRound != t.lastSavedRound || len(state.Records) == 0):
		return history.StateLossReport, fmt.Errorf("it did not report that its disk knows saved round %d, but the cluster round %d", knownSavedRound, t.lastSavedRound)
	case isAfterRestore && difference != nil:
		return history.StateLossReport, fmt.Errorf("it did not report that its disk lacks accepted deltas: %w", difference)
	case !isAccepted && (t.isConfirmed || task.Sequence != t.task.Sequence):
		return history.Conservation, fmt.Errorf("its sequence is %d after %d, whose confirmation was %t", task.Sequence, t.task.Sequence, t.isConfirmed)
	default:
		return history.Conservation, difference
	}
}

func (t *Trainer) addSavedUpdate(update agentUpdate) {
	t.savedMutex.Lock()
	defer t.savedMutex.Unlock()
	t.savedUpdates, t.savedCount = append(t.savedUpdates, update), t.savedCount+1
}

func (t *Trainer) subtractSavedUpdates(version uint32) {
	t.savedMutex.Lock()
	defer t.savedMutex.Unlock()
	for ; len(t.savedUpdates) > 0 && t.savedUpdates[0].manifest.Version <= version; t.savedUpdates = t.savedUpdates[1:] {
		update := t.savedUpdates[0]
		t.ledger.SubtractUpdate(update.manifest.Version, update.manifest.Plan, update.weight, update.entries)
		t.lastSavedRound = update.manifest.Version
	}
}

func (t *Trainer) readVersion(ctx context.Context, task *agent.Task) (version agent.Vector, err error) {
	if t.client.Mode == agent.ModePipelined {
		for version.Values == nil && err == nil {
			version, err = t.client.GetVector(ctx, task.Run, task.Version, false)
		}
		return version, err
	}
	content, err := os.ReadFile(task.VersionPath + task.PreviewPath)
	if err != nil {
		return version, err
	}
	version = agent.Vector{Version: task.Version, IsPreview: task.PreviewPath != "", Values: make([]float32, t.workload.config.ParameterCount)}
	if copy(weights.ViewBytes(version.Values), content) != len(content) {
		clear(version.Values) // The digest then reveals that the file is too long.
	}
	return version, nil
}
