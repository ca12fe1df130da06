package member_test

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/member"
)

func (m *testMember) restoreOldCopy(oldCopy string) {
	m.restoreState(oldCopy)
	m.startAgent()
	m.waitForStatus("the loss is declared", func(status member.Status) bool { return status.StateLossCount > 0 })
}

// requireRefusal returns the line that the refusal offers for a confirmation.
func (m *testMember) requireRefusal(expected string) (confirmation string) {
	task, err := m.trainer.GetTask(m.t.Context(), "")
	require.Nil(m.t, task)
	require.ErrorContains(m.t, err, expected)
	return regexp.MustCompile(`confirmed: \w+`).FindString(err.Error()) + "\n"
}

func (m *testMember) getClusterMark(cluster *client.Client) protocol.StateMark {
	mark, err := cluster.RecordStateMark(m.t.Context(), protocol.StateMark{}) // The zero mark replaces none.
	require.NoError(m.t, err)
	return mark
}

func TestRestoredDirectoryRefusesToTrainWithoutItsNewestExclusions(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	m := cluster.joinMember("firm", "")
	cluster.createRun(nil)
	const newest = "lifted: acme\nlitigation\nboard\n"
	oldCopies := map[string]string{}
	for _, content := range []string{"", "acme\n", newest, "lifted: acme\nlitigation\nlifted: board\n"} {
		m.writeMemberFile("exclusions.txt", content)
		m.startAgent()
		m.trainRounds(1)
		m.waitForTask()
		oldCopies[content] = m.copyState()
	}
	for _, content := range []string{"", "acme\n"} {
		m.restoreOldCopy(oldCopies[content])
		m.requireRefusal("lost or restored")
	}
	m.writeMemberFile("exclusions.txt", "acme\nother\npatterns\n")
	m.requireRefusal("lost or restored")
	m.writeMemberFile("exclusions.txt", "\ufeffboard\r\nacme \r\nlitigation\r\nother\npatterns\n")
	m.trainRounds(1)

	m.restoreOldCopy(oldCopies[newest])
	m.writeMemberFile("exclusions.txt", newest+m.requireRefusal("lost or restored"))
	m.trainRounds(1)
}

func TestRestoredDirectoryDoesNotLiftAPatternThatWasAddedAgain(t *testing.T) {
	t.Parallel()
	for name, addedAgain := range map[string]string{"further line": "lifted: acme\nacme\n", "same line": "acme\n"} {
		t.Run(name, func(t *testing.T) { checkPatternStaysAdded(t, addedAgain) })
	}
}

func checkPatternStaysAdded(t *testing.T, addedAgain string) {
	t.Parallel()
	cluster := startCluster(t)
	m := cluster.joinMember("firm", "")
	cluster.createRun(nil)
	const lifted = "lifted: acme\n"
	oldCopies := map[string]string{}
	for _, content := range []string{"acme\n", lifted, addedAgain} {
		m.writeMemberFile("exclusions.txt", content)
		m.startAgent()
		m.trainRounds(1)
		m.waitForTask()
		oldCopies[content] = m.copyState()
	}
	m.restoreOldCopy(oldCopies[lifted])
	m.requireRefusal("lost or restored")
	m.writeMemberFile("exclusions.txt", addedAgain)
	m.trainRounds(1)
}

func TestOwnBudgetDoesNotReplaceALostPattern(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	m := cluster.joinMember("firm", "")
	cluster.createRun(nil)
	m.startAgent()
	m.waitForTask()
	oldCopy := m.copyState()
	m.writeMemberFile("exclusions.txt", "acme\n")
	m.startAgent()
	m.trainRounds(1)
	m.restoreOldCopy(oldCopy)
	m.writeMemberFile("privacy-ledger.json", ownBudgetLedger)
	m.requireRefusal("lost or restored")
	m.writeMemberFile("exclusions.txt", "acme\n")
	m.waitForTask()
}

