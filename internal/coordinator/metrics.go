package coordinator

import (
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/monitoring"
)

// serveHandler adapts a handler that writes its own response.
func serveHandler(inner http.Handler) handler {
	return func(call *apiCall) (any, error) {
		inner.ServeHTTP(call.response, call.request)
		return nil, nil
	}
}

// newMetricsHandler serves this replica's view, which needs no quorum.
func (c *coordinator) newMetricsHandler() handler {
	return serveHandler(monitoring.NewHandler(c.Credentials, c.requestDurations, monitoring.NewCoordinatorCollector(func() monitoring.CoordinatorSnapshot {
		snapshot := monitoring.CoordinatorSnapshot{Report: c.getReport(), HasQuorum: c.log.isConnected.Load(), StoreAvailability: map[string]bool{}}
		c.machine.readState(func(state *round.State) {
			snapshot.Status = state.GetStatus(state.GetCurrentRun(""), c.machine.getElapsedTime)
		})
		_, snapshot.BlobBytes = c.node.GetStore().GetUsage()
		snapshot.BlobBytes += c.store.GetReport().ByteCount
		for _, listed := range c.stores.GetDirectory().Stores {
			snapshot.StoreAvailability[listed.Name] = !listed.IsUnavailable
		}
		return snapshot
	})))
}

func newRequestDurations() *prometheus.HistogramVec {
	return prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Namespace: monitoring.Namespace, Name: "request_duration_seconds",
		Help:    "Duration of API requests, transfer and long polling included, by route and result (ok or a refusal code).",
		Buckets: []float64{0.01, 0.03, 0.1, 0.3, 1, 3, 10, 30, 100},
	}, []string{"route", "result"})
}

func (c *coordinator) observeRequest(request *http.Request, start time.Time, err error) {
	result := "ok"
	if err != nil {
		result = string(protocol.ConvertToRefusal(err).Code)
	}
	c.requestDurations.WithLabelValues(request.Pattern, result).Observe(time.Since(start).Seconds())
}
