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
	require.NoError(t, evaluator.ReportEvaluation(ctx, f.run, protocol.Evaluation{Version: 0, Loss: 3, BaseLoss: 3}))
	require.NoError(t, evaluator.ReportEvaluation(ctx, f.run, protocol.Evaluation{Version: 1, Loss: 2, BaseLoss: 3}))
	require.NoError(t, <-errs)
}
