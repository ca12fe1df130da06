package coordinator_test

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/client"
	"sparsemerge/internal/client/model"
	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/operator"
	"sparsemerge/internal/operator/localcluster"
	"sparsemerge/internal/operator/localcluster/clustertest"
	"sparsemerge/internal/platform/identity"
)

const (
	parameterCount = 200_000
	memberWeight   = 10_000
)

func TestMain(m *testing.M) { clustertest.RunTests(m) }

type fixture struct {
	*testing.T
	cluster      *localcluster.Cluster
	run          protocol.RunID
	partitioning *codec.Partitioning
	members      []*testMember
}

type testMember struct {
	*client.Client
	key ed25519.PrivateKey
}

func (f *fixture) getContext() context.Context {
	ctx, cancel := context.WithTimeout(f.Context(), time.Minute)
	f.Cleanup(cancel)
	return ctx
}

func (f *fixture) createMember() *testMember {
	_, key, err := ed25519.GenerateKey(nil)
	require.NoError(f, err)
	return f.connectMember(key, func(transport http.RoundTripper) http.RoundTripper { return transport })
}

func (f *fixture) connectMember(key ed25519.PrivateKey, wrapTransport func(http.RoundTripper) http.RoundTripper) *testMember {
	credentials := f.cluster.Operator.Credentials
	tlsConfig, err := identity.NewMemberTLS(key, credentials.AuthorityDigest, identity.RoleCoordinator)
	require.NoError(f, err)
	httpClient := client.NewHTTPClient(tlsConfig, client.TransportOptions{})
	httpClient.Transport = wrapTransport(httpClient.Transport)
	return &testMember{key: key, Client: client.NewClient(client.Config{
		HTTP: httpClient, Coordinators: f.cluster.Operator.Client.GetCoordinators(), Keys: credentials.Keys,
	})}
}

// startRun starts three coordinators and two aggregators, and a run from zero weights.
func startRun(t *testing.T, memberCount int, adjust func(*protocol.RunSettings)) *fixture {
	return startRunOnCluster(t, clustertest.StartCluster(t, 3, 2), memberCount, adjust)
}

func startRunOnCluster(t *testing.T, cluster *localcluster.Cluster, memberCount int, adjust func(*protocol.RunSettings)) *fixture {
	f := &fixture{T: t, cluster: cluster}
	var invitees []operator.Invitee
	for index := range memberCount {
		invitees = append(invitees, operator.Invitee{Name: fmt.Sprint("firm ", index), ContractCount: memberWeight})
	}
	invitations, err := f.cluster.Operator.InviteMembers(f.getContext(), invitees, operator.InvitationOptions{Lifetime: time.Hour})
	require.NoError(t, err)
	for _, issued := range invitations {
		invitation, err := protocol.ParseInvitation(issued.Text)
		require.NoError(t, err)
		member := f.createMember()
		_, err = member.EnrolMember(f.getContext(), invitation.Token)
		require.NoError(t, err)
		f.members = append(f.members, member)
	}
	settings := protocol.GetDefaultRunSettings()
	settings.Rounds, settings.DurationSeconds = 60, 0
	settings.Screening, settings.MinimumMembers, settings.MinimumUpdates = false, 1, 1
	settings.TrainingSeconds = 60
	adjust(&settings)
	specification := protocol.Specification{
		FormatVersion: protocol.SpecificationFormatVersion, ParameterCount: parameterCount, AdapterConfig: []byte("{}"),
		Tensors: []protocol.Tensor{{Name: "weight", Shape: []int{parameterCount}, DType: "F32"}},
	}
	f.run, err = f.cluster.Operator.CreateRun(f.getContext(), "test", settings, specification, make([]float32, parameterCount))
	require.NoError(t, err)
	f.partitioning, err = codec.NewPartitioning(parameterCount)
	require.NoError(t, err)
	return f
}

func (f *fixture) waitForRound(member *testMember, round uint32) client.View {
	ctx := f.getContext()
	var view client.View
	for view.Round == nil || view.Round.Round < round {
		var err error
		view, err = member.GetView(ctx, view.Tag)
		require.NoError(f, err)
	}
	return view
}

func (f *fixture) createHeader(member *testMember, round uint32) protocol.UpdateHeader {
	view := f.waitForRound(member, round)
	return protocol.UpdateHeader{Run: f.run, Member: view.Member.ID, Round: round, PreviousRound: view.Member.LastSavedRound, Weight: memberWeight}
}

