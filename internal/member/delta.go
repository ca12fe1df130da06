package member

import (
	"context"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"math"
	"os"
	"time"

	"sparsemerge/internal/client/schedule"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/learning/sparsify"
	"sparsemerge/internal/member/outbox"
)

var errMarkUnrecorded = errors.New("the cluster has not recorded the mark of the previous delta")

// DeltaRequest submits the file at a task's ResultPath.
type DeltaRequest struct {
	Run       protocol.RunID `json:"run_id"`
	Round     uint32         `json:"round"`
	Sequence  uint64         `json:"sequence"`
	StepCount int            `json:"step_count"`
	// Scale is 0 for a float32 file. Otherwise the file is int8, and the delta is Scale times its values.
	Scale float32 `json:"scale,omitempty"`
	// StepSeconds is the mean time of the steps, or 0 if the member does not report it.
	StepSeconds float32 `json:"step_seconds,omitempty"`
	// DataWeight is the factor, at most 1, by which the trainer has multiplied a delta from repeated data. 0 means 1.
	DataWeight float32 `json:"data_weight,omitempty"`
	// TokenCount is the number of tokens of the steps, or 0 if the trainer does not report it.
	TokenCount uint64 `json:"token_count,omitempty"`
	// VersionDivergence is a released field, which is ignored.
	VersionDivergence float32 `json:"version_divergence,omitempty"`
}

// DeltaResponse confirms that the delta is durable in the residual, and that its loss with the disk would be reported.
type DeltaResponse struct {
	AcceptedSequence uint64 `json:"accepted_sequence"`
}

// deltaIdentity tells a repeated request from another delta with the same sequence. A restarted trainer gets the same
// task as its predecessor, whose request may still be waiting.
type deltaIdentity struct {
	Round     uint32  `json:"round"`
	StepCount int     `json:"step_count"`
	Scale     float32 `json:"scale"`
	Checksum  uint32  `json:"checksum"` // the CRC-32C of the file
}

func computeFileChecksum(file *os.File) (uint32, error) {
	hash := crc32.New(crc32.MakeTable(crc32.Castagnoli))
	_, err := io.Copy(hash, io.NewSectionReader(file, 0, math.MaxInt64))
	return hash.Sum32(), err
}

// deltaReceiver adds each delta of a run's trainer to the residual exactly once.
type deltaReceiver struct {
	store       *runStore
	marks       *markTracker
	guard       *sendGuard
	residuals   *residualStore
	tasks       *taskIssuer
	startPoints *startPointSource
	planner     *schedule.Planner
}

// checkRepeatedDelta refuses a request for an accepted sequence, unless it names the delta that was applied.
func (d *deltaReceiver) checkRepeatedDelta(run *runState, request DeltaRequest) error {
	accepted := run.AcceptedDelta
	if accepted == nil {
		return nil
	}
	repeated := deltaIdentity{Round: request.Round, StepCount: request.StepCount, Scale: request.Scale, Checksum: accepted.Checksum}
	path := d.store.getPath(run, kindDelta, request.Sequence)
	file, err := os.Open(path)
	if err == nil {
		repeated.Checksum, err = computeFileChecksum(file)
		_ = file.Close()
	} else if errors.Is(err, fs.ErrNotExist) { // A later task has deleted it.
		if err = nil; request.Sequence < run.AcceptedSequence {
			return nil
		}
	}
	if err != nil {
		return err
	}
	if run.Task == nil || run.Task.Sequence != request.Sequence {
		removeFile(path) // The state does not refer to it.
	}
	if repeated != *accepted || request.Sequence < run.AcceptedSequence {
		return protocol.NewRefusal(protocol.CodeConflict, "another delta was accepted with sequence %d; get a new task", request.Sequence)
	}
	return nil
}

// confirmDelta returns nil once the delta of request is in the residual, and a rollback of the state would be revealed.
func (d *deltaReceiver) confirmDelta(ctx context.Context, request DeltaRequest) error {
	err := d.acceptDelta(request)
	for errors.Is(err, errMarkUnrecorded) {
		if err = d.marks.waitForRecordedMark(ctx); err == nil {
			err = d.acceptDelta(request)
		}
	}
	if err != nil {
		return err
	}
	if err := d.marks.waitForRecordedMark(ctx); err != nil {
		return err
	}
	// The first view of a restored directory reveals a loss that includes the deltas accepted before that view.
	if run := &d.store.getState().Run; run.ID == request.Run && run.Residual == nil {
		return protocol.NewRefusal(protocol.CodeConflict, "the residual with the delta of sequence %d was discarded or lost; get a new task", request.Sequence)
	}
	return nil
}

