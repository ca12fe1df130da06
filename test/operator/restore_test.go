package operator_test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/operator"
	"sparsemerge/internal/operator/localcluster"
	"sparsemerge/internal/operator/localcluster/clustertest"
	"sparsemerge/internal/testbed/knownbug"
)

func (c *consortium) eraseCoordinators() {
	for _, node := range c.cluster.Coordinators {
		c.eraseNode(node)
	}
	clustertest.StartNodes(c.t, c.cluster)
}

// enrolMember joins without an agent, and returns the invitation.
func (s shell) enrolMember(directory string, inviteArguments ...string) string {
	invitation := strings.TrimSpace(s.runCommand(append([]string{"member", "invite"}, inviteArguments...)...))
	s.runCommand("member", "join", invitation, "--directory", directory)
	return invitation
}

func (s shell) getMembersByName() map[string]protocol.MemberStatus {
	members := map[string]protocol.MemberStatus{}
	for _, listed := range runJSON[[]protocol.MemberStatus](s, "member", "list") {
		members[listed.Name] = listed
	}
	return members
}

func TestChangesToMembersOutlastRestore(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	for _, name := range []string{"revoked", "suspended", "reinstated", "reinvited", "weighted"} {
		c.enrolMember(name, name, "--contracts", "100")
	}
	c.runCommand("member", "suspend", "reinstated")
	c.runCommand("cluster", "backup", "backup")
	c.runCommand("member", "revoke", "revoked")
	c.runCommand("member", "suspend", "suspended", "--reason", "under review")
	c.runCommand("member", "reinstate", "reinstated")
	c.runCommand("member", "set-weight", "weighted", "300")
	c.runCommand("member", "set-weight", "weighted", "200")
	usedInvitation := c.enrolMember("new-key", "reinvited", "--reinvite")
	c.enrolMember("later", "later", "--contracts", "100")
	expected := c.getMembersByName()

	c.eraseCoordinators()
	require.Equal(t, 7, runJSON[operator.RestoreSummary](c.shell, "cluster", "restore", "backup").MemberChangeCount)
	actual := c.getMembersByName()
	for _, name := range []string{"revoked", "suspended", "reinstated", "weighted"} {
		require.Equal(t, expected[name], actual[name])
	}
	require.Equal(t, protocol.MemberInvited, actual["later"].State)
	require.Empty(t, actual["later"].PublicKey)
	require.Empty(t, actual["reinvited"].PublicKey)
	require.Contains(t, listWarnings(c.getReport()), `expired: "reinvited"`)
	c.expectError(4, "has been replaced", "member", "join", usedInvitation, "--directory", "thief")
	c.enrolMember("third-key", "reinvited", "--reinvite")
}

func TestChangesToMembersInvitedAfterBackupOutlastRestore(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	c.runCommand("cluster", "backup", "backup")
	for _, name := range []string{"revoked", "suspended"} {
		c.enrolMember(name, name, "--contracts", "100")
	}
	c.runCommand("member", "revoke", "revoked")
	c.runCommand("member", "suspend", "suspended")
	c.runCommand("member", "set-weight", "suspended", "200")

	c.eraseCoordinators()
	c.runCommand("cluster", "restore", "backup")
	c.enrolMember("new-key", "suspended", "--reinvite")
	members := c.getMembersByName()
	require.Equal(t, protocol.MemberRevoked, members["revoked"].State)
	require.Equal(t, protocol.MemberSuspended, members["suspended"].State)
	require.EqualValues(t, 200, members["suspended"].ContractCount)
}

func TestUsedInvitationStaysInvalidAfterRestore(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	invitation := strings.TrimSpace(c.runCommand("member", "invite", "first", "--contracts", "100"))
	c.runCommand("cluster", "backup", "backup")
	c.runCommand("member", "join", invitation, "--directory", "first")

	c.eraseCoordinators()
	c.runCommand("cluster", "restore", "backup")
	c.expectError(4, "has been replaced", "member", "join", invitation, "--directory", "second")
	require.Contains(t, listWarnings(c.getReport()), `expired: "first"`)
	c.enrolMember("first", "first", "--reinvite")
}

