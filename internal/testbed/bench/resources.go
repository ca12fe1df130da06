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

	Servers map[string]ServerUsage `json:"servers"`
	// Usage has the maxima over the servers in consecutive intervals of the benchmark.
	Usage []Usage `json:"usage,omitempty"`
}

// ServerUsage is the consumption of one server, across restarts.
type ServerUsage struct {
	CPUSeconds        float64 `json:"cpu_seconds"`
	PeakResidentBytes int64   `json:"peak_rss_bytes"`
}

// Usage is the largest memory and disk use of any server up to a version. DiskBytes is 0 for a cluster that was given.
type Usage struct {
	Version       uint32 `json:"version"`
	ResidentBytes int64  `json:"rss_bytes"`
	DiskBytes     int64  `json:"disk_bytes,omitempty"`
}

type processMetrics struct {
	startTime, cpuSeconds            float64
	residentBytes, peakResidentBytes int64
}

// sampler reads the servers' metrics periodically. A killed server's last CPU use, since its last sample, is lost.
type sampler struct {
	session   *Session
	startTime time.Time
	stop      func()

	mutex    sync.Mutex
	previous map[string]processMetrics
	servers  map[string]ServerUsage
	samples  []Usage
}

func startSampler(ctx context.Context, session *Session) *sampler {
	s := &sampler{session: session, startTime: time.Now(), previous: map[string]processMetrics{}, servers: map[string]ServerUsage{}}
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
				server.CPUSeconds += metrics.cpuSeconds
				if previous.startTime == metrics.startTime {
					server.CPUSeconds -= previous.cpuSeconds
				}
			}
			server.PeakResidentBytes = max(server.PeakResidentBytes, metrics.peakResidentBytes)
			s.previous[node.Name], s.servers[node.Name] = metrics, server
			usage.ResidentBytes = max(usage.ResidentBytes, metrics.residentBytes)
		})
	}
	group.Wait()
	if cluster := s.session.Cluster; cluster != nil {
		for _, node := range cluster.Coordinators {
			usage.DiskBytes = max(usage.DiskBytes, measureDirectory(node.DataDirectory))
		}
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
	getValue := func(name string) float64 {
		samples := families[name].GetMetric()
		if len(samples) == 0 {
			err = fmt.Errorf("response with status %d has no metric %s", response.StatusCode, name)
			return 0
		}
		return samples[0].GetGauge().GetValue() + samples[0].GetCounter().GetValue()
	}
	metrics = processMetrics{
		startTime: getValue("process_start_time_seconds"), cpuSeconds: getValue("process_cpu_seconds_total"),
		residentBytes: int64(getValue("process_resident_memory_bytes")), peakResidentBytes: int64(getValue("sparsemerge_peak_resident_memory_bytes")),
	}
	return metrics, err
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
	report := ResourceReport{Servers: s.servers, WallSeconds: time.Since(s.startTime).Seconds()}
	for _, node := range s.session.Operator.ListNodes() {
		server, found := s.servers[node.Name]
		if !found {
			slog.Warn("a server never returned its metrics, so the CPU and memory figures omit it", "node", node.Name)
		}
		report.CPUSecondsPerUpdate += server.CPUSeconds / float64(max(1, workload.GetUploadCount())*max(1, s.session.options.GeneratorCount))
		report.CPUSecondsPerMergedUpdate += server.CPUSeconds / float64(max(1, workload.GetMergedCount()))
		report.PeakResidentBytes = max(report.PeakResidentBytes, server.PeakResidentBytes)
	}
	for interval := range slices.Chunk(s.samples, (len(s.samples)+intervalCount-1)/intervalCount) {
		var largest Usage
		for _, sample := range interval {
			largest = Usage{sample.Version, max(largest.ResidentBytes, sample.ResidentBytes), max(largest.DiskBytes, sample.DiskBytes)}
		}
		report.Usage = append(report.Usage, largest)
	}
	return report
}
