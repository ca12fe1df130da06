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

// setPolicy replaces the table [policy] as an editor on Windows would.
func (m *testMember) setPolicy(lines ...string) {
	path := filepath.Join(m.directory, member.ConfigFileName)
	content, err := os.ReadFile(path)
	require.NoError(m.t, err)
	kept, _, _ := strings.Cut(string(content), "[policy]")
	require.NoError(m.t, os.WriteFile(path+".new", []byte(kept+"[policy]\r\n"+strings.Join(lines, "\r\n")), 0o600))
	require.NoError(m.t, os.Rename(path+".new", path))
}

// expectRefusal checks that the status, the preflight check and the trainer's requests name lines.
func (m *testMember) expectRefusal(lines ...string) {
	m.t.Helper()
	status := m.waitForStatus("the policy refuses the run", func(status member.Status) bool { return status.Run == m.cluster.run && status.PolicyRefusal != nil })
	require.Equal(m.t, lines, status.PolicyRefusal.Lines)
	require.Equal(m.t, protocol.ReadinessIdle, status.Readiness)
	_, err := m.trainer.GetTask(m.t.Context(), "")
	require.Equal(m.t, protocol.CodePolicy, protocol.GetCode(err))
	require.ErrorContains(m.t, err, lines[0])
	run, err := m.trainer.GetRun(m.t.Context(), protocol.RunID{})
	require.NoError(m.t, err)
	require.Equal(m.t, status.PolicyRefusal, run.PolicyRefusal)
	require.Contains(m.t, member.RunChecks(m.t.Context(), m.directory, ""),
		member.Finding{Check: "policy", Severity: member.SeverityFailure, Detail: status.PolicyRefusal.Cause, Fix: status.PolicyRefusal.Fix})
	err = m.trainer.SubmitEvaluation(m.t.Context(), member.EvaluationRequest{Run: m.cluster.run, Evaluation: protocol.Evaluation{Loss: 1, BaseLoss: 2}})
	require.Equal(m.t, protocol.CodeConflict, protocol.GetCode(err))
}

func (c *testCluster) stopRun() {
	c.controlRun(protocol.ActionStop)
	waitUntil(c.t, "the run is finished", func() bool {
		view, err := c.Operator.Client.GetView(c.t.Context(), "")
		return err == nil && view.RunState == protocol.RunFinished
	})
}

func trainTogether(members ...*testMember) {
	var round uint32
	for _, m := range members {
		task := m.waitForTask()
		m.submitDelta(task)
		round = task.Round
	}
	members[0].cluster.waitForVersion(round)
}

// Every round here needs the whole roster, and its deadline exceeds waitTimeout.
func TestMemberDeclinesARunThatDisclosesMoreThanItsFirst(t *testing.T) {
	t.Parallel()
	for name, loseFile := range map[string]string{"complete": "", "release 0.5.0": "first-run.toml", "lost database": "state.db"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t)
			strict, lenient := c.joinMember("strict", ""), c.joinMember("lenient", "")
			lenient.setPolicy("minimum_updates = 1", `base_models = ["first", "second"]`)
			c.baseModel = "first"
			c.createRun(func(settings *protocol.RunSettings) { settings.MinimumUpdates = 2 })
			strict.startAgent()
			lenient.startAgent()
			trainTogether(strict, lenient)
			require.NoError(t, strict.agent.StopProcess())
			if loseFile != "" {
				require.NoError(t, os.Remove(filepath.Join(strict.directory, loseFile)))
			}
			c.stopRun()

			c.baseModel = "second"
			c.createRun(nil)
			lenient.submitDelta(lenient.waitForTask())
			strict.startAgent()
			lines := []string{`base_models = ["first", "second"]`, "minimum_updates = 1"}
			strict.expectRefusal(lines...)
			c.waitForVersion(1)
			lenient.trainRounds(2)
			lenient.waitForTask() // The next round must open before the member rejoins, so that its roster is known.
			require.NoError(t, strict.agent.StopProcess())
			status, err := member.GetRunStatus(t.Context(), strict.directory, "")
			require.NoError(t, err)
			require.Equal(t, lines, status.PolicyRefusal.Lines)
			require.Zero(t, status.AcceptedSequence)

			strict.setPolicy(lines...)
			strict.startAgent()
			waitUntil(t, "the member has rejoined", func() bool { return c.countAuditRecords(protocol.EventRejoined, "strict") == 1 })
			lenient.trainRounds(1)
			trainTogether(strict, lenient)
			require.Len(t, strict.getManifest(c.getVersion()).Updates, 2)
		})
	}
}

func TestStricterPolicyWithholdsTheOutboxAndLosesNothing(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	m, other := c.joinMember("strict", ""), c.joinMember("other", "")
	c.createRun(nil)
	other.startAgent()
	hasChangedPolicy := m.startAgentWithStepHook("upload.before_send", func() { m.setPolicy("minimum_updates = 2") })
	m.submitDelta(m.waitForTask())
	waitUntil(t, "the policy has changed", hasChangedPolicy)
	m.expectRefusal("minimum_updates = 1")
	other.trainRounds(2)
	other.waitForTask() // Round 3 must open before the member rejoins.
	for _, version := range []uint32{1, 2} {
		_, isSaved := m.getManifest(version).FindUpdate(m.id)
		require.False(t, isSaved)
	}
	m.checkConservation()

	m.setPolicy("minimum_updates = 1")
	waitUntil(t, "the member has rejoined", func() bool { return c.countAuditRecords(protocol.EventRejoined, "strict") == 1 })
	other.trainRounds(1)
	trainTogether(m, other)
	m.checkConservation()
	require.Zero(t, m.countEvents(member.EventDiscarded))
}

func TestMemberDeclinesAChangeUntilTheOperatorRevertsIt(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	m := c.joinMember("strict", "")
	c.createRun(nil)
	m.startAgent()
	m.trainRounds(1)
	setRatio := func(ratio float64) {
		run, err := c.Operator.FindRun(t.Context(), "")
		require.NoError(t, err)
		update := protocol.RunUpdate{Previous: run.Settings, Settings: run.Settings}
		update.Settings.WeightCapRatio = ratio
		require.NoError(t, c.Operator.Client.UpdateRun(t.Context(), c.run, update))
	}
	setRatio(4)
	m.expectRefusal("allow_unequal_weights = true")
	waitUntil(t, "the member has left the roster", func() bool { return c.countAuditRecords(protocol.EventWithdrawn, "strict") == 1 })
	setRatio(1)
	m.trainRounds(1)
	m.checkConservation()
}

func TestUnreadablePolicyGivesNoTask(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	m := c.joinMember("strict", "")
	c.createRun(nil)
	m.startAgent()
	m.waitForTask()
	m.setPolicy("minimum_update = 4")
	_, err := m.trainer.GetTask(t.Context(), "")
	require.ErrorContains(t, err, `unknown key "policy.minimum_update"`)
	m.setPolicy()
	m.trainRounds(1)
}
