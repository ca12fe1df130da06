package operator_test

import (
	"context"
	"fmt"
	"net/http"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/operator"
	"sparsemerge/internal/operator/localcluster/clustertest"
)

// observingTransport calls onResponse after each request, before the client gets the result.
type observingTransport struct {
	http.RoundTripper
	onResponse func(route protocol.Route, err error)
}

func (o observingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := o.RoundTripper.RoundTrip(request)
	o.onResponse(protocol.Route(request.Method+" "+request.URL.Path), err)
	return response, err
}

func (c *consortium) openObservedOperator(onResponse func(route protocol.Route, err error)) *operator.Operator {
	cluster, err := operator.OpenDirectory(c.cluster.Directory)
	require.NoError(c.t, err)
	cluster.CoordinatorHTTP.Transport = observingTransport{cluster.CoordinatorHTTP.Transport, onResponse}
	return cluster
}

// changeWithoutRecord sends a change as the commands of 0.4.0 do.
func (c *consortium) changeWithoutRecord(name string, action protocol.MemberAction) {
	require.NoError(c.t, c.cluster.Operator.Client.ChangeMember(c.t.Context(), protocol.MemberChange{Name: name, Action: action}))
}

// enrolWithoutRecord writes the record of the invitation to another directory.
func (c *consortium) enrolWithoutRecord(name string, options operator.InvitationOptions) {
	cluster, err := operator.OpenDirectory(c.cluster.Directory)
	require.NoError(c.t, err)
	cluster.Directory, options.Lifetime = c.t.TempDir(), time.Hour
	invitations, err := cluster.InviteMembers(c.t.Context(), []operator.Invitee{{Name: name, ContractCount: 100}}, options)
	require.NoError(c.t, err)
	c.runCommand("member", "join", invitations[0].Text, "--directory", "unrecorded-"+name)
}

func TestWaitChecksTheNodesAfterUpdatingTheClusterDirectory(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	node := c.cluster.Coordinators[0]
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var isKilled atomic.Bool
	var failedProbeCount atomic.Int32
	err := c.openObservedOperator(func(route protocol.Route, err error) {
		if route == protocol.RouteStatus && !isKilled.Swap(true) {
			node.KillProcess()
		}
		if route == protocol.RouteReplicaStatus && isKilled.Load() && err != nil && failedProbeCount.Add(1) == 4 {
			cancel()
		}
	}).WaitUntilHealthy(ctx)
	require.ErrorContains(t, err, fmt.Sprintf("coordinator 1 at %s", node.Address))
}

func TestInterruptedWaitFailsAndRecordsNoRestriction(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	c.enrolWithoutRecord("first", operator.InvitationOptions{})
	c.changeWithoutRecord("first", protocol.ActionRevoke)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	cluster, err := operator.OpenDirectory(c.cluster.Directory)
	require.NoError(t, err)
	cluster.CoordinatorHTTP.Transport = stateInterruptingTransport{cluster.CoordinatorHTTP.Transport, cancel}
	require.ErrorIs(t, cluster.WaitUntilHealthy(ctx), context.Canceled)
	recordDirectory := filepath.Join(c.cluster.Directory, "member-changes")
	require.NoDirExists(t, recordDirectory)
	c.runCommand("cluster", "wait")
	require.DirExists(t, recordDirectory)
}

// stateInterruptingTransport calls interrupt in place of reading the state or the audit log.
type stateInterruptingTransport struct {
	http.RoundTripper
	interrupt context.CancelFunc
}

func (s stateInterruptingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if isStateRoute(protocol.Route(request.Method + " " + request.URL.Path)) {
		s.interrupt()
		return nil, context.Canceled
	}
	return s.RoundTripper.RoundTrip(request)
}

func isStateRoute(route protocol.Route) bool {
	return route == protocol.RouteBackup || route == protocol.RouteAudit
}

