package store

import (
	"bytes"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// BenchmarkUpload measures the CPU time of three stores for one update, without the member's connection and the coordinator.
func BenchmarkUpload(b *testing.B) {
	getCPUTime := func() time.Duration {
		var usage syscall.Rusage
		require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	c := startCluster(b, 1, 2, 3)
	intake, updates := NewIntake(c.stores[0].Store), make([][]byte, b.N)
	for index := range updates {
		updates[index] = c.signUpdate(1, uint32(index), 1)
	}
	b.ResetTimer()
	start := getCPUTime()
	for _, update := range updates {
		_, err := c.uploadUpdate(intake, bytes.NewReader(update), len(update), false)
		require.NoError(b, err)
	}
	c.waitUntilIdle(intake, spoolBudget)
	b.ReportMetric((getCPUTime()-start).Seconds()*1e9/float64(b.N*len(updates[0])), "cpu-ms/MB")
	b.ReportMetric(float64(len(updates[0])), "bytes/update")
}
