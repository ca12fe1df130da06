package round_test

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/testbed/knownbug"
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
			state := round.NewState()
			for index := range test.memberCount {
				state.Members = append(state.Members, &round.Member{ID: uint32(index + 1), State: protocol.MemberActive})
			}
			state.Members[0].State = protocol.MemberSuspended
			state.ApplyCommand(&round.Command{CreateRun: &round.CreateRun{Request: protocol.RunRequest{Settings: test.stored}}})
			run := state.GetLastRun()
			run.TrainedRoundCount = test.trainedRoundCount
			state.ApplyCommand(&round.Command{FormatVersion: round.FormatVersion, Upgrade: &round.Upgrade{}})
			require.Equal(t, test.expectedMinimum, run.Settings.MinimumUpdates)
			require.InDelta(t, test.expectedRatio, run.Settings.WeightCapRatio, 0)
		})
	}
}

func TestUpgradeKeepsAMinimumThatTheUnsuspendedMembersReach(t *testing.T) {
	state := round.NewState()
	for index := range 6 {
		state.Members = append(state.Members, &round.Member{ID: uint32(index + 1), State: []protocol.MemberState{protocol.MemberActive, protocol.MemberSuspended}[index%2]})
	}
	settings := protocol.RunSettings{MinimumUpdates: 3, Privacy: protocol.GetDefaultRunSettings().Privacy}
	state.ApplyCommand(&round.Command{CreateRun: &round.CreateRun{Request: protocol.RunRequest{Settings: settings}}})
	state.ApplyCommand(&round.Command{FormatVersion: round.FormatVersion, Upgrade: &round.Upgrade{}})
	require.Equal(t, 3, state.GetLastRun().Settings.GetLeastUpdateCount())
}

// A coordinator answers `stale` to an update of an earlier key only if RotatedKeys has that key.
func TestKeyRotatedBeforeTheUpgradeIsKeptForStaleReceipts(t *testing.T) {
	checkRotation := func(formatVersion int) error {
		state, oldKey, newKey := round.NewState(), createKey("old"), createKey("new")
		state.ApplyCommand(&round.Command{FormatVersion: formatVersion, Upgrade: &round.Upgrade{}})
		state.ApplyCommand(&round.Command{Invite: &round.Invite{Invitations: []protocol.InvitationRequest{{Name: "firm", ContractCount: 1}}}})
		state.ApplyCommand(&round.Command{Enrol: &round.Enrol{PublicKey: oldKey}})
		state.ApplyCommand(&round.Command{RotateKey: &round.RotateKey{OldKey: oldKey, NewKey: newKey}})
		require.Equal(t, formatVersion, state.FormatVersion)
		state.ApplyCommand(&round.Command{FormatVersion: round.FormatVersion, Upgrade: &round.Upgrade{}})
		member := state.FindMemberByKey(newKey)
		require.NotNil(t, member)
		if !slices.ContainsFunc(member.RotatedKeys, func(key ed25519.PublicKey) bool { return slices.Equal(key, oldKey) }) {
			return fmt.Errorf("RotatedKeys lacks key %x, which was rotated at state format %d", oldKey, formatVersion)
		}
		return nil
	}
	require.NoError(t, checkRotation(round.ResultFormatVersion))
	knownbug.ExpectFailure(t, "A resent stale update gets `bad_signature` after a key rotation", checkRotation(round.PolicyFormatVersion))
}
