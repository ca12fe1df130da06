package member

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/format/weights"
	"sparsemerge/internal/learning/sparsify"
)

// errResidualCorrupt reports permanent damage. Other read errors may be transient, and never discard the residual.
var errResidualCorrupt = errors.New("the stored residual is missing or corrupt")

func computeChecksum(values []float32) uint32 {
	return crc32.Checksum(weights.ViewBytes(values), crc32.MakeTable(crc32.Castagnoli))
}

// residualReader reads the residual: the residual file minus the update that was taken from it.
type residualReader struct {
	file       *os.File // nil: all zeros
	checksums  []uint32
	entries    codec.Entries
	levelValue float64
}

func openResidual(tensorDirectory string, run *runState) (*residualReader, error) {
	reader := new(residualReader)
	if run.Residual == nil {
		return reader, nil
	}
	if update := run.Update; update != nil {
		if actual := digest.ComputeSHA256(update.content); actual != update.Digest {
			return nil, fmt.Errorf("%w: the update of round %d has digest %s, expected %s", errResidualCorrupt, update.Round, actual, update.Digest)
		}
		partitioning, err := codec.NewPartitioning(run.ParameterCount)
		if err != nil {
			return nil, err
		}
		if reader.entries, err = codec.DecodeUpdate(partitioning, update.content[protocol.UpdateOverhead:]); err != nil {
			return nil, fmt.Errorf("decode the stored update of round %d: %w", update.Round, err)
		}
		reader.levelValue = update.LevelValue
	}
	file, err := os.Open(filepath.Join(tensorDirectory, run.getFileName(kindResidual, run.Residual.Sequence)))
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%w: %w", errResidualCorrupt, err)
	}
	reader.file, reader.checksums = file, run.Residual.Checksums
	return reader, err
}

// readChunk fills values with the whole chunk that begins at start. It is safe for concurrent use.
func (r *residualReader) readChunk(values []float32, start int) error {
	if r.file == nil {
		clear(values)
		return nil
	}
	err := readValues(r.file, values, start)
	if errors.Is(err, io.EOF) || (err == nil && computeChecksum(values) != r.checksums[start/chunkLength]) {
		return fmt.Errorf("%w: %s is truncated or altered at byte %d", errResidualCorrupt, r.file.Name(), 4*start)
	}
	sparsify.SubtractEntries(values, start, r.entries, r.levelValue)
	return err
}

func (r *residualReader) closeFile() {
	if r.file != nil {
		_ = r.file.Close()
	}
}

// useResidual calls use with the committed state and its residual. If the residual is corrupt, it declares the loss and
// calls use again with a zero residual. The caller holds transitionMutex.
func (a *agent) useResidual(use func(run *runState, reader *residualReader) error) error {
	for {
		run := &a.state.Load().Run
		reader, err := openResidual(a.tensorDirectory, run)
		if err == nil {
			err = use(run, reader)
			reader.closeFile()
		}
		if !errors.Is(err, errResidualCorrupt) {
			return err
		}
		if err := a.declareLoss(*a.state.Load(), run.LastSavedRound, err.Error()); err != nil {
			return err
		}
	}
}

// declareLoss commits next without its residual and outbox, and queues the report to the cluster.
// The caller holds transitionMutex.
func (a *agent) declareLoss(next state, clusterSavedRound uint32, reason string) error {
	run := &next.Run
	run.UnreportedLoss = &protocol.StateLoss{LocalSavedRound: run.LastSavedRound, ClusterSavedRound: clusterSavedRound}
	if missing := a.listMissingMarks(); missing != nil {
		next.advanceMark(missing...)
		run.UnreportedLoss.Generation = next.Generation
	}
	run.Residual, run.Update, run.LastSavedRound = nil, nil, clusterSavedRound
	run.StateLossCount++
	next.IsRecreated = false
	a.logger.Error("state loss: the residual is declared lost and restarts at zero; saved updates are not affected", "reason", reason)
	return a.commitState("loss", next, LedgerRecord{Event: EventLost, Run: run.ID, Round: clusterSavedRound, Reason: reason})
}
