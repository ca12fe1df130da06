package policy_test

import (
	"encoding/json"
	"maps"
	"reflect"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/coordinator/policy"
	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/learning/recipe"
)

// A replica of 0.2.0 or 0.3.0 drops an unknown field, and would sign another descriptor than an upgraded replica.
func TestAPlanHasOnlyReleasedFieldsUntilEveryReplicaIsUpgraded(t *testing.T) {
	releasedFields := []string{
		"step", "norm_bound", "entry_bound", "reference_weight", "delta_bound", "gain", "anneal", "decay", "decays_after_save", "step_ahead",
		"learning_rate", "local_divergence", "version_divergence", "divergence_per_token", "partition_period", "partition_phase", "entry_limit",
		"byte_limit",
	}
	var plan protocol.Plan
	for _, field := range reflect.ValueOf(&plan).Elem().Fields() {
		if field.Kind() == reflect.Bool {
			field.SetBool(true)
		} else {
			field.Set(reflect.ValueOf(1).Convert(field.Type()))
		}
	}
	for _, formatVersion := range []int{round.ReservationFormatVersion, round.StateMarkFormatVersion} {
		state := newConsortium(t, 6).state
		state.FormatVersion = formatVersion
		next := policy.PlanRound(state, state.GetLastRun(), 0, func(recipe.Settings, recipe.State, recipe.RoundInput) protocol.Plan { return plan })
		content, err := json.Marshal(next.Descriptor.Plan)
		require.NoError(t, err)
		var fields map[string]any
		require.NoError(t, json.Unmarshal(content, &fields))
		require.ElementsMatch(t, releasedFields, slices.Collect(maps.Keys(fields)))
	}
}
