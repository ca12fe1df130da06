package coordinator_test

import (
	"bytes"
	"encoding/json"
	"net/http"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/operator/localcluster/clustertest"
	"sparsemerge/internal/platform/identity"
)

// sendPlainRequest makes one attempt at a protocol level without heartbeats, and returns its refusal or the zero value.
func (f *fixture) sendPlainRequest(level string, member *testMember, route protocol.Route, body []byte) (refusal protocol.Refusal) {
	tlsConfig, err := identity.NewMemberTLS(member.key, f.cluster.Operator.Credentials.AuthorityDigest, identity.RoleCoordinator)
	require.NoError(f, err)
	address := "https://" + f.cluster.Coordinators[0].Address + route.FormatPath(f.run)
	request, err := http.NewRequestWithContext(f.getContext(), route.GetMethod(), address, bytes.NewReader(body))
	require.NoError(f, err)
	if level != "" {
		request.Header.Set(protocol.HeaderProtocol, level)
	}
	response, err := client.NewHTTPClient(tlsConfig, client.TransportOptions{}).Do(request)
	require.NoError(f, err)
	defer response.Body.Close()
	require.NoError(f, json.NewDecoder(response.Body).Decode(&refusal))
	return refusal
}

func (f *fixture) updateRun(change func(*protocol.RunSettings)) error {
	run, err := f.cluster.Operator.FindRun(f.getContext(), "")
	require.NoError(f, err)
	update := protocol.RunUpdate{Previous: run.Settings, Settings: run.Settings}
	change(&update.Settings)
	return f.cluster.Operator.Client.UpdateRun(f.getContext(), f.run, update)
}

// signFullUpdate returns an update that counts towards minimum_updates.
func (f *fixture) signFullUpdate(member *testMember, round uint32) []byte {
	return f.signUpdate(member.key, f.createHeader(member, round), f.waitForRound(member, round).Round.Plan.EntryLimit/10, 1)
}

// The guarantees "No version shows one member's update" and "Exactly once".
func TestPendingUpdatesSurviveARestartAndAreSavedTogether(t *testing.T) {
	t.Parallel()
	f := startRun(t, 5, func(settings *protocol.RunSettings) { settings.MinimumMembers, settings.MinimumUpdates = 3, 3 })
	for _, member := range f.members[1:3] { // Once they were absent, the pending quorum would close the round empty.
		f.startPolling(member, protocol.ReadinessReady)
	}
	first := f.signFullUpdate(f.members[0], 1)
	require.Equal(t, protocol.CodeUnavailable, f.sendPlainRequest("2", f.members[0], protocol.RouteSubmitUpdate, first).Code)
	for _, member := range f.members[3:] {
		nearlyEmpty := f.signUpdate(member.key, f.createHeader(member, 1), 1, 1)
		require.Equal(t, protocol.CodeUnavailable, f.sendPlainRequest("2", member, protocol.RouteSubmitUpdate, nearlyEmpty).Code)
	}
	for _, node := range f.cluster.Coordinators {
		node.KillProcess()
	}
	clustertest.StartNodes(t, f.cluster)

	// Each of the other two uploads once, although the earlier one has to wait.
	var group sync.WaitGroup
	for index, member := range f.members[1:3] {
		update, ctx := f.signFullUpdate(member, 1), f.getContext()
		replica := member.SelectReplica(f.cluster.Coordinators[index].Address, 1)
		group.Go(func() {
			receipt, _, err := replica.SubmitUpdate(ctx, f.run, update)
			assert.Equal(t, protocol.OutcomeSaved, receipt.Outcome, err)
		})
	}
	group.Wait()
	f.submitUpdate(f.members[0].Client, first, protocol.OutcomeSaved)
	f.waitForVersion(1)
	manifest, _, err := f.cluster.Operator.Client.GetManifest(f.getContext(), f.run, 1)
	require.NoError(t, err)
	require.Len(t, manifest.Updates, 3)
	require.InEpsilon(t, 3*manifest.GetFactor(), f.downloadVersion(1).Values[0], 1e-6)
	require.Empty(t, f.listAudit(protocol.EventRefused))
}

