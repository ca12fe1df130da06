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

// statusTransport answers a request for the status, and acknowledges any other.
type statusTransport struct{ status protocol.Status }

func (s statusTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	var content any
	switch request.URL.Path {
	case protocol.RouteStatus.FormatPath():
		content = s.status
	case protocol.RouteCommandCount.FormatPath():
		content = 1
	}
	recorder := httptest.NewRecorder()
	err := json.NewEncoder(recorder).Encode(content)
	return recorder.Result(), err
}

func newStatusOperator(run protocol.RunStatus) *Operator {
	transport := statusTransport{protocol.Status{Runs: []protocol.RunStatus{run}}}
	return &Operator{Client: client.NewClient(client.Config{HTTP: &http.Client{Transport: transport}, Coordinators: []string{"127.0.0.1:1"}})}
}

func TestContinuationEndsIfTheLastRoundIsNeverPublished(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		run := protocol.RunStatus{ID: protocol.RunID{1}, State: protocol.RunStopping}
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
		defer cancel()
		_, err := newStatusOperator(run).selectSource(ctx, run.ID, StartChoice{})
		require.ErrorContains(t, err, "is still stopping")
		require.NoError(t, ctx.Err())
	})
}

func TestWeightDeletionNeedsTheWholeID(t *testing.T) {
	run := protocol.RunStatus{ID: protocol.RunID{1}, Name: "contracts", State: protocol.RunFinished, IsArchived: true}
	for _, selector := range []string{"", run.Name, run.ID.String()[:8], run.ID.String()} {
		_, err := newStatusOperator(run).ControlRun(t.Context(), selector, protocol.ActionDeleteWeights)
		require.Equal(t, selector == run.ID.String(), err == nil, "selector %q: %v", selector, err)
	}
}
