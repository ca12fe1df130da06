package coordinator_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
)

func TestRevocationOfTheFirstRequesterFailsNoOtherRequestForTheResult(t *testing.T) {
	f := startRun(t, 2, func(settings *protocol.RunSettings) { settings.Rounds, settings.QuorumPercent = 1, 100 })
	requester, evaluator := f.members[0], f.members[1]
	for _, member := range f.members {
		f.submitUpdate(member.Client, f.signUpdate(member.key, f.createHeader(member, 1), 10, 1), protocol.OutcomeSaved)
	}
	for tag := ""; ; {
		view, err := evaluator.PollView(f.getContext(), tag, protocol.ReadinessPreparing)
		require.NoError(t, err)
		if tag = view.Tag; view.RunState == protocol.RunFinished {
			break
		}
	}
	operator := f.cluster.Operator.Client
	address := operator.GetCoordinators()[0]

	// The recording outlasts the request that starts it, and later requests to that replica share its outcome.
	shortContext, cancel := context.WithTimeout(f.getContext(), time.Second)
	defer cancel()
	_, _ = requester.SelectReplica(address, 0).WaitForResult(shortContext, f.run)
	ctx, errs := f.getContext(), make(chan error, 1)
	go func() {
		_, err := operator.SelectReplica(address, 0).WaitForResult(ctx, f.run)
		errs <- err
	}()
	require.NoError(t, operator.ChangeMember(ctx, protocol.MemberChange{Name: "firm 0", Action: protocol.ActionRevoke}))
	require.NoError(t, evaluator.ReportEvaluation(ctx, f.run, protocol.Evaluation{Version: 1, Loss: 2, BaseLoss: 3}))
	require.NoError(t, <-errs)
}

func TestResultAwaitsASilentMemberWhoseLastPollWasPreparing(t *testing.T) {
	f := startRun(t, 1, func(settings *protocol.RunSettings) { settings.Rounds = 1 })
	member, operator := f.members[0], f.cluster.Operator.Client
	f.submitUpdate(member.Client, f.signUpdate(member.key, f.createHeader(member, 1), 10, 1), protocol.OutcomeSaved)
	for tag := "unknown"; ; {
		view, err := member.PollView(f.getContext(), tag, protocol.ReadinessPreparing)
		require.NoError(t, err)
		if tag = view.Tag; view.RunState == protocol.RunFinished {
			break
		}
	}
	_, err := member.PollView(f.getContext(), "", protocol.ReadinessIdle) // The search for a replica sends this request.
	require.NoError(t, err)

	// The contact ends 2 s after the last poll, and an idle member is awaited for 15 s more.
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	_, err = operator.WaitForResult(ctx, f.run)
	require.Error(t, err)
	require.NoError(t, member.ReportEvaluation(f.getContext(), f.run, protocol.Evaluation{Version: 1, Loss: 9, BaseLoss: 3}))
	result, err := operator.WaitForResult(f.getContext(), f.run)
	require.NoError(t, err)
	require.Equal(t, protocol.RunResult{Version: 0, LastVersion: 1}, result)
}
