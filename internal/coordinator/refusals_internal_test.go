package coordinator

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUploadDelayEndsWithItsRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		refusals, startTime := new(refusalLog), time.Now()
		for range memberRequestLimit {
			refusals.chargeRecord(1)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.Error(t, refusals.waitForUploadDelay(&apiCall{member: 1, request: httptest.NewRequestWithContext(ctx, http.MethodPost, "/", nil)}))
		require.Equal(t, time.Second, time.Since(startTime))
	})
}
