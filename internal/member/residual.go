package member

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"sparsemerge/internal/client/schedule"
	"sparsemerge/internal/format/digest"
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

	// vector is nil, or caches the result of the log until it is taken. transitionMutex guards the field.
	vector *sharedVector
}

func computeChecksums(values []float32) (checksums []uint32) {
	for chunk := range slices.Chunk(values, chunkLength) {
		checksums = append(checksums, crc32.Checksum(weights.ViewBytes(chunk), crc32.MakeTable(crc32.Castagnoli)))
	}
	return checksums
}

// loadResidual reads run.Residual, from which run.Update has not been subtracted.
func loadResidual(tensorDirectory string, run *runState) ([]float32, error) {
	if run.Residual == nil {
		return allocateVector(run.ParameterCount), nil
	}
	values, err := replayResidual(tensorDirectory, run)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: %w", errResidualCorrupt, err)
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
		change, err := decodeResidualChange(content, len(values))
		if err == nil {
			err = change.applyChange(values)
		}
		if err != nil {
			return nil, fmt.Errorf("replay %s: %w", path, err)
		}
	}
	return values, nil
}

// residualStore changes the stored vector of a run, and takes updates from it. Its callers hold transitionMutex.
type residualStore struct {
	store   *runStore
	losses  *lossDetector
	planner *schedule.Planner
	key     ed25519.PrivateKey
}

// storeResidual writes the successor of run.Residual, which is values after change. The caller commits the result.
func (r *residualStore) storeResidual(run *runState, change *residualChange, values []float32) (*storedResidual, error) {
	previous, number := run.Residual, uint64(1)
	if previous != nil {
		number += previous.Number + uint64(len(previous.Log))
	}
	r.store.onStep("residual.before_write")
	// A float32 delta is as large as a checkpoint.
	if previous == nil || len(previous.Log) >= maximumLogLength || (change.delta != nil && change.Scale == 0) ||
		r.store.isLogTooLarge(run, kindResidualChange, previous.Number, len(previous.Log)) {
		return &storedResidual{Number: number, Checksums: computeChecksums(values), vector: r.store.retainVector(values, 0)},
			durable.WriteFile(r.store.getPath(run, kindResidual, number), weights.ViewBytes(values))
	}
	next, hash := *previous, sha256.New()
	err := durable.WriteStream(r.store.getPath(run, kindResidualChange, number), func(file io.Writer) error {
		return change.encodeChange(io.MultiWriter(file, hash), run.ParameterCount)
	})
	next.Log, next.vector = append(slices.Clone(next.Log), digest.Digest(hash.Sum(nil))), newSharedVector(values)
	return &next, err
}

// getResidual reads the files after a start, and after a change that took the cached vector but was not committed.
func (r *residualStore) getResidual(run *runState) (*sharedVector, error) {
	stored := cmp.Or(run.Residual, new(storedResidual))
	if stored.vector != nil && !stored.vector.isTaken {
		return stored.vector, nil
	}
	values, err := loadResidual(r.store.tensorDirectory, run)
	if err != nil {
		return nil, err
	}
	stored.vector = r.store.retainVector(values, len(stored.Log))
	return cmp.Or(stored.vector, newSharedVector(values)), nil
}

// recoverResidual returns the residual of the committed state. If that is corrupt, it declares the loss, which changes
// the state, and returns zeros. The caller holds transitionMutex.
func (r *residualStore) recoverResidual() (*sharedVector, error) {
	for {
		run := &r.store.getState().Run
		vector, err := r.getResidual(run)
		if err == nil {
			err = checkUpdateContent(run.Update)
		}
		if !errors.Is(err, errResidualCorrupt) {
			return vector, err
		}
		// The cluster may still save the outbox, which would look like a second loss if the first had dropped it.
		if outbox := run.GetOutbox(); outbox != nil {
			return nil, fmt.Errorf("%w; the loss is declared once the update of round %d is resolved", err, outbox.Round)
		}
		if err := r.losses.declareLoss(*r.store.getState(), run.LastSavedRound, err.Error()); err != nil {
			return nil, err
		}
	}
}
