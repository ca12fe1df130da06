package coordinator_test

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptrace"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/operator/localcluster"
	"sparsemerge/internal/operator/localcluster/clustertest"
	"sparsemerge/internal/platform/identity"
	"sparsemerge/internal/testbed/knownbug"
)

func TestStaleReceiptOutlivesKeyRotation(t *testing.T) {
	t.Parallel()
	f := startRun(t, 2, func(settings *protocol.RunSettings) { settings.QuorumPercent, settings.TrainingSeconds = 50, 0 })
	first, second := f.members[0], f.members[1]
	header := f.createHeader(second, 1)
	late := f.signUpdate(second.key, header, 10, 1)
	f.submitUpdate(first.Client, f.signUpdate(first.key, f.createHeader(first, 1), 10, 1), protocol.OutcomeSaved)
	expected := f.submitUpdate(second.Client, late, protocol.OutcomeStale)

	rotated := f.createMember()
	require.NoError(t, second.RotateKey(f.getContext(), protocol.NewKeyRotation(second.key.Public().(ed25519.PublicKey), rotated.key)))
	openHeader := f.createHeader(rotated, 2)
	require.Equal(t, expected, f.submitUpdate(rotated.Client, late, protocol.OutcomeStale))
	for name, header := range map[string]protocol.UpdateHeader{"closed round": header, "open round": openHeader} {
		_, _, err := rotated.SubmitUpdate(f.getContext(), f.run, f.signUpdate(first.key, header, 10, 1))
		require.Equal(t, protocol.CodeBadSignature, protocol.GetCode(err), name)
	}
}

func TestUpdateFromBeforeAKeyRotationIsSavedOnlyIfTheNewKeyPresentsIt(t *testing.T) {
	t.Parallel()
	f := startRun(t, 2, func(*protocol.RunSettings) {})
	original, rotated := f.members[0], f.createMember()
	update := f.signUpdate(original.key, f.createHeader(original, 1), 10, 1)
	require.NoError(t, original.RotateKey(f.getContext(), protocol.NewKeyRotation(original.key.Public().(ed25519.PublicKey), rotated.key)))
	_, _, err := original.SubmitUpdate(f.getContext(), f.run, update)
	require.Equal(t, protocol.CodeUnauthenticated, protocol.GetCode(err))
	f.submitUpdate(rotated.Client, update, protocol.OutcomeSaved)
}

