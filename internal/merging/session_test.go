package merging

import (
	"context"
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/codec/codectest"
	"sparsemerge/internal/format/placement"
	"sparsemerge/internal/format/shard"
)

const testAssignment = `{"parameter_count":3000,"partitions":[0,1,2]}`

func discardFrame(shard.Frame) error { return nil }

func TestSessionRefusesInvalidRequests(t *testing.T) {
	for request, expected := range map[string]string{
		"":   "read the assignment",
		"{}": "parameter count 0",
		`{"parameter_count":3000,"partitions":[3]}`:                                                 "partition 3 is outside",
		`{"parameter_count":3000,"partitions":[1,1]}`:                                               "partition 1 is outside",
		testAssignment + `{"payloads":[`:                                                            "read a batch",
		testAssignment + `{"payloads":[{}` + strings.Repeat(",{}", codec.MaximumUpdateCount) + "]}": "65537 updates",
	} {
		require.ErrorContains(t, new(Worker).RunSession(t.Context(), nil, strings.NewReader(request), func() {}, discardFrame), expected)
	}
}

func TestSessionBoundsItsReadsByBytesAndEndsWithItsContext(t *testing.T) {
	for size, expectedCount := range map[int]int{1000: windowSize / (tableSize + 1000), windowSize/8 - tableSize: 8} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			input, inputWriter := io.Pipe()
			go fmt.Fprint(inputWriter, testAssignment, strings.Repeat(fmt.Sprintf(`{"payloads":[{"size":%d}]}`, size), 300))
			var readCount atomic.Int64
			read := func(ctx context.Context, _ *codec.Partitioning, _ []int, _ placement.Directory, _ []placement.Payload) ([]*codec.Update, error) {
				readCount.Add(1)
				<-ctx.Done()
				return nil, ctx.Err()
			}
			result := make(chan error)
			go func() { result <- new(Worker).RunSession(ctx, read, input, func() { _ = input.Close() }, discardFrame) }()
			synctest.Wait()
			require.EqualValues(t, expectedCount, readCount.Load())
			cancel()
			require.Error(t, <-result)
			require.NoError(t, input.Close())
		})
	}
}

// BenchmarkAccumulator times the merge loop alone on one quarter of the partitions. Run it with -cpu 1.
func BenchmarkAccumulator(b *testing.B) {
	const parameterCount = 40_000_000
	partitioning, err := codec.NewPartitioning(parameterCount)
	require.NoError(b, err)
	var partitions []int
	for partition := range partitioning.GetPartitionCount() / 4 {
		partitions = append(partitions, partition)
	}
	updates := make([]*codec.Update, 32)
	for seed := range updates {
		payload, err := codec.EncodeUpdate(partitioning, codectest.Workload{ParameterCount: parameterCount, Density: 0.04, MeanExcess: 0.5}.GenerateEntries(uint64(seed)))
		require.NoError(b, err)
		updates[seed], err = codec.ParseUpdate(partitioning, payload)
		require.NoError(b, err)
	}
	for _, batchLength := range []int{1, 4, 32} {
		b.Run(fmt.Sprint("batch-", batchLength), func(b *testing.B) {
			sums := newAccumulator(partitioning, partitions)
			for b.Loop() {
				for start := 0; start < len(updates); start += batchLength {
					require.NoError(b, sums.addUpdates(updates[start:start+batchLength]))
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(sums.entryCounts[0])/float64(len(partitions)), "ns/entry")
		})
	}
}
