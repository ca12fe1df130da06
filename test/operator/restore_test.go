package operator_test

import (
	"bufio"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/operator"
	"sparsemerge/internal/operator/localcluster/clustertest"
)

func (c *consortium) eraseCoordinators() {
	for _, node := range c.cluster.Coordinators {
		c.eraseNode(node)
	}
	clustertest.StartNodes(c.t, c.cluster)
}

// enrolMember joins without an agent.
func (s shell) enrolMember(directory string, inviteArguments ...string) {
	invitation := strings.TrimSpace(s.runCommand(append([]string{"member", "invite"}, inviteArguments...)...))
	s.runCommand("member", "join", invitation, "--directory", directory)
}

func (s shell) getMembersByName() map[string]protocol.MemberStatus {
	members := map[string]protocol.MemberStatus{}
	for _, listed := range runJSON[[]protocol.MemberStatus](s, "member", "list") {
		members[listed.Name] = listed
	}
	return members
}

// rejoinFirms gives each firm a new invitation after a restore, and replaces its agent.
func (c *consortium) rejoinFirms(firms []*firm) {
	invitations := map[string]string{}
	for _, invitation := range runJSON[[]operator.Invitation](c.shell, "member", "invite", "--unjoined") {
		invitations[invitation.Name] = invitation.Text
	}
	for index, stopped := range firms {
		require.NoError(c.t, stopped.agent.StopProcess())
		name := filepath.Base(stopped.directory)
		c.runCommand("member", "join", invitations[name], "--directory", name)
		firms[index] = c.startAgent(name)
	}
}

// Each thief has the key or the invitation that the backup shows as valid.
func TestRestoreAcceptsNoEarlierKeyOrInvitation(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	names := []string{"rotated", "reinvited", "revoked", "unchanged"}
	for _, name := range names {
		c.enrolMember(name, name, "--contracts", "100")
		require.NoError(t, os.CopyFS(c.getPath("thief-"+name), os.DirFS(c.getPath(name))))
	}
	invitation := strings.TrimSpace(c.runCommand("member", "invite", "invited", "--contracts", "100"))
	c.runCommand("cluster", "backup", "backup")
	require.NoError(t, os.CopyFS(c.getPath("outdated-cluster"), os.DirFS(c.cluster.Directory)))
	c.runCommand("member", "rotate-key", "--directory", "rotated")
	c.enrolMember("reinvited", "reinvited", "--reinvite")
	c.runCommand("member", "revoke", "revoked")
	c.runCommand("member", "join", invitation, "--directory", "invited")

	c.eraseCoordinators()
	c.runCommand("cluster", "restore", "backup", "--cluster", "outdated-cluster")
	for _, name := range names {
		c.expectError(4, "key", "member", "rotate-key", "--directory", "thief-"+name)
	}
	c.expectError(4, "has been replaced", "member", "join", invitation, "--directory", "thief")
	require.Contains(t, listWarnings(c.getReport()), "member invite --unjoined")
}

func TestMembersJoinAgainWithOneCommandAfterARestore(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	for _, name := range []string{"=active", "revoked", "suspended"} {
		c.enrolMember(name, name, "--contracts", "200")
	}
	c.runCommand("member", "revoke", "revoked")
	c.runCommand("member", "suspend", "suspended", "--reason", "under review")
	c.expectError(4, "nobody was invited", "member", "invite", "--unjoined")
	expected := c.getMembersByName()
	c.runCommand("cluster", "backup", "backup")
	c.eraseCoordinators()
	c.runCommand("cluster", "restore", "backup")
	require.Contains(t, c.runCommand("member", "list"), "needs a new invitation after the restore; suspended once it joins; under review")

	rows, err := csv.NewReader(strings.NewReader(c.runCommand("member", "invite", "--unjoined"))).ReadAll()
	require.NoError(t, err)
	require.Len(t, rows, 3)
	for _, row := range rows[1:] {
		c.runCommand("member", "join", row[3], "--directory", strings.TrimPrefix(row[0], "'"))
	}
	for name, actual := range c.getMembersByName() {
		require.Equal(t, expected[name].State, actual.State, name)
		require.Equal(t, expected[name].ID, actual.ID, name)
		require.EqualValues(t, 200, actual.ContractCount, name)
	}
}

func TestInvitationsRepeatTheRestrictionsThatARestoreHasMissed(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	for _, name := range []string{"active", "revoked", "suspended", "readmitted"} {
		c.enrolMember(name, name, "--contracts", "200")
	}
	c.runCommand("member", "revoke", "readmitted")
	c.runCommand("cluster", "backup", "backup")
	c.runCommand("member", "invite", "readmitted", "--reinvite")
	c.runCommand("member", "suspend", "readmitted")
	c.enrolMember("later", "later", "--contracts", "200")
	c.runCommand("member", "revoke", "revoked")
	c.runCommand("member", "suspend", "suspended")
	c.runCommand("member", "suspend", "later")
	c.eraseCoordinators()

	// Without its records, the restore has the effect of one that is interrupted after its commit.
	recordDirectory, movedDirectory := filepath.Join(c.cluster.Directory, "member-restrictions"), c.getPath("moved")
	require.NoError(t, os.Rename(recordDirectory, movedDirectory))
	c.runCommand("cluster", "restore", "backup")
	require.NoError(t, os.Rename(movedDirectory, recordDirectory))

	require.NotContains(t, c.runCommand("member", "invite", "--unjoined"), "revoked,")
	c.runCommand("member", "invite", "later", "--contracts", "200")
	c.runCommand("member", "invite", "readmitted", "--reinvite")
	members := c.getMembersByName()
	require.Equal(t, protocol.MemberRevoked, members["revoked"].State)
	for name, isSuspended := range map[string]bool{"active": false, "suspended": true, "later": true, "readmitted": true} {
		require.Equal(t, isSuspended, strings.Contains(members[name].Note, "suspended once it joins"), name)
	}
}

