package operator_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/operator"
	"sparsemerge/internal/operator/localcluster/clustertest"
	"sparsemerge/internal/platform/identity"
	"sparsemerge/internal/testbed/knownbug"
)

func TestRestoreOrdersChangesWithoutClocks(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	runWithClockOffset := func(offset string, arguments ...string) {
		command := c.newCommand(arguments...)
		command.Env = append(command.Env, identity.ClockOffsetVariable+"="+offset)
		output, err := command.CombinedOutput()
		require.NoError(t, err, string(output))
	}
	for _, name := range []string{"revoked", "suspended", "unchanged"} {
		c.enrolMember(name, name, "--contracts", "100")
	}
	runWithClockOffset("10m", "cluster", "backup", "ahead")
	runWithClockOffset("-10m", "cluster", "backup", "behind")
	c.runCommand("member", "revoke", "revoked")
	runWithClockOffset("20m", "member", "reinstate", "suspended")
	c.runCommand("member", "suspend", "suspended")
	expected := c.getMembersByName()
	for _, backup := range []string{"ahead", "behind"} {
		c.eraseCoordinators()
		c.runCommand("cluster", "restore", backup)
		require.Equal(t, expected, c.getMembersByName(), backup)
	}
}

// Neither later backup has the revocation, although each has counted more commands.
func TestChangeAfterARestoreOutlastsTheRestoreOfALaterBackup(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	c.enrolMember("first", "first", "--contracts", "100")
	c.writeAdapter("initial")
	c.runCommand("cluster", "backup", "early")
	laterBackups := []string{"before-restore", "after-restore"}
	for _, backup := range laterBackups {
		c.createRun("initial")
		for _, action := range []string{"pause", "resume", "pause", "resume"} {
			c.runCommand("run", action)
		}
		c.runCommand("cluster", "backup", backup)
		c.eraseCoordinators()
		c.runCommand("cluster", "restore", "early")
	}
	c.runCommand("member", "revoke", "first")
	for _, backup := range laterBackups {
		c.eraseCoordinators()
		c.runCommand("cluster", "restore", backup)
		require.Equal(t, protocol.MemberRevoked, c.getMembersByName()["first"].State, backup)
	}
}

// interruptingTransport calls interrupt in place of returning the response to a command.
type interruptingTransport struct {
	http.RoundTripper
	interrupt context.CancelFunc
}

func (i interruptingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := i.RoundTripper.RoundTrip(request)
	if err != nil || request.Method != http.MethodPost || response.StatusCode != http.StatusOK {
		return response, err
	}
	_ = response.Body.Close()
	i.interrupt()
	return nil, context.Canceled
}

func TestRestrictionWithoutAResponseOutlastsRestore(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	for _, name := range []string{"revoked", "reinvited", "reinstated", "refused"} {
		c.enrolMember(name, name, "--contracts", "100")
	}
	c.runCommand("member", "suspend", "reinstated")
	c.runCommand("cluster", "backup", "backup")
	openInterrupted := func() (context.Context, *operator.Operator) {
		cluster, err := operator.OpenDirectory(c.cluster.Directory)
		require.NoError(t, err)
		ctx, cancel := context.WithCancel(t.Context())
		cluster.CoordinatorHTTP.Transport = interruptingTransport{cluster.CoordinatorHTTP.Transport, cancel}
		return ctx, cluster
	}
	for name, action := range map[string]protocol.MemberAction{"revoked": protocol.ActionRevoke, "reinstated": protocol.ActionReinstate} {
		ctx, cluster := openInterrupted()
		_, err := cluster.ChangeMember(ctx, protocol.MemberChange{Name: name, Action: action})
		require.Error(t, err)
	}
	ctx, cluster := openInterrupted()
	_, err := cluster.InviteMembers(ctx, []operator.Invitee{{Name: "reinvited"}}, operator.InvitationOptions{Lifetime: waitTimeout, Reinvite: true})
	require.Error(t, err)
	c.expectError(4, "already exists", "member", "invite", "refused", "--contracts", "100")

	c.eraseCoordinators()
	_, stderr := c.expectExit(0, "cluster", "restore", "backup")
	require.Equal(t, 3, strings.Count(stderr, "got no response"))
	members := c.getMembersByName()
	require.Equal(t, protocol.MemberRevoked, members["revoked"].State)
	require.Empty(t, members["reinvited"].PublicKey)
	require.Equal(t, protocol.MemberSuspended, members["reinstated"].State)
	require.Equal(t, protocol.MemberActive, members["refused"].State)
}

