package coordinator_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
)

// A member that knows which members each round saved can find the owner of a text.
func TestMemberGetsOnlyItsOwnEntryOfAManifest(t *testing.T) {
	f := startRun(t, 3, func(*protocol.RunSettings) {})
	for _, member := range f.members[:2] {
		f.submitUpdate(member.Client, f.signUpdate(member.key, f.createHeader(member, 1), 10, 1), protocol.OutcomeSaved)
	}
	f.waitForVersion(1)
	expected, expectedDigest, err := f.cluster.Operator.Client.GetManifest(f.getContext(), f.run, 1)
	require.NoError(t, err)
	require.Len(t, expected.Updates, 2)
	for index, member := range f.members {
		id := f.waitForRound(member, 2).Member.ID
		excerpt, actualDigest, err := member.GetManifest(f.getContext(), f.run, 1)
		require.NoError(t, err)
		require.Equal(t, expected.Updates[index:min(index+1, 2)], excerpt.Updates)
		require.True(t, excerpt.HasDelta())
		require.Equal(t,
			[]any{expectedDigest, expected.GetFactor(), expected.Delta, expected.Weights, expected.Previous},
			[]any{actualDigest, excerpt.GetFactor(), excerpt.Delta, excerpt.Weights, excerpt.Previous})
		require.NoError(t, excerpt.CheckCoverage(id))
		require.ErrorContains(t, excerpt.CheckCoverage(id+1), "excerpt is for member")

		_, content, err := member.GetSignedManifest(f.getContext(), f.run, 1)
		require.NoError(t, err)
		for _, update := range slices.DeleteFunc(slices.Clone(expected.Updates), func(update protocol.SavedUpdate) bool { return update.Member == id }) {
			require.NotContains(t, string(content), update.Update.String())
		}
		_, err = member.OpenBlob(f.getContext(), expectedDigest)
		require.Equal(t, protocol.CodeForbidden, protocol.GetCode(err))
	}
}
