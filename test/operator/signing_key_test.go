package operator_test

import (
	"crypto/ed25519"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/member"
	"sparsemerge/internal/operator/evidence"
	"sparsemerge/internal/operator/localcluster"
	"sparsemerge/internal/operator/localcluster/clustertest"
	"sparsemerge/internal/platform/identity"
)

const auditorKeyPath = "cluster/monitor/cluster-key.pem"

func (s shell) rotateSigningKey() protocol.KeyEpoch {
	return runJSON[protocol.KeyEpoch](s, "cluster", "rotate-key")
}

// getStoredEpoch returns the newest epoch in a member directory.
func (s shell) getStoredEpoch(directory string) protocol.KeyEpoch {
	stored, err := member.LoadConfig(s.getPath(directory))
	require.NoError(s.t, err)
	return stored.GetKeyChain().GetNewestEpoch()
}

func (c *consortium) getSigningKeyState() protocol.SigningKeyState {
	state, err := c.cluster.Operator.Client.GetSigningKeyState(c.t.Context())
	require.NoError(c.t, err)
	return state
}

func getSigningKeyPath(node *localcluster.Node, key ed25519.PublicKey) string {
	return filepath.Join(node.DataDirectory, "signing-keys", fmt.Sprintf("%x.pem", key))
}

// forgeManifest signs a manifest in the evidence directory with key instead.
func (s shell) forgeManifest(directory string, version uint32, key ed25519.PrivateKey) {
	path := filepath.Join(directory, "manifests", fmt.Sprintf("%d.json", version))
	manifest, err := protocol.DecodeManifest([]byte(s.readFile(path)))
	require.NoError(s.t, err)
	signed, err := protocol.SignMessage(key, manifest)
	require.NoError(s.t, err)
	content, _, err := signed.EncodeJSON()
	require.NoError(s.t, err)
	s.writeFile(path, string(content))
}

func TestRunContinuesAcrossRotationsAndEvidenceFollowsTheChain(t *testing.T) {
	t.Parallel()
	c, firms := startTraining(t, 1)
	firstKey := c.copyCredentials("coordinator-1").SigningKey
	oldInvitation := strings.TrimSpace(c.runCommand("member", "invite", "late", "--contracts", "1"))
	c.writeFile("old-key.pem", c.readFile(auditorKeyPath))
	c.runCommand("evidence", "old")
	c.runCommand("member", "evidence", "old-own", "--directory", "first")

	// One update of round 2 is saved before the rotation, and the other after it.
	var first protocol.KeyEpoch
	c.completeRound(firms, func(index int, task *member.Task) {
		if index == 1 {
			c.waitUntil(func(t *assert.CollectT) { require.Equal(t, 1, c.getRun().Round.SavedCount) })
			first = c.rotateSigningKey()
		}
		c.submitDelta(firms[index], task, index)
	})
	require.EqualValues(t, 1, first.LastManifests[0].Version)

	// The second member is offline for two epochs, of which the second has no manifest to state.
	firms[1].agent.KillProcess()
	c.runCommand("run", "pause")
	require.EqualValues(t, 2, c.rotateSigningKey().LastManifests[0].Version)
	newest := c.rotateSigningKey()
	require.Empty(t, newest.LastManifests)
	c.runCommand("run", "resume")
	firms[1] = c.startAgent("second")
	c.trainRound(firms...)
	require.Equal(t, newest, c.getStoredEpoch("second"))
	require.Equal(t, c.readVersion(firms[0]), c.readVersion(firms[1]))

	c.runCommand("evidence", "new")
	c.runCommand("member", "evidence", "new-own", "--directory", "first")
	for _, directory := range []string{"new", "new-own"} {
		summary := runJSON[evidence.Summary](c.shell, "verify", directory, "--directory", "first")
		require.Equal(t, []any{3, newest.Number, false}, []any{summary.SavedReceiptCount, summary.KeyEpoch, summary.IsForgeable}, directory)
	}
	require.EqualValues(t, 3, runJSON[evidence.Summary](c.shell, "verify", "new", "--cluster-key", auditorKeyPath).SummedRoundCount)
	require.False(t, runJSON[evidence.Summary](c.shell, "verify", "old", "--cluster-key", auditorKeyPath).IsForgeable, "it ends at a last manifest")
	c.runCommand("verify", "old-own", "--directory", "first")
	c.runCommand("verify", "old", "--cluster-key", "old-key.pem")
	c.expectError(5, "from before the first key rotation", "verify", "new", "--cluster-key", "old-key.pem")

	// The forger omits the epochs, so only the verifier's stored ones can refuse the evidence.
	index, err := evidence.ReadIndex(c.getPath("new"))
	require.NoError(t, err)
	index.KeyEpochs = protocol.KeyEpochs{}
	content, err := json.Marshal(index)
	require.NoError(t, err)
	c.writeFile("new/evidence.json", string(content))
	c.forgeManifest("new", 3, firstKey)
	c.runCommand("cluster", "renew")
	c.expectError(5, protocol.ErrRetiredKey.Error(), "verify", "new", "--cluster-key", auditorKeyPath)
	c.expectError(5, protocol.ErrRetiredKey.Error(), "verify", "new", "--directory", "second")

	c.runCommand("run", "stop")
	firms = append(firms, c.joinFirm("late", oldInvitation))
	c.waitUntil(func(t *assert.CollectT) { require.Equal(t, protocol.RunFinished, c.getRun().State) })
	c.createRun("initial")
	c.trainRound(firms...)
	c.runCommand("evidence", "later-run")
	c.runCommand("verify", "later-run", "--directory", "late")
	c.forgeManifest("later-run", 0, firstKey)
	c.expectError(5, protocol.ErrRetiredKey.Error(), "verify", "later-run", "--directory", "late")
}

