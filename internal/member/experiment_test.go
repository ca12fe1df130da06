package member_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/member"
	"sparsemerge/internal/operator/localcluster/clustertest"
)

// joinExperiment creates an experiment with a smaller adapter, and returns the same directory and agent with its trainer.
func (m *testMember) joinExperiment(adjust func(*protocol.RunSettings)) *testMember {
	cluster, joined := *m.cluster, *m
	cluster.experiment, cluster.parameterCount = "trial", 70_000
	cluster.createRun(adjust)
	require.NoError(m.t, os.MkdirAll(filepath.Join(m.directory, "experiments", cluster.experiment), 0o700))
	joined.cluster, joined.trainer, joined.deltaSeeds = &cluster, m.trainer.SelectExperiment(cluster.experiment), map[uint32]uint64{}
	return &joined
}

func startTwoRuns(t *testing.T) (production, trial *testMember, proxy *testProxy) {
	cluster, proxy := startCluster(t), startProxy(t)
	production = cluster.joinMember("firm", proxy.URL)
	cluster.createRun(nil)
	production.startAgent()
	return production, production.joinExperiment(nil), proxy
}

func (m *testMember) countRunEvents(event member.LedgerEvent) int {
	return len(slices.DeleteFunc(m.readLedger().Records, func(record member.LedgerRecord) bool { return record.Event != event || record.Run != m.cluster.run }))
}

// Invariant 7 holds in each run, also with both updates in flight at a crash.
func TestEachRunOfADirectoryConservesItsOwnMass(t *testing.T) {
	t.Parallel()
	production, trial, proxy := startTwoRuns(t)
	var group sync.WaitGroup
	group.Go(func() { production.trainRounds(3) })
	group.Go(func() { trial.trainRounds(5) })
	group.Wait()
	tasks := map[*testMember]*member.Task{production: production.waitForTask(), trial: trial.waitForTask()}
	require.Contains(t, tasks[trial].ResultPath, filepath.Join("experiments", "trial", "tensors"))
	proxy.dropsUploads.Store(true)
	for m, task := range tasks {
		m.deltaSeeds[task.Round] = m.writeDelta(task, 0)
		m.repeatDelta(task)
	}
	production.agent.KillProcess()
	proxy.dropsUploads.Store(false)
	production.startAgent()
	for m, task := range tasks {
		m.cluster.waitForVersion(task.Round) // No trainer has made a request.
		m.checkConservation()
		require.Zero(t, m.countEvents(member.EventLost))
	}

	require.NoError(t, production.agent.StopProcess())
	status, err := member.GetRunStatus(t.Context(), trial.directory, "trial")
	require.NoError(t, err)
	require.Equal(t, []any{trial.cluster.run, uint32(6)}, []any{status.Run, status.LastSavedRound})
	require.NoError(t, os.RemoveAll(filepath.Join(trial.directory, "experiments", "trial")))
	production.startAgent()
	production.trainRounds(1)
	production.checkConservation()
	require.Equal(t, 1, trial.countRunEvents(member.EventRetired))
	for _, name := range []string{"trial", "Trial"} {
		_, err = production.trainer.SelectExperiment(name).GetStatus(t.Context())
		require.Equal(t, protocol.CodeMalformed, protocol.GetCode(err))
	}
}

func TestExclusionDiscardsTheResidualOfEveryRun(t *testing.T) {
	t.Parallel()
	production, trial, _ := startTwoRuns(t)
	production.trainRounds(1)
	trial.trainRounds(1)
	trialTask := trial.waitForTask()
	require.NoError(t, os.WriteFile(filepath.Join(production.directory, "exclusions.txt"), []byte("client\n"), 0o600))
	production.trainRounds(1)
	require.Equal(t, 1, production.countRunEvents(member.EventDiscarded))
	trial.writeDelta(trialTask, 0)
	require.Equal(t, protocol.CodeConflict, protocol.GetCode(trial.trainer.SubmitDelta(t.Context(), trialTask, 1)))
	require.Equal(t, 1, trial.countRunEvents(member.EventDiscarded))
	require.Equal(t, make([]float32, trial.cluster.parameterCount), trial.readLedger().Residual)
}