// acceptDelta adds a delta to the residual exactly once. If its round needs an update of the member, the same commit
// fills the outbox.
func (d *deltaReceiver) acceptDelta(request DeltaRequest) error {
	for name, value := range map[string]float32{"scale": request.Scale, "step_seconds": request.StepSeconds} {
		if value < 0 {
			return protocol.NewRefusal(protocol.CodeMalformed, "%s is %g, expected at least 0", name, value)
		}
	}
	if request.DataWeight < 0 || request.DataWeight > 1 {
		return protocol.NewRefusal(protocol.CodeMalformed, "data_weight is %g, expected 0 to 1", request.DataWeight)
	}
	d.store.transitionMutex.Lock()
	defer d.store.transitionMutex.Unlock()
	run := &d.store.getState().Run
	if request.Run == run.ID && request.Sequence >= 1 && request.Sequence <= run.AcceptedSequence {
		return d.checkRepeatedDelta(run, request)
	}
	// Each run can have an open task. With two deltas after the recorded mark, an old copy could overtake the original's generation.
	if current := d.store.getState(); len(current.Experiments) > 0 && !d.marks.isMarkRecorded(current) {
		return errMarkUnrecorded
	}
	if err := d.guard.applyRestrictions(); err != nil {
		return err
	}
	task := d.store.getState().Run.getOpenTask()
	if request.Run != run.ID || task == nil || request.Sequence != task.Sequence || request.Round != task.Descriptor.Round {
		return protocol.NewRefusal(protocol.CodeConflict, "no open task has run_id %s, round %d and sequence %d (accepted_sequence is %d); get a new task",
			request.Run, request.Round, request.Sequence, run.AcceptedSequence)
	}
	privacySequence, err := checkPrivacyLedger(d.store.directory, d.store.getState(), task)
	if err != nil {
		return err
	}
	if privacySequence > 0 { // The time of a private step depends on the sampled contracts.
		request.StepSeconds = 0
	}
	delta, err := openDelta(d.store.getPath(run, kindDelta, task.Sequence), run.ParameterCount, request.Scale > 0)
	if err != nil {
		return err
	}
	defer func() { _ = delta.Close() }()

	startTime := time.Now()
	checksum, err := computeFileChecksum(delta)
	if err != nil {
		return err
	}
	residual, err := d.residuals.recoverResidual()
	if err != nil {
		return err
	}
	next := *d.store.getState()
	next.Run.DataWeight = request.DataWeight
	d.planner.SetStepSeconds(request.StepSeconds)
	next.Run.AcceptedDelta = &deltaIdentity{Round: request.Round, StepCount: request.StepCount, Scale: request.Scale, Checksum: checksum}
	if view := d.store.view.Load(); view != nil && view.Run == run.ID {
		next.Run.AcceptanceRound = view.Version + 1
	}
	next.Run.TokenCount += request.TokenCount
	next.advanceMark(protocol.StateMark{PrivacySequence: privacySequence})
	next.AdoptedPrivacyCount = 0 // The ledger has accounted for them.
	change, needsUpdate := next.Run.AcceptDelta(&task.Descriptor, request.StepCount, getDemand(d.store.view.Load(), &task.Descriptor))
	record := LedgerRecord{
		Event: EventAccepted, Run: run.ID, Round: request.Round, Sequence: task.Sequence, StepCount: request.StepCount, Decay: change.Decay, Gain: change.Gain,
	}
	var update *updateRequest
	if needsUpdate {
		update = &updateRequest{&task.Descriptor, task.Weight}
	}
	if err := d.residuals.changeResidual(&next.Run, residual, newResidualChange(change, delta, request.Scale), update); errors.Is(err, sparsify.ErrNotFinite) {
		return protocol.NewRefusal(protocol.CodeMalformed, "%v; the residual is unchanged", err)
	} else if err != nil {
		return err
	}
	if finalChecksum, err := computeFileChecksum(delta); err != nil {
		return err
	} else if finalChecksum != checksum {
		return protocol.NewRefusal(protocol.CodeConflict, "result_path %s changed while it was read; get a new task", delta.Name())
	}
	if update != nil {
		record.Update, record.LevelValue = next.Run.Update.Digest, next.Run.Update.LevelValue
	}
	if err := d.store.commitState("delta", next, record); err != nil {
		return err
	}
	duration := time.Since(startTime)
	d.store.logger.Info("delta accepted", "round", request.Round, "sequence", task.Sequence, "has_update", update != nil, "seconds", duration.Seconds())
	// A pipelined trainer is late whenever a step is longer than a round, which no earlier plan would prevent.
	if trainingEnd := d.tasks.trainingEnd.Swap(nil); trainingEnd != nil && d.store.trainer.getProfile().Mode != ModePipelined {
		duration = max(duration, time.Since(*trainingEnd))
	}
	if update != nil || !schedule.IsPipelined(&task.Descriptor) {
		d.planner.RecordSubmission(duration)
	}
	if d.store.trainer.getProfile().Mode == ModeLockstep && schedule.IsPipelined(&task.Descriptor) {
		// A pipelined trainer would continue from here if the task's version arrived only after its submission.
		return d.startPoints.writeStartFile(task.Descriptor.BaseVersion, request.Round)
	}
	return nil
}

// getDemand takes a nil view.
func getDemand(view *timedView, round *protocol.Descriptor) outbox.Demand {
	switch {
	case view == nil:
	case view.Run != round.Run || view.Version != round.BaseVersion || !view.RoundOpen:
		return outbox.DemandNone
	case view.Member.IsStandby:
		return outbox.DemandStandby
	}
	return outbox.DemandUpdate
}

func openDelta(path string, parameterCount int, isInt8 bool) (*os.File, error) {
	expectedSize, typeName := 4*int64(parameterCount), "float32"
	if isInt8 {
		expectedSize, typeName = int64(parameterCount), "int8"
	}
	info, err := os.Stat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, protocol.NewRefusal(protocol.CodeMalformed, "result_path %s does not exist", path)
	case err != nil:
		return nil, err
	case info.Size() != expectedSize:
		return nil, protocol.NewRefusal(protocol.CodeMalformed, "result_path %s has %d bytes, expected %d (%d %s values)",
			path, info.Size(), expectedSize, parameterCount, typeName)
	}
	return os.Open(path)
}
