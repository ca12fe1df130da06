package member

import (
	"os"
	"runtime"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sync/errgroup"

	"sparsemerge/internal/durable"
)

const (
	// chunkLength is part of the stored format, as the unit of the residual's checksums. Two chunks fit in an L2 cache.
	chunkLength = 1 << 16
	// maximumWorkerCount saturates the page cache's bandwidth.
	maximumWorkerCount = 8
)

func countChunks(length int) int { return (length + chunkLength - 1) / chunkLength }

// processChunks calls process in parallel, in roughly ascending order, for each chunk of a vector of the given length.
// Both buffers have the chunk's length and undefined content.
func processChunks(length int, process func(start int, first, second []float32) error) error {
	var group errgroup.Group
	var nextIndex atomic.Int64
	for range min(runtime.GOMAXPROCS(0), maximumWorkerCount, countChunks(length)) {
		group.Go(func() error {
			buffers, release, err := allocateVector(2 * min(chunkLength, length))
			if err != nil {
				return err
			}
			defer release()
			for {
				start := int(nextIndex.Add(1)-1) * chunkLength
				if start >= length {
					return nil
				}
				count := min(chunkLength, length-start)
				if err := process(start, buffers[:count], buffers[count:2*count]); err != nil {
					nextIndex.Store(int64(countChunks(length)))
					return err
				}
			}
		})
	}
	return group.Wait()
}

func readValues(file *os.File, values []float32, start int) error {
	_, err := file.ReadAt(viewBytes(values), 4*int64(start))
	return err
}

func writeValues(file *os.File, values []float32, start int) error {
	_, err := file.WriteAt(viewBytes(values), 4*int64(start))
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
	defer file.Discard()
	if err := write(file.File); err != nil {
		return err
	}
	return file.Rename(path)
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

// viewBytes returns the memory of values. Package weights builds only for little-endian architectures.
func viewBytes(values []float32) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(values))), 4*len(values))
}
