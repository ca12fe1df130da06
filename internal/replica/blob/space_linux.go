package blob

import "golang.org/x/sys/unix"

// HasFreeSpace reports whether the file system has at least size bytes available. It leaves one that states no size to ProbeWrite.
func (s *Store) HasFreeSpace(size uint64) bool {
	var status unix.Statfs_t
	return unix.Statfs(s.directory, &status) != nil || status.Blocks == 0 || status.Bavail*uint64(status.Bsize) >= size
}