// The guarantees "No version shows one member's update" and "Round close".
func TestARoundWithOneUpdateClosesEmptyAtItsDeadline(t *testing.T) {
	t.Parallel()
	f := startRun(t, 10, func(settings *protocol.RunSettings) {
		settings.MinimumMembers, settings.MinimumUpdates = 10, protocol.GetDefaultRunSettings().MinimumUpdates
		settings.TrainingSeconds, settings.DeadlineSeconds = 0, 1
	})
	round := f.waitForVersion(0).Version + 2
	f.submitUpdate(f.members[0].Client, f.signFullUpdate(f.members[0], round), protocol.OutcomeStale)
	f.waitForVersion(round)
	require.Equal(t, make([]float32, parameterCount), f.downloadVersion(round).Values)
}

func TestAMemberBelowTheProtocolLevelIsToldToUpgrade(t *testing.T) {
	t.Parallel()
	f := startRun(t, 1, func(*protocol.RunSettings) {})
	for route, body := range map[protocol.Route][]byte{protocol.RouteView: nil, protocol.RouteSubmitUpdate: f.signFullUpdate(f.members[0], 1)} {
		for _, level := range []string{"", "1"} {
			refusal := f.sendPlainRequest(level, f.members[0], route, body)
			require.Equal(t, protocol.CodeForbidden, refusal.Code)
			require.Contains(t, refusal.Message, "upgrade the sparsemerge command")
		}
	}
}

func TestAPrivateRunLetsMembersWithdraw(t *testing.T) {
	t.Parallel()
	privacy := protocol.Privacy{Epsilon: 8, Delta: 1e-6}
	f := startRun(t, 3, func(settings *protocol.RunSettings) { settings.Privacy = privacy })
	member := f.members[0]
	require.Equal(t, privacy, f.waitForRound(member, 1).Round.Privacy)
	require.ErrorContains(t, f.updateRun(func(settings *protocol.RunSettings) { settings.Privacy.Epsilon = 0 }), "cannot change")

	require.NoError(t, member.WithdrawFromRun(f.getContext(), f.run, protocol.Withdrawal{Reason: "privacy budget"}))
	for _, member := range f.members[:2] {
		f.submitUpdate(member.Client, f.signFullUpdate(member, 1), protocol.OutcomeSaved)
	}
	view := f.waitForRound(member, 2)
	require.True(t, view.Member.Withdrawn)
	require.Zero(t, view.Member.Weight)
	require.Equal(t, 2, view.Round.RosterCount)
	require.Equal(t, "privacy budget", f.listAudit(protocol.EventWithdrawn)[0].Detail)
}

func TestARunUpdateExtendsAFinishedRunWithNewSettings(t *testing.T) {
	t.Parallel()
	f := startRun(t, 1, func(settings *protocol.RunSettings) { settings.Rounds = 1 })
	member := f.members[0]
	f.submitUpdate(member.Client, f.signFullUpdate(member, 1), protocol.OutcomeSaved)
	require.Equal(t, protocol.RunFinished, f.waitForVersion(1).RunState)

	require.ErrorContains(t, f.updateRun(func(settings *protocol.RunSettings) { settings.QuorumPercent = 101 }), "quorum_percent is 101")
	require.NoError(t, f.updateRun(func(settings *protocol.RunSettings) { settings.Rounds, settings.Learning.Compression = 3, 200 }))
	require.Equal(t, 4*parameterCount/200, f.waitForRound(member, 2).Round.Plan.ByteLimit)
	require.NoError(t, f.updateRun(func(settings *protocol.RunSettings) { settings.LocalSteps = 7 }))
	require.Zero(t, f.waitForRound(member, 2).Round.LocalSteps)
	f.submitUpdate(member.Client, f.signFullUpdate(member, 2), protocol.OutcomeSaved)
	require.Equal(t, 7, f.waitForRound(member, 3).Round.LocalSteps)
	require.Len(t, f.listAudit(protocol.EventRunUpdated), 3)
}