func TestRotatedKeyStaysInvalidAfterRestore(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	for _, name := range []string{"rotated", "reinvited-before", "reinvited-after"} {
		c.enrolMember(name, name, "--contracts", "100")
		c.runCommand("member", "rotate-key", "--directory", name)
	}
	c.enrolMember("reinvited-before", "reinvited-before", "--reinvite")
	c.runCommand("cluster", "backup", "backup")
	require.NoError(t, os.CopyFS(c.getPath("thief"), os.DirFS(c.getPath("rotated"))))
	for _, name := range []string{"rotated", "rotated", "reinvited-after"} {
		c.runCommand("member", "rotate-key", "--directory", name)
	}
	c.runCommand("member", "invite", "reinvited-after", "--reinvite")
	expected := c.getMembersByName()

	for range 2 {
		c.eraseCoordinators()
		c.runCommand("cluster", "restore", "backup")
		for name, actual := range c.getMembersByName() {
			require.Equal(t, expected[name].PublicKey, actual.PublicKey, name)
		}
	}
	c.expectError(4, "key", "member", "rotate-key", "--directory", "thief")
	c.runCommand("member", "rotate-key", "--directory", "rotated")
}

// The first restore erases the member, but not the record of its rotation.
func TestRotationOfAnEarlierEnrolmentIsNotRestored(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	c.runCommand("cluster", "backup", "first-backup")
	c.enrolMember("first", "first", "--contracts", "100")
	c.runCommand("member", "rotate-key", "--directory", "first")
	c.eraseCoordinators()
	c.runCommand("cluster", "restore", "first-backup")
	c.enrolMember("new-key", "first", "--reinvite")
	expected := c.getMembersByName()["first"].PublicKey
	c.runCommand("cluster", "backup", "second-backup")
	c.eraseCoordinators()
	c.runCommand("cluster", "restore", "second-backup")
	require.Equal(t, expected, c.getMembersByName()["first"].PublicKey)
}

func TestRestoreNeedsTheKeyRecordsOfEveryCoordinator(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	c.enrolMember("first", "first", "--contracts", "100")
	c.runCommand("cluster", "backup", "backup")
	c.runCommand("member", "rotate-key", "--directory", "first")
	expected := c.getMembersByName()["first"].PublicKey
	survivor := c.cluster.Coordinators[2]
	c.waitUntil(func(collector *assert.CollectT) { require.FileExists(collector, getKeyRecordPath(survivor)) })
	c.eraseMachines(c.cluster.Coordinators[:2]...)
	c.runCommand("cluster", "wait")

	survivor.KillProcess()
	c.expectError(3, "nothing was restored", "cluster", "restore", "backup")
	require.NoError(t, survivor.StartProcess())
	c.runCommand("cluster", "wait")
	c.runCommand("cluster", "restore", "backup")
	require.Equal(t, expected, c.getMembersByName()["first"].PublicKey)
}

// Without any coordinator's directory, only the member knows of its rotations.
func TestMemberRepeatsItsKeyRotationAfterTheLossOfEveryMachine(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	names := []string{"agent", "command"}
	for _, name := range names {
		c.enrolMember(name, name, "--contracts", "100")
	}
	c.runCommand("cluster", "backup", "backup")
	replaced := c.getMembersByName()
	for _, name := range slices.Repeat(names, 2) {
		c.runCommand("member", "rotate-key", "--directory", name)
	}
	expected := c.getMembersByName()["agent"].PublicKey
	c.eraseMachines(c.cluster.Coordinators...)
	c.runCommand("cluster", "restore", "backup")

	var err error
	if key := c.getMembersByName()["agent"].PublicKey; key.Equal(replaced["agent"].PublicKey) {
		err = fmt.Errorf("key %x is valid again", key)
	}
	knownbug.ExpectFailure(t, "After the loss of every coordinator's machine, a restore accepts a rotated key until its member connects", err)

	c.startAgent("agent")
	c.waitUntil(func(collector *assert.CollectT) {
		require.Equal(collector, expected, c.getMembersByName()["agent"].PublicKey)
	})
	c.runCommand("member", "rotate-key", "--directory", "command")
	require.NotEqual(t, replaced["command"].PublicKey, c.getMembersByName()["command"].PublicKey)
}

