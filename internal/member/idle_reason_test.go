package member_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/member"
)

func (c *testCluster) waitForMemberStatus(description string, condition func(protocol.MemberStatus) bool) {
	waitUntil(c.t, description, func() bool {
		status, err := c.Operator.Client.GetStatus(c.t.Context())
		return err == nil && condition(status.Members[0])
	})
}

func TestOperatorSeesWhyAMemberIsIdleAndItsTokensUnlessItIsPrivate(t *testing.T) {
	t.Parallel()
	for _, isPrivate := range []bool{false, true} {
		cluster := startCluster(t)
		m := cluster.joinMember("firm", "")
		expectedTokenCount, expectedReason := uint64(600), "its trainer has found no data"
		if isPrivate { // In an earlier run.
			expectedTokenCount, expectedReason = 0, "its trainer has failed"
			require.NoError(t, os.WriteFile(filepath.Join(m.directory, "privacy-ledger.json"), []byte(`{"format_version": 4, "budget_source": "runs"}`), 0o600))
		}
		cluster.createRun(nil)
		m.startAgent()
		cluster.waitForMemberStatus("the reason is shown", func(status protocol.MemberStatus) bool { return status.IdleReason == "no trainer is running" })
		for range 2 {
			task := m.waitForTask()
			m.writeDelta(task, 0)
			require.NoError(t, m.trainer.SubmitDeltaRequest(t.Context(), member.DeltaRequest{Run: task.Run, Round: task.Round, Sequence: task.Sequence, StepCount: 1, TokenCount: 300}))
		}
		evaluation := protocol.Evaluation{Version: m.waitForTask().Version, Loss: 2, BaseLoss: 3}
		require.NoError(t, m.trainer.SubmitEvaluation(t.Context(), member.EvaluationRequest{Run: cluster.run, Evaluation: evaluation}))
		cluster.waitForMemberStatus("the loss is shown", func(status protocol.MemberStatus) bool {
			return status.LossGain != nil && status.TokenCount == expectedTokenCount
		})
		require.Equal(t, protocol.CodeMalformed, protocol.GetCode(m.trainer.AnnounceAbsence(t.Context(), "/contracts is empty")))
		require.NoError(t, m.trainer.AnnounceAbsence(t.Context(), "no_data"))
		cluster.waitForMemberStatus("the cause is shown", func(status protocol.MemberStatus) bool { return strings.Contains(status.IdleReason, expectedReason) })
	}
}