// Invariant 8. The original is one delta ahead, so the copy's two open tasks could overtake it.
func TestRestoredDirectoryLosesTheResidualOfEveryRun(t *testing.T) {
	t.Parallel()
	production, trial, proxy := startTwoRuns(t)
	production.trainRounds(1)
	trial.trainRounds(1)
	tasks := map[*testMember]*member.Task{production: production.waitForTask(), trial: trial.waitForTask()}
	oldCopy := production.copyState()
	proxy.dropsUploads.Store(true)
	production.startAgent()
	production.writeDelta(tasks[production], 1)
	production.repeatDelta(tasks[production])
	production.restoreState(oldCopy)

	proxy.dropConnections()
	production.startAgent()
	for m, task := range tasks {
		m.waitForStatus("the agent listens", func(member.Status) bool { return true })
		m.writeDelta(task, 2)
		ctx, cancel := context.WithTimeout(t.Context(), 50*pollInterval)
		require.Error(t, m.trainer.SubmitDelta(ctx, task, 1))
		cancel()
	}
	proxy.dropsUploads.Store(false)
	proxy.isDisconnected.Store(false)
	for m := range tasks {
		m.waitForStatus("the loss is declared", func(status member.Status) bool { return status.StateLossCount == 1 })
		require.Equal(t, make([]float32, m.cluster.parameterCount), m.readLedger().Residual)
	}
	waitUntil(t, "both losses are reported", func() bool { return production.cluster.countAuditRecords(protocol.EventStateLoss, "firm") == 2 })
	for m := range tasks {
		clear(m.deltaSeeds)
		m.trainRounds(1)
		m.checkConservation()
	}
}

// Invariant 12: the production run's trainer began before the member asked for privacy.
func TestEntryOfOneRunInThePrivacyLedgerAdmitsNoDeltaOfAnother(t *testing.T) {
	t.Parallel()
	production, trial, _ := startTwoRuns(t)
	trial.writeMemberFile("privacy-ledger.json", ownBudgetLedger)
	trial.waitForTask()
	task, trialTask := production.waitForTask(), trial.waitForTask()
	trial.writeMemberFile("privacy-ledger.json",
		fmt.Sprintf(`{"format_version": 4, "budget_source": "member", "sequence": 1, "runs": {"%s": {"last_round": 1}}}`, trial.cluster.run))
	production.writeDelta(task, 0)
	require.ErrorContains(t, production.trainer.SubmitDelta(t.Context(), task, 1), "has no entry for the delta")
	trial.trainTask(trialTask)
}

func TestRunningAgentLeavesAnExperimentWhoseDirectoryIsDeleted(t *testing.T) {
	t.Parallel()
	production, trial, _ := startTwoRuns(t)
	trial.trainRounds(2)
	runDirectory := filepath.Join(production.directory, "experiments", "trial")
	require.NoError(t, os.Rename(runDirectory, filepath.Join(t.TempDir(), "deleted")))
	require.Eventually(t, func() bool {
		_, err := trial.trainer.GetStatus(t.Context())
		return protocol.GetCode(err) == protocol.CodeMalformed
	}, time.Minute, 50*time.Millisecond)
	production.trainRounds(2)
	require.True(t, slices.ContainsFunc(production.readLedger().Records, func(record member.LedgerRecord) bool {
		return record.Event == member.EventRetired && record.Run == trial.cluster.run
	}))
	require.NoDirExists(t, runDirectory)
}

func TestFirstRunLimitsAnExperiment(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	production := cluster.joinMember("firm", "")
	cluster.createRun(nil)
	production.startAgent()
	production.trainRounds(1)
	cluster.baseModel = "other"
	trial := production.joinExperiment(nil)
	trial.waitForStatus("the policy refuses", func(status member.Status) bool { return status.PolicyRefusal != nil })
	_, err := trial.trainer.GetTask(t.Context(), "")
	require.Equal(t, protocol.CodePolicy, protocol.GetCode(err))
	production.trainRounds(1)
}

func TestEvidenceCoversAnExperimentAndAnEarlierRun(t *testing.T) {
	t.Parallel()
	production, trial, _ := startTwoRuns(t)
	production.trainRounds(1)
	trial.trainRounds(2)
	earlierRun := production.cluster.run
	production.cluster.waitForVersion(1)
	trial.cluster.waitForVersion(2)
	production.cluster.controlRun(protocol.ActionStop)
	production.waitForStatus("the run has stopped", func(status member.Status) bool { return status.RunState == protocol.RunFinished })
	production.cluster.createRun(nil)
	runCommand := func(arguments ...string) string {
		output, err := exec.CommandContext(t.Context(), clustertest.GetBinary(t), append(arguments, "--directory", trial.directory)...).CombinedOutput()
		require.NoError(t, err, string(output))
		return string(output)
	}
	for selector, expected := range map[string]protocol.RunID{"trial": trial.cluster.run, earlierRun.String(): earlierRun} {
		directory := filepath.Join(t.TempDir(), "evidence")
		output := runCommand("member", "evidence", directory, "--run", selector)
		require.Contains(t, output, expected.String())
		require.NotContains(t, output, "versions 0 to 0 ")
		runCommand("verify", directory)
	}
}