func getKeyRecordPath(node *localcluster.Node) string {
	return filepath.Join(node.Directory, "member-keys.json")
}

// eraseMachines erases every data directory, and also the key records of lostNodes.
func (c *consortium) eraseMachines(lostNodes ...*localcluster.Node) {
	for _, node := range lostNodes {
		node.KillProcess()
		require.NoError(c.t, os.RemoveAll(getKeyRecordPath(node)))
	}
	c.eraseCoordinators()
}

func TestRaisedMinimumOutlastsRestore(t *testing.T) {
	t.Parallel()
	c, _ := startTraining(t, 0)
	c.enrolMember("third", "third", "--contracts", "100")
	c.runCommand("cluster", "backup", "backup")
	expected := c.getRun().Settings.GetLeastUpdateCount() + 1
	c.runCommand("run", "update", "--set", fmt.Sprintf("minimum_updates=%d", expected))
	c.eraseCoordinators()
	c.runCommand("cluster", "restore", "backup")
	require.Equal(t, expected, runJSON[protocol.RunStatus](c.shell, "run", "continue").Settings.MinimumUpdates)
}

func TestSuspensionOutlastsRevocationAndReinvitation(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	for _, name := range []string{"enrolled", "invited"} {
		c.enrolMember(name, name, "--contracts", "100")
		c.runCommand("member", "suspend", name)
		if name == "invited" {
			c.runCommand("member", "invite", name, "--reinvite")
		}
		c.runCommand("member", "revoke", name)
		c.enrolMember(name, name, "--reinvite")
		require.Equal(t, protocol.MemberSuspended, c.getMembersByName()[name].State, name)
	}
}

func TestBackupIncludesTheUpdatesSavedBeforeIt(t *testing.T) {
	t.Parallel()
	c, firms := startTraining(t, 0)
	run := c.getRun()
	c.submitDelta(firms[0], c.waitForTask(firms[0], run), 0)
	c.waitUntil(func(collector *assert.CollectT) { require.Equal(collector, 1, c.getRun().Round.SavedCount) })

	backup := c.newCommand("cluster", "backup", "backup")
	diagnostics, err := backup.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, backup.Start())
	line, _ := bufio.NewReader(diagnostics).ReadString('\n')
	require.Contains(t, line, "waiting for the publication")
	c.submitDelta(firms[1], c.waitForTask(firms[1], run), 1)
	require.NoError(t, backup.Wait())

	c.eraseCoordinators()
	c.runCommand("cluster", "restore", "backup")
	require.Equal(t, run.Version+1, c.getRun().Version)
}

// startOpenRound returns a consortium whose second round has saved the update of the member "first", and stays open.
func startOpenRound(t *testing.T) *consortium {
	t.Helper()
	c, firms := startTraining(t, 0)
	c.submitDelta(firms[0], c.waitForTask(firms[0], c.getRun()), 0)
	c.waitUntil(func(collector *assert.CollectT) { require.Equal(collector, 1, c.getRun().Round.SavedCount) })
	return c
}

func TestBackupWithoutItsSavedUpdatesIsReported(t *testing.T) {
	t.Parallel()
	c := startOpenRound(t)
	require.Equal(t, 2, c.getMembersByName()["first"].SavedCount)
	stdout, stderr := c.expectExit(5, "cluster", "backup", "backup", "--wait", "1ms", "--json")
	require.Contains(t, stdout, `"unpublished_update_count"`)
	require.Contains(t, stderr, "lacks 1 saved update")

	c.eraseCoordinators()
	require.Equal(t, 1, runJSON[operator.RestoreSummary](c.shell, "cluster", "restore", "backup").UnpublishedUpdateCount)
	require.Equal(t, 1, c.getMembersByName()["first"].SavedCount, "the restore has dropped the second round")
}

