package member

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/learning/sparsify"
	"sparsemerge/internal/platform/durable"
)

// DeltaRequest hands over the file at a task's ResultPath.
type DeltaRequest struct {
	Run       protocol.RunID `json:"run_id"`
	Round     uint32         `json:"round"`
	Sequence  uint64         `json:"sequence"`
	StepCount int            `json:"step_count"`
	// VersionDivergence is the divergence of the task's version from its predecessor, or 0 if it was not measured.
	VersionDivergence float32 `json:"version_divergence,omitempty"`
}

// DeltaResponse confirms that the delta is durable in the residual.
type DeltaResponse struct {
	AcceptedSequence uint64 `json:"accepted_sequence"`
}

// acceptDelta adds a delta to the residual exactly once. Unless its round has closed, the same commit fills the outbox.
func (a *agent) acceptDelta(request DeltaRequest) error {
	if request.VersionDivergence < 0 {
		return protocol.NewRefusal(protocol.CodeMalformed, "version_divergence is %g, expected at least 0", request.VersionDivergence)
	}
	a.transitionMutex.Lock()
	defer a.transitionMutex.Unlock()
	run := &a.state.Load().Run
	if request.Run == run.ID && request.Sequence >= 1 && request.Sequence <= run.AcceptedSequence {
		removeFile(a.getPath(run, kindDelta, request.Sequence)) // A restarted trainer may have written it again.
		return nil
	}
	if err := a.applyRestrictions(); err != nil {
		return err
	}
	task := a.state.Load().Run.getOpenTask()
	if request.Run != run.ID || task == nil || request.Sequence != task.Sequence || request.Round != task.Descriptor.Round {
		return protocol.NewRefusal(protocol.CodeConflict, "no open task has run_id %s, round %d and sequence %d (accepted_sequence is %d); get a new task",
			request.Run, request.Round, request.Sequence, run.AcceptedSequence)
	}
	privacySequence, err := checkPrivacyLedger(a.directory, a.state.Load(), task.Descriptor.Privacy)
	if err != nil {
		return err
	}
	delta, err := openDelta(a.getPath(run, kindDelta, task.Sequence), run.ParameterCount)
	if err != nil {
		return err
	}
	defer func() { go func() { _ = delta.Close() }() }() // Closing the deleted file frees its pages, which takes time.
	values, release, err := allocateVector(run.ParameterCount)
	if err != nil {
		return err
	}
	defer release()

	startTime := time.Now()
	plan := run.getAccumulationPlan()
	var residual *residualFile
	var update *createdUpdate
	if err := a.useResidual(func(run *runState, reader *residualReader) (err error) {
		residual, update, err = a.writeResidual(run, reader, delta, values, request.VersionDivergence)
		return err
	}); errors.Is(err, sparsify.ErrNotFinite) {
		return protocol.NewRefusal(protocol.CodeMalformed, "%v; the residual is unchanged", err)
	} else if err != nil {
		return err
	}

	next := *a.state.Load()
	next.Run.AcceptedSequence, next.Run.Residual, next.Run.Update = task.Sequence, residual, update
	next.advanceMark(protocol.StateMark{PrivacySequence: privacySequence})
	record := LedgerRecord{
		Event: EventAccepted, Run: run.ID, Round: request.Round, Sequence: task.Sequence, StepCount: request.StepCount,
		Decay: plan.Decay, Gain: plan.Gain * plan.Anneal,
	}
	if update != nil {
		record.Update, record.LevelValue = update.Digest, update.LevelValue
	} else {
		next.Run.MissedCount++
	}
	if err := a.commitState("delta", next, record); err != nil {
		return err
	}
	if trainingEnd := a.trainingEnd.Swap(nil); trainingEnd != nil {
		a.planner.RecordHandOver(max(time.Since(*trainingEnd), time.Since(startTime)))
	}
	a.logger.Info("delta accepted", "round", request.Round, "sequence", task.Sequence, "is_late", update == nil, "seconds", time.Since(startTime).Seconds())
	return nil
}

