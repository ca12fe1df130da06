package round_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/placement"
	"sparsemerge/internal/format/protocol"
)

// Promise 1: a confirmation from before a store's restart may describe a disk that no longer exists.
func TestUpdateIsSavedOnlyWithTheConfirmationOfTheCurrentProcess(t *testing.T) {
	state, run := createClosedRound()
	state.Members = []*round.Member{{ID: 1, State: protocol.MemberActive}}
	run.Round = &round.Round{Descriptor: protocol.Descriptor{Round: 1, QuorumCount: 1, MinimumUpdates: 1}, Roster: map[uint32]uint32{1: 1}, Saved: map[uint32]round.SavedUpdate{}}
	registerStore := func(revision uint64, instance string) *protocol.Refusal {
		directory := placement.Directory{Revision: revision, ReplicaCount: 1, Stores: []placement.Store{{Name: "store", Replica: 1, Instance: instance}}}
		return state.ApplyCommand(&round.Command{SetStores: &round.SetStores{Directory: directory}}).Refusal
	}
	update := round.SavedUpdate{Digest: digest.Digest{9}, Size: 5, Stores: []string{"store"}}
	saveUpdate := func(instance string) round.Result {
		return state.ApplyCommand(&round.Command{
			Save: &round.Save{Run: run.ID, Round: 1, Member: 1, Weight: 1, Update: update}, Confirmations: []placement.Confirmation{{Store: "store", Instance: instance}},
		})
	}
	require.Nil(t, registerStore(1, "first"))
	require.Nil(t, registerStore(2, "second"))
	require.NotNil(t, registerStore(2, "first"), "a delayed command of an earlier leader")
	require.Equal(t, protocol.CodeUnavailable, saveUpdate("first").Refusal.Code)
	require.Empty(t, run.ListPayloads(0))
	require.Equal(t, protocol.OutcomeSaved, saveUpdate("second").Outcome)

	payload, _ := state.FindPayload(update.Digest)
	require.Equal(t, update.GetPayload(1, 1), payload)
	require.NotContains(t, state.ListBlobs(), update.Digest)
	state.RemoveStores()
	require.Contains(t, state.ListBlobs(), update.Digest)
}
