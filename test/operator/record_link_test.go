package operator_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
)

func TestRestoreRefusesALinkToUnmountedRecords(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	c.enrolMember("firm", "firm", "--contracts", "1")
	c.runCommand("cluster", "backup", "backup")
	c.runCommand("member", "revoke", "firm")
	linkPath := c.getPath("cluster", "member-changes")
	require.NoError(t, os.Rename(linkPath, c.getPath("unmounted")))
	require.NoError(t, os.Symlink(c.getPath("volume"), linkPath))
	c.eraseCoordinators()
	c.expectError(1, "nothing was restored", "cluster", "restore", "backup")

	require.NoError(t, os.Rename(c.getPath("unmounted"), c.getPath("volume")))
	c.runCommand("cluster", "restore", "backup")
	require.Equal(t, protocol.MemberRevoked, c.getMembersByName()["firm"].State)
}
