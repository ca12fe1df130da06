package legacy_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/coordinator/legacy"
	"sparsemerge/internal/coordinator/legacy/format6"
	"sparsemerge/internal/format/protocol"
)

func TestUpgradeReplacesOnlyTheDefaultsOfEarlierReleases(t *testing.T) {
	privacy := protocol.GetDefaultRunSettings().Privacy
	for name, test := range map[string]struct {
		stored                                          protocol.RunSettings
		memberCount, trainedRoundCount, expectedMinimum int
		expectedRatio                                   float64
	}{
		"0.1.0 with 6 members":    {protocol.RunSettings{}, 6, 1, 0, 1},
		"0.1.0 with 5 members":    {protocol.RunSettings{}, 5, 1, 3, 1},
		"0.1.0 with 2 members":    {protocol.RunSettings{}, 2, 1, 2, 1},
		"0.1.0 before its start":  {protocol.RunSettings{}, 1, 0, 0, 1},
		"0.1.0 upgraded by 0.3.0": {protocol.RunSettings{MinimumUpdates: 1}, 6, 1, 0, 1},
		"default of 0.3.0":        {protocol.RunSettings{MinimumUpdates: 3, WeightCapRatio: 0.5, Privacy: privacy}, 6, 1, 0, 0.5},
		"explicit values":         {protocol.RunSettings{MinimumUpdates: 1, Privacy: privacy}, 6, 1, 1, 0},
	} {
		t.Run(name, func(t *testing.T) {
			state := legacy.NewState()
			for index := range test.memberCount {
				state.Members = append(state.Members, &legacy.Member{ID: uint32(index + 1), State: protocol.MemberActive})
			}
			state.Members[0].State = protocol.MemberSuspended
			state.ApplyCommand(&legacy.Command{CreateRun: &legacy.CreateRun{Request: protocol.RunRequest{Settings: test.stored}}})
			run := state.GetLastRun()
			run.TrainedRoundCount = test.trainedRoundCount
			state.ApplyCommand(&legacy.Command{FormatVersion: legacy.FormatVersion, Upgrade: &format6.Upgrade{}})
			require.Equal(t, test.expectedMinimum, run.Settings.MinimumUpdates)
			require.InDelta(t, test.expectedRatio, run.Settings.WeightCapRatio, 0)
		})
	}
}

func TestUpgradeKeepsAMinimumThatTheUnsuspendedMembersReach(t *testing.T) {
	state := legacy.NewState()
	for index := range 6 {
		state.Members = append(state.Members, &legacy.Member{ID: uint32(index + 1), State: []protocol.MemberState{protocol.MemberActive, protocol.MemberSuspended}[index%2]})
	}
	settings := protocol.RunSettings{MinimumUpdates: 3, Privacy: protocol.GetDefaultRunSettings().Privacy}
	state.ApplyCommand(&legacy.Command{CreateRun: &legacy.CreateRun{Request: protocol.RunRequest{Settings: settings}}})
	state.ApplyCommand(&legacy.Command{FormatVersion: legacy.FormatVersion, Upgrade: &format6.Upgrade{}})
	require.Equal(t, 3, state.GetLastRun().Settings.GetLeastUpdateCount())
}