func TestBackupEndsIfTheQuorumIsLostDuringItsWait(t *testing.T) {
	t.Parallel()
	c := startOpenRound(t)
	backup := c.newCommand("cluster", "backup", "backup")
	diagnostics, err := backup.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, backup.Start())
	line, _ := bufio.NewReader(diagnostics).ReadString('\n')
	require.Contains(t, line, "waiting for the publication")
	for _, node := range c.cluster.Coordinators[:2] {
		require.NoError(t, node.SendSignal(syscall.SIGSTOP))
	}
	timer := time.AfterFunc(2*waitTimeout, func() { _ = backup.Process.Kill() })
	defer timer.Stop()
	require.Error(t, backup.Wait())
	require.Equal(t, 3, backup.ProcessState.ExitCode())
	require.NoFileExists(t, c.getPath("backup", "backup.json"))
}

// addManifests appends count blobs to the manifests of the backup's first run.
func (s shell) addManifests(count int) {
	writeBlob := func(content string) digest.Digest {
		name := digest.ComputeSHA256([]byte(content))
		s.writeFile("backup/blobs/"+name.String(), content)
		return name
	}
	var index map[string]any
	content, err := os.ReadFile(s.getPath("backup", "backup.json"))
	require.NoError(s.t, err)
	require.NoError(s.t, json.Unmarshal(content, &index))
	content, err = os.ReadFile(s.getPath("backup", "blobs", fmt.Sprint(index["state"])))
	require.NoError(s.t, err)
	state, err := round.ParseState(content)
	require.NoError(s.t, err)
	for version := range count {
		state.Runs[0].Manifests = append(state.Runs[0].Manifests, writeBlob(fmt.Sprintf("%750d", version)))
	}
	content, err = state.EncodeSnapshot()
	require.NoError(s.t, err)
	index["state"], index["blobs"] = writeBlob(string(content)), state.ListBlobs()
	content, err = json.Marshal(index)
	require.NoError(s.t, err)
	s.writeFile("backup/backup.json", string(content))
}

// SPARSEMERGE_MANIFEST_COUNT=86400 measures a day of one-second rounds.
func TestLongHistoryIsRestoredAndBackedUp(t *testing.T) {
	t.Parallel()
	manifestCount, err := strconv.Atoi(os.Getenv("SPARSEMERGE_MANIFEST_COUNT"))
	if err != nil {
		manifestCount = 1100 // more than one batch of fetches
	}
	c, _ := startTraining(t, 0)
	c.runCommand("cluster", "backup", "backup")
	c.addManifests(manifestCount)
	c.eraseCoordinators()

	start := time.Now()
	c.runCommand("cluster", "restore", "backup")
	restoreDuration := time.Since(start)
	c.runCommand("cluster", "wait")
	start = time.Now()
	summary := runJSON[operator.BackupSummary](c.shell, "cluster", "backup", "second-backup")
	t.Logf("%d manifests: restore %s, backup %s", manifestCount, restoreDuration, time.Since(start))
	require.Greater(t, summary.ByteCount, int64(750*manifestCount))

	// The backup selects its replica at random, so each one is lost during one backup.
	for _, node := range c.cluster.Coordinators {
		backup := c.newCommand("cluster", "backup", node.Name+"-backup")
		backup.Stderr = t.Output()
		require.NoError(t, backup.Start())
		c.waitUntil(func(collector *assert.CollectT) {
			files, _ := os.ReadDir(c.getPath(node.Name+"-backup", "blobs"))
			require.NotEmpty(collector, files)
		})
		node.KillProcess()
		require.NoError(t, backup.Wait())
		require.NoError(t, node.StartProcess())
		c.runCommand("cluster", "wait")
	}
}