// signUpdate sets the first entryCount coordinates to level.
func (f *fixture) signUpdate(key ed25519.PrivateKey, header protocol.UpdateHeader, entryCount int, level int32) []byte {
	entries := codec.Entries{Levels: slices.Repeat([]int32{level}, entryCount)}
	for index := range entryCount {
		entries.Indices = append(entries.Indices, uint32(index))
	}
	payload, err := codec.EncodeUpdate(f.partitioning, entries)
	require.NoError(f, err)
	update, err := protocol.SignUpdate(key, header, payload)
	require.NoError(f, err)
	return update
}

func (f *fixture) submitUpdate(member *client.Client, update []byte, expected protocol.Outcome) protocol.Signed[protocol.Receipt] {
	receipt, signed, err := member.SubmitUpdate(f.getContext(), f.run, update)
	require.NoError(f, err)
	require.Equal(f, expected, receipt.Outcome)
	return signed
}

func (f *fixture) listAudit(event string) (records []protocol.AuditRecord) {
	var sequence uint64
	require.NoError(f, f.cluster.Operator.Client.ReadAudit(f.getContext(), 0, func(record protocol.AuditRecord) error {
		sequence++
		require.Equal(f, sequence, record.Sequence)
		if record.Event == event {
			records = append(records, record)
		}
		return nil
	}))
	return records
}

func (f *fixture) downloadVersion(version uint32) *model.Model {
	downloaded, err := model.NewModel(f.run, parameterCount)
	require.NoError(f, err)
	require.NoError(f, downloaded.SynchronizeVersion(f.getContext(), f.members[0], version))
	return downloaded
}

func TestInvalidUpdatesAreRefusedAndLoggedAndNeverMerged(t *testing.T) {
	f := startRun(t, 3, func(*protocol.RunSettings) {})
	sender, other := f.members[0], f.members[1]
	header := f.createHeader(sender, 1)
	plan := f.waitForRound(sender, 1).Round.Plan
	maximumLevel, _ := plan.GetLevelLimits(memberWeight)
	valid := f.signUpdate(sender.key, header, 10, 1)
	otherRun := header
	otherRun.Run = protocol.NewRunID()
	garbage, err := protocol.SignUpdate(sender.key, header, []byte("not a payload"))
	require.NoError(t, err)

	var expectedCodes []protocol.Code
	requireRefusal := func(member *testMember, update []byte, expected protocol.Code) {
		_, _, err := member.SubmitUpdate(f.getContext(), f.run, update)
		require.Equal(t, expected, protocol.GetCode(err), "%v", err)
		expectedCodes = append(expectedCodes, expected)
	}
	requireRefusal(sender, f.signUpdate(other.key, header, 10, 1), protocol.CodeBadSignature)
	negated := f.signUpdate(sender.key, header, 10, -1)
	requireRefusal(sender, slices.Concat(valid[:protocol.UpdateOverhead], negated[protocol.UpdateOverhead:]), protocol.CodeBadSignature)
	requireRefusal(sender, f.signUpdate(sender.key, otherRun, 10, 1), protocol.CodeReplay)
	requireRefusal(sender, f.signUpdate(sender.key, header, plan.EntryLimit, maximumLevel), protocol.CodeNormBound)
	requireRefusal(sender, f.signUpdate(sender.key, header, 1, maximumLevel+1), protocol.CodeEntryBound)
	requireRefusal(sender, append(slices.Clone(valid), make([]byte, 4<<20)...), protocol.CodeTooLarge)
	requireRefusal(sender, garbage, protocol.CodeMalformed)
	requireRefusal(other, valid[:len(valid)-1], protocol.CodeReplay)
	requireRefusal(other, valid[:100], protocol.CodeMalformed)
	f.submitUpdate(sender.Client, valid, protocol.OutcomeSaved)
	requireRefusal(sender, f.signUpdate(sender.key, header, 11, 1), protocol.CodeReplay)
	f.submitUpdate(other.Client, f.signUpdate(other.key, f.createHeader(other, 1), 5, 1), protocol.OutcomeSaved)

	var actualCodes []protocol.Code
	for _, record := range f.listAudit(protocol.EventRefused) {
		actualCodes = append(actualCodes, record.Code)
	}
	require.Equal(t, expectedCodes, actualCodes)
	f.waitForRound(sender, 2)
	manifest, _, err := f.cluster.Operator.Client.GetManifest(f.getContext(), f.run, 1)
	require.NoError(t, err)
	expected := make([]float32, parameterCount)
	for index := range 10 {
		expected[index] = float32(manifest.Scale*plan.Step/(2*memberWeight)) * float32(2-index/5)
	}
	require.Equal(t, expected, f.downloadVersion(1).Values)
}

