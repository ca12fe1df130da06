package operator_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/operator"
	"sparsemerge/internal/operator/localcluster/clustertest"
)

func TestSuspendedMemberIsNotReinvitedDuringAnUpgrade(t *testing.T) {
	t.Parallel()
	previousBinary, cluster := buildRelease(t, "62ecff2"), clustertest.CreateCluster(t, 3, 0)
	for _, node := range cluster.Coordinators {
		node.Binary = previousBinary
	}
	clustertest.StartNodes(t, cluster)
	c := &consortium{shell: shell{t: t, directory: filepath.Dir(cluster.Directory)}, cluster: cluster}
	previous := shell{t: t, directory: c.directory, binary: previousBinary}
	previous.enrolMember("suspended", "suspended", "--contracts", "100")
	previous.enrolMember("active", "active", "--contracts", "100")
	c.runCommand("member", "suspend", "suspended")
	for _, node := range cluster.Coordinators {
		sender, err := operator.OpenDirectory(cluster.Directory)
		require.NoError(t, err)
		invitees := []operator.Invitee{{Name: "active"}, {Name: "suspended"}}
		_, err = sender.InviteMembers(t.Context(), invitees, operator.InvitationOptions{Lifetime: waitTimeout, Reinvite: true})
		require.Equal(t, protocol.CodeConflict, protocol.GetCode(err), "%v", err)
		require.Equal(t, protocol.MemberSuspended, c.getMembersByName()["suspended"].State)
		c.runCommand("member", "invite", "active", "--reinvite")

		require.NoError(t, node.StopProcess())
		node.Binary = clustertest.GetBinary(t)
		require.NoError(t, node.StartProcess())
		c.runCommand("cluster", "wait")
	}
	c.writeAdapter("initial")
	c.createRun("initial") // It completes the upgrade.
	c.enrolMember("new-key", "suspended", "--reinvite")
	require.Equal(t, protocol.MemberSuspended, c.getMembersByName()["suspended"].State)
}
