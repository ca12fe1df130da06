package round_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
)

// createClosedRound returns a state whose run has closed round 1.
func createClosedRound() (*round.State, *round.Run) {
	state := round.NewState()
	request := protocol.RunRequest{Run: protocol.RunID{1}, Settings: protocol.RunSettings{Rounds: 10}}
	state.ApplyCommand(&round.Command{CreateRun: &round.CreateRun{Request: request, Manifest: digest.Digest{1}}})
	run := state.GetCurrentRun("")
	run.Round = &round.Round{Descriptor: protocol.Descriptor{Round: 1}, Closed: true}
	return state, run
}

func planKeyEpoch(state *round.State, keyName string) *round.Command {
	current := state.GetKeyEpoch()
	epoch := protocol.KeyEpoch{Number: current.Number + 1, Key: createKey(keyName), PreviousKey: current.Key, LastManifests: state.ListLastManifests(), Revocations: state.Revocations}
	return &round.Command{AddKeyEpoch: &round.AddKeyEpoch{Epoch: round.KeyEpoch{KeyEpoch: epoch}}}
}

func newRevocation(name string) *round.Command {
	return &round.Command{RevokeCertificates: &round.RevokeCertificates{Revocations: protocol.Revocations{name: time.Unix(1, 0)}}}
}

func TestKeyEpochIsRefusedAfterAChangeOfWhatItStates(t *testing.T) {
	for expected, createChange := range map[string]func(*round.State) *round.Command{
		"lacks the newest version": func(state *round.State) *round.Command {
			return &round.Command{Publish: &round.Publish{Run: state.GetCurrentRun("").ID, Round: 1}}
		},
		"does not follow":                func(state *round.State) *round.Command { return planKeyEpoch(state, "other") },
		"revoked after the key was sent": func(*round.State) *round.Command { return newRevocation("coordinator-1") },
	} {
		state, _ := createClosedRound()
		delayed := planKeyEpoch(state, "delayed")
		require.Nil(t, state.ApplyCommand(createChange(state)).Refusal)
		require.ErrorContains(t, state.ApplyCommand(delayed).Refusal, expected)
	}
}

func TestManifestOfAReplacedKeyIsNotCommitted(t *testing.T) {
	state, run := createClosedRound()
	require.Nil(t, state.ApplyCommand(planKeyEpoch(state, "new")).Refusal)
	publish := &round.Command{Publish: &round.Publish{Run: run.ID, Round: 1}}
	require.Equal(t, protocol.CodeUnavailable, state.ApplyCommand(publish).Refusal.Code)
	publish.KeyEpoch = 1
	require.Nil(t, state.ApplyCommand(publish).Refusal)
	require.EqualValues(t, 1, run.GetVersion())
}

func TestRotationIsDueFromTheRevocationOfACoordinatorUntilALaterEpoch(t *testing.T) {
	state := round.NewState()
	earlier := planKeyEpoch(state, "earlier")
	state.ApplyCommand(earlier)
	state.ApplyCommand(newRevocation("aggregator-1"))
	require.False(t, state.IsKeyRotationDue)
	state.ApplyCommand(newRevocation("coordinator-1"))
	require.Nil(t, state.ApplyCommand(earlier).Refusal, "a repeat succeeds")
	require.True(t, state.IsKeyRotationDue)
	state.ApplyCommand(planKeyEpoch(state, "later"))
	state.ApplyCommand(newRevocation("monitor"))
	require.False(t, state.IsKeyRotationDue)
	require.Len(t, state.KeyEpochs, 2)
}

func TestKeyEpochShowsARestrictedRunOnlyToThoseWhoKnowItsID(t *testing.T) {
	state := round.NewState()
	require.Nil(t, state.ApplyCommand(&round.Command{Invite: &round.Invite{Invitations: []protocol.InvitationRequest{{Name: "firm", ContractCount: 1, TokenDigest: digest.Digest{1}}}}}).Refusal)
	request := protocol.RunRequest{Run: protocol.RunID{1}, Settings: protocol.RunSettings{Rounds: 10}, Members: []string{"firm"}}
	require.Nil(t, state.ApplyCommand(&round.Command{CreateRun: &round.CreateRun{Request: request, Manifest: digest.Digest{1}}}).Refusal)
	run := state.GetCurrentRun("")
	var listed []protocol.ManifestReference
	for _, keyName := range []string{"first", "second"} {
		expected := protocol.ManifestReference{Run: run.ID, Version: run.GetVersion(), Digest: run.GetLastManifest()}
		require.Nil(t, state.ApplyCommand(planKeyEpoch(state, keyName)).Refusal)
		require.Empty(t, state.ListLastManifests())
		epoch := state.GetKeyEpoch()
		actual, isFound := epoch.FindLastManifest(run.ID)
		require.True(t, isFound)
		require.Equal(t, expected, actual)
		_, isFound = epoch.FindLastManifest(protocol.RunID{2})
		require.False(t, isFound)

		masked := epoch.LastManifests[0]
		listed = append(listed, expected)
		for _, other := range listed { // An earlier epoch must not show the run's progress either.
			require.False(t, masked.Run == other.Run || masked.Digest == other.Digest || masked.Version^other.Version < 256, other)
		}
		listed, run.Manifests = append(listed, masked), append(run.Manifests, digest.Digest{2})
	}
}

func TestRestrictedRunOfAnEarlierReleaseIsNotMasked(t *testing.T) {
	state, run := createClosedRound()
	run.Members = round.MemberSet{1} // The conversion keeps this field, and knows no IsMasked.
	require.Equal(t, []protocol.ManifestReference{{Run: run.ID, Digest: run.GetLastManifest()}}, state.ListLastManifests())
}