func TestRestoreRepeatsNoCommandFromBeforeTheClusterWasErased(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	c.writeAdapter("initial")
	c.createRun("initial") // It raises the format of the state, so the later commands are counted.
	c.enrolMember("trial", "first", "--contracts", "100")
	for _, action := range []string{"suspend", "reinstate"} {
		c.runCommand("member", action, "first")
	}
	c.eraseCoordinators()
	c.createRun("initial")
	c.enrolMember("first", "first", "--contracts", "100")
	c.runCommand("member", "suspend", "first")
	c.runCommand("cluster", "backup", "backup")

	c.eraseCoordinators()
	c.runCommand("cluster", "restore", "backup")
	require.Equal(t, protocol.MemberSuspended, c.getMembersByName()["first"].State)
}

func TestRestoreOrdersTheCommandsOfARollingUpgrade(t *testing.T) {
	t.Parallel()
	previousBinary, cluster := buildRelease(t, "62ecff2"), clustertest.CreateCluster(t, 3, 0)
	for _, node := range cluster.Coordinators {
		node.Binary = previousBinary
	}
	clustertest.StartNodes(t, cluster)
	c := &consortium{shell: shell{t: t, directory: filepath.Dir(cluster.Directory)}, cluster: cluster}
	previous := shell{t: t, directory: c.directory, binary: previousBinary}
	previous.enrolMember("first", "first", "--contracts", "100")
	previous.enrolMember("second", "second", "--contracts", "100")
	previous.enrolMember("third", "third", "--contracts", "100")
	c.runCommand("cluster", "backup", "before")
	previous.runCommand("member", "revoke", "second")
	previous.runCommand("member", "suspend", "third")
	replacedKey := c.getMembersByName()["first"].PublicKey
	c.runCommand("member", "rotate-key", "--directory", "first")
	for index, node := range cluster.Coordinators {
		require.NoError(t, node.StopProcess())
		node.Binary = clustertest.GetBinary(t)
		require.NoError(t, node.StartProcess())
		if c.runCommand("cluster", "wait"); index > 0 {
			continue
		}
		// The upgraded coordinator gets the first command, and one of the earlier release the second.
		for target, action := range []protocol.MemberAction{protocol.ActionReinstate, protocol.ActionSuspend} {
			sender, err := operator.OpenDirectory(cluster.Directory)
			require.NoError(t, err)
			sender.Client.SetCoordinators([]string{cluster.Coordinators[target].Address})
			require.NoError(t, sender.SendMemberChange(t.Context(), protocol.MemberChange{Name: "first", Action: action}))
		}
	}
	c.writeAdapter("initial")
	c.createRun("initial") // It completes the upgrade.
	c.runCommand("cluster", "backup", "after")
	for _, backup := range []string{"after", "before"} {
		c.eraseCoordinators()
		c.runCommand("cluster", "restore", backup)
		members := c.getMembersByName()
		require.Equal(t, protocol.MemberSuspended, members["first"].State, backup)
		require.Equal(t, protocol.MemberRevoked, members["second"].State, backup)
		require.Equal(t, protocol.MemberSuspended, members["third"].State, backup)
	}
	var err error
	if replacedKey.Equal(c.getMembersByName()["first"].PublicKey) {
		err = fmt.Errorf("key %x is valid again", replacedKey)
	}
	knownbug.ExpectFailure(t, "Restoring a backup of 0.4.0 or earlier undoes the key rotations", err)
}

