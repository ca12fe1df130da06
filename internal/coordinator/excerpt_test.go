package coordinator_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
)

func TestManifestExcerptGivesTheSameVersionAndOutcome(t *testing.T) {
	f := startRun(t, 3, func(*protocol.RunSettings) {})
	for _, member := range f.members[:2] {
		f.submitUpdate(member.Client, f.signUpdate(member.key, f.createHeader(member, 1), 10, 1), protocol.OutcomeSaved)
	}
	for index, member := range f.members {
		id := f.waitForRound(member, 2).Member.ID
		expected, expectedDigest, err := member.GetManifest(f.getContext(), f.run, 1)
		require.NoError(t, err)
		complete, _, err := member.GetMemberManifest(f.getContext(), f.run, 1, id, 2)
		require.NoError(t, err)
		require.Equal(t, expected, complete)

		excerpt, actualDigest, err := member.GetMemberManifest(f.getContext(), f.run, 1, id, 1)
		require.NoError(t, err)
		require.Equal(t, expected.Updates[index:min(index+1, 2)], excerpt.Updates)
		require.True(t, excerpt.HasDelta())
		require.Equal(t,
			[]any{expectedDigest, expected.GetFactor(), expected.Delta, expected.Weights, expected.Previous},
			[]any{actualDigest, excerpt.GetFactor(), excerpt.Delta, excerpt.Weights, excerpt.Previous})

		_, _, err = member.SelectReplica(f.cluster.Coordinators[0].Address, 1).GetMemberManifest(f.getContext(), f.run, 1, id+1, 1)
		require.ErrorContains(t, err, "excerpt is for member")
	}
}
