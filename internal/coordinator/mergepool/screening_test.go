package mergepool

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/learning/screening"
	"sparsemerge/internal/merging"
)

func rewriteReport(rewrite func(*screening.Report)) interceptor {
	return func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		var input merging.MeasureRequest
		body, _ := io.ReadAll(request.Body)
		_ = json.Unmarshal(body, &input)
		request.Body = io.NopCloser(bytes.NewReader(body))
		recorder, content := httptest.NewRecorder(), []byte(nil)
		next.ServeHTTP(recorder, request)
		if report, err := merging.DecodeReport(recorder.Body.Bytes(), input); err == nil {
			rewrite(&report)
			content = merging.EncodeReport(report, input.Sample)
		}
		writer.Header().Set("Content-Length", strconv.Itoa(len(content)))
		_, _ = writer.Write(content)
	}
}

func TestNoAggregatorCanChangeAMeasurement(t *testing.T) {
	for name, testCase := range map[string]struct {
		intercept      interceptor
		involvesLeader bool
	}{
		"honest":      {passRequest, false},
		"paused":      {blockRequest, false},
		"wrong shape": {rewriteReport(func(report *screening.Report) { report.References[0] = 200 }), false},
		"wrong score": {rewriteReport(func(report *screening.Report) { report.Measurements[0].ZScores[1] = -100 }), true},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := newTestCluster(t)
			cluster.pool.timeouts.stall = 4 * waitTimeout
			cluster.startAggregators(4)[0].interceptRequests(testCase.intercept)
			job := cluster.createJob("a", 7)
			job.Payloads = slices.Repeat(job.Payloads, 1+merging.MaximumMeasureCount/7)
			request := merging.MeasureRequest{
				ParameterCount: testParameterCount, Sample: screening.Sample{Partitions: []int{3, 4, 5}, HashSeed: 1}, Directory: job.Directory, Candidates: job.Payloads[2:6], Updates: job.Payloads,
			}
			expected, err := cluster.pool.config.Worker.MeasureUpdates(t.Context(), request)
			require.NoError(t, err)
			require.Greater(t, expected.Measurements[2].ZScores[0], 5.0, "an update agrees with itself")
			var hasLeaderRead atomic.Bool
			cluster.pool.config.Worker.ListCoordinators = func() []string {
				hasLeaderRead.Store(true)
				return nil
			}
			actual, err := cluster.pool.MeasureUpdates(t.Context(), request)
			require.NoError(t, err)
			require.Equal(t, expected, actual)
			require.False(t, hasLeaderRead.Load() && !testCase.involvesLeader)
		})
	}
}

func TestSilentAggregatorDoesNotHoldTheScreening(t *testing.T) {
	cluster := newTestCluster(t)
	cluster.pool.timeouts.lag, cluster.pool.timeouts.stall = 10*time.Millisecond, time.Hour
	cluster.startAggregators(2)[0].interceptRequests(blockRequest)
	job := cluster.createJob("a", 3)
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	report, err := cluster.pool.MeasureUpdates(ctx, merging.MeasureRequest{
		ParameterCount: testParameterCount, Sample: screening.Sample{Partitions: []int{3}}, Directory: job.Directory, Candidates: job.Payloads, Updates: job.Payloads,
	})
	require.NoError(t, err)
	require.Len(t, report.Measurements, 3)
}
