package bench

import (
	"context"
	"fmt"
	"io/fs"
	"log/slog"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/prometheus/procfs"

	"sparsemerge/internal/operator/provision"
	"sparsemerge/internal/testbed/loadgen"
)

const (
	samplePeriod = 2 * time.Second
	// intervalCount is the number of intervals in ResourceReport.Usage.
	intervalCount = 10
)

// ResourceReport holds what the servers consumed from the first round to the last, according to their /metrics.
type ResourceReport struct {
	CPUSecondsPerUpdate       float64 `json:"server_cpu_seconds_per_update"`
	CPUSecondsPerMergedUpdate float64 `json:"server_cpu_seconds_per_merged_update"`
	PeakResidentBytes         int64   `json:"server_peak_rss_bytes"`
	WallSeconds               float64 `json:"wall_seconds"`

	Machine MachineReport          `json:"machine"`
	Servers map[string]ServerUsage `json:"servers"`
	// ServerStages has the servers' own steps, each within 12%.
	ServerStages map[string]loadgen.Distribution `json:"server_stages"`
	// Usage has the maxima over the servers in consecutive intervals of the benchmark.
	Usage []Usage `json:"usage,omitempty"`
}

// ServerUsage is the consumption of one server, across restarts.
type ServerUsage struct {
	CPUSeconds        float64 `json:"cpu_seconds"`
	PeakResidentBytes int64   `json:"peak_rss_bytes"`
	// ReceivedBytes and SentBytes are those of the server's network namespace, and absent if the local servers share one.
	ReceivedBytes int64 `json:"received_bytes,omitempty"`
	SentBytes     int64 `json:"sent_bytes,omitempty"`
	FsyncedBytes  int64 `json:"fsynced_bytes"`
	// FsyncSeconds is the time with an fsync in progress, and StealSeconds what the hypervisor has withheld from each core.
	FsyncSeconds float64 `json:"fsync_seconds"`
	StealSeconds float64 `json:"steal_seconds"`
	ThreadCount  int     `json:"thread_count"`
}

// Usage is the largest memory and disk use of any server up to a version. DiskBytes is 0 for a cluster that was given.
type Usage struct {
	Version       uint32 `json:"version"`
	ResidentBytes int64  `json:"rss_bytes"`
	DiskBytes     int64  `json:"disk_bytes,omitempty"`
	// AgentResidentBytes and AgentDiskBytes are the same for the agents, and RoundSeconds describes the interval's rounds.
	AgentResidentBytes int64                `json:"agent_rss_bytes,omitempty"`
	AgentDiskBytes     int64                `json:"agent_disk_bytes,omitempty"`
	RoundSeconds       loadgen.Distribution `json:"round_seconds"`
}

type processMetrics struct {
	startTime     float64
	residentBytes int64
	ServerUsage
	stageCounts map[stageBucket]int
}

// stageBucket names the steps of one kind that took about that many seconds.
type stageBucket struct {
	stage   string
	seconds float32
}

// sampler reads the servers' metrics periodically. A killed server's last CPU use, since its last sample, is lost.
type sampler struct {
	session    *Session
	startTime  time.Time
	startUsage machineUsage
	stop       func()

	mutex        sync.Mutex
	previous     map[string]processMetrics
	servers      map[string]ServerUsage
	samples      []Usage
	stageSamples map[string][]float32
}

func startSampler(ctx context.Context, session *Session) *sampler {
	s := &sampler{session: session, startTime: time.Now(), startUsage: readMachineUsage(), previous: map[string]processMetrics{}, servers: map[string]ServerUsage{}}
	s.stageSamples = map[string][]float32{}
	s.takeSample(ctx)
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	var group sync.WaitGroup
	s.stop = func() { cancel(); group.Wait() }
	group.Go(func() {
		for ticks := time.Tick(samplePeriod); ; {
			select {
			case <-ticks:
				s.takeSample(ctx)
			case <-ctx.Done():
				return
			}
		}
	})
	return s
}

func (s *sampler) takeSample(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, samplePeriod)
	defer cancel()
	usage := Usage{Version: s.session.Workload.GetProgress().Version}
	var group sync.WaitGroup
	for _, node := range s.session.Operator.ListNodes() {
		group.Go(func() {
			metrics, err := s.readMetrics(ctx, node)
			if err != nil {
				slog.Debug("no metrics", "node", node.Name, "error", err)
				return
			}
			s.mutex.Lock()
			defer s.mutex.Unlock()
			server := s.servers[node.Name]
			if previous, found := s.previous[node.Name]; found {
				if previous.startTime != metrics.startTime { // The namespace's counters outlive the process.
					previous.CPUSeconds, previous.FsyncedBytes, previous.FsyncSeconds, previous.stageCounts = 0, 0, 0, nil
				}
				for bucket, count := range metrics.stageCounts {
					for range count - previous.stageCounts[bucket] {
						s.stageSamples[bucket.stage] = append(s.stageSamples[bucket.stage], bucket.seconds)
					}
				}
				server.FsyncSeconds += metrics.FsyncSeconds - previous.FsyncSeconds
				server.StealSeconds += max(0, metrics.StealSeconds-previous.StealSeconds)
				server.CPUSeconds += metrics.CPUSeconds - previous.CPUSeconds
				server.FsyncedBytes += metrics.FsyncedBytes - previous.FsyncedBytes
				if s.session.Cluster == nil || s.session.options.Network != nil {
					server.ReceivedBytes += max(0, metrics.ReceivedBytes-previous.ReceivedBytes)
					server.SentBytes += max(0, metrics.SentBytes-previous.SentBytes)
				}
			}
			server.PeakResidentBytes, server.ThreadCount = max(server.PeakResidentBytes, metrics.PeakResidentBytes), metrics.ThreadCount
			s.previous[node.Name], s.servers[node.Name] = metrics, server
			usage.ResidentBytes = max(usage.ResidentBytes, metrics.residentBytes)
		})
	}
	group.Wait()
	if cluster := s.session.Cluster; cluster != nil {
		for _, node := range cluster.ListNodes() {
			usage.DiskBytes = max(usage.DiskBytes, measureDirectory(node.DataDirectory))
		}
	}
	for index, agent := range s.session.agents {
		if process, err := procfs.NewProc(agent.GetPID()); err == nil {
			stat, _ := process.Stat() // An agent that has just been killed counts as 0.
			usage.AgentResidentBytes = max(usage.AgentResidentBytes, int64(stat.ResidentMemory()))
		}
		usage.AgentDiskBytes = max(usage.AgentDiskBytes, measureDirectory(s.session.Trainers[index].Directory))
	}
	s.samples = append(s.samples, usage)
}

