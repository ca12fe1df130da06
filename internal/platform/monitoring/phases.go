package monitoring

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

var phaseDurations = prometheus.NewHistogramVec(prometheus.HistogramOpts{
	Namespace: Namespace, Name: "phase_duration_seconds", Help: "Duration of this server's steps in a round.",
	Buckets: prometheus.ExponentialBuckets(0.004, 1.25, 42),
}, []string{"phase"})

// ObservePhase records a step of a round that began at startTime, and returns its end, at which the next step begins.
func ObservePhase(phase string, startTime time.Time) time.Time {
	endTime := time.Now()
	phaseDurations.WithLabelValues(phase).Observe(endTime.Sub(startTime).Seconds())
	return endTime
}
