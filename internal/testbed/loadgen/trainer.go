package loadgen

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"time"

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
)

// Trainer drives an agent process through its socket with synthetic deltas. At each task, when the agent's outbox is
// empty, it compares the agent's residual with its own ledger of the deltas it submitted and the updates in the
// cluster's manifests. Crash, Pause and ExpectStateLoss must not be called concurrently.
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

	savedMutex sync.Mutex
	// savedUpdates are in checked versions, and not yet in the ledger.
	savedUpdates []agentUpdate
	checkedRound atomic.Uint32

	// The remaining fields are the checker's record, which survives a Crash.
	ledger         *history.Ledger
	task           agent.Task
	isConfirmed    bool
	lastSavedRound uint32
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
func (w *Workload) StartTrainer(directory string, member uint32) *Trainer {
	t := &Trainer{
		workload: w, member: member, Directory: directory, client: agent.NewTrainerClient(directory),
		ledger: history.NewLedger(w.config.ParameterCount), task: agent.Task{Sequence: 1}, lossRounds: map[uint32]bool{},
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
	var group sync.WaitGroup
	t.Stop = func() { cancel(); group.Wait() }
	group.Go(func() {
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
	switch {
	case err != nil:
		return "", err
	case task == nil:
		return previousID, nil
	case task.State == agent.TaskFinished:
		return task.ID, nil
	case task.ID != t.task.ID:
		if err := t.checkTask(ctx, task); err != nil {
			return "", err
		}
	}
	trainingSeconds := task.TrainingSeconds
	if config := t.workload.config; config.ScheduledPercent < 100 || config.isLockstep() {
		trainingSeconds = min(trainingSeconds, config.TrainingSeconds/computeSpread)
	}
	wait.SleepForDuration(ctx, protocol.ConvertSeconds(trainingSeconds))
	request := agent.DeltaRequest{Run: task.Run, Round: task.Round, Sequence: task.Sequence, StepCount: 1}
	delta, levels, scale := t.generateDelta(task)
	content := weights.ViewBytes(delta)
	if t.client.Mode == agent.ModePipelined {
		content, request.Scale = levels, scale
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
	return task.ID, nil
}

// generateDelta returns the same delta for every attempt at a task. It is scale times the int8 levels.
func (t *Trainer) generateDelta(task *agent.Task) (delta []float32, levels []byte, scale float32) {
	random := rand.New(rand.NewPCG(t.workload.config.Seed+uint64(t.member)<<32, uint64(task.Round)<<32+task.Sequence))
	delta, levels = make([]float32, t.workload.config.ParameterCount), make([]byte, t.workload.config.ParameterCount)
	scale = float32(task.LearningRate / 2)
	for index := range delta {
		level := int8(math.Round(2 * random.NormFloat64()))
		delta[index], levels[index] = scale*float32(level), byte(level)
	}
	return delta, levels, scale
}

// checkTask checks the agent's version and residual. After an error it has changed nothing.
func (t *Trainer) checkTask(ctx context.Context, task *agent.Task) error {
	w := t.workload
	state, err := agent.ReadLedger(t.Directory)
	if err != nil {
		return err
	}
	for _, record := range state.Records {
		if record.Event == agent.EventSelected && record.Round >= task.Round {
			return errors.New("the agent has taken an update from the residual since it issued the task")
		}
	}
	version, err := t.readVersion(ctx, task)
	if err != nil {
		return err
	}
	manifest, _, err := w.operator.Client.GetManifest(ctx, w.Run, version.Version)
	if err != nil {
		return err
	}
	isAccepted, previous := task.Sequence == t.task.Sequence+1 && t.task.Round < task.Round, protocol.Manifest{}
	if isAccepted {
		if previous, _, err = w.operator.Client.GetManifest(ctx, w.Run, t.task.Round); err != nil {
			return err
		}
	}
	for w.checkedVersion.Load() < task.Round-1 {
		if !wait.SleepForDuration(ctx, checkPollPeriod) {
			return ctx.Err()
		}
	}

	if version.IsPreview {
		manifest.Weights = manifest.Preview.Weights
	}
	if task.Version < t.task.Version || version.Version < task.Version || weights.ComputeDigest(w.partitioning, version.Values) != manifest.Weights {
		w.Checker.ReportViolation(history.VersionOrder, "agent %d offered version %d after version %d; its weights must have digest %s",
			t.member, task.Version, t.task.Version, manifest.Weights)
	}
	if isAccepted {
		t.addLastDelta(previous.Plan, state.Records)
	}
	t.subtractSavedUpdates(task.Round - 1)
	if guarantee, err := t.checkResidual(state, task, isAccepted); err != nil {
		w.Checker.ReportViolation(guarantee, "agent %d at the task of round %d: %v", t.member, task.Round, err)
	}
	w.recorder.addCount(countResidualChecks)
	t.task, t.isConfirmed = *task, false
	t.checkedRound.Store(task.Round)
	return nil
}

// addLastDelta takes from records only the order of the delta and the updates that the agent has created without one.
func (t *Trainer) addLastDelta(plan recipe.Plan, records []agent.LedgerRecord) {
	t.ledger.HasOutbox = false
	for _, record := range records {
		if record.Event == agent.EventAccepted && record.Round == t.task.Round {
			break
		}
		if t.ledger.HasOutbox = record.Event == agent.EventSelected; record.Event == agent.EventSaved {
			t.subtractSavedUpdates(record.Round)
		}
	}
	delta, _, _ := t.generateDelta(&t.task)
	t.ledger.AddDelta(plan, delta)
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
	difference := t.ledger.CompareResidual(state.Residual)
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
	t.savedUpdates = append(t.savedUpdates, update)
}

func (t *Trainer) subtractSavedUpdates(version uint32) {
	t.savedMutex.Lock()
	defer t.savedMutex.Unlock()
	for ; len(t.savedUpdates) > 0 && t.savedUpdates[0].manifest.Version <= version; t.savedUpdates = t.savedUpdates[1:] {
		update := t.savedUpdates[0]
		t.ledger.SubtractUpdate(update.manifest.Plan, update.weight, update.entries)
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
	_, err = binary.Decode(content, binary.LittleEndian, version.Values)
	return version, err
}