func TestOlderLedgerDoesNotRaiseTheBudget(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	m := cluster.joinMember("firm", "")
	cluster.createRun(nil)
	writeBudget := func(epsilon, revision int) {
		m.writeMemberFile("privacy-ledger.json", fmt.Sprintf(`{"format_version":3,"budget_source":"member","epsilon":%d,"budget_revision":%d}`, epsilon, revision))
	}
	writeBudget(8, 1)
	m.startAgent()
	m.waitForTask()
	oldCopy := m.copyState()
	writeBudget(3, 2)
	m.startAgent()
	m.waitForTask()
	writeBudget(8, 1)
	m.requireRefusal("has set 3 since")
	writeBudget(5, 3)
	m.waitForTask()

	m.restoreOldCopy(oldCopy)
	m.requireRefusal("lost or restored")
	writeBudget(5, 4)
	m.waitForTask()
}

func TestLostOrOlderExclusionFileLiftsNoPattern(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	m := cluster.joinMember("firm", "")
	cluster.createRun(nil)
	m.writeMemberFile("exclusions.txt", "litigation\nacme\n")
	m.startAgent()
	task := m.waitForTask()
	require.NoError(t, os.Remove(filepath.Join(m.directory, "exclusions.txt")))
	require.ErrorContains(t, m.trainer.SubmitEvaluation(t.Context(), member.EvaluationRequest{Run: task.Run}), "is missing")
	m.requireRefusal("is missing, and had 2")
	m.writeMemberFile("exclusions.txt", "litigation\n")
	m.requireRefusal("lacks 1")
	m.writeMemberFile("exclusions.txt", "litigation\nboard\n")
	m.writeMemberFile("exclusions.txt", "litigation\nboard\n"+m.requireRefusal("lacks 1"))
	m.trainRounds(1)
}

func TestRestrictionCountsBeforeTheFirstRun(t *testing.T) {
	t.Parallel()
	for fileName, content := range map[string]string{"exclusions.txt": "acme\n", "privacy-ledger.json": ownBudgetLedger} {
		t.Run(fileName, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t)
			m := cluster.joinMember("firm", "")
			m.startAgent()
			m.waitForStatus("the agent is connected", func(status member.Status) bool { return status.RunState == protocol.RunNone })
			oldCopy, memberClient := m.copyState(), m.connectClient()
			m.startAgent()
			m.writeMemberFile(fileName, content)
			m.waitForStatus("the cluster has the mark", func(member.Status) bool { return m.getClusterMark(memberClient).ExclusionCount == 1 })
			require.NoError(t, os.Remove(filepath.Join(m.directory, fileName)))
			cluster.createRun(nil)
			m.requireRefusal(fileName)
			m.restoreOldCopy(oldCopy)
			m.requireRefusal("lost or restored")
			m.writeMemberFile(fileName, content)
			m.waitForTask()
		})
	}
}

func TestRestrictionTagDependsOnTheKey(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	members := []*testMember{cluster.joinMember("firm", ""), cluster.joinMember("other firm", "")}
	cluster.createRun(nil)
	for _, m := range members {
		m.writeMemberFile("exclusions.txt", "acme\n")
		m.startAgent()
	}
	var marks []protocol.StateMark
	for _, m := range members {
		m.waitForTask()
		marks = append(marks, m.getClusterMark(m.connectClient()))
	}
	require.NotEqual(t, marks[0].RestrictionTag, marks[1].RestrictionTag)
}

func TestMemberTrainsAfterAStolenKeyStoredTheLargestMark(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	m := cluster.joinMember("firm", "")
	_, err := m.connectClient().RecordStateMark(t.Context(), protocol.StateMark{Generation: 1 << 53, ExclusionCount: math.MaxUint64})
	require.NoError(t, err)
	_, err = member.JoinCluster(t.Context(), m.directory, cluster.inviteMember(m.name, true), member.JoinOptions{})
	require.NoError(t, err)
	cluster.createRun(nil)
	m.startAgent()
	m.waitForStatus("the loss is declared", func(status member.Status) bool { return status.StateLossCount > 0 })
	confirmation := m.requireRefusal("lost or restored")
	for _, content := range []string{confirmation, "acme\n"} {
		m.writeMemberFile("exclusions.txt", content)
		m.trainRounds(1)
	}
}

func (m *testMember) connectClient() *client.Client {
	cluster, err := member.NewClient(m.directory)
	require.NoError(m.t, err)
	return cluster
}