// startPreviousReleaseWithMember starts one coordinator of 0.4.0, and enrols name without a record in the cluster directory.
func startPreviousReleaseWithMember(t *testing.T, name string) *consortium {
	previousBinary, cluster := buildRelease(t, "62ecff2"), clustertest.CreateCluster(t, 1, 0)
	cluster.Coordinators[0].Binary = previousBinary
	clustertest.StartNodes(t, cluster)
	c := &consortium{shell: shell{t: t, directory: filepath.Dir(cluster.Directory)}, cluster: cluster}
	shell{t: t, directory: c.directory, binary: previousBinary}.enrolMember(name, name, "--contracts", "100")
	return c
}

// The backup of 0.4.0 has count 0, and no record shows the count at which the upgraded cluster has started.
func TestChangeAfterRestoringAnEarlierReleaseOutlastsTheNextRestore(t *testing.T) {
	t.Parallel()
	c := startPreviousReleaseWithMember(t, "first")
	node := c.cluster.Coordinators[0]
	c.runCommand("cluster", "backup", "before")
	require.NoError(t, node.StopProcess())
	node.Binary = clustertest.GetBinary(t)
	clustertest.StartNodes(t, c.cluster)
	c.writeAdapter("initial")
	c.createRun("initial") // It completes the upgrade.
	c.runCommand("cluster", "backup", "after")

	c.eraseCoordinators()
	c.runCommand("cluster", "restore", "before")
	c.runCommand("member", "revoke", "first")
	c.eraseCoordinators()
	c.runCommand("cluster", "restore", "after")
	require.Equal(t, protocol.MemberRevoked, c.getMembersByName()["first"].State)
}

func TestRestoredSuspensionDoesNotOverrideANewerBackup(t *testing.T) {
	t.Parallel()
	c := startPreviousReleaseWithMember(t, "reinstated")
	node := c.cluster.Coordinators[0]
	previous := shell{t: t, directory: c.directory, binary: node.Binary}
	previous.runCommand("member", "suspend", "reinstated")
	previous.runCommand("cluster", "backup", "older")
	previous.runCommand("member", "reinstate", "reinstated")
	c.runCommand("cluster", "backup", "newer")
	node.Binary = clustertest.GetBinary(t)

	c.eraseCoordinators()
	c.runCommand("cluster", "restore", "older")
	c.runCommand("cluster", "wait")
	require.Equal(t, protocol.MemberSuspended, c.getMembersByName()["reinstated"].State)
	c.eraseCoordinators()
	c.runCommand("cluster", "restore", "newer")
	require.Equal(t, protocol.MemberActive, c.getMembersByName()["reinstated"].State)
}

// lossyTransport loses the response to the first successful command.
type lossyTransport struct {
	http.RoundTripper
	hasLostResponse atomic.Bool
	// onLoss, if set, runs before the retry.
	onLoss func()
}

func (l *lossyTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := l.RoundTripper.RoundTrip(request)
	if err != nil || request.Method != http.MethodPost || response.StatusCode != http.StatusOK || l.hasLostResponse.Swap(true) {
		return response, err
	}
	_ = response.Body.Close()
	if l.onLoss != nil {
		l.onLoss()
	}
	return nil, io.ErrUnexpectedEOF
}

func TestRetriedInvitationIsNotRepeatedOverALaterBackup(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	c.writeAdapter("initial")
	c.createRun("initial") // It raises the format of the state, so the later commands are counted.
	sender, err := operator.OpenDirectory(c.cluster.Directory)
	require.NoError(t, err)
	transport := &lossyTransport{RoundTripper: sender.CoordinatorHTTP.Transport}
	sender.CoordinatorHTTP.Transport = transport
	invitations, err := sender.InviteMembers(t.Context(), []operator.Invitee{{Name: "first", ContractCount: 100}}, operator.InvitationOptions{Lifetime: time.Hour})
	require.NoError(t, err)
	require.True(t, transport.hasLostResponse.Load())
	c.runCommand("member", "join", invitations[0].Text, "--directory", "first")
	c.runCommand("cluster", "backup", "backup")

	c.eraseCoordinators()
	c.runCommand("cluster", "restore", "backup")
	require.Equal(t, protocol.MemberActive, c.getMembersByName()["first"].State)
}

