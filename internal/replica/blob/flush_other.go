//go:build !linux

package blob

import "os"

// flushInChunks leaves all the work to fsync where sync_file_range does not exist.
func flushInChunks(*os.File, int64, *diskHealth) error {
	return nil
}
