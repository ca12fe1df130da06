package operator_test

import "testing"

func TestABackupWithoutARunIsRefusedByAClusterWithOtherKeys(t *testing.T) {
	t.Parallel()
	c, foreign := startConsortium(t, 0), startConsortium(t, 0)
	c.runCommand("member", "invite", "firm", "--contracts", "100")
	c.runCommand("cluster", "backup", "backup")
	foreign.expectError(4, "another signing key or authority", "cluster", "restore", c.getPath("backup"))
}