func openDelta(path string, parameterCount int) (*os.File, error) {
	info, err := os.Stat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, protocol.NewRefusal(protocol.CodeMalformed, "result_path %s does not exist", path)
	case err != nil:
		return nil, err
	case info.Size() != 4*int64(parameterCount):
		return nil, protocol.NewRefusal(protocol.CodeMalformed, "result_path %s has %d bytes, expected %d (%d float32 values)",
			path, info.Size(), 4*parameterCount, parameterCount)
	}
	return os.Open(path)
}

// writeResidual computes the open task's residual in values and makes its file durable. The disk is the bottleneck,
// so it receives each batch as soon as that is computed, and the update is built during the fsync.
func (a *agent) writeResidual(run *runState, previous *residualReader, delta *os.File, values []float32, versionDivergence float32) (*residualFile, *createdUpdate, error) {
	file, err := durable.CreateTemporary(a.tensorDirectory)
	if err != nil {
		return nil, nil, err
	}
	defer file.DiscardFile()
	residual := &residualFile{Sequence: run.Task.Sequence, Checksums: make([]uint32, countChunks(len(values)))}
	err = processChunks(len(values), func(start int, deltaValues, _ []float32) error {
		chunk := values[start : start+len(deltaValues)]
		if err := errors.Join(previous.readChunk(chunk, start), readValues(delta, deltaValues, start)); err != nil {
			return err
		}
		if err := sparsify.AccumulateDelta(chunk, deltaValues, run.getAccumulationPlan()); err != nil {
			return err
		}
		residual.Checksums[start/chunkLength] = computeChecksum(chunk)
		err := writeValues(file.File, chunk, start)
		if end := start + len(chunk); end%batchLength == 0 {
			startWriteback(file.File, end-batchLength, batchLength)
		}
		return err
	})
	if err != nil {
		return nil, nil, err
	}
	a.onStep("delta.before_sync")
	var group errgroup.Group
	group.Go(func() error {
		if err := file.Sync(); err != nil {
			return err
		}
		if err := file.RenameFile(a.getPath(run, kindResidual, residual.Sequence)); err != nil {
			return err
		}
		return durable.SyncDirectory(a.tensorDirectory)
	})
	update, err := a.createUpdate(run, values, versionDivergence)
	return residual, update, errors.Join(err, group.Wait())
}

// createUpdate returns the signed update for the open task's round, or nil if that round is known to have closed.
func (a *agent) createUpdate(run *runState, residual []float32, versionDivergence float32) (*createdUpdate, error) {
	descriptor, weight := run.Task.Descriptor, run.Task.Weight
	if view := a.view.Load(); view != nil && (view.Run != run.ID || view.Version != descriptor.BaseVersion || !view.RoundOpen) {
		return nil, nil //nolint:nilnil // No update is a regular result.
	}
	partitioning, err := codec.NewPartitioning(run.ParameterCount)
	if err != nil {
		return nil, err
	}
	random := rand.New(rand.NewPCG(uint64(run.Member), uint64(descriptor.Round)))
	built, err := sparsify.BuildUpdate(partitioning, residual, descriptor.Plan, weight, random)
	if err != nil {
		return nil, fmt.Errorf("build the update of round %d: %w", descriptor.Round, err)
	}
	trainingSeconds := descriptor.TrainingSeconds
	if a.preparedTask == run.Task {
		trainingSeconds = time.Since(a.taskTime).Seconds()
	}
	if descriptor.Plan.VersionDivergence == 0 {
		versionDivergence = 0
	}
	content, err := protocol.SignUpdate(a.key, protocol.UpdateHeader{
		Run: run.ID, Member: run.Member, Round: descriptor.Round, PreviousRound: run.LastSavedRound, Weight: weight,
		Magnitude: built.Magnitude, Norm: built.Norm, VersionDivergence: versionDivergence,
		CycleSeconds: float32(trainingSeconds + (time.Duration(a.downloadDuration.Load()) + a.planner.GetLeadTime(descriptor.Plan.ByteLimit)).Seconds()),
	}, built.Payload)
	return &createdUpdate{
		Round: descriptor.Round, Digest: digest.ComputeSHA256(content), LevelValue: sparsify.GetLevelValue(descriptor.Plan, weight), content: content,
	}, err
}
