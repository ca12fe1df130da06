package member

import (
	"fmt"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

const hugePageSize = 2 << 20

// allocateVector returns zeroed memory outside the Go heap, so that release returns it to the system at once and an
// idle agent stays small. values must not be used after release.
func allocateVector(length int) (values []float32, release func(), err error) {
	// Linux aligns a mapping to huge pages only if its size is a multiple of them.
	size := (4*length + hugePageSize - 1) / hugePageSize * hugePageSize
	memory, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return nil, nil, fmt.Errorf("allocate %d bytes: %w", size, err)
	}
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE) // Only a hint, which saves page faults.
	return unsafe.Slice((*float32)(unsafe.Pointer(&memory[0])), length), func() { _ = unix.Munmap(memory) }, nil
}

// startWriteback lets the disk write a range of values while later ones are computed. Only fsync makes them durable.
func startWriteback(file *os.File, start, length int) {
	_ = unix.SyncFileRange(int(file.Fd()), 4*int64(start), 4*int64(length), unix.SYNC_FILE_RANGE_WRITE)
}