func TestRevokedCoordinatorDoesNotGetTheNewSigningKey(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	subject, peer := c.cluster.Coordinators[0], c.cluster.Coordinators[1]
	stolen := c.copyCredentials(subject.Name)

	// The coordinator keeps running with its old certificate.
	subject.KillProcess()
	require.NoError(t, os.CopyFS(c.getPath("stolen"), os.DirFS(subject.Directory)))
	stolenProcess := c.startProcess("stolen", "coordinator", "--directory", c.getPath("stolen"))
	c.runCommand("cluster", "wait")
	c.runCommand("cluster", "revoke", subject.Name)
	state := c.getSigningKeyState()
	require.False(t, state.IsRotationDue)
	require.FileExists(t, getSigningKeyPath(peer, state.Key))
	stolenClient := client.NewClient(client.Config{
		HTTP: client.NewHTTPClient(stolen.GetClientTLS(), client.TransportOptions{}), Coordinators: []string{peer.Address}, AttemptLimit: 1,
	})
	require.Equal(t, protocol.CodeUnauthenticated, protocol.GetCode(stolenClient.RequestSigningKey(t.Context())))
	require.NoDirExists(t, c.getPath("stolen", "data", "signing-keys"))

	// A member that is invited afterwards has the epoch before it has seen any view.
	c.enrolMember("first", "first", "--contracts", "1")
	require.Equal(t, state.Key, c.getStoredEpoch("first").Key)
	joined, err := member.NewClient(c.getPath("first"))
	require.NoError(t, err)
	_, err = joined.SelectReplica(subject.Address, 1).GetView(t.Context(), "")
	require.ErrorIs(t, err, identity.ErrRevoked)

	stolenProcess.KillProcess()
	clustertest.StartNodes(t, c.cluster)
	require.FileExists(t, getSigningKeyPath(subject, state.Key))
}

