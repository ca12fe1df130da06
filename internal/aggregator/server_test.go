package aggregator

import (
	"bytes"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/codec/codectest"
	"sparsemerge/internal/format/shard"
)

const fuzzParameterCount = 3000

func newTestServer() *Server {
	return NewServer(ServerConfig{Logger: slog.New(slog.DiscardHandler)})
}

func postToHandler(handler http.Handler, target string, body []byte) *httptest.ResponseRecorder {
	recorder := httptest.NewRecorder()
	handler.ServeHTTP(recorder, httptest.NewRequest(http.MethodPost, target, bytes.NewReader(body)))
	return recorder
}

func formatTarget(path, id string, partitions shard.Range, updateCount int) string {
	query := shard.SessionQuery{ID: id, ParameterCount: fuzzParameterCount, Partitions: partitions, UpdateCount: updateCount}
	return path + "?" + query.FormatQuery()
}

func createBatch(t testing.TB) (*codec.Partitioning, []byte) {
	t.Helper()
	partitioning, err := codec.NewPartitioning(fuzzParameterCount)
	require.NoError(t, err)
	payload, err := codec.EncodeUpdate(partitioning, codectest.Workload{ParameterCount: fuzzParameterCount, Density: 0.02, MeanExcess: 1}.GenerateEntries(1))
	require.NoError(t, err)
	return partitioning, shard.AppendFrame(nil, payload)
}

func TestServerRefusesInvalidRequests(t *testing.T) {
	_, batch := createBatch(t)
	validTarget := formatTarget(shard.UpdatesPath, "a", shard.Range{End: 3}, 0)
	cases := []struct {
		expectedMessage, target string
		body                    []byte
	}{
		{"is not a non-negative integer", shard.UpdatesPath, nil},
		{"parameter count 0", shard.SumsPath + "?parameters=0&first=0&end=1&updates=0", nil},
		{"not a range of the 3 partitions", formatTarget(shard.SumsPath, "a", shard.Range{End: 4}, 0), nil},
		{"does not hold the session", formatTarget(shard.SumsPath, "a", shard.Range{End: 3}, 1), nil},
		{"frame 0 is truncated", validTarget, batch[:len(batch)-1]},
		{"more than 64 frames", validTarget, bytes.Repeat(batch, shard.MaximumBatchCount+1)},
		{"fewer than its header", validTarget, shard.AppendFrame(nil, nil)},
		{"too large", validTarget, make([]byte, 2*shard.BatchSize)},
	}
	for _, testCase := range cases {
		response := postToHandler(newTestServer().NewHandler(), testCase.target, testCase.body)
		require.GreaterOrEqual(t, response.Code, http.StatusBadRequest)
		require.Contains(t, response.Body.String(), testCase.expectedMessage)
	}
}

func TestServerRefusesARepeatedBatch(t *testing.T) {
	_, batch := createBatch(t)
	handler := newTestServer().NewHandler()
	for _, step := range []struct{ updateCount, expectedStatus int }{{0, http.StatusOK}, {1, http.StatusOK}, {1, http.StatusConflict}, {2, http.StatusOK}} {
		require.Equal(t, step.expectedStatus, postToHandler(handler, formatTarget(shard.UpdatesPath, "a", shard.Range{End: 3}, step.updateCount), batch).Code)
	}
}

func TestServerHoldsAtMostOneAdapter(t *testing.T) {
	_, batch := createBatch(t)
	handler := newTestServer().NewHandler()
	for _, id := range []string{"a", "b", "c", "d"} {
		require.Equal(t, http.StatusOK, postToHandler(handler, formatTarget(shard.UpdatesPath, id, shard.Range{End: 1}, 0), batch).Code)
	}
	for id, expectedStatus := range map[string]int{"a": http.StatusConflict, "b": http.StatusOK, "d": http.StatusOK} {
		require.Equal(t, expectedStatus, postToHandler(handler, formatTarget(shard.SumsPath, id, shard.Range{End: 1}, 1), nil).Code, id)
	}
}

// A 0.1.0 coordinator does not send the parameter, and would exclude an aggregator that returns an empty frame.
func TestServerOmitsEmptyPartitionsOnlyOnRequest(t *testing.T) {
	for parameter, expectsEmpty := range map[string]bool{"": false, "&omit_empty=1": true} {
		response := postToHandler(newTestServer().NewHandler(), shard.SumsPath+"?parameters=9&first=0&end=1&updates=0"+parameter, nil)
		frames, err := shard.SplitFrames(response.Body.Bytes()[8:], 1)
		require.NoError(t, err)
		require.Equal(t, expectsEmpty, len(frames[0]) == 0)
	}
}

// handlerTransport serves requests without a socket, so that it works under a fake clock.
func TestRequestWaitsOneSecondForLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for leaseDelay, expectedStatus := range map[time.Duration]int{
			0: http.StatusOK, time.Second / 2: http.StatusOK, 2 * time.Second: http.StatusServiceUnavailable,
		} {
			start := time.Now()
			handler := requireLease(func() bool { return time.Since(start) >= leaseDelay }, newTestServer().NewHandler())
			require.Equal(t, expectedStatus, postToHandler(handler, formatTarget(shard.SumsPath, "a", shard.Range{End: 1}, 0), nil).Code)
		}
	})
}

// FuzzBatch requires that a server refuses a batch or returns sums with the batch's checksum.
func FuzzBatch(f *testing.F) {
	partitioning, batch := createBatch(f)
	f.Add(batch)
	f.Add(bytes.Repeat(batch, 2))
	f.Fuzz(func(t *testing.T, batch []byte) {
		handler, whole := newTestServer().NewHandler(), shard.Range{End: partitioning.GetPartitionCount()}
		if response := postToHandler(handler, formatTarget(shard.UpdatesPath, "a", whole, 0), batch); response.Code != http.StatusOK {
			require.Contains(t, response.Body.String(), codec.ErrMalformed.Error())
			return
		}
		payloads, err := shard.SplitFrames(batch, shard.MaximumBatchCount)
		require.NoError(t, err)
		var expectedChecksum uint64
		for _, payload := range payloads {
			summary, err := codec.InspectUpdate(partitioning, payload)
			require.NoError(t, err)
			expectedChecksum += summary.Checksum
		}
		encoded := postToHandler(handler, formatTarget(shard.SumsPath, "a", whole, len(payloads)), nil).Body.Bytes()
		summary, err := shard.DecodeSums(partitioning, whole, encoded, make([]int32, fuzzParameterCount))
		require.NoError(t, err)
		require.Equal(t, expectedChecksum, summary.Checksum)
	})
}

// FuzzSums requires that any response of an aggregator is refused or writes only its own shard.
func FuzzSums(f *testing.F) {
	partitioning, batch := createBatch(f)
	handler, firstTwo := newTestServer().NewHandler(), shard.Range{End: 2}
	postToHandler(handler, formatTarget(shard.UpdatesPath, "a", firstTwo, 0), batch)
	f.Add(postToHandler(handler, formatTarget(shard.SumsPath, "a", firstTwo, 1), nil).Body.Bytes())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		sums := make([]int32, fuzzParameterCount)
		if _, err := shard.DecodeSums(partitioning, firstTwo, encoded, sums); err != nil {
			require.ErrorIs(t, err, codec.ErrMalformed)
		}
		length := partitioning.GetPartitionLength(2)
		require.Equal(t, make([]int32, length), sums[partitioning.GetFlatIndex(2, 0):][:length])
	})
}
