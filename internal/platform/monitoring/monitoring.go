// Package monitoring holds the Prometheus metrics that coordinators and aggregators have in common.
package monitoring

import (
	"net/http"
	"runtime"
	"syscall"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/prometheus/procfs"

	"sparsemerge/internal/platform/durable"
	"sparsemerge/internal/platform/identity"
)

const (
	// Route serves the metrics to the operator and monitor roles.
	Route = "GET /metrics"
	// Namespace is the prefix of every metric of this system.
	Namespace = "sparsemerge"
)

// NewHandler serves the process's metrics, the expiry of its certificate and the given collectors.
func NewHandler(credentials *identity.Credentials, additional ...prometheus.Collector) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(
		collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		newGaugeFunc("peak_resident_memory_bytes", "Largest resident memory size since the process started.", getPeakMemory),
		newCounterFunc("fsynced_bytes_total", "Bytes of files that were passed to fsync.", func() float64 { return float64(durable.GetSyncedBytes()) }),
		newCounterFunc("fsync_seconds_total", "Time in which at least one fsync was in progress.", func() float64 { return durable.GetSyncTime().Seconds() }),
		newCounterFunc("steal_seconds_total", "Time that the hypervisor has withheld from the average core.", getStealSeconds),
		phaseDurations,
		newGaugeFunc("certificate_expiry_timestamp_seconds", "End of the validity of the node's certificate.",
			func() float64 { return float64(credentials.GetExpiry().Unix()) }),
	)
	registry.MustRegister(additional...)
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{})
}

func newGaugeFunc(name, help string, getValue func() float64) prometheus.Collector {
	return prometheus.NewGaugeFunc(prometheus.GaugeOpts{Namespace: Namespace, Name: name, Help: help}, getValue)
}

func newCounterFunc(name, help string, getValue func() float64) prometheus.Collector {
	return prometheus.NewCounterFunc(prometheus.CounterOpts{Namespace: Namespace, Name: name, Help: help}, getValue)
}

// getStealSeconds returns 0 except on Linux.
func getStealSeconds() float64 {
	system, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	statistics, _ := system.Stat() // statistics is zero on failure.
	return statistics.CPUTotal.Steal / float64(max(1, len(statistics.CPU)))
}

// getPeakMemory returns the peak resident size in bytes, or 0 if it is unknown.
func getPeakMemory() float64 {
	if runtime.GOOS != "linux" {
		var usage syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // usage stays 0 on failure.
		return float64(usage.Maxrss)
	}
	// On Linux, getrusage would include the memory of the parent process from before exec.
	process, err := procfs.Self()
	if err != nil {
		return 0
	}
	status, _ := process.NewStatus() // status is zero on failure.
	return float64(status.VmHWM)
}