func TestEveryCoordinatorGetsTheSigningKeyButNoBackupDoes(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	absent, erased, damaged := c.cluster.Coordinators[0], c.cluster.Coordinators[1], c.cluster.Coordinators[2]
	absent.KillProcess()
	epoch := c.rotateSigningKey()
	c.runCommand("cluster", "renew")
	clustertest.StartNodes(t, c.cluster)
	c.eraseNode(erased)
	clustertest.StartNodes(t, c.cluster)
	damaged.KillProcess()
	require.NoError(t, os.Truncate(getSigningKeyPath(damaged, epoch.Key), 40))
	clustertest.StartNodes(t, c.cluster)
	var key ed25519.PrivateKey
	for _, node := range c.cluster.Coordinators {
		var err error
		key, err = identity.ReadPrivateKey(getSigningKeyPath(node, epoch.Key))
		require.NoError(t, err)
		require.Equal(t, epoch.Key, key.Public())
	}

	c.runCommand("cluster", "backup", "backup")
	encoded, err := identity.EncodePrivateKey(key)
	require.NoError(t, err)
	require.NoError(t, filepath.WalkDir(c.directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() || filepath.Base(filepath.Dir(path)) == "signing-keys" {
			return err
		}
		content, _ := os.ReadFile(path) // A coordinator may have deleted the file.
		for _, form := range []string{string(key.Seed()), hex.EncodeToString(key.Seed()), base64.StdEncoding.EncodeToString(key.Seed()), string(encoded)} {
			require.NotContains(t, string(content), form, path)
		}
		return nil
	}))

	// Another rotation repairs a cluster that has lost every copy.
	for _, node := range c.cluster.Coordinators {
		node.KillProcess()
		require.NoError(t, os.Remove(getSigningKeyPath(node, epoch.Key)))
	}
	for _, node := range c.cluster.Coordinators { // An earlier start would let it get the key from a peer.
		require.NoError(t, node.StartProcess())
	}
	c.expectError(3, "cluster rotate-key", "cluster", "wait", "--timeout", "5s")
	c.rotateSigningKey()
	c.runCommand("cluster", "wait")
}

func TestReplacementOfACoordinatorReplacesTheSigningKey(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	replaced := c.cluster.Coordinators[1]
	added := c.replaceCoordinator(2, c.reserveAddress())
	require.NoError(t, os.Rename(c.getPath(authorityPath), c.getPath("offline")))
	c.finishReplacement(added, replaced.Name)
	require.Contains(t, listWarnings(c.getReport()), "signing_key_exposed")

	require.NoError(t, os.Rename(c.getPath("offline"), c.getPath(authorityPath)))
	c.runCommand("cluster", "wait")
	require.NotContains(t, listWarnings(c.getReport()), "signing_key_exposed")
	state := c.getSigningKeyState()
	require.FileExists(t, getSigningKeyPath(&localcluster.Node{DataDirectory: c.getPath(added.Directory, "data")}, state.Key))
	require.NoFileExists(t, getSigningKeyPath(replaced, state.Key))
	c.runCommand("cluster", "wait")
	require.Equal(t, state.Epoch, c.getSigningKeyState().Epoch)
}