func (s *sampler) readMetrics(ctx context.Context, node provision.Node) (metrics processMetrics, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+node.Address+"/metrics", nil)
	if err != nil {
		return metrics, err
	}
	response, err := s.session.Operator.HTTP.Do(request)
	if err != nil {
		return metrics, err
	}
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	if err == nil && families["process_cpu_seconds_total"] == nil {
		err = fmt.Errorf("response with status %d has no process metrics", response.StatusCode)
	}
	getValue := func(name string) (value float64) { // Only Linux has all metrics.
		for _, sample := range families[name].GetMetric() {
			value += sample.GetGauge().GetValue() + sample.GetCounter().GetValue()
		}
		return value
	}
	stageCounts := map[stageBucket]int{}
	for _, histogram := range families["sparsemerge_phase_duration_seconds"].GetMetric() {
		lowerBound, lowerCount := 0.0, 0
		for _, bucket := range histogram.GetHistogram().GetBucket() {
			bound, count := min(bucket.GetUpperBound(), 2*lowerBound+1), int(bucket.GetCumulativeCount()) // The last bound is infinite.
			stageCounts[stageBucket{histogram.GetLabel()[0].GetValue(), float32(lowerBound+bound) / 2}] = count - lowerCount
			lowerBound, lowerCount = bound, count
		}
	}
	return processMetrics{getValue("process_start_time_seconds"), int64(getValue("process_resident_memory_bytes")), ServerUsage{
		CPUSeconds: getValue("process_cpu_seconds_total"), PeakResidentBytes: int64(getValue("sparsemerge_peak_resident_memory_bytes")),
		ReceivedBytes: int64(getValue("process_network_receive_bytes_total")), SentBytes: int64(getValue("process_network_transmit_bytes_total")),
		FsyncedBytes: int64(getValue("sparsemerge_fsynced_bytes_total")), FsyncSeconds: getValue("sparsemerge_fsync_seconds_total"),
		StealSeconds: getValue("sparsemerge_steal_seconds_total"), ThreadCount: int(getValue("go_sched_gomaxprocs_threads")),
	}, stageCounts}, err
}

// measureDirectory returns the size of the files below directory. It skips files that are deleted meanwhile.
func measureDirectory(directory string) (size int64) {
	_ = filepath.WalkDir(directory, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			if info, err := entry.Info(); err == nil {
				size += info.Size()
			}
		}
		return nil
	})
	return size
}

// buildReport takes the last sample.
func (s *sampler) buildReport(ctx context.Context, workload loadgen.Report) ResourceReport {
	s.stop()
	s.takeSample(ctx)
	report := ResourceReport{Servers: s.servers, WallSeconds: time.Since(s.startTime).Seconds(), ServerStages: map[string]loadgen.Distribution{}}
	for stage, samples := range s.stageSamples {
		report.ServerStages[stage] = loadgen.SummarizeSamples(samples)
	}
	report.Machine = buildMachineReport(s.session.options, s.startUsage, report.WallSeconds)
	for _, node := range s.session.Operator.ListNodes() {
		server, found := s.servers[node.Name]
		if !found {
			slog.Warn("a server never returned its metrics, so the CPU and memory figures omit it", "node", node.Name)
		}
		report.CPUSecondsPerUpdate += server.CPUSeconds / float64(max(1, workload.GetUploadCount())*max(1, s.session.options.GeneratorCount))
		report.CPUSecondsPerMergedUpdate += server.CPUSeconds / float64(max(1, workload.GetMergedCount()))
		report.PeakResidentBytes = max(report.PeakResidentBytes, server.PeakResidentBytes)
	}
	var firstVersion uint32
	for interval := range slices.Chunk(s.samples, (len(s.samples)+intervalCount-1)/intervalCount) {
		var largest Usage
		for _, sample := range interval {
			largest = Usage{
				Version: sample.Version, ResidentBytes: max(largest.ResidentBytes, sample.ResidentBytes), DiskBytes: max(largest.DiskBytes, sample.DiskBytes),
				AgentResidentBytes: max(largest.AgentResidentBytes, sample.AgentResidentBytes), AgentDiskBytes: max(largest.AgentDiskBytes, sample.AgentDiskBytes),
			}
		}
		rounds := slices.DeleteFunc(s.session.Workload.ListRounds(firstVersion), func(round loadgen.Round) bool { return round.Version > largest.Version })
		largest.RoundSeconds, firstVersion = loadgen.SummarizeRounds(rounds).Distribution, largest.Version+1
		report.Usage = append(report.Usage, largest)
	}
	return report
}
