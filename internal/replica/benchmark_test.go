package replica

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// BenchmarkSubmit submits blobs at once, spread over three replicas in one process. Before each burst it
// measures the roofline: the time to write and fsync the same bytes as one file per replica.
// The replicas share the disk of TMPDIR.
func BenchmarkSubmit(b *testing.B) {
	for _, workload := range []struct {
		name                string
		blobCount, blobSize int
	}{{"1x500kB", 1, 500_000}, {"1x15MB", 1, 15_000_000}, {"1x100MB", 1, 100_000_000}} {
		b.Run(workload.name, func(b *testing.B) {
			cluster := newTestCluster(b, 3)
			cluster.retainedCount = workload.blobCount
			for _, replica := range cluster.replicas {
				replica.config.SnapshotEntryCount = 0
			}
			cluster.startAll()
			term := cluster.getNode(1).GetStatus().Term
			var latencies, rooflines []time.Duration
			for b.Loop() {
				blobs := newRandomBlobs(workload.blobCount, workload.blobSize)
				rooflines = append(rooflines, measureRoofline(b, blobs))
				latencies = append(latencies, measureBurst(cluster, blobs)...)
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(getQuantileMilliseconds(latencies, 0.5), "p50-ms")
			b.ReportMetric(getQuantileMilliseconds(latencies, 0.99), "p99-ms")
			b.ReportMetric(getQuantileMilliseconds(rooflines, 0.5), "roofline-ms")
			b.ReportMetric(float64(cluster.getNode(1).GetStatus().Term-term), "elections")
		})
	}
}

func measureBurst(cluster *testCluster, blobs []Blob) []time.Duration {
	latencies, start := make([]time.Duration, len(blobs)), time.Now()
	var submits errgroup.Group
	for index, submitted := range blobs {
		submits.Go(func() error {
			defer func() { latencies[index] = time.Since(start) }()
			return cluster.submitBlob(uint64(1+(index+int(submitted.Digest[0]))%3), submitted)
		})
	}
	require.NoError(cluster.t, submits.Wait())
	for id := range cluster.replicas {
		require.NoError(cluster.t, cluster.retryWhileUnavailable(cluster.getNode(id).WaitForReadIndex))
	}
	return latencies
}

func measureRoofline(b *testing.B, blobs []Blob) time.Duration {
	directory, start := b.TempDir(), time.Now()
	var writes errgroup.Group
	for _, name := range []string{"1", "2", "3"} {
		writes.Go(func() error {
			file, err := os.Create(filepath.Join(directory, name))
			if err != nil {
				return err
			}
			defer file.Close()
			for _, written := range blobs {
				if _, err := file.Write(written.Content); err != nil {
					return err
				}
			}
			return file.Sync()
		})
	}
	require.NoError(b, writes.Wait())
	return time.Since(start)
}

func getQuantileMilliseconds(durations []time.Duration, quantile float64) float64 {
	slices.Sort(durations)
	return durations[int(quantile*float64(len(durations)))].Seconds() * 1000
}

// BenchmarkCatchUp measures a replica with an empty disk until it is ready, for a snapshot of 10,000 blobs of 50 kB.
func BenchmarkCatchUp(b *testing.B) {
	cluster := newTestCluster(b, 3)
	for _, replica := range cluster.replicas {
		replica.config.SnapshotEntryCount = 0
	}
	cluster.startAll()
	for range 25 {
		measureBurst(cluster, newRandomBlobs(400, 50_000))
	}
	for b.Loop() {
		b.StopTimer()
		cluster.replicas[3].stop()
		require.NoError(b, os.RemoveAll(cluster.replicas[3].config.DataDirectory))
		b.StartTimer()
		cluster.startReplica(3)
		cluster.waitForStatus(3, func(status Status) bool { return status.Ready })
	}
	require.Len(b, cluster.replicas[3].machine.listNames(), 10_000)
}

func newRandomBlobs(blobCount, blobSize int) []Blob {
	blobs := make([]Blob, blobCount)
	for index := range blobs {
		blobs[index] = newRandomBlob(blobSize)
	}
	return blobs
}
