//go:build !linux

package blob

// HasFreeSpace leaves the detection of a full disk to ProbeWrite.
func (s *Store) HasFreeSpace(uint64) bool {
	return true
}
