package coordinator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
)

func TestResultAwaitsAMemberThatReturnsLateFromAnOutage(t *testing.T) {
	f := startRun(t, 1, func(settings *protocol.RunSettings) { settings.Rounds = 1 })
	member := f.members[0]
	f.submitUpdate(member.Client, f.signUpdate(member.key, f.createHeader(member, 1), 10, 1), protocol.OutcomeSaved)
	for tag := ""; ; {
		view, err := member.GetView(f.getContext(), tag)
		require.NoError(t, err)
		if tag = view.Tag; view.RunState == protocol.RunFinished {
			break
		}
	}
	for _, node := range f.cluster.Coordinators {
		node.KillProcess()
	}
	for _, node := range f.cluster.Coordinators {
		require.NoError(t, node.StartProcess())
	}
	_, err := f.cluster.Operator.Client.GetView(f.getContext(), "")
	require.NoError(t, err)

	ctx, results := f.getContext(), make(chan protocol.RunResult, 1)
	go func() {
		result, err := f.cluster.Operator.Client.WaitForResult(ctx, f.run)
		assert.NoError(t, err)
		results <- result
	}()
	time.Sleep(6 * time.Second) // Without an outage, a member that has never reported is awaited for 3 s.
	require.NoError(t, member.ReportEvaluation(ctx, f.run, protocol.Evaluation{Version: 1, Loss: 9, BaseLoss: 3}))
	require.Equal(t, protocol.RunResult{Version: 0, LastVersion: 1}, <-results)
}