// reinstateWithLostResponse calls onLoss between the attempt that takes effect and its retry.
func (c *consortium) reinstateWithLostResponse(name string, onLoss func()) {
	sender, err := operator.OpenDirectory(c.cluster.Directory)
	require.NoError(c.t, err)
	sender.CoordinatorHTTP.Transport = &lossyTransport{RoundTripper: sender.CoordinatorHTTP.Transport, onLoss: onLoss}
	require.NoError(c.t, sender.SendMemberChange(c.t.Context(), protocol.MemberChange{Name: name, Action: protocol.ActionReinstate}))
}

func TestRestoreKeepsACommandThatPrecededTheRetryOfAnEarlierOne(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	c.enrolMember("first", "first", "--contracts", "100")
	c.writeAdapter("initial")
	c.createRun("initial") // It raises the format of the state, so the later commands are counted.
	c.runCommand("member", "suspend", "first")
	c.runCommand("cluster", "backup", "before")
	c.reinstateWithLostResponse("first", func() {
		c.runCommand("member", "suspend", "first")
		c.runCommand("cluster", "backup", "between")
	})
	require.Equal(t, protocol.MemberSuspended, c.getMembersByName()["first"].State)

	for _, backup := range []string{"between", "before"} {
		c.eraseCoordinators()
		c.runCommand("cluster", "restore", backup)
		require.Equal(t, protocol.MemberSuspended, c.getMembersByName()["first"].State, backup)
	}
}

// The first attempt takes effect while the state has no count.
func TestRestoreKeepsACommandThatPrecededARetryAcrossTheUpgrade(t *testing.T) {
	t.Parallel()
	c := startPreviousReleaseWithMember(t, "first")
	node := c.cluster.Coordinators[0]
	c.writeAdapter("initial")
	c.runCommand("member", "suspend", "first")
	c.runCommand("cluster", "backup", "before")
	c.reinstateWithLostResponse("first", func() {
		require.NoError(t, node.StopProcess())
		node.Binary = clustertest.GetBinary(t)
		clustertest.StartNodes(t, c.cluster)
		c.createRun("initial") // It completes the upgrade.
		c.runCommand("member", "suspend", "first")
	})
	require.Equal(t, protocol.MemberSuspended, c.getMembersByName()["first"].State)
	c.runCommand("cluster", "backup", "after")

	for _, backup := range []string{"after", "before"} {
		c.eraseCoordinators()
		c.runCommand("cluster", "restore", backup)
		require.Equal(t, protocol.MemberSuspended, c.getMembersByName()["first"].State, backup)
	}
}

// Neither command has a number, and the response to the retry does not show which attempt took effect.
func TestRestoreOrdersOverlappingCommandsBeforeTheUpgrade(t *testing.T) {
	t.Parallel()
	c := startPreviousReleaseWithMember(t, "first")
	node := c.cluster.Coordinators[0]
	c.runCommand("member", "suspend", "first")
	c.runCommand("cluster", "backup", "before")
	c.reinstateWithLostResponse("first", func() { c.runCommand("member", "suspend", "first") })
	require.Equal(t, protocol.MemberSuspended, c.getMembersByName()["first"].State)

	node.Binary = clustertest.GetBinary(t)
	c.eraseCoordinators()
	c.runCommand("cluster", "restore", "before")
	var err error
	if state := c.getMembersByName()["first"].State; state != protocol.MemberSuspended {
		err = fmt.Errorf("the member is %s, expected %s", state, protocol.MemberSuspended)
	}
	knownbug.ExpectFailure(t, "Restoring a backup of 0.4.0 or earlier can swap two commands that overlapped before the upgrade", err)
}
