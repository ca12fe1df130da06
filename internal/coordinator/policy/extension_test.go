package policy_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/protocol"
)

func TestPrivateRunCannotBeExtendedAfterItsLastRoundClosedEmpty(t *testing.T) {
	for name, test := range map[string]struct {
		roundCount         int
		isEmpty, isRefused bool
	}{
		"empty last round":              {2, true, true},
		"empty round before the last":   {3, true, false},
		"trained round before the last": {3, false, false},
	} {
		f := newEvaluatedRun(t, 6)
		f.run.Settings.Rounds, f.run.PlannedRoundCount = test.roundCount, test.roundCount
		f.run.Settings.Privacy = protocol.Privacy{Epsilon: 8, Delta: 1e-7}
		f.publishVersion(false)
		f.publishVersion(test.isEmpty)
		update := protocol.RunUpdate{Previous: f.run.Settings, Settings: f.run.Settings}
		update.Settings.Rounds++
		refusal := f.state.ApplyCommand(&round.Command{UpdateRun: &round.UpdateRun{Update: update}}).Refusal
		require.Equal(t, test.isRefused, refusal != nil, "%s: %v", name, refusal)
	}
}
