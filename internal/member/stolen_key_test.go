package member_test

import (
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/member"
)

// storeForeignMark does what the holder of the stopped member's key can do.
func (m *testMember) storeForeignMark(privacySequence uint64) error {
	_, err := m.connectClient().RecordStateMark(m.t.Context(), protocol.StateMark{Generation: 1000, PrivacySequence: privacySequence})
	return err
}

func (m *testMember) rejoinCluster(isLedgerComplete bool) protocol.Invitation {
	m.agent.KillProcess()
	invitation := m.cluster.inviteMember(m.name, true)
	_, err := member.JoinCluster(m.t.Context(), m.directory, invitation, member.JoinOptions{IsLedgerComplete: isLedgerComplete})
	require.NoError(m.t, err)
	return invitation
}

// requireLostLedger restarts the agent.
func (m *testMember) requireLostLedger() {
	m.t.Helper()
	m.agent.KillProcess()
	m.startAgent()
	m.waitForStatus("the ledger is lost", func(status member.Status) bool { return status.Privacy != nil && status.Privacy.IsLost })
	_, err := m.trainer.GetTask(m.t.Context(), "")
	require.ErrorContains(m.t, err, "was lost or rolled back")
	m.agent.KillProcess()
}

func TestMemberTrainsAfterAStolenKeyStoredAPrivacySequence(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	m := cluster.joinMember("firm", "")
	require.Equal(t, protocol.CodeMalformed, protocol.GetCode(m.storeForeignMark(math.MaxUint64)))
	require.NoError(t, m.storeForeignMark(1))
	m.rejoinCluster(true)
	cluster.createRun(nil)
	m.startAgent()
	m.trainRounds(2)
}

func TestDisownedMarksDoNotHideALostLedger(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	m := cluster.joinMember("firm", "")
	cluster.createRun(nil)
	m.startAgent()
	m.trainPrivateRound(1)
	m.agent.KillProcess()
	require.NoError(t, m.storeForeignMark(1<<53))
	m.requireLostLedger()

	t.Log("neither the reinvitation nor the statement suffices alone")
	invitation := m.rejoinCluster(false)
	_, err := member.JoinCluster(t.Context(), m.directory, invitation, member.JoinOptions{IsLedgerComplete: true})
	require.ErrorContains(t, err, "needs a new one")
	m.requireLostLedger()

	t.Log("the state contradicts the statement")
	require.NoError(t, os.Remove(filepath.Join(m.directory, "privacy-ledger.json")))
	m.rejoinCluster(true)
	m.requireLostLedger()

	m.writePrivacyLedger(1)
	m.startAgent()
	m.waitForTask()
	oldCopy := m.copyState()
	m.startAgent()
	m.trainPrivateRound(2)

	t.Log("a later restore is detected")
	m.restoreState(oldCopy)
	m.requireLostLedger()
	m.writePrivacyLedger(2)
	m.startAgent()
	m.waitForTask()
}
