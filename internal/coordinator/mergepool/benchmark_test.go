//go:build linux

package mergepool

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/aggregator"
	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/codec/codectest"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/parallel"
	"sparsemerge/internal/format/shard"
)

const coordinatorVariable = "BENCHMARK_COORDINATOR"

// TestMain turns the test binary into an aggregator process for BenchmarkMerge.
func TestMain(m *testing.M) {
	coordinator := os.Getenv(coordinatorVariable)
	if coordinator == "" {
		os.Exit(m.Run())
	}
	mux := http.NewServeMux()
	listener := httptest.NewTLSServer(mux)
	server := aggregator.NewServer(aggregator.ServerConfig{
		Address: getAddress(listener), Coordinators: []string{coordinator}, Client: listener.Client(), Logger: slog.New(slog.DiscardHandler),
	})
	mux.Handle("/", server.NewHandler())
	go func() { _ = server.RunHeartbeats(context.Background()) }()
	_, _ = io.Copy(io.Discard, os.Stdin)
}

func startAggregatorProcess(b *testing.B, coordinator string, coreCount int) *os.Process {
	b.Helper()
	command := exec.Command(os.Args[0])
	command.Env = append(os.Environ(), coordinatorVariable+"="+coordinator, "GOMAXPROCS="+strconv.Itoa(coreCount))
	input, err := command.StdinPipe()
	require.NoError(b, err)
	require.NoError(b, command.Start())
	b.Cleanup(func() {
		require.NoError(b, command.Process.Signal(syscall.SIGCONT))
		require.NoError(b, input.Close())
		require.NoError(b, command.Wait())
	})
	return command.Process
}

func readPeakMebibytes(b *testing.B, processID int) float64 {
	b.Helper()
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", processID))
	require.NoError(b, err)
	_, rest, _ := strings.Cut(string(status), "VmHWM:")
	kibibytes, err := strconv.ParseFloat(strings.Fields(rest)[0], 64)
	require.NoError(b, err)
	return kibibytes / 1024
}

type mergeCase struct {
	parameterCount, updateCount, aggregatorCount, coreCount int
	// mode is "cold" (no prefetching), "prefetch", or "paused" (prefetching, then one aggregator stops).
	mode string
}

// createBenchmarkJob returns a job whose updates cycle through 126 MiB of distinct payloads
// with uniform entries. Reading one copies and hashes it, as the blob store does.
func createBenchmarkJob(b *testing.B, benchmark mergeCase) (Job, func(context.Context, digest.Digest) ([]byte, error)) {
	b.Helper()
	const rank, layerWidth = 32, 4096
	shapes := codectest.ListLoRAShapes(benchmark.parameterCount/(2*rank*layerWidth)+1, rank, layerWidth)
	job := Job{ParameterCount: len(shapes) * rank * layerWidth}
	partitioning, err := codec.NewPartitioning(job.ParameterCount)
	require.NoError(b, err)
	payloads := make([][]byte, 240*40_000_000/benchmark.parameterCount)
	checksums := make([]uint64, len(payloads))
	require.NoError(b, parallel.RunTasks(len(payloads), func(_ *struct{}, index int) error {
		workload := codectest.Workload{ParameterCount: job.ParameterCount, Density: 0.01, MeanExcess: 0.5}
		payload, err := codec.EncodeUpdate(partitioning, workload.GenerateEntries(uint64(index)))
		if err != nil {
			return err
		}
		summary, err := codec.InspectUpdate(partitioning, payload)
		payloads[index], checksums[index] = payload, summary.Checksum
		return err
	}))
	for index := range benchmark.updateCount {
		var update digest.Digest
		binary.LittleEndian.PutUint32(update[:], uint32(index))
		job.Updates, job.Checksum = append(job.Updates, update), job.Checksum+checksums[index%len(payloads)]
	}
	return job, func(_ context.Context, update digest.Digest) ([]byte, error) {
		payload := slices.Clone(payloads[int(binary.LittleEndian.Uint32(update[:]))%len(payloads)])
		digest.ComputeSHA256(payload)
		return payload, nil
	}
}

// prefetchAllButLast returns once every session holds all updates but the one that closes the round.
func prefetchAllButLast(b *testing.B, pool *Pool, job Job) {
	job.Updates = job.Updates[:len(job.Updates)-1]
	pool.PrefetchJob(b.Context(), job)
	waitForPrefetch(b, pool, len(job.Updates))
}

