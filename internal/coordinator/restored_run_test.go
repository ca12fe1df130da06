package coordinator_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/operator/localcluster/clustertest"
)

func (f *fixture) eraseCoordinators() {
	for _, node := range f.cluster.Coordinators {
		node.KillProcess()
		require.NoError(f, os.RemoveAll(node.DataDirectory))
		require.NoError(f, os.RemoveAll(node.RuntimeDirectory))
	}
	clustertest.StartNodes(f.T, f.cluster)
}

func TestEveryMemberRouteHidesARestoredRun(t *testing.T) {
	t.Parallel()
	f := startRun(t, 1, func(*protocol.RunSettings) {})
	ctx, member, backupDirectory := f.getContext(), f.members[0], filepath.Join(t.TempDir(), "backup")
	update := f.signUpdate(member.key, f.createHeader(member, 1), 100, 1)
	_, err := f.cluster.Operator.CreateBackup(ctx, backupDirectory, 0)
	require.NoError(t, err)
	f.eraseCoordinators()
	_, err = f.cluster.Operator.RestoreBackup(ctx, backupDirectory)
	require.NoError(t, err)
	invitation := protocol.InvitationRequest{Name: "firm 0", TokenDigest: digest.ComputeSHA256([]byte("token")), ExpiresAt: time.Now().Add(time.Hour), Reinvite: true}
	require.NoError(t, f.cluster.Operator.Client.InviteMembers(ctx, []protocol.InvitationRequest{invitation}))
	_, err = member.EnrolMember(ctx, "token")
	require.NoError(t, err)

	_, resultError := member.WaitForResult(ctx, f.run)
	_, _, specificationError := member.GetSpecification(ctx, f.run)
	_, _, updateError := member.SubmitUpdate(ctx, f.run, update)
	for route, err := range map[string]error{
		"result": resultError, "specification": specificationError, "update": updateError,
		"evaluation": member.ReportEvaluation(ctx, f.run, protocol.Evaluation{Loss: 3, BaseLoss: 3}),
		"state loss": member.ReportStateLoss(ctx, f.run, protocol.StateLoss{}),
		"withdrawal": member.WithdrawFromRun(ctx, f.run, protocol.Withdrawal{}),
	} {
		require.Equal(t, protocol.CodeNotFound, protocol.GetCode(err), route)
	}
	_, err = f.cluster.Operator.Client.WaitForResult(ctx, f.run)
	require.NoError(t, err)

	laterHeader := protocol.UpdateHeader{Run: protocol.NewRunID(), Member: 1, Round: 1, Weight: memberWeight}
	_, _, err = member.SubmitUpdate(ctx, laterHeader.Run, f.signUpdate(member.key, laterHeader, 100, 1))
	require.Equal(t, protocol.CodeNotFound, protocol.GetCode(err), "a run that was created after the backup")
	status, err := f.cluster.Operator.Client.GetStatus(ctx)
	require.NoError(t, err)
	require.Zero(t, status.Members[0].CountRefusals(), "the member could not know of the restore")
}

func TestRevocationAfterTheResultDoesNotChangeTheRestoredResult(t *testing.T) {
	t.Parallel()
	f := startRun(t, 1, func(settings *protocol.RunSettings) { settings.Rounds = 1 })
	ctx, member, backupDirectory := f.getContext(), f.members[0], filepath.Join(t.TempDir(), "backup")
	operator := f.cluster.Operator
	f.submitUpdate(member.Client, f.signUpdate(member.key, f.createHeader(member, 1), 10, 1), protocol.OutcomeSaved)
	for tag := ""; ; {
		view, err := member.PollView(ctx, tag, protocol.ReadinessPreparing)
		require.NoError(t, err)
		if tag = view.Tag; view.RunState == protocol.RunFinished {
			break
		}
	}
	require.NoError(t, member.ReportEvaluation(ctx, f.run, protocol.Evaluation{Version: 0, Loss: 3, BaseLoss: 3}))
	require.NoError(t, member.ReportEvaluation(ctx, f.run, protocol.Evaluation{Version: 1, Loss: 9, BaseLoss: 3}))
	require.Eventually(t, func() bool { // The leader records the result without any request for it.
		status, err := operator.Client.GetStatus(ctx)
		return err == nil && !status.Runs[0].IsResultUndecided
	}, time.Minute, 20*time.Millisecond)
	_, err := operator.CreateBackup(ctx, backupDirectory, 0)
	require.NoError(t, err)
	expected, err := operator.Client.WaitForResult(ctx, f.run)
	require.NoError(t, err)
	require.Zero(t, expected.Version)
	require.False(t, expected.IsUndecided)
	_, err = operator.ChangeMember(ctx, protocol.MemberChange{Name: "firm 0", Action: protocol.ActionRevoke})
	require.NoError(t, err)
	f.eraseCoordinators()
	_, err = operator.RestoreBackup(ctx, backupDirectory)
	require.NoError(t, err)
	actual, err := operator.Client.WaitForResult(ctx, f.run)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}
