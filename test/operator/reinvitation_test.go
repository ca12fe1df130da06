package operator_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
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
	previous.runCommand("member", "suspend", "suspended")
	c.expectError(4, "run the new release", "member", "invite", "suspended", "--reinvite")
	for _, node := range cluster.Coordinators {
		require.NoError(t, node.StopProcess())
		node.Binary = clustertest.GetBinary(t)
		require.NoError(t, node.StartProcess())
		c.runCommand("cluster", "wait")
	}
	c.enrolMember("new-key", "suspended", "--reinvite")
	require.Equal(t, protocol.MemberSuspended, c.getMembersByName()["suspended"].State)
}
