package operator_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/operator"
	"sparsemerge/internal/operator/provision"
	"sparsemerge/internal/platform/config"
)

func TestRestoreRevokesACoordinatorWhoseReplacementWasIncomplete(t *testing.T) {
	t.Parallel()
	c, _ := startStoreTraining(t, 1, 0)
	c.runCommand("cluster", "backup", "backup")
	added := runJSON[provision.Node](c.shell, "cluster", "replace-coordinator", "1", "--address", c.reserveAddress())
	c.eraseNode(c.cluster.Coordinators[0])
	cluster, err := provision.LoadCluster(c.cluster.Directory)
	require.NoError(t, err)
	cluster.Coordinators[0].Join, cluster.Coordinators[0].PreviousAddress = false, ""
	require.NoError(t, config.WriteTOML(filepath.Join(c.cluster.Directory, provision.ClusterFile), cluster))
	c.runCommand("cluster", "renew")
	c.startProcess(added.Name, "coordinator", "--directory", c.getPath(added.Directory))
	c.runCommand("cluster", "wait")
	c.runCommand("cluster", "restore", "backup")
	require.Contains(t, c.runCommand("cluster", "revocations"), "coordinator-1")
}

func TestEmptyRunFlagDoesNotSelectTheProductionRun(t *testing.T) {
	t.Parallel()
	c, _ := startStoreTraining(t, 1, 0)
	c.expectError(2, "--run is empty", "run", "stop", "--run", "")
	require.Equal(t, protocol.RunRunning, c.getReport().Runs[0].State)
}

func TestRestoreRepeatsTheRevocationsAndSuspensionsSinceTheBackup(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	for _, name := range []string{"revoked", "suspended", "readmitted"} {
		c.enrolMember(name, name, "--contracts", "200")
	}
	c.runCommand("cluster", "backup", "backup")
	c.runCommand("member", "revoke", "revoked")
	c.runCommand("member", "suspend", "suspended", "--reason", "under review")
	for _, action := range []string{"suspend", "reinstate", "revoke"} {
		c.runCommand("member", action, "readmitted")
	}
	c.enrolMember("readmitted", "readmitted", "--reinvite")
	c.eraseCoordinators()
	c.runCommand("cluster", "restore", "backup")
	for _, invitation := range runJSON[[]operator.Invitation](c.shell, "member", "invite", "--unjoined") {
		c.runCommand("member", "join", invitation.Text, "--directory", invitation.Name)
	}
	members := c.getMembersByName()
	require.Equal(t, protocol.MemberRevoked, members["revoked"].State)
	require.Equal(t, protocol.MemberSuspended, members["suspended"].State)
	require.Equal(t, protocol.MemberActive, members["readmitted"].State)
}
