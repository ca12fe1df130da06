package member

import (
	"io"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"

	"sparsemerge/internal/format/parallel"
	"sparsemerge/internal/format/weights"
	"sparsemerge/internal/platform/durable"
)

const (
	// chunkLength is part of the stored format, as the unit of the residual's checksums. Two chunks fit in an L2 cache.
	chunkLength = 1 << 16
	// batchLength is the unit of parallel work. It fills a huge page, so two workers rarely fault in the same one.
	batchLength = 8 * chunkLength
	// maximumLogLength is the number of logged changes after which the residual or the version gets a new checkpoint.
	// It bounds the disk space and the replay after a restart.
	maximumLogLength = 32
	// maximumLogBytes per parameter also end a log, so that changes with a high entropy fit in peakVectorCount.
	maximumLogBytes = 20
	// garbageLimit is the number of bytes that the heap grows by between two collections.
	garbageLimit = 8 << 20
)

// allocateVector returns a vector of zeros.
func allocateVector(length int) []float32 {
	if length < batchLength {
		return make([]float32, length)
	}
	// The heap has few pointers, so collections are quick. By default, garbage would grow to the size of both vectors.
	debug.SetGCPercent(min(100, 1+100*garbageLimit/(2*4*length)))
	runtime.GC() // The vector then reuses the memory of an obsolete one.
	values := make([]float32, length)
	adviseHugePages(weights.ViewBytes(values))
	return values
}

// retainVector returns nil if values are a checkpoint and the trainer reads files, so that the idle agent holds no vector.
func (s *runStore) retainVector(values []float32, logLength int) *sharedVector {
	if logLength == 0 && s.trainer.readsFiles.Load() {
		return nil
	}
	return newSharedVector(values)
}

// processChunks calls process for each chunk of values, in parallel. buffer has the chunk's length and undefined content.
func processChunks(values []float32, process func(start int, chunk, buffer []float32) error) error {
	return parallel.RunTasks((len(values)+batchLength-1)/batchLength, func(buffer *[chunkLength]float32, batchIndex int) error {
		for start, end := batchIndex*batchLength, min((batchIndex+1)*batchLength, len(values)); start < end; start += chunkLength {
			count := min(chunkLength, end-start)
			if err := process(start, values[start:start+count], buffer[:count]); err != nil {
				return err
			}
		}
		return nil
	})
}

func readValues(source io.ReaderAt, values []float32, start int) error {
	_, err := source.ReadAt(weights.ViewBytes(values), 4*int64(start))
	return err
}

func readVector(path string, values []float32) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	return processChunks(values, func(start int, chunk, _ []float32) error { return readValues(file, chunk, start) })
}

// writeRecomputable publishes a file atomically but without fsync.
func writeRecomputable(path string, write func(io.Writer) error) error {
	file, err := durable.CreateTemporary(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer file.DiscardFile()
	if err := write(file.File); err != nil {
		return err
	}
	return file.RenameFile(path)
}

func writeRecomputableContent(path string, content []byte) error {
	return writeRecomputable(path, func(writer io.Writer) error { _, err := writer.Write(content); return err })
}

func isFilePresent(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// isLogTooLarge reports whether the length files of kind after the checkpoint have reached maximumLogBytes.
func (s *runStore) isLogTooLarge(run *runState, kind fileKind, checkpointNumber uint64, length int) bool {
	var size int64
	for index := range uint64(length) {
		if info, err := os.Stat(s.getPath(run, kind, checkpointNumber+1+index)); err == nil { // An empty round has no file.
			size += info.Size()
		}
	}
	return size >= maximumLogBytes*int64(max(run.ParameterCount, chunkLength))
}

// removeFile unlinks path at once, and frees its pages and blocks in the background by closing the last descriptor there.
func removeFile(path string) {
	file, err := os.Open(path)
	if err != nil {
		return
	}
	_ = os.Remove(path) // The next start removes what remains.
	go func() { _ = file.Close() }()
}
