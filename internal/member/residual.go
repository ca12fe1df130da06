package member

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/format/weights"
	"sparsemerge/internal/platform/durable"
)

// errResidualCorrupt reports permanent damage. Other read errors may be transient, and never discard the residual.
var errResidualCorrupt = errors.New("the stored residual is missing or corrupt")

// storedResidual is a dense checkpoint and a log of the changes since. Each is an immutable, fsynced file.
type storedResidual struct {
	// Number names the checkpoint. The files of the log have the following numbers.
	Number uint64 `json:"sequence"`
	// Checksums holds the CRC-32C of each chunk of the checkpoint.
	Checksums []uint32 `json:"checksums"`
	// Log holds the digest of each encoded residualChange.
	Log []digest.Digest `json:"log,omitempty"`

	// values caches the result of a log, which is slow to replay. transitionMutex guards the field; the vector is immutable.
	values []float32
}

func computeChecksums(values []float32) (checksums []uint32) {
	for chunk := range slices.Chunk(values, chunkLength) {
		checksums = append(checksums, crc32.Checksum(weights.ViewBytes(chunk), crc32.MakeTable(crc32.Castagnoli)))
	}
	return checksums
}

// loadResidual returns the immutable vector of run.Residual, from which run.Update has not been subtracted.
func loadResidual(tensorDirectory string, run *runState) ([]float32, error) {
	stored := run.Residual
	if stored == nil {
		return allocateVector(run.ParameterCount), nil
	}
	if stored.values != nil {
		return stored.values, nil
	}
	values, err := replayResidual(tensorDirectory, run)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: %w", errResidualCorrupt, err)
	}
	if len(stored.Log) > 0 {
		stored.values = values
	}
	return values, err
}

func replayResidual(tensorDirectory string, run *runState) ([]float32, error) {
	stored, values := run.Residual, allocateVector(run.ParameterCount)
	path := filepath.Join(tensorDirectory, run.getFileName(kindResidual, stored.Number))
	if err := readVector(path, values); errors.Is(err, io.EOF) || (err == nil && !slices.Equal(computeChecksums(values), stored.Checksums)) {
		return nil, fmt.Errorf("%w: %s is truncated or altered", errResidualCorrupt, path)
	} else if err != nil {
		return nil, err
	}
	for index, expected := range stored.Log {
		path := filepath.Join(tensorDirectory, run.getFileName(kindResidualChange, stored.Number+1+uint64(index)))
		content, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		if digest.ComputeSHA256(content) != expected {
			return nil, fmt.Errorf("%w: %s is truncated or altered", errResidualCorrupt, path)
		}
		change, err := decodeResidualChange(content)
		if err == nil {
			err = change.applyChange(values, values)
		}
		if err != nil {
			return nil, fmt.Errorf("replay %s: %w", path, err)
		}
	}
	return values, nil
}

// storeResidual writes the successor of run.Residual, which is values after change. The caller commits the result.
func (a *agent) storeResidual(run *runState, change *residualChange, values []float32) (*storedResidual, error) {
	previous, number := run.Residual, uint64(1)
	if previous != nil {
		number += previous.Number + uint64(len(previous.Log))
	}
	a.onStep("residual.before_write")
	// A float32 delta is as large as a checkpoint.
	if previous == nil || len(previous.Log) >= maximumLogLength || (change.delta != nil && change.Scale == 0) {
		return &storedResidual{Number: number, Checksums: computeChecksums(values)},
			durable.WriteFile(a.getPath(run, kindResidual, number), weights.ViewBytes(values))
	}
	content, err := change.encodeChange(run.ParameterCount)
	if err != nil {
		return nil, err
	}
	next := *previous
	next.Log, next.values = append(slices.Clone(next.Log), digest.ComputeSHA256(content)), values
	return &next, durable.WriteFile(a.getPath(run, kindResidualChange, number), content)
}

// recoverResidual is loadResidual for the committed state. If the residual is corrupt, it declares the loss, which
// changes the state, and returns zeros. The caller holds transitionMutex.
func (a *agent) recoverResidual() ([]float32, error) {
	for {
		run := &a.state.Load().Run
		values, err := loadResidual(a.tensorDirectory, run)
		if err == nil {
			err = run.Update.checkContent()
		}
		if !errors.Is(err, errResidualCorrupt) {
			return values, err
		}
		if err := a.declareLoss(*a.state.Load(), run.LastSavedRound, err.Error()); err != nil {
			return nil, err
		}
	}
}

// declareLoss commits next without its residual and outbox, and queues the report to the cluster.
// The caller holds transitionMutex.
func (a *agent) declareLoss(next state, clusterSavedRound uint32, reason string) error {
	run := &next.Run
	if missing := a.listMissingMarks(); missing != nil {
		next.advanceMark(missing...)
	}
	run.UnreportedLoss = &protocol.StateLoss{LocalSavedRound: run.LastSavedRound, ClusterSavedRound: clusterSavedRound, Generation: next.Generation}
	run.Residual, run.Update, run.LastSavedRound = nil, nil, clusterSavedRound
	run.StateLossCount++
	next.IsRecreated = false
	a.logger.Error("state loss: the residual is declared lost and restarts at zero; saved updates are not affected", "reason", reason)
	return a.commitState("loss", next, LedgerRecord{Event: EventLost, Run: run.ID, Round: clusterSavedRound, Reason: reason})
}
