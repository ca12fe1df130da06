package operator_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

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

func TestInvisibleCharactersNeitherStayInANameNorCreateASecondMember(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	earlierNames := []string{"Bolt\u200b", "Crane", "\ufeffCrane"} // As an earlier release has stored them.
	for _, name := range earlierNames {
		_, err := c.cluster.Operator.InviteMembers(t.Context(), []operator.Invitee{{Name: name, ContractCount: 1}}, operator.InvitationOptions{Lifetime: time.Hour})
		require.NoError(t, err)
	}
	path := filepath.Join(c.directory, "firms.csv")
	require.NoError(t, os.WriteFile(path, []byte("name,contracts\n\ufeffAdler \u200b Roth,1\n"), 0o600))
	c.runCommand("member", "invite", "--csv", path)
	for _, name := range []string{"\ufeffAdler \u200b Roth", "Adler Roth", "Bolt\u200b", "Bolt"} {
		c.runCommand("member", "invite", name, "--reinvite")
		c.expectError(4, "", "member", "invite", name, "--contracts", "1")
		c.runCommand("member", "set-weight", name, "7")
	}
	c.runCommand("member", "set-weight", "\ufeffCrane", "7")
	counts := map[string]uint32{}
	for name, member := range c.getMembersByName() {
		counts[name] = member.ContractCount
	}
	require.Equal(t, map[string]uint32{"Adler Roth": 7, "Bolt\u200b": 7, "Crane": 1, "\ufeffCrane": 7}, counts)
}
