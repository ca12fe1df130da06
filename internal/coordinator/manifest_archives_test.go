package coordinator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/operator/evidence"
	"sparsemerge/internal/operator/localcluster/clustertest"
)

func TestArchivedManifestsGiveTheSameReceiptsAndEvidence(t *testing.T) {
	t.Parallel()
	const lastVersion = 580
	f := startRun(t, 1, func(settings *protocol.RunSettings) { settings.Rounds = 10_000 })
	member, cluster := f.members[0], f.cluster.Operator.Client
	update := f.signUpdate(member.key, f.createHeader(member, 1), 10, 1)
	receipt := f.submitUpdate(member.Client, update, protocol.OutcomeSaved)
	f.waitForRound(member, 2)
	_, firstManifest, err := cluster.GetManifest(f.getContext(), f.run, 1)
	require.NoError(t, err)
	for version := uint32(2); version <= lastVersion; version++ {
		f.publishVersion(version)
	}
	require.Eventually(t, func() bool {
		backup, err := cluster.GetBackup(f.getContext())
		if err != nil {
			return false
		}
		state, err := round.ParseState(backup.State)
		return err == nil && state.GetCurrentRun("").FindManifestBlob(1).IsArchive()
	}, time.Minute, 100*time.Millisecond)
	for _, node := range f.cluster.Coordinators {
		node.KillProcess()
	}
	clustertest.StartNodes(t, f.cluster)

	for _, node := range f.cluster.Coordinators {
		replica := member.SelectReplica(node.Address, 0)
		require.Equal(t, receipt, f.submitUpdate(replica, update, protocol.OutcomeSaved))
		_, name, err := replica.GetManifest(f.getContext(), f.run, 1)
		require.NoError(t, err)
		require.Equal(t, firstManifest, name)
	}
	directory := t.TempDir()
	index, err := evidence.ExportEvidence(f.getContext(), cluster, directory, evidence.ExportOptions{Run: f.run, Version: lastVersion, RoundCount: 1})
	require.NoError(t, err)
	_, err = evidence.VerifyEvidence(t.Context(), directory, index, f.cluster.Operator.Credentials.Keys)
	require.NoError(t, err)
}