func TestLaggingReplicaDoesNotRefuseAnUpdateWithAStaleReceipt(t *testing.T) {
	t.Parallel()
	f := startRun(t, 2, func(settings *protocol.RunSettings) { settings.QuorumPercent, settings.TrainingSeconds = 50, 0 })
	first, second, rotated := f.members[0], f.members[1], f.createMember()
	late := f.signUpdate(second.key, f.createHeader(second, 1), 10, 1)
	require.NoError(t, second.RotateKey(f.getContext(), protocol.NewKeyRotation(second.key.Public().(ed25519.PublicKey), rotated.key)))
	leader, err := f.cluster.Operator.FindLeader(f.getContext())
	require.NoError(t, err)
	follower := f.cluster.Coordinators[leader%3]
	selected := rotated.SelectReplica(follower.Address, 0)
	_, err = selected.GetView(f.getContext(), "") // The follower has applied the rotation, and the connection stays open.
	require.NoError(t, err)

	require.NoError(t, follower.SendSignal(syscall.SIGSTOP))
	f.submitUpdate(first.Client, f.signUpdate(first.key, f.createHeader(first, 1), 10, 1), protocol.OutcomeSaved)
	expected := f.submitUpdate(rotated.SelectReplica(f.cluster.Coordinators[leader-1].Address, 0), late, protocol.OutcomeStale)
	resumingContext := httptrace.WithClientTrace(f.getContext(), &httptrace.ClientTrace{
		WroteRequest: func(httptrace.WroteRequestInfo) { _ = follower.SendSignal(syscall.SIGCONT) },
	})
	_, actual, err := selected.SubmitUpdate(resumingContext, f.run, late)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestEveryRefusalIsCommittedBeforeItsResponse(t *testing.T) {
	t.Parallel()
	f := startRun(t, 1, func(*protocol.RunSettings) {})
	forged := f.signUpdate(f.createMember().key, f.createHeader(f.members[0], 1), 10, 1)
	const totalCount = 14
	startTime := time.Now()
	for refusalCount := range uint64(totalCount) {
		_, _, err := f.members[0].SubmitUpdate(f.getContext(), f.run, forged)
		require.Equal(t, protocol.CodeBadSignature, protocol.GetCode(err))
		status, err := f.cluster.Operator.Client.GetStatus(f.getContext())
		require.NoError(t, err)
		require.Greater(t, status.Refusals[protocol.CodeBadSignature], refusalCount)
	}
	recordCount := 0
	require.NoError(t, f.cluster.Operator.Client.ReadAudit(f.getContext(), 0, func(record protocol.AuditRecord) error {
		if record.Event == protocol.EventRefused {
			recordCount++
		}
		return nil
	}))
	require.Equal(t, totalCount, recordCount)
	require.GreaterOrEqual(t, time.Since(startTime), (totalCount-9)*time.Second, "beyond eight, a member adds one record per second")
	f.submitUpdate(f.members[0].Client, f.signUpdate(f.members[0].key, f.createHeader(f.members[0], 1), 10, 1), protocol.OutcomeSaved)
	require.GreaterOrEqual(t, time.Since(startTime), (totalCount-8)*time.Second, "the delay precedes the next upload, which has no shared slot yet")
}

func TestUpdatesThatAreRefusedBeforeTheirAdmissionHaveARecord(t *testing.T) {
	t.Parallel()
	cluster := clustertest.CreateClusterWithOptions(t, localcluster.Options{CoordinatorCount: 3, StoreCount: 1})
	clustertest.StartNodes(t, cluster)
	f := startRunOnCluster(t, cluster, 2, func(*protocol.RunSettings) {})
	var updates [][]byte
	for _, member := range f.members {
		updates = append(updates, f.signUpdate(member.key, f.createHeader(member, 1), 10, 1))
	}
	require.NoError(t, cluster.Operator.Client.ChangeMember(f.getContext(), protocol.MemberChange{Name: "firm 1", Action: protocol.ActionRevoke}))
	expectedCounts, recordCount := map[protocol.Code]uint64{}, 0
	for role, node := range map[identity.Role]*localcluster.Node{identity.RoleCoordinator: cluster.Coordinators[0], identity.RoleAggregator: cluster.ListStores()[0]} {
		for _, example := range []struct {
			memberIndex int
			run, level  string
			expected    protocol.Code
		}{
			{1, f.run.String(), "2", protocol.CodeRevoked},
			{0, "%2e%2e", "2", protocol.CodeMalformed},
			{0, strings.Repeat("%2f", 3000), "2", protocol.CodeMalformed},
			{0, f.run.String(), strings.Repeat("<", 5000), protocol.CodeForbidden},
		} {
			tlsConfig, err := identity.NewMemberTLS(f.members[example.memberIndex].key, cluster.Operator.Credentials.AuthorityDigest, role)
			require.NoError(t, err)
			address := "https://" + node.Address + protocol.RouteSubmitUpdate.FormatPath(example.run)
			request, err := http.NewRequestWithContext(f.getContext(), http.MethodPost, address, bytes.NewReader(updates[example.memberIndex]))
			require.NoError(t, err)
			request.Header.Set(protocol.HeaderProtocol, example.level)
			response, err := client.NewHTTPClient(tlsConfig, client.TransportOptions{}).Do(request)
			require.NoError(t, err)
			var refusal protocol.Refusal
			require.NoError(t, json.NewDecoder(response.Body).Decode(&refusal))
			require.NoError(t, response.Body.Close())
			require.Equal(t, example.expected, refusal.Code, "%s: %s", role, refusal.Message)

			expectedCounts[example.expected]++
			recordCount++
			records := f.listAudit(protocol.EventRefused)
			require.Len(t, records, recordCount, "%s: %s", role, refusal.Message)
			require.Equal(t, example.expected, records[recordCount-1].Code)
			require.EqualValues(t, example.memberIndex+1, records[recordCount-1].Member)
		}
	}
	time.Sleep(2 * time.Second) // A refusal that is also counted would be flushed by now.
	status, err := cluster.Operator.Client.GetStatus(f.getContext())
	require.NoError(t, err)
	for code, expected := range expectedCounts {
		require.Equal(t, expected, status.Refusals[code], code)
	}
}

func TestRevocationEndsTheGrowthOfTheAuditLog(t *testing.T) {
	t.Parallel()
	const roundLimit, uploadCount = 8, 10
	f := startRun(t, 2, func(*protocol.RunSettings) {})
	revoked := f.members[1]
	update := f.signUpdate(revoked.key, f.createHeader(revoked, 1), 10, 1)
	require.NoError(t, f.cluster.Operator.Client.ChangeMember(f.getContext(), protocol.MemberChange{Name: "firm 1", Action: protocol.ActionRevoke}))
	for range uploadCount {
		_, _, err := revoked.SubmitUpdate(f.getContext(), f.run, update)
		require.Equal(t, protocol.CodeRevoked, protocol.GetCode(err))
	}
	var err error
	if recordCount := len(f.listAudit(protocol.EventRefused)); recordCount > roundLimit {
		err = fmt.Errorf("%d uploads added %d records, expected at most %d", uploadCount, recordCount, roundLimit)
	}
	knownbug.ExpectFailure(t, "A revoked member that keeps uploading adds an audit record each second", err)
}