// The cluster directory is as old as the backup, so only the members know the later epochs.
func TestRestoredClusterSignsWithAKeyThatSupersedesLostEpochs(t *testing.T) {
	t.Parallel()
	for name, earlierRotationCount := range map[string]int{"backup before the first rotation": 0, "backup after a rotation": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, firms := startTraining(t, 0)
			for range earlierRotationCount {
				c.rotateSigningKey()
				c.trainRound(firms...)
			}
			c.runCommand("cluster", "backup", "backup")
			outdatedKeys := c.readFile(auditorKeyPath)
			c.trainRound(firms...)
			lost := c.rotateSigningKey()
			c.trainRound(firms...)
			c.runCommand("evidence", "lost")
			exportTime := time.Now().Format(time.RFC3339Nano)
			for _, trained := range firms {
				trained.agent.KillProcess()
			}
			require.Equal(t, lost, c.getStoredEpoch("first"))

			for _, node := range c.cluster.Coordinators {
				c.eraseNode(node)
			}
			c.writeFile(auditorKeyPath, outdatedKeys)
			c.writeFile("cluster/operator/cluster-key.pem", outdatedKeys)
			clustertest.StartNodes(t, c.cluster)
			require.NoError(t, os.Rename(c.getPath(authorityPath), c.getPath("offline")))
			c.expectError(1, "nothing was restored", "cluster", "restore", "backup")
			require.NoError(t, os.Rename(c.getPath("offline"), c.getPath(authorityPath)))
			c.runCommand("cluster", "restore", "backup")
			c.runCommand("evidence", "restored")

			for index, name := range []string{"first", "second"} {
				firms[index] = c.joinFirm(name, strings.TrimSpace(c.runCommand("member", "invite", name, "--reinvite")))
			}
			require.Greater(t, c.getStoredEpoch("first").Number, lost.Number)
			c.createRun("initial")
			c.trainRound(firms...)
			c.runCommand("evidence", "continued")
			for _, directory := range []string{"restored", "continued"} {
				c.runCommand("verify", directory, "--directory", "first")
				c.runCommand("verify", directory, "--cluster-key", auditorKeyPath)
			}
			c.expectError(5, "pass --as-of", "verify", "lost", "--directory", "first")
			c.runCommand("verify", "lost", "--directory", "first", "--as-of", exportTime)
		})
	}
}

// swapDataDirectories restarts the coordinators with the data directories of the previous call, or with empty ones.
func (c *consortium) swapDataDirectories() {
	for _, node := range c.cluster.Coordinators {
		node.KillProcess()
		current, other := node.DataDirectory, node.DataDirectory+".other"
		require.NoError(c.t, errors.Join(os.RemoveAll(node.RuntimeDirectory), os.MkdirAll(other, 0o700),
			os.Rename(current, current+".swap"), os.Rename(other, current), os.Rename(current+".swap", other)))
	}
	for _, node := range c.cluster.Coordinators {
		require.NoError(c.t, node.StartProcess())
	}
	c.findLeader()
}

func TestWaitOnCoordinatorsWithoutTheirDisksLeavesTheClusterUsable(t *testing.T) {
	t.Parallel()
	c, firms := startTraining(t, 0)
	c.rotateSigningKey()
	c.trainRound(firms...)
	expectedKeys := c.readFile(auditorKeyPath)
	c.swapDataDirectories()
	_, warnings := c.expectExit(0, "cluster", "wait")
	require.Equal(t, expectedKeys, c.readFile(auditorKeyPath))
	require.Contains(t, warnings, "the cluster is empty")

	c.swapDataDirectories()
	c.trainRound(firms...)
	c.runCommand("evidence", "evidence")
	c.runCommand("verify", "evidence", "--cluster-key", auditorKeyPath)
}

func TestWaitDoesNotCertifyTheDataFromBeforeARestore(t *testing.T) {
	t.Parallel()
	for name, hasOpenRound := range map[string]bool{"open round": true, "finished run": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, firms := startTraining(t, 0)
			c.runCommand("cluster", "backup", "backup")
			c.trainRound(firms...)
			expectedCode := 3
			if !hasOpenRound {
				c.runCommand("run", "stop")
				c.waitUntil(func(t *assert.CollectT) { assert.Equal(t, protocol.RunFinished, c.getRun().State) })
				expectedCode = 1
			}
			c.swapDataDirectories()
			c.runCommand("cluster", "restore", "backup")
			expectedKeys := c.readFile(auditorKeyPath)

			c.swapDataDirectories()
			c.expectError(expectedCode, "cluster rotate-key", "cluster", "wait", "--timeout", "20s")
			require.Equal(t, expectedKeys, c.readFile(auditorKeyPath))
			c.rotateSigningKey()
			c.runCommand("cluster", "wait")
			c.runCommand("evidence", "evidence")
			c.runCommand("verify", "evidence", "--cluster-key", auditorKeyPath)
		})
	}
}