func runMergeBenchmark(b *testing.B, benchmark mergeCase) {
	job, readPayload := createBenchmarkJob(b, benchmark)
	pool := NewPool(PoolConfig{ReadPayload: readPayload, SelfAddress: testSelfAddress, Logger: slog.New(slog.DiscardHandler)})
	listener := httptest.NewTLSServer(pool.NewHandler())
	b.Cleanup(listener.Close)
	pool.config.Client = listener.Client()
	var processes []*os.Process
	for range benchmark.aggregatorCount {
		processes = append(processes, startAggregatorProcess(b, getAddress(listener), benchmark.coreCount))
	}
	waitForAggregators := func() {
		require.Eventually(b, func() bool {
			return len(pool.registry.listHealthyAddresses(2*shard.HeartbeatInterval)) == len(processes)
		}, waitTimeout, 10*time.Millisecond)
	}
	waitForAggregators()
	result, err := pool.MergeJob(b.Context(), job) // The first merge pays for the page faults of every buffer.
	require.NoError(b, err)
	for b.Loop() {
		b.StopTimer()
		job.ID += "."
		waitForAggregators()
		if benchmark.mode != "cold" {
			prefetchAllButLast(b, pool, job)
		}
		if benchmark.mode == "paused" {
			require.NoError(b, processes[0].Signal(syscall.SIGSTOP))
		}
		b.StartTimer()
		result, err = pool.MergeJob(b.Context(), job)
		require.NoError(b, err)
		if benchmark.mode == "paused" {
			require.NoError(b, processes[0].Signal(syscall.SIGCONT))
		}
	}
	b.ReportMetric(float64(len(result.EntryCounts)), "mergers")
	b.ReportMetric(readPeakMebibytes(b, os.Getpid()), "pool-MiB")
	if len(processes) > 0 {
		b.ReportMetric(readPeakMebibytes(b, processes[0].Pid), "aggregator-MiB")
	}
}

// BenchmarkMerge times Pool.MergeJob, from the close of a round to the verified and encoded delta, with
// aggregator processes on loopback. Run it with -cpu 4 -benchtime 5x, and one case at a time for
// pool-MiB, which includes 126 MiB of generated payloads.
func BenchmarkMerge(b *testing.B) {
	cases := []mergeCase{
		{40_000_000, 240, 4, 4, "prefetch"}, {40_000_000, 240, 4, 4, "cold"}, {40_000_000, 240, 4, 4, "paused"},
		{40_000_000, 240, 0, 0, "prefetch"}, {40_000_000, 240, 0, 0, "cold"},
		{400_000_000, 240, 4, 4, "prefetch"}, {400_000_000, 240, 4, 4, "cold"},
		{40_000_000, 10_000, 4, 4, "prefetch"}, {40_000_000, 10_000, 4, 4, "cold"},
	}
	for _, aggregatorCount := range []int{1, 2, 4, 8, 16} {
		cases = append(cases, mergeCase{40_000_000, 240, aggregatorCount, 1, "cold"}, mergeCase{40_000_000, 240, aggregatorCount, 1, "prefetch"})
	}
	for _, benchmark := range cases {
		name := fmt.Sprintf("%dM-%d-%dx%d-%s", benchmark.parameterCount/1_000_000, benchmark.updateCount, benchmark.aggregatorCount, benchmark.coreCount, benchmark.mode)
		b.Run(name, func(b *testing.B) { runMergeBenchmark(b, benchmark) })
	}
}

// BenchmarkAccumulator times the merge loop alone on one quarter of the partitions. Run it with -cpu 1.
func BenchmarkAccumulator(b *testing.B) {
	job, readPayload := createBenchmarkJob(b, mergeCase{parameterCount: 40_000_000, updateCount: 224})
	partitioning, err := codec.NewPartitioning(job.ParameterCount)
	require.NoError(b, err)
	payloads, err := newPayloadCache(b.Context(), readPayload).readPayloads(job.Updates)
	require.NoError(b, err)
	for _, batchCount := range []int{1, 8, 32} {
		b.Run("batch-"+strconv.Itoa(batchCount), func(b *testing.B) {
			accumulator := shard.NewAccumulator(partitioning, shard.Range{End: partitioning.GetPartitionCount() / 4})
			for b.Loop() {
				for batch := range slices.Chunk(payloads, batchCount) {
					require.NoError(b, accumulator.AddPayloads(batch))
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(accumulator.EntryCount.Load()), "ns/entry")
		})
	}
}