func TestRecordOfAWaitPrecedesACommandDuringThatWait(t *testing.T) {
	t.Parallel()
	c := startPreviousReleaseWithMember(t, "first")
	c.runCommand("cluster", "backup", "before")
	c.changeWithoutRecord("first", protocol.ActionSuspend)
	reinstateMember := sync.OnceFunc(func() { c.runCommand("member", "reinstate", "first") })
	require.NoError(t, c.openObservedOperator(func(route protocol.Route, _ error) {
		if isStateRoute(route) {
			reinstateMember()
		}
	}).WaitUntilHealthy(t.Context()))

	c.cluster.Coordinators[0].Binary = clustertest.GetBinary(t)
	c.eraseCoordinators()
	c.runCommand("cluster", "restore", "before")
	require.Equal(t, protocol.MemberActive, c.getMembersByName()["first"].State)
}

func TestUnrecordedRestrictionsOutlastTheRestoreOfACountingBackup(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	c.writeAdapter("initial")
	c.createRun("initial") // It raises the format of the state, so the later commands are counted.
	for _, name := range []string{"revoked", "suspended", "reinstated"} {
		c.enrolMember(name, name, "--contracts", "100")
	}
	c.runCommand("cluster", "backup", "backup")
	c.runCommand("member", "suspend", "suspended")
	c.runCommand("member", "reinstate", "suspended")
	c.enrolWithoutRecord("later", operator.InvitationOptions{})
	c.changeWithoutRecord("revoked", protocol.ActionRevoke)
	for _, name := range []string{"suspended", "reinstated", "later"} {
		c.changeWithoutRecord(name, protocol.ActionSuspend)
	}
	c.runCommand("cluster", "wait")
	c.runCommand("member", "reinstate", "reinstated")

	c.eraseCoordinators()
	c.runCommand("cluster", "restore", "backup")
	members := c.getMembersByName()
	require.Equal(t, protocol.MemberRevoked, members["revoked"].State)
	require.Equal(t, protocol.MemberSuspended, members["suspended"].State)
	require.Equal(t, protocol.MemberActive, members["reinstated"].State)
	c.enrolMember("new-key", "later", "--reinvite")
	later := c.getMembersByName()["later"]
	require.Equal(t, protocol.MemberSuspended, later.State)
	require.EqualValues(t, 100, later.ContractCount)
}

func TestRestrictionOutlastsRestoreWithoutAConfirmedInvitation(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	c.runCommand("cluster", "backup", "backup")
	cluster, err := operator.OpenDirectory(c.cluster.Directory)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	cluster.CoordinatorHTTP.Transport = interruptingTransport{cluster.CoordinatorHTTP.Transport, cancel}
	_, err = cluster.InviteMembers(ctx, []operator.Invitee{{Name: "unanswered", ContractCount: 300}}, operator.InvitationOptions{Lifetime: time.Hour})
	require.Error(t, err)
	c.enrolMember("unanswered", "unanswered", "--reinvite")
	c.runCommand("member", "suspend", "unanswered")
	c.enrolWithoutRecord("unrecorded", operator.InvitationOptions{})
	c.runCommand("member", "revoke", "unrecorded")

	c.eraseCoordinators()
	stdout, stderr := c.expectExit(0, "cluster", "restore", "backup")
	require.Equal(t, protocol.MemberRevoked, c.getMembersByName()["unrecorded"].State)
	require.Contains(t, stdout, "has recorded (3)")
	require.Regexp(t, `pass --contracts.*unrecorded`, stderr)
	c.enrolMember("new-key", "unanswered", "--reinvite")
	unanswered := c.getMembersByName()["unanswered"]
	require.Equal(t, protocol.MemberSuspended, unanswered.State)
	require.EqualValues(t, 300, unanswered.ContractCount)
}

func TestSuspensionAfterAnUnrecordedReinvitationOutlastsRestore(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	c.enrolMember("first", "first", "--contracts", "100")
	c.runCommand("member", "revoke", "first")
	c.runCommand("cluster", "backup", "backup")
	c.enrolWithoutRecord("first", operator.InvitationOptions{Reinvite: true})
	c.runCommand("member", "suspend", "first")

	c.eraseCoordinators()
	c.runCommand("cluster", "restore", "backup")
	require.Equal(t, protocol.MemberRevoked, c.getMembersByName()["first"].State)
	c.enrolMember("new-key", "first", "--reinvite")
	require.Equal(t, protocol.MemberSuspended, c.getMembersByName()["first"].State)
}
