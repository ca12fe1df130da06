package wal

import (
	"os"

	"golang.org/x/sys/unix"
)

// allocateSpace allocates the blocks of file up to end, without changing its size.
func allocateSpace(file *os.File, end int64) error {
	return unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_KEEP_SIZE, 0, end)
}
