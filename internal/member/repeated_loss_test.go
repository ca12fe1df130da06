package member_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/member"
	"sparsemerge/internal/platform/identity"
)

// The test stands for the process before the restore, whose requests commit after the first report.
func TestOneRestoreIsReportedOnce(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	m := cluster.joinMember("firm", "")
	cluster.createRun(nil)
	m.startAgent()
	m.waitForTask()
	oldCopy := m.copyState()
	m.startAgent()
	m.trainRounds(1)
	m.waitForTask()
	require.NoError(t, m.agent.StopProcess())
	client := m.connectClient()
	lateMark := m.getClusterMark(client)
	lateMark.Generation++
	lateUpdate := m.signUpdateAfter(1)

	m.restoreState(oldCopy)
	m.startCrashingAgent("loss.after_commit")
	waitUntil(t, "the loss is declared", func() bool { return !m.agent.IsRunning() })
	_, err := client.RecordStateMark(t.Context(), lateMark)
	require.NoError(t, err)
	m.startAgent()
	m.waitForTask()
	receipt, _, err := client.SubmitUpdate(t.Context(), cluster.run, lateUpdate)
	require.NoError(t, err)
	require.Equal(t, protocol.OutcomeSaved, receipt.Outcome)
	m.waitForStatus("the late update is known", func(status member.Status) bool { return status.LastSavedRound == 2 })

	cluster.waitForVersion(2)
	clear(m.deltaSeeds)
	m.trainRounds(1)
	m.checkConservation()
	require.Equal(t, 1, cluster.countAuditRecords(protocol.EventStateLoss, "firm"))
}

// signUpdateAfter returns an update with one entry for the round after savedRound.
func (m *testMember) signUpdateAfter(savedRound uint32) []byte {
	saved, _ := m.getManifest(savedRound).FindUpdate(m.id)
	header, _ := m.readUpdate(saved)
	header.Round, header.PreviousRound = savedRound+1, savedRound
	payload, err := codec.EncodeUpdate(m.getPartitioning(), codec.Entries{Indices: []uint32{7}, Levels: []int32{1}})
	require.NoError(m.t, err)
	key, err := identity.ReadPrivateKey(filepath.Join(m.directory, member.KeyFileName))
	require.NoError(m.t, err)
	update, err := protocol.SignUpdate(key, header, payload)
	require.NoError(m.t, err)
	return update
}
