package legacy_test

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/coordinator/legacy"
	"sparsemerge/internal/coordinator/legacy/format6"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/testbed/knownbug"
)

func TestKeyRotatedBeforeTheUpgradeIsKeptForStaleReceipts(t *testing.T) {
	oldKey, newKey := ed25519.PublicKey(bytes.Repeat([]byte{1}, ed25519.PublicKeySize)), ed25519.PublicKey(bytes.Repeat([]byte{2}, ed25519.PublicKeySize))
	checkRotation := func(formatVersion int) error {
		state := legacy.NewState()
		state.ApplyCommand(&legacy.Command{FormatVersion: formatVersion, Upgrade: &format6.Upgrade{}})
		state.ApplyCommand(&legacy.Command{Invite: &legacy.Invite{Invitations: []protocol.InvitationRequest{{Name: "firm", ContractCount: 1}}}})
		state.ApplyCommand(&legacy.Command{Enrol: &legacy.Enrol{PublicKey: oldKey}})
		state.ApplyCommand(&legacy.Command{RotateKey: &legacy.RotateKey{OldKey: oldKey, NewKey: newKey}})
		require.Equal(t, formatVersion, state.FormatVersion)
		converted, err := state.ConvertState()
		require.NoError(t, err)
		member := converted.FindMemberByKey(newKey)
		require.NotNil(t, member)
		if !slices.ContainsFunc(member.RotatedKeys, func(key ed25519.PublicKey) bool { return key.Equal(oldKey) }) {
			return fmt.Errorf("RotatedKeys lacks key %x, which was rotated at state format %d", oldKey, formatVersion)
		}
		return nil
	}
	require.NoError(t, checkRotation(legacy.ResultFormatVersion))
	knownbug.ExpectFailure(t, "A resent stale update gets `bad_signature` after a key rotation", checkRotation(legacy.PolicyFormatVersion))
}

func TestUpgradeKeepsASuspensionThatQuotesTheScreeningReason(t *testing.T) {
	const screeningReason = "updates opposed those of the other members in several rounds: the last has 90 sampled entries (median 91) and sign agreement -0.100 (median 0.900)"
	checkSuspension := func(reason string) error {
		state, err := legacy.ParseState(fmt.Appendf(nil,
			`{"format_version":1,"runs":[{}],"members":[{"id":1,"name":"first","state":"suspended","state_reason":%q}]}`, reason))
		require.NoError(t, err)
		converted, err := state.ConvertState()
		require.NoError(t, err)
		if actual := converted.Members[0].State; actual != protocol.MemberSuspended {
			return fmt.Errorf("the member with reason %q is %s, expected %s", reason, actual, protocol.MemberSuspended)
		}
		return nil
	}
	require.NoError(t, checkSuspension("under review"))
	knownbug.ExpectFailure(t, "A suspension by the operator of 0.1.0 counts as automatic if its `--reason` quotes the screening's", checkSuspension("confirmed: "+screeningReason))
}
