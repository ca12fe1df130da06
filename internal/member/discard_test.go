package member_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/member"
)

const ownBudgetLedger = `{"format_version":2,"budget_source":"member"}`

func (m *testMember) writeMemberFile(name, content string) {
	require.NoError(m.t, os.WriteFile(filepath.Join(m.directory, name), []byte(content), 0o600))
}

func TestWithdrawalDiscardsTheResidualAndTheOpenTask(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	m := cluster.joinMember("firm", "")
	cluster.createRun(nil)
	m.startAgent()
	for index, fileName := range []string{"exclusions.txt", "discard-residual"} {
		m.trainRounds(2)
		task := m.waitForTask()
		m.writeDelta(task, 1)
		m.writeMemberFile(fileName, "acme\n")
		require.Equal(t, protocol.CodeConflict, protocol.GetCode(m.trainer.SubmitDelta(t.Context(), task, 1)))
		task = m.waitForTask()
		require.Equal(t, task.VersionPath+task.PreviewPath, task.StartPath)
		require.NoFileExists(t, task.ResultPath)

		clear(m.deltaSeeds)
		m.trainRounds(2)
		m.checkConservation()
		require.Equal(t, index+1, m.countEvents(member.EventDiscarded))
	}
	m.writeMemberFile("exclusions.txt", "lifted: acme") // Lifting a pattern discards nothing.
	m.trainRounds(1)
	m.checkConservation()
	require.Zero(t, m.countEvents(member.EventLost))
}

func TestOutboxThatPredatesARestrictionIsNeverSent(t *testing.T) {
	t.Parallel()
	cluster, proxy := startCluster(t), startProxy(t)
	m := cluster.joinMember("firm", proxy.URL)
	cluster.createRun(func(settings *protocol.RunSettings) {
		settings.DeadlineSeconds = 10
	})
	m.startAgent()
	for index, restrictMember := range []func(){
		func() { // The agent is retrying the upload.
			m.writeMemberFile("discard-residual", "")
			_, err := m.trainer.GetRun(t.Context(), protocol.RunID{})
			require.NoError(t, err)
		},
		func() {
			m.agent.KillProcess()
			m.writeMemberFile("privacy-ledger.json", ownBudgetLedger)
			m.startAgent()
		},
	} {
		m.trainRounds(1)
		task := m.waitForTask()
		proxy.dropConnections()
		m.deltaSeeds[task.Round] = m.writeDelta(task, 0)
		m.submitDeltaOffline(task)
		restrictMember()
		proxy.isDisconnected.Store(false)
		cluster.waitForVersion(task.Round)
		_, isSaved := m.getManifest(task.Round).FindUpdate(m.id)
		require.False(t, isSaved)
		m.waitForTask()
		require.Equal(t, make([]float32, testParameterCount), m.readLedger().Residual)
		require.Equal(t, index+1, m.countEvents(member.EventDiscarded))
	}
}

// Invariant 12, before the first private update.
func TestOwnBudgetIsEnforcedFromTheMomentItIsStored(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	m := cluster.joinMember("firm", "")
	cluster.createRun(nil)
	m.startAgent()
	m.waitForTask()
	oldCopy := m.copyState()
	m.writeMemberFile("privacy-ledger.json", ownBudgetLedger)
	m.startAgent()
	task := m.waitForTask()
	m.writeDelta(task, 0)
	require.ErrorContains(t, m.trainer.SubmitDelta(t.Context(), task, 1), "has no entry for the delta")
	require.ErrorContains(t, m.trainer.SubmitEvaluation(t.Context(), member.EvaluationRequest{Run: task.Run}), "privacy budget")

	require.NoError(t, os.Remove(filepath.Join(m.directory, "privacy-ledger.json")))
	require.ErrorContains(t, m.trainer.SubmitDelta(t.Context(), task, 1), "was lost or rolled back")

	m.restoreState(oldCopy)
	m.startAgent()
	m.waitForStatus("the loss is declared", func(status member.Status) bool { return status.StateLossCount > 0 })
	_, err := m.trainer.GetTask(t.Context(), "")
	require.ErrorContains(t, err, "--epsilon")
	m.writeMemberFile("privacy-ledger.json", ownBudgetLedger)
	m.waitForTask()
}

// A private trainer dies between its entry and its delta, and one without privacy gets the same task.
func TestUnusedLedgerEntryAdmitsNoDeltaOfTheNextTrainer(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	m := cluster.joinMember("firm", "")
	cluster.createRun(nil)
	m.writePrivacyLedger(0)
	m.startAgent()
	m.writePrivacyEntry(1, m.waitForTask())
	task := m.waitForTask()
	m.agent.KillProcess()
	m.startAgent()
	m.waitForStatus("the agent has a view", func(status member.Status) bool { return status.MemberState != "" })
	m.writeDelta(task, 0)
	require.ErrorContains(t, m.trainer.SubmitDelta(t.Context(), task, 1), "has no entry for the delta")
	m.trainPrivateRound(2)
}

func TestTrainingAfterADeltaIsNotCarriedAcrossADiscard(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	m := cluster.joinMember("firm", "")
	m.trainer.Mode = member.ModePipelined
	cluster.createRun(func(settings *protocol.RunSettings) { settings.Overlap = true })
	m.startAgent()
	task := m.waitForTask()
	m.submitDelta(task)
	m.waitForStatus("the update is saved", func(status member.Status) bool { return status.LastSavedRound == task.Round })
	m.writeMemberFile("exclusions.txt", "acme\n")
	task, err := m.trainer.GetTask(t.Context(), task.ID)
	require.NoError(t, err)
	m.writeDelta(task, 0)
	require.Equal(t, protocol.CodeConflict, protocol.GetCode(m.trainer.SubmitDelta(t.Context(), task, 1)))
	_, err = m.trainer.GetTask(t.Context(), task.ID)
	require.Equal(t, protocol.CodeConflict, protocol.GetCode(err))
	task = m.waitForTask()
	m.submitDelta(task)
	task, err = m.trainer.GetTask(t.Context(), task.ID)
	require.NoError(t, err)
	m.submitDelta(task)
}

func TestDiscardBetweenTwoPrivateRoundsCostsNoLedgerEntry(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	m := cluster.joinMember("firm", "")
	m.trainer.Mode = member.ModePipelined
	cluster.createRun(func(settings *protocol.RunSettings) { settings.Overlap = true })
	m.writePrivacyLedger(0)
	m.startAgent()
	task := m.waitForTask()
	for sequence := range 2 {
		m.writePrivacyEntry(sequence+1, task)
		m.submitDelta(task)
		m.waitForStatus("the update is saved", func(status member.Status) bool { return status.LastSavedRound == task.Round })
		m.requestDiscard()
		var err error
		task, err = m.trainer.GetTask(t.Context(), task.ID)
		require.NoError(t, err)
	}
}
