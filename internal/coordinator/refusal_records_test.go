package coordinator_test

import (
	"crypto/ed25519"
	"net/http/httptrace"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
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