func TestInvitationsRepeatNoRestrictionThatAnotherClusterDirectoryHasLifted(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	for _, name := range []string{"revoked", "suspended"} {
		c.enrolMember(name, name, "--contracts", "200")
	}
	c.runCommand("member", "revoke", "revoked")
	c.runCommand("member", "suspend", "suspended")
	recordDirectory, movedDirectory := filepath.Join(c.cluster.Directory, "member-restrictions"), c.getPath("moved")
	require.NoError(t, os.Rename(recordDirectory, movedDirectory))
	c.runCommand("member", "invite", "revoked", "--reinvite")
	c.runCommand("member", "reinstate", "suspended")
	require.NoError(t, os.Rename(movedDirectory, recordDirectory))

	require.Contains(t, c.runCommand("member", "invite", "--unjoined"), "revoked,")
	c.runCommand("member", "invite", "suspended", "--reinvite")
	require.NotContains(t, c.getMembersByName()["suspended"].Note, "suspended once it joins")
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
		require.Contains(t, c.getMembersByName()[name].Note, "suspended once it joins")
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
	require.Equal(t, 1, runJSON[operator.BackupSummary](c.shell, "cluster", "restore", "backup").UnpublishedUpdateCount)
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

// addManifests adds count blobs to the backup, as the manifests of runs that are too short for an archive.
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
	template := *state.Runs[0]
	for index := range count {
		if index%500 == 0 {
			run := template
			run.ID, run.Manifests = protocol.NewRunID(), slices.Clone(template.Manifests)
			state.Runs = slices.Insert(state.Runs, 0, &run)
		}
		state.Runs[0].Manifests = append(state.Runs[0].Manifests, writeBlob(fmt.Sprintf("%750d", index)))
	}
	content, err = state.EncodeSnapshot()
	require.NoError(s.t, err)
	index["state"], index["blobs"] = writeBlob(string(content)), state.ListBlobs()
	content, err = json.Marshal(index)
	require.NoError(s.t, err)
	s.writeFile("backup/backup.json", string(content))
}

// SPARSEMERGE_MANIFEST_COUNT sets the number of blobs for a measurement.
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

// interruptingTransport fails the first limit requests for each blob.
type interruptingTransport struct {
	http.RoundTripper
	stateCount    atomic.Int32
	requestCounts sync.Map
	limit         int32
}

func (i *interruptingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	count, _ := i.requestCounts.LoadOrStore(request.URL.Path, new(atomic.Int32))
	if request.URL.Path == protocol.RouteBackup.FormatPath() {
		i.stateCount.Add(1)
	} else if strings.Contains(request.URL.Path, "/blobs/") && count.(*atomic.Int32).Add(1) <= i.limit {
		return nil, io.ErrUnexpectedEOF
	}
	return i.RoundTripper.RoundTrip(request)
}

// expiringTransport refuses each blob as no longer retained while the backup has requested at most limit states.
type expiringTransport struct {
	http.RoundTripper
	stateCount atomic.Int32
	limit      int32
}

func (e *expiringTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Path == protocol.RouteBackup.FormatPath() {
		e.stateCount.Add(1)
	} else if strings.Contains(request.URL.Path, "/blobs/") && e.stateCount.Load() <= e.limit {
		return &http.Response{StatusCode: http.StatusGone, Body: io.NopCloser(strings.NewReader(`{"code": "gone"}`))}, nil
	}
	return e.RoundTripper.RoundTrip(request)
}

func TestBackupTakesUpToThreeStatesIfTheirBlobsExpire(t *testing.T) {
	t.Parallel()
	c, _ := startTraining(t, 0)
	for _, limit := range []int32{2, 3} {
		cluster, err := operator.OpenDirectory(c.cluster.Directory)
		require.NoError(t, err)
		transport := &expiringTransport{RoundTripper: cluster.CoordinatorHTTP.Transport, limit: limit}
		cluster.CoordinatorHTTP.Transport = transport
		summary, err := cluster.CreateBackup(t.Context(), c.getPath(fmt.Sprint("backup-", limit)), 0)
		require.EqualValues(t, 3, transport.stateCount.Load())
		if limit == 3 {
			require.Equal(t, protocol.CodeGone, protocol.GetCode(err))
		} else {
			require.NoError(t, err)
			require.Empty(t, summary.LostBlobs)
			require.Positive(t, summary.ByteCount)
		}
	}
}

func TestBackupContinuesWhileItsAttemptsMakeProgress(t *testing.T) {
	t.Parallel()
	c, _ := startTraining(t, 0)
	cluster, err := operator.OpenDirectory(c.cluster.Directory)
	require.NoError(t, err)
	transport := &interruptingTransport{RoundTripper: cluster.CoordinatorHTTP.Transport, limit: 15}
	cluster.CoordinatorHTTP.Transport = transport
	summary, err := cluster.CreateBackup(t.Context(), c.getPath("backup"), 0)
	require.NoError(t, err)
	require.Empty(t, summary.LostBlobs)
	require.EqualValues(t, 1, transport.stateCount.Load())
}
