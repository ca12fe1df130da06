package member_test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/member"
)

// readMemoryMegabytes returns a field of the agent's /proc status.
func (m *testMember) readMemoryMegabytes(field string) float64 {
	content, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", m.agent.GetPID()))
	require.NoError(m.t, err)
	kibibytes, err := strconv.ParseFloat(string(regexp.MustCompile(field + `:\s*(\d+)`).FindSubmatch(content)[1]), 64)
	require.NoError(m.t, err)
	return kibibytes * 1024 / 1e6
}

func (m *testMember) readWrittenBytes() float64 {
	content, err := os.ReadFile(fmt.Sprintf("/proc/%d/io", m.agent.GetPID()))
	require.NoError(m.t, err)
	count, err := strconv.ParseFloat(string(regexp.MustCompile(`\nwrite_bytes: (\d+)`).FindSubmatch(content)[1]), 64)
	require.NoError(m.t, err)
	return count
}

func (m *testMember) readCPUTime() (total time.Duration) {
	paths, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", m.agent.GetPID()))
	require.NoError(m.t, err)
	for _, path := range paths {
		var threadTime time.Duration
		content, _ := os.ReadFile(path) // The thread may have ended.
		_, _ = fmt.Sscan(string(content), &threadTime)
		total += threadTime
	}
	return total
}

func (m *testMember) measureIdleCPUPercent() float64 {
	const interval = 2 * time.Second
	time.Sleep(interval * 3 / 4) // Deleted files and garbage are still being freed.
	initialTime := m.readCPUTime()
	time.Sleep(interval)
	return 100 * (m.readCPUTime() - initialTime).Seconds() / interval.Seconds()
}

// BenchmarkAgentProcess times a real agent from the trainer's side. One iteration is one round.
func BenchmarkAgentProcess(b *testing.B) {
	for _, parameterCount := range []int{2_360_000, 40_000_000, 400_000_000} {
		b.Run(fmt.Sprintf("parameters=%d", parameterCount), func(b *testing.B) {
			cluster := startCluster(b)
			cluster.parameterCount, cluster.coordinateMap = parameterCount, []byte("map")
			m := cluster.joinMember("firm", "")
			cluster.createRun(func(settings *protocol.RunSettings) {
				settings.Learning.Compression, settings.CheckpointInterval, settings.Overlap = 100, 1000, true
			})
			m.trainer.Mode, m.trainer.TakesPreviews = member.ModePipelined, true
			m.startAgent()
			samples := map[string][]float64{}
			measure := func(name string, action func()) {
				startTime := time.Now()
				action()
				samples[name] = append(samples[name], time.Since(startTime).Seconds())
			}
			var task *member.Task
			getTask := func() {
				var err error
				task, err = m.trainer.GetTask(b.Context(), "")
				require.NoError(b, err)
			}
			task = m.waitForTask()
			initialBytes, initialTime := m.readWrittenBytes(), m.readCPUTime()
			for b.Loop() {
				request := m.writeInt8Delta(task)
				measure("accept", func() { require.NoError(b, m.trainer.SubmitDeltaRequest(b.Context(), request)) })
				measure("version", func() {
					m.waitForStatus("the next version is held", func(status member.Status) bool { return status.Version == task.Round })
				})
				measure("task", getTask)
				measure("start", func() { m.getVector(task.Version, true) })
			}
			b.ReportMetric((m.readWrittenBytes()-initialBytes)/1e6/float64(b.N), "written-MB/round")
			b.ReportMetric((m.readCPUTime()-initialTime).Seconds()/float64(b.N), "cpu-s/round")
			b.ReportMetric(m.readMemoryMegabytes("VmHWM"), "peak-MB")
			b.ReportMetric(m.measureIdleCPUPercent(), "idle-cpu-percent")
			b.ReportMetric(m.readMemoryMegabytes("RssAnon"), "idle-private-MB")
			for range 3 {
				require.NoError(b, m.agent.StopProcess())
				measure("listen", func() {
					m.startAgent()
					m.waitForStatus("the agent listens", func(member.Status) bool { return true })
				})
				measure("first-task", getTask)
			}
			m.getVector(task.Version, true)
			b.ReportMetric(m.readMemoryMegabytes("VmHWM"), "restart-peak-MB")
			for name, seconds := range samples {
				slices.Sort(seconds)
				b.ReportMetric(seconds[len(seconds)/2], name+"-median-s")
				b.ReportMetric(seconds[len(seconds)-1], name+"-max-s")
			}
			b.ReportMetric(0, "ns/op")
		})
	}
}
