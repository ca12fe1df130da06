package coordinator_test

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/adapter"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/operator/evidence"
	"sparsemerge/internal/operator/localcluster/clustertest"
)

// startExperiment returns a fixture for an experiment beside the run of f, with the same settings and start.
func (f *fixture) startExperiment(name string, members ...string) *fixture {
	ctx, experiment := f.getContext(), *f
	production, err := f.cluster.Operator.FindRun(ctx, "")
	require.NoError(f, err)
	specification, _, err := f.cluster.Operator.Client.GetSpecification(ctx, f.run)
	require.NoError(f, err)
	request := protocol.RunRequest{Run: protocol.NewRunID(), Name: name, IsExperiment: true, Members: members, Settings: production.Settings}
	experiment.run, err = f.cluster.Operator.SubmitRun(ctx, request, adapter.Version{Specification: specification, Values: make([]float32, parameterCount)})
	require.NoError(f, err)
	experiment.members = nil
	for _, member := range f.members {
		experiment.members = append(experiment.members, &testMember{key: member.key, Client: member.SelectExperiment(name)})
	}
	return &experiment
}

func (f *fixture) saveLevel(memberIndex int, round uint32, level int32) {
	member := f.members[memberIndex]
	f.submitUpdate(member.Client, f.signUpdate(member.key, f.createHeader(member, round), 100, level), protocol.OutcomeSaved)
}

func TestConcurrentRunsKeepTheirOwnUpdatesAcrossTheLossOfTheLeaderAndARestore(t *testing.T) {
	t.Parallel()
	production := startRun(t, 3, func(settings *protocol.RunSettings) { settings.QuorumPercent = 100 })
	experiment := production.startExperiment("trial", "firm 0", "firm 1")
	ctx, cluster := production.getContext(), production.cluster
	const lastRound = 3
	for round := uint32(1); round <= lastRound; round++ {
		production.saveLevel(0, round, 1)
		experiment.saveLevel(0, round, -1)
		if round == 2 { // Both rounds have a saved update. The leader's store loses its copies, and must get those of both runs again.
			leader, err := cluster.FindLeader(ctx)
			require.NoError(t, err)
			leader.KillProcess()
			require.NoError(t, os.RemoveAll(filepath.Join(leader.DataDirectory, "payloads")))
		}
		experiment.saveLevel(1, round, -2)
		production.saveLevel(1, round, 2)
		production.saveLevel(2, round, 4)
	}
	clustertest.StartNodes(t, cluster)
	require.Eventually(t, func() bool {
		status, err := cluster.Operator.Client.GetStatus(t.Context())
		isIncomplete := func(store protocol.StoreStatus) bool { return store.PayloadCount != lastRound*5 }
		return err == nil && len(status.Stores) == 3 && !slices.ContainsFunc(status.Stores, isIncomplete)
	}, time.Minute, 100*time.Millisecond, "a store lacks updates")
	ctx = production.getContext()

	expectedValues := map[*fixture]float32{}
	for f, levelSum := range map[*fixture]float32{production: 7, experiment: -3} {
		f.waitForRound(f.members[0], lastRound+1)
		for version := uint32(1); version <= lastRound; version++ {
			manifest, _, err := cluster.Operator.Client.GetManifest(ctx, f.run, version)
			require.NoError(t, err)
			expectedValues[f] += manifest.GetFactor() * levelSum
		}
		require.InEpsilon(t, expectedValues[f], f.downloadVersion(lastRound).Values[0], 1e-6)
	}

	backupDirectory := filepath.Join(t.TempDir(), "backup")
	_, err := cluster.Operator.CreateBackup(ctx, backupDirectory, 0)
	require.NoError(t, err)
	production.eraseCoordinators()
	_, err = cluster.Operator.RestoreBackup(production.getContext(), backupDirectory)
	require.NoError(t, err)
	for f, selector := range map[*fixture]string{production: "", experiment: "trial"} {
		run, err := cluster.Operator.FindRun(f.getContext(), selector)
		require.NoError(t, err)
		require.Equal(t, f.run, run.ID)
		directory, options := t.TempDir(), evidence.ExportOptions{Run: f.run, Version: lastRound, RoundCount: lastRound, IncludesUpdates: true}
		index, err := evidence.ExportEvidence(f.getContext(), cluster.Operator.Client, directory, options)
		require.NoError(t, err)
		summary, err := evidence.VerifyEvidence(t.Context(), directory, index, cluster.Operator.Credentials.Keys)
		require.NoError(t, err)
		require.Equal(t, map[*fixture]int{production: 3, experiment: 2}[f]*lastRound, summary.SummedUpdateCount)
	}
}

func TestOnlyTheMembersOfARunSeeItAndTheirReportsConcernOnlyThatRun(t *testing.T) {
	t.Parallel()
	production := startRun(t, 2, func(*protocol.RunSettings) {})
	experiment := production.startExperiment("trial", "firm 0")
	ctx, included, excluded := production.getContext(), experiment.members[0], experiment.members[1]
	experiment.publishVersion(1)
	require.Empty(t, experiment.waitForRound(included, 2).Caches)
	require.Equal(t, []string{"trial"}, production.waitForRound(production.members[0], 1).Experiments)
	require.Empty(t, production.waitForRound(production.members[1], 1).Experiments)

	view, err := excluded.GetView(ctx, "")
	require.NoError(t, err)
	require.Equal(t, protocol.RunNone, view.RunState)
	_, _, err = excluded.GetManifest(ctx, experiment.run, 1)
	require.Equal(t, protocol.CodeForbidden, protocol.GetCode(err))
	manifest, _, err := included.GetManifest(ctx, experiment.run, 1)
	require.NoError(t, err)
	require.Equal(t, http.StatusGone, experiment.requestCachedBlob(excluded, production.cluster.Aggregators[0], manifest.Delta.Digest))
	_, _, err = included.SubmitUpdate(ctx, production.run, experiment.signUpdate(included.key, experiment.createHeader(included, 2), 10, 1))
	require.Equal(t, protocol.CodeReplay, protocol.GetCode(err))

	require.NoError(t, included.ReportEvaluation(ctx, experiment.run, protocol.Evaluation{Version: 1, Loss: 2, BaseLoss: 3, TokenCount: 5000}))
	included.SetIdleReason("the trainer\nhas stopped" + strings.Repeat("é", protocol.MaximumIdleReasonSize))
	go func(member *client.Client) { // An agent keeps a view request open.
		for view := (client.View{}); ctx.Err() == nil; {
			view, _ = member.PollView(ctx, view.Tag, protocol.ReadinessIdle)
		}
	}(included.Client)
	var status protocol.Status
	for len(status.Members) == 0 || status.Members[0].IdleReason == "" {
		status, err = production.cluster.Operator.Client.GetRunStatus(ctx, "trial")
		require.NoError(t, err)
	}
	require.Contains(t, status.Members[0].IdleReason, "the trainer has stopped")
	require.EqualValues(t, 5000, status.Members[0].TokenCount)
	require.True(t, status.Members[1].IsOutsideRun)
	status, err = production.cluster.Operator.Client.GetStatus(ctx)
	require.NoError(t, err)
	require.Equal(t, []any{"", uint64(0), 0}, []any{status.Members[0].IdleReason, status.Members[0].TokenCount, status.Members[0].SavedCount})
}