func TestReceiptsOutliveRetentionKeyRotationAndARestartOfEveryReplica(t *testing.T) {
	f := startRun(t, 2, func(settings *protocol.RunSettings) {
		settings.QuorumPercent, settings.CheckpointInterval, settings.VersionRetention, settings.PayloadRetention = 50, 2, 2, 1
		settings.TrainingSeconds = 0
	})
	first, second := f.members[0], f.members[1]
	saved, late := f.signUpdate(first.key, f.createHeader(first, 1), 10, 1), f.signUpdate(second.key, f.createHeader(second, 1), 10, 1)
	expected := f.submitUpdate(first.Client, saved, protocol.OutcomeSaved)
	f.submitUpdate(second.Client, late, protocol.OutcomeStale)

	round := uint32(2)
	for ; ; round++ {
		require.Less(t, round, uint32(2000), "version 1 is still retained")
		f.submitUpdate(second.Client, f.signUpdate(second.key, f.createHeader(second, round), 10, -1), protocol.OutcomeSaved)
		if _, err := first.GetPlan(f.getContext(), f.run, 1, nil); protocol.GetCode(err) == protocol.CodeGone {
			break
		}
	}
	rotated := f.createMember()
	require.NoError(t, first.RotateKey(f.getContext(), protocol.NewKeyRotation(first.key.Public().(ed25519.PublicKey), rotated.key)))
	f.members[0] = rotated
	for _, node := range f.cluster.Coordinators {
		node.KillProcess()
	}
	clustertest.StartNodes(t, f.cluster)

	for _, node := range f.cluster.Coordinators {
		require.Equal(t, expected, f.submitUpdate(rotated.SelectReplica(node.Address, 0), saved, protocol.OutcomeSaved))
		f.submitUpdate(second.SelectReplica(node.Address, 0), late, protocol.OutcomeStale)
	}
	f.waitForRound(second, round+1)
	require.Negative(t, f.downloadVersion(round).Values[0])
}

func TestOnlyMembersDownloadAndOnlyTheOperatorChangesARun(t *testing.T) {
	f := startRun(t, 2, func(*protocol.RunSettings) {})
	member := f.members[0]
	manifest, _, err := member.GetManifest(f.getContext(), f.run, 0)
	require.NoError(t, err)
	_, _, err = f.createMember().GetManifest(f.getContext(), f.run, 0)
	require.Equal(t, protocol.CodeUnauthenticated, protocol.GetCode(err))
	require.Equal(t, protocol.CodeForbidden, protocol.GetCode(member.ControlRun(f.getContext(), f.run, protocol.ActionStop)))
	_, err = member.OpenBlob(f.getContext(), manifest.Specification)
	require.Equal(t, protocol.CodeForbidden, protocol.GetCode(err))

	view := f.waitForRound(member, 1)
	waitError := make(chan error)
	go func() {
		_, err := member.GetView(f.getContext(), view.Tag)
		waitError <- err
	}()
	require.NoError(t, f.cluster.Operator.Client.ChangeMember(f.getContext(), protocol.MemberChange{Name: view.Member.Name, Action: protocol.ActionRevoke}))
	require.Equal(t, protocol.CodeRevoked, protocol.GetCode(<-waitError))
	for _, node := range f.cluster.Coordinators {
		_, _, err = member.SelectReplica(node.Address, 0).GetManifest(f.getContext(), f.run, 0)
		require.Equal(t, protocol.CodeRevoked, protocol.GetCode(err))
	}
}

func TestTheAuditLogHasNoGapsAcrossArchives(t *testing.T) {
	f := startRun(t, 1, func(*protocol.RunSettings) {})
	const batchCount, batchSize = 3, 600
	for batch := range batchCount {
		var invitees []operator.Invitee
		for index := range batchSize {
			invitees = append(invitees, operator.Invitee{Name: fmt.Sprint(batch, " ", index), ContractCount: 1})
		}
		_, err := f.cluster.Operator.InviteMembers(f.getContext(), invitees, operator.InvitationOptions{Lifetime: time.Hour})
		require.NoError(t, err)
		require.Eventually(t, func() bool {
			backup, err := f.cluster.Operator.Client.GetBackup(f.getContext())
			const runBlobCount = 3 // specification, checkpoint and manifest
			return err == nil && len(backup.Blobs) == runBlobCount+batch+1
		}, time.Minute, 100*time.Millisecond, "the records were not archived")
	}
	require.Len(t, f.listAudit(protocol.EventInvited), 1+batchCount*batchSize)
}
