package client_test

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/protocol"
)

func TestAClientReturnsToItsInitialReplicaOnlyAfterThatHasRecovered(t *testing.T) {
	var failedAddress atomic.Value
	var refusedPollCount atomic.Int64
	coordinators := startReplicas(t, 0, func(_ int64, writer http.ResponseWriter, request *http.Request) {
		if request.Host != failedAddress.Load() {
			fmt.Fprintf(writer, `{"tag":%q}`, request.Host)
			return
		}
		if request.URL.Query().Get("tag") != "" { // A probe has no tag.
			refusedPollCount.Add(1)
		}
		writeRefusal(writer, protocol.CodeUnavailable)
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	getServingAddress := func() string {
		view, err := coordinators.GetView(ctx, "old")
		require.NoError(t, err)
		return view.Tag
	}
	initialAddress := getServingAddress()
	failedAddress.Store(initialAddress)
	for range 20 {
		require.NotEqual(t, initialAddress, getServingAddress())
	}
	require.EqualValues(t, 1, refusedPollCount.Load())
	for failedAddress.Store(""); getServingAddress() != initialAddress; {
		time.Sleep(10 * time.Millisecond)
	}
}

// The initial replica answers each probe, but refuses the next poll, as one does that lags after each publication.
func TestAClientReturnsEverLessOftenToAReplicaThatFailsAgain(t *testing.T) {
	var initialHost string
	var refusalCount int
	runSimulation(t, 3, func(_ int, request *http.Request) (time.Duration, bool) {
		if initialHost = cmp.Or(initialHost, request.Host); request.Host == initialHost && request.URL.Query().Get("tag") != "" {
			refusalCount++
			return 0, false
		}
		return 0, true
	}, func(ctx context.Context, t *testing.T, coordinators *client.Client) {
		for range 250 {
			_, err := coordinators.GetView(ctx, "old")
			require.NoError(t, err)
			synctest.Wait()
		}
		require.Equal(t, 6, refusalCount, "at the start, and after 4, 8, 16, 32 and 64 more views")
	})
}
