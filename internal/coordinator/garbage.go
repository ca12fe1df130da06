package coordinator

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"sparsemerge/internal/platform/wait"
)

// Between two collections, the heap grows by liveHeapPercent of its live bytes and by scannedPercent of the bytes that a
// collection scans. Weights and payloads cost nothing to scan, whereas the stacks of thousands of connections do.
const liveHeapPercent, scannedPercent = 40, 200

// adjustGarbageCollection runs until ctx ends, unless GOGC is set.
func adjustGarbageCollection(ctx context.Context) {
	samples := []metrics.Sample{{Name: "/gc/scan/total:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}}
	for isActive := os.Getenv("GOGC") == ""; isActive; isActive = wait.SleepForDuration(ctx, 2*time.Second) {
		metrics.Read(samples)
		scannedShare := min(1, float64(samples[0].Value.Uint64())/float64(1+samples[1].Value.Uint64()+samples[2].Value.Uint64()))
		debug.SetGCPercent(liveHeapPercent + int(scannedPercent*scannedShare))
	}
}
