package durable

import (
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
	"weak"
)

var (
	syncedBytes atomic.Int64
	// syncedSizes maps a weak.Pointer[os.File] to the size of the file at its last fsync.
	syncedSizes sync.Map
	// syncTime.total is the time up to changeTime in which callCount was positive.
	syncTime struct {
		sync.Mutex
		callCount  int
		changeTime time.Time
		total      time.Duration
	}
)

// GetSyncedBytes returns the growth of all regular files up to their last SyncOpenFile. The first call for an open file counts its whole size.
func GetSyncedBytes() int64 { return syncedBytes.Load() }

// GetSyncTime returns the time in which at least one SyncOpenFile was in progress.
func GetSyncTime() time.Duration { return addSyncCalls(0) }

func addSyncCalls(count int) time.Duration {
	syncTime.Lock()
	defer syncTime.Unlock()
	if syncTime.callCount > 0 {
		syncTime.total += time.Since(syncTime.changeTime)
	}
	syncTime.callCount, syncTime.changeTime = syncTime.callCount+count, time.Now()
	return syncTime.total
}

func countSyncedBytes(file *os.File) {
	information, err := file.Stat()
	if err != nil || !information.Mode().IsRegular() {
		return
	}
	key := weak.Make(file)
	value, isKnown := syncedSizes.Swap(key, information.Size())
	if !isKnown {
		runtime.AddCleanup(file, func(key weak.Pointer[os.File]) { syncedSizes.Delete(key) }, key)
	}
	previousSize, _ := value.(int64)
	syncedBytes.Add(max(0, information.Size()-previousSize))
}
