package loadgen

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
	agent "sparsemerge/internal/member"
	"sparsemerge/internal/testbed/history"
)

func TestADiscardedResidualViolatesConservation(t *testing.T) {
	for name, test := range map[string]struct {
		event       agent.LedgerEvent
		residual    float32
		isConserved bool
	}{
		"a discard":                {agent.EventDiscarded, 0, false},
		"a discard without record": {agent.EventSaved, 0, false},
		"no discard":               {agent.EventSaved, 1, true},
	} {
		trainer := &Trainer{member: 1, ledger: history.NewLedger(1)}
		trainer.ledger.AddDelta(protocol.Plan{Gain: 1, Anneal: 1, Decay: 1}, []float32{1})
		state := agent.Ledger{Records: []agent.LedgerRecord{{Event: test.event, Round: 5}}, Residual: []float32{test.residual}}
		_, err := trainer.checkResidual(state, new(agent.Task), true)
		require.Equal(t, test.isConserved, err == nil, "%s: %v", name, err)
	}
}
