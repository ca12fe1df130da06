package faults

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// From linux/ext4.h: EXT4_IOC_SHUTDOWN, and EXT4_GOING_FLAGS_NOLOGFLUSH, which writes neither data nor the journal.
const (
	shutdownRequest      = 0x8004587d
	shutdownWithoutFlush = 2
)

func shutDownFileSystem(directory *os.File) error {
	return unix.IoctlSetPointerInt(int(directory.Fd()), shutdownRequest, shutdownWithoutFlush)
}

// allocateFreeSpace extends file, which has size bytes, until no block is free, and returns its new size.
func allocateFreeSpace(file *os.File, size int64) (int64, error) {
	for length := int64(1 << 30); length >= 4096; {
		switch err := unix.Fallocate(int(file.Fd()), 0, size, length); {
		case err == nil:
			size += length
		case errors.Is(err, unix.ENOSPC):
			length /= 8
		case !errors.Is(err, unix.EINTR):
			return size, err
		}
	}
	return size, nil
}
