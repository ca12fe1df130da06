package client_test

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
