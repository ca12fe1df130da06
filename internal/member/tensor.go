package member

import (
	"os"

	"sparsemerge/internal/format/parallel"
	"sparsemerge/internal/format/weights"
	"sparsemerge/internal/platform/durable"
)

const (
	// chunkLength is part of the stored format, as the unit of the residual's checksums. Two chunks fit in an L2 cache.
	chunkLength = 1 << 16
	// batchLength is the unit of parallel work and of writeback. It fills a huge page, so no two workers fault in the same one.
	batchLength = 8 * chunkLength
)

func countChunks(length int) int { return (length + chunkLength - 1) / chunkLength }

// processChunks calls process for each chunk of a vector of the given length: in order within an batchIndex, and in
// parallel across extents. Both buffers have the chunk's length and undefined content.
func processChunks(length int, process func(start int, first, second []float32) error) error {
	return parallel.RunTasks((length+batchLength-1)/batchLength, func(buffers *[2][chunkLength]float32, batchIndex int) error {
		for start, end := batchIndex*batchLength, min((batchIndex+1)*batchLength, length); start < end; start += chunkLength {
			count := min(chunkLength, end-start)
			if err := process(start, buffers[0][:count], buffers[1][:count]); err != nil {
				return err
			}
		}
		return nil
	})
}

func readValues(file *os.File, values []float32, start int) error {
	_, err := file.ReadAt(weights.ViewBytes(values), 4*int64(start))
	return err
}

func writeValues(file *os.File, values []float32, start int) error {
	_, err := file.WriteAt(weights.ViewBytes(values), 4*int64(start))
	return err
}

func readVector(path string, values []float32) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	return processChunks(len(values), func(start int, buffer, _ []float32) error {
		return readValues(file, values[start:start+len(buffer)], start)
	})
}

// writeRecomputable publishes a file atomically but without fsync, which would cost as much as the residual's.
func writeRecomputable(directory, path string, write func(*os.File) error) error {
	file, err := durable.CreateTemporary(directory)
	if err != nil {
		return err
	}
	defer file.DiscardFile()
	if err := write(file.File); err != nil {
		return err
	}
	return file.RenameFile(path)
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
