package blob

import (
	"encoding/binary"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// BenchmarkPutDuringCheckpoint reports the slowest PutBlob of a payload while a 640 MB checkpoint is committed.
func BenchmarkPutDuringCheckpoint(b *testing.B) {
	var slowest, commitTime time.Duration
	for b.Loop() {
		store, err := OpenStore(b.TempDir())
		require.NoError(b, err)
		content := make([]byte, 500_000)
		checkpoint, err := store.stageStream(0, func(writer io.Writer) (err error) {
			for written := 0; written < 640_000_000 && err == nil; written += len(content) {
				_, err = writer.Write(content)
			}
			return err
		})
		require.NoError(b, err)
		committed, commitStart := make(chan error, 1), time.Now()
		go func() { committed <- checkpoint.CommitBlob() }()
		for sequence := uint64(0); len(committed) == 0; sequence++ {
			time.Sleep(20 * time.Millisecond)
			binary.LittleEndian.PutUint64(content, sequence)
			start := time.Now()
			_, err := store.PutBlob(content)
			require.NoError(b, err)
			slowest = max(slowest, time.Since(start))
		}
		require.NoError(b, <-committed)
		commitTime += time.Since(commitStart)
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(slowest.Seconds()*1000, "slowest-put-ms")
	b.ReportMetric(commitTime.Seconds()*1000/float64(b.N), "commit-ms")
}
