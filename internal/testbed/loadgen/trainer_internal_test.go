package loadgen

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/protocol"
	agent "sparsemerge/internal/member"
	"sparsemerge/internal/operator"
	"sparsemerge/internal/testbed/history"
)

func TestOnlyADiscardAfterAnAuditedSuspensionConservesTheResidual(t *testing.T) {
	run := protocol.RunID{1}
	server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		records := []protocol.AuditRecord{
			{Sequence: 1, Event: protocol.EventScreened, Run: run, Round: 5, Member: 1},
			{Sequence: 2, Event: protocol.EventScreened, Run: run, Round: 6, Member: 2},
			{Sequence: 3, Event: protocol.EventRefused, Run: run, Round: 7, Member: 1},
		}
		if request.URL.Query().Get("after") != "0" {
			records = nil
		}
		assert.NoError(t, json.NewEncoder(writer).Encode(records))
	}))
	defer server.Close()
	auditClient := client.NewClient(client.Config{HTTP: server.Client(), Coordinators: []string{server.Listener.Addr().String()}})

	for name, test := range map[string]struct {
		record      agent.LedgerRecord
		residual    float32
		isConserved bool
	}{
		"audited":                  {agent.LedgerRecord{Event: agent.EventDiscarded, Run: run, Round: 5}, 0, true},
		"the residual was kept":    {agent.LedgerRecord{Event: agent.EventDiscarded, Run: run, Round: 5}, 1, false},
		"another member":           {agent.LedgerRecord{Event: agent.EventDiscarded, Run: run, Round: 6}, 0, false},
		"another event":            {agent.LedgerRecord{Event: agent.EventDiscarded, Run: run, Round: 7}, 0, false},
		"another run":              {agent.LedgerRecord{Event: agent.EventDiscarded, Run: protocol.RunID{2}, Round: 5}, 0, false},
		"a discard without record": {agent.LedgerRecord{Event: agent.EventSaved, Run: run, Round: 5}, 0, false},
		"no discard":               {agent.LedgerRecord{Event: agent.EventSaved, Run: run, Round: 5}, 1, true},
	} {
		trainer := &Trainer{workload: &Workload{operator: &operator.Operator{Client: auditClient}}, member: 1, ledger: history.NewLedger(1)}
		trainer.ledger.AddDelta(protocol.Plan{Gain: 1, Anneal: 1, Decay: 1}, []float32{1})
		state := agent.Ledger{Records: []agent.LedgerRecord{test.record}, Residual: []float32{test.residual}}
		isDiscarded, err := trainer.isDiscardedAfterSuspension(t.Context(), state)
		require.NoError(t, err, name)
		_, err = trainer.checkResidual(state, new(agent.Task), true, isDiscarded)
		require.Equal(t, test.isConserved, err == nil, "%s: %v", name, err)
	}
}
