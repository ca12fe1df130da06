package aggregator

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
)

func TestRequestWaitsOneSecondForLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for leaseDelay, expectedStatus := range map[time.Duration]int{0: http.StatusOK, time.Second / 2: http.StatusOK, 2 * time.Second: http.StatusServiceUnavailable} {
			start, recorder := time.Now(), httptest.NewRecorder()
			handler := requireLease(func() bool { return time.Since(start) >= leaseDelay }, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
			handler.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, "/", nil))
			require.Equal(t, expectedStatus, recorder.Code)
			if expectedStatus != http.StatusOK {
				var refusal protocol.Refusal
				require.NoError(t, json.Unmarshal(recorder.Body.Bytes(), &refusal))
				require.True(t, refusal.Code == protocol.CodeUnavailable && refusal.IsCutOff, refusal)
			}
		}
	})
}
