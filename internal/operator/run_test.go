package operator

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/protocol"
)

// statusTransport answers every request with its status.
type statusTransport struct{ status protocol.Status }

func (s statusTransport) RoundTrip(*http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	err := json.NewEncoder(recorder).Encode(s.status)
	return recorder.Result(), err
}

func TestContinuationEndsIfTheLastRoundIsNeverPublished(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		run := protocol.RunStatus{ID: protocol.RunID{1}, State: protocol.RunStopping}
		transport := statusTransport{protocol.Status{Runs: []protocol.RunStatus{run}}}
		cluster := &Operator{Client: client.NewClient(client.Config{HTTP: &http.Client{Transport: transport}, Coordinators: []string{"127.0.0.1:1"}})}
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
		defer cancel()
		_, err := cluster.selectSource(ctx, run.ID, StartChoice{})
		require.ErrorContains(t, err, "is still stopping")
		require.NoError(t, ctx.Err())
	})
}
