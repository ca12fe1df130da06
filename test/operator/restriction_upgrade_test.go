package operator_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/operator/localcluster/clustertest"
	"sparsemerge/internal/testbed/knownbug"
)

// checkFirstMemberState returns an error unless the member "first" has the state expected.
func (c *consortium) checkFirstMemberState(expected protocol.MemberState) error {
	const name = "first"
	member, exists := c.getMembersByName()[name]
	require.True(c.t, exists, name)
	if member.State != expected {
		return fmt.Errorf("member %q is %s, expected %s", name, member.State, expected)
	}
	return nil
}

// upgradeOnlyCoordinator also creates a run, which completes the upgrade.
func (c *consortium) upgradeOnlyCoordinator() {
	c.runCommand("cluster", "wait")
	node := c.cluster.Coordinators[0]
	require.NoError(c.t, node.StopProcess())
	node.Binary = clustertest.GetBinary(c.t)
	clustertest.StartNodes(c.t, c.cluster)
	c.writeAdapter("initial")
	c.createRun("initial")
}

// startPreviousReleaseWithTwoBackups makes the backup "older", in which the member name is suspended, and "newer", in which it is active.
func startPreviousReleaseWithTwoBackups(t *testing.T, name string) (c *consortium, previous shell) {
	c = startPreviousReleaseWithMember(t, name)
	previous = shell{t: t, directory: c.directory, binary: c.cluster.Coordinators[0].Binary}
	previous.runCommand("member", "suspend", name)
	previous.runCommand("cluster", "backup", "older")
	previous.runCommand("member", "reinstate", name)
	c.runCommand("cluster", "backup", "newer")
	return c, previous
}

func TestRefusedRestoreLeavesNoRecord(t *testing.T) {
	t.Parallel()
	c, previous := startPreviousReleaseWithTwoBackups(t, "first")
	previous.runCommand("member", "suspend", "first")
	c.expectError(4, "conflict", "cluster", "restore", "older")
	recordPattern := filepath.Join(c.cluster.Directory, "member-changes", "*.json")
	recordPaths, err := filepath.Glob(recordPattern)
	require.NoError(t, err)
	require.Empty(t, recordPaths)

	c.upgradeOnlyCoordinator()
	expectedPaths, err := filepath.Glob(recordPattern)
	require.NoError(t, err)
	c.expectError(4, "only into an empty cluster", "cluster", "restore", "older")
	recordPaths, err = filepath.Glob(recordPattern)
	require.NoError(t, err)
	require.Equal(t, expectedPaths, recordPaths)

	c.eraseCoordinators()
	c.runCommand("cluster", "restore", "newer")
	require.NoError(t, c.checkFirstMemberState(protocol.MemberSuspended))
}

const restoredRestrictionIssue = "A revocation or suspension that an unrecorded restore brought back outlasts the restore of a newer backup"

func TestSuspensionRestoredByThePreviousReleaseDoesNotOverrideANewerBackup(t *testing.T) {
	t.Parallel()
	c, previous := startPreviousReleaseWithTwoBackups(t, "first")
	c.eraseCoordinators()
	previous.runCommand("cluster", "restore", "older")
	c.upgradeOnlyCoordinator()

	c.eraseCoordinators()
	c.runCommand("cluster", "restore", "newer")
	knownbug.ExpectFailure(t, restoredRestrictionIssue, c.checkFirstMemberState(protocol.MemberActive))
}

func TestSuspensionRestoredWithoutTheLatestRecordsDoesNotOverrideANewerBackup(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	c.writeAdapter("initial")
	c.createRun("initial") // It raises the format of the state, so the later commands are counted.
	c.enrolMember("first", "first", "--contracts", "100")
	c.runCommand("member", "suspend", "first")
	c.runCommand("cluster", "backup", "older")
	otherCopy := t.TempDir()
	sender := c.openObservedOperator(func(protocol.Route, error) {})
	sender.Directory = otherCopy
	require.NoError(t, sender.SendMemberChange(t.Context(), protocol.MemberChange{Name: "first", Action: protocol.ActionReinstate}))
	c.runCommand("cluster", "backup", "newer")
	c.eraseCoordinators()
	c.runCommand("cluster", "restore", "older")
	require.NoError(t, os.CopyFS(c.cluster.Directory, os.DirFS(otherCopy)))
	c.runCommand("cluster", "wait")

	c.eraseCoordinators()
	c.runCommand("cluster", "restore", "newer")
	knownbug.ExpectFailure(t, restoredRestrictionIssue, c.checkFirstMemberState(protocol.MemberActive))
}

