package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/protocol"
)

// A replica of 0.2.0 or 0.3.0 drops an unknown field of a plan, and would sign another descriptor than an upgraded replica.
func TestNoRoundIsPlannedWhileAReplicaMayDropFieldsOfThePlan(t *testing.T) {
	state := round.NewState()
	for index := range uint32(protocol.LeastDerivedRoster) {
		state.Members = append(state.Members, &round.Member{ID: index + 1, State: protocol.MemberActive, ContractCount: 1000})
	}
	state.ApplyCommand(&round.Command{FormatVersion: round.FormatVersion, Upgrade: &round.Upgrade{}})
	state.ApplyCommand(&round.Command{CreateRun: &round.CreateRun{Request: protocol.RunRequest{Settings: protocol.GetDefaultRunSettings()}, ParameterCount: 1 << 20}})
	for version := round.BaseFormatVersion; version <= round.FormatVersion; version++ {
		state.FormatVersion = version
		require.Equal(t, version >= round.PolicyFormatVersion, planOpening(state, state.GetLastRun(), 0).Next != nil, "format version %d", version)
	}
}
