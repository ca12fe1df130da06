package operator_test

import (
	"encoding/pem"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/operator/provision"
	"sparsemerge/internal/platform/durable"
	"sparsemerge/internal/platform/identity"
)

func TestAuthorityOfAnotherClusterIsRefused(t *testing.T) {
	t.Parallel()
	c, otherDirectory := startConsortium(t, 0), t.TempDir()
	require.NoError(t, provision.CreateCluster(otherDirectory, c.cluster.Operator.Cluster))
	require.NoError(t, os.RemoveAll(c.getPath("cluster", "authority")))
	require.NoError(t, os.Symlink(filepath.Join(otherDirectory, "authority"), c.getPath("cluster", "authority")))
	c.expectError(1, "are from different clusters", "cluster", "renew")
	c.expectError(1, "are from different clusters", "cluster", "revoke", "coordinator-1")
	c.expectError(1, "are from different clusters", "cluster", "replace-coordinator", "1", "--address", c.reserveAddress())
	c.runCommand("cluster", "wait")
}

func TestRenewalReplacesADamagedAuthorityFileThatStillParses(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	path := filepath.Join("cluster", provision.OperatorDirectory, identity.AuthorityFile)
	expected := c.readFile(path)
	block, _ := pem.Decode([]byte(expected))
	block.Bytes[len(block.Bytes)-1] ^= 1
	c.writeFile(path, string(pem.EncodeToMemory(block)))
	c.runCommand("cluster", "renew")
	require.Equal(t, expected, c.readFile(path))
}

func TestRenewalRepairsCredentialsFromAnotherAuthority(t *testing.T) {
	t.Parallel()
	c, otherDirectory := startConsortium(t, 0), t.TempDir()
	require.NoError(t, provision.CreateCluster(otherDirectory, c.cluster.Operator.Cluster))
	operatorPath := c.getPath("cluster", provision.OperatorDirectory)
	require.NoError(t, os.RemoveAll(operatorPath))
	require.NoError(t, os.Rename(filepath.Join(otherDirectory, provision.OperatorDirectory), operatorPath))
	c.removeAuthorityDigest()
	c.expectError(1, "operator/authority.pem\" and run `sparsemerge cluster renew`", "cluster", "renew")
	require.NoError(t, os.Remove(filepath.Join(operatorPath, identity.AuthorityFile)))
	c.runCommand("cluster", "renew")
	c.runCommand("cluster", "wait")
}

func TestRenewalWithoutOperatorDirectoryRefusesAnotherAuthority(t *testing.T) {
	t.Parallel()
	for name, removeEvidence := range map[string]func(s shell){
		"only the cluster file remains": func(s shell) {
			for _, name := range []string{"monitor", "coordinator-1"} {
				require.NoError(s.t, os.RemoveAll(s.getPath("cluster", name)))
			}
		},
		"the cluster file is of release 0.5.0": shell.removeAuthorityDigest,
		"a renewal has added the digest": func(s shell) {
			s.removeAuthorityDigest()
			s.runCommand("cluster", "renew")
			for _, name := range []string{"monitor", "coordinator-1"} {
				require.NoError(s.t, os.RemoveAll(s.getPath("cluster", name)))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := shell{t: t, directory: t.TempDir()}
			for _, directory := range []string{"cluster", "other"} {
				s.runCommand("cluster", "init", "--coordinators", "1", "--aggregators", "0", "--cluster", directory)
			}
			removeEvidence(s)
			require.NoError(t, os.RemoveAll(s.getPath("cluster", provision.OperatorDirectory)))
			require.NoError(t, os.Rename(s.getPath(authorityPath), s.getPath("own")))
			require.NoError(t, os.Rename(s.getPath("other", "authority"), s.getPath(authorityPath)))
			s.expectError(1, "are from different clusters", "cluster", "renew")
			require.NoDirExists(t, s.getPath("cluster", provision.OperatorDirectory))

			require.NoError(t, os.RemoveAll(s.getPath(authorityPath)))
			require.NoError(t, os.Rename(s.getPath("own"), s.getPath(authorityPath)))
			s.runCommand("cluster", "renew")
		})
	}
}

func (s shell) removeAuthorityDigest() {
	content := regexp.MustCompile(`(?m)^authority = .*$`).ReplaceAllString(s.readFile(clusterFilePath), "")
	require.NoError(s.t, durable.WriteFile(s.getPath(clusterFilePath), []byte(content)))
}