func TestSuspensionOutlastsARevocationBeforeTheUpgrade(t *testing.T) {
	t.Parallel()
	c := startPreviousReleaseWithMember(t, "first")
	c.runCommand("member", "suspend", "first")
	c.runCommand("member", "revoke", "first")
	c.expectError(4, "is suspended", "member", "invite", "first", "--reinvite")
	c.upgradeOnlyCoordinator()
	c.enrolMember("new-key", "first", "--reinvite")
	require.NoError(t, c.checkFirstMemberState(protocol.MemberSuspended))

	c.runCommand("member", "reinstate", "first")
	c.runCommand("member", "revoke", "first")
	c.enrolMember("third-key", "first", "--reinvite")
	require.NoError(t, c.checkFirstMemberState(protocol.MemberActive))
}

func TestUnrecordedSuspensionOutlastsARevocationBeforeTheUpgrade(t *testing.T) {
	t.Parallel()
	c := startPreviousReleaseWithMember(t, "first")
	c.changeWithoutRecord("first", protocol.ActionSuspend)
	c.runCommand("member", "revoke", "first")
	c.upgradeOnlyCoordinator()
	c.enrolMember("new-key", "first", "--reinvite")
	require.NoError(t, c.checkFirstMemberState(protocol.MemberSuspended))
}

func TestSuspensionOutlastsARevocationByThePreviousRelease(t *testing.T) {
	t.Parallel()
	c := startPreviousReleaseWithMember(t, "first")
	c.changeWithoutRecord("first", protocol.ActionSuspend)
	c.changeWithoutRecord("first", protocol.ActionRevoke)
	c.upgradeOnlyCoordinator()
	c.enrolMember("new-key", "first", "--reinvite")
	knownbug.ExpectFailure(t, "`member revoke` of 0.4.0 or earlier ends a suspension", c.checkFirstMemberState(protocol.MemberSuspended))
}

func TestSuspensionThatARevocationEndedDoesNotReturnAfterARestore(t *testing.T) {
	t.Parallel()
	c := startPreviousReleaseWithMember(t, "first")
	c.changeWithoutRecord("first", protocol.ActionSuspend)
	c.runCommand("cluster", "backup", "before")
	c.changeWithoutRecord("first", protocol.ActionRevoke)
	c.upgradeOnlyCoordinator()
	c.enrolMember("second-key", "first", "--reinvite")
	expected := c.getMembersByName()["first"].State

	c.eraseCoordinators()
	c.runCommand("cluster", "restore", "before")
	c.enrolMember("third-key", "first", "--reinvite")
	knownbug.ExpectFailure(t, "A suspension that such a revocation ended returns with the restore of an earlier backup", c.checkFirstMemberState(expected))
}

// The record of the restored revocation follows the backup "newer", so it must not end that backup's suspension.
func TestRestoredRevocationKeepsTheSuspensionOfANewerBackup(t *testing.T) {
	t.Parallel()
	c := startPreviousReleaseWithMember(t, "first")
	previous := shell{t: t, directory: c.directory, binary: c.cluster.Coordinators[0].Binary}
	previous.runCommand("member", "revoke", "first")
	previous.runCommand("cluster", "backup", "older")
	previous.enrolMember("second-key", "first", "--reinvite")
	previous.runCommand("member", "suspend", "first")
	previous.runCommand("cluster", "backup", "newer")
	c.eraseCoordinators()
	previous.runCommand("cluster", "restore", "older")
	c.upgradeOnlyCoordinator()

	c.eraseCoordinators()
	c.runCommand("cluster", "restore", "newer")
	c.enrolMember("third-key", "first", "--reinvite")
	require.NoError(t, c.checkFirstMemberState(protocol.MemberSuspended))
}

func TestReinvitationDoesNotRepeatASuspensionThatEndedWithoutARecord(t *testing.T) {
	t.Parallel()
	c := startPreviousReleaseWithMember(t, "first")
	c.runCommand("member", "suspend", "first")
	c.changeWithoutRecord("first", protocol.ActionReinstate)
	c.runCommand("member", "revoke", "first")
	c.runCommand("member", "revoke", "first")
	c.upgradeOnlyCoordinator()
	c.enrolMember("new-key", "first", "--reinvite")
	require.NoError(t, c.checkFirstMemberState(protocol.MemberActive))
}

func TestDamagedRecordDoesNotPreventTheReinvitationOfAnActiveMember(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	c.enrolMember("first", "first", "--contracts", "100")
	c.writeFile("cluster/member-changes/0.json", "")
	c.enrolMember("new-key", "first", "--reinvite")
	c.runCommand("member", "revoke", "first")
	c.expectError(1, "0.json", "member", "invite", "first", "--reinvite") // That file could have the member's suspension.
}
