package client_test

import (
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/identity"
	"sparsemerge/internal/testbed/knownbug"
)

var testUpdate = []byte("update")

// rotatedCluster has replaced firstKey with newKey after version 2 of run 1.
type rotatedCluster struct {
	t                *testing.T
	directory        string
	chain            protocol.KeyChain
	epochs           protocol.KeyEpochs
	firstKey, newKey ed25519.PrivateKey
}

func createRotatedCluster(t *testing.T) rotatedCluster {
	authority, err := identity.CreateAuthority(t.TempDir())
	require.NoError(t, err)
	directory := t.TempDir()
	require.NoError(t, authority.IssueCredentials(directory, identity.Subject{Name: "coordinator-1", Role: identity.RoleCoordinator, Lifetime: identity.ClockTolerance}))
	credentials, err := identity.LoadCredentials(directory)
	require.NoError(t, err)
	publicKey, newKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	signed, err := authority.SignKeyEpoch(protocol.KeyEpoch{Number: 7, Key: publicKey, LastManifests: []protocol.ManifestReference{{Run: protocol.RunID{1}, Version: 2}}})
	require.NoError(t, err)
	epochs := protocol.KeyEpochs{Authority: credentials.GetAuthorityCertificate(), Epochs: []protocol.SignedKeyEpoch{signed}}
	return rotatedCluster{t, directory, credentials.Keys, epochs, credentials.SigningKey, newKey}
}

// connectClient returns a client with the stored keys, whose only server signs every message with key and publishes epochs.
func (c rotatedCluster) connectClient(key ed25519.PrivateKey, epochs protocol.KeyEpochs, storeError error) *client.Client {
	descriptor, descriptorError := protocol.SignMessage(key, protocol.Descriptor{})
	receipt, receiptError := protocol.SignMessage(key, protocol.Receipt{Update: digest.ComputeSHA256(testUpdate)})
	excerpt, excerptError := protocol.SignMessage(key, protocol.ManifestExcerpt{Member: 1, Manifest: protocol.Manifest{FormatVersion: 1, Run: protocol.RunID{1}, Version: 1}})
	require.NoError(c.t, errors.Join(descriptorError, receiptError, excerptError))
	responses := map[string]any{
		"view": protocol.View{Descriptor: &descriptor}, "updates": receipt, "manifest": protocol.ExcerptResponse{Excerpt: &excerpt}, "key-epochs": epochs,
	}
	server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_ = json.NewEncoder(writer).Encode(responses[filepath.Base(request.URL.Path)])
	}))
	c.t.Cleanup(server.Close)
	stored, err := identity.LoadKeyEpochs(c.directory, c.chain)
	require.NoError(c.t, err)
	return client.NewClient(client.Config{
		HTTP: server.Client(), Coordinators: []string{server.Listener.Addr().String()}, AttemptLimit: 1, Keys: stored,
		StoreKeys: func(chain protocol.KeyChain) error {
			if storeError != nil {
				return storeError
			}
			return identity.StoreKeyChain(c.directory, chain)
		},
	})
}

func TestClientFollowsAnEpochAndRefusesTheReplacedKeyAfterARestart(t *testing.T) {
	for name, call := range map[string]func(*client.Client) error{
		"descriptor": func(c *client.Client) error { _, err := c.GetView(t.Context(), ""); return err },
		"receipt": func(c *client.Client) error {
			_, _, err := c.SubmitUpdate(t.Context(), protocol.RunID{}, testUpdate)
			return err
		},
		"excerpt": func(c *client.Client) error {
			_, _, err := c.GetManifest(t.Context(), protocol.RunID{1}, 1)
			return err
		},
	} {
		cluster := createRotatedCluster(t)
		require.NoError(t, call(cluster.connectClient(cluster.firstKey, protocol.KeyEpochs{}, nil)), name)
		require.Error(t, call(cluster.connectClient(cluster.newKey, cluster.epochs, errors.New("the disk is full"))), name)
		require.NoError(t, call(cluster.connectClient(cluster.newKey, cluster.epochs, nil)), name)
		require.Error(t, call(cluster.connectClient(cluster.firstKey, protocol.KeyEpochs{}, nil)), name)
	}
}

// The replaced key's holder sends the same bytes as the cluster did before the rotation.
func TestClientThatMissedAnEpochRefusesTheReplacedKey(t *testing.T) {
	cluster := createRotatedCluster(t)
	_, _, err := cluster.connectClient(cluster.firstKey, protocol.KeyEpochs{}, nil).SubmitUpdate(t.Context(), protocol.RunID{}, testUpdate)
	var failure error
	if err == nil {
		failure = errors.New("the client accepted a receipt with the replaced key")
	}
	knownbug.ExpectFailure(t, "A member without a view since a revocation trusts that coordinator", failure)
}

func TestServerCannotWithholdTheEpochOfAnInvitation(t *testing.T) {
	cluster := createRotatedCluster(t)
	require.ErrorContains(t, cluster.connectClient(cluster.firstKey, protocol.KeyEpochs{}, nil).FetchKeyEpochs(t.Context(), 7), "expected 7 or later")
}

func TestTruncatedKeyFileDoesNotBringTheFirstKeyBack(t *testing.T) {
	cluster := createRotatedCluster(t)
	require.NoError(t, cluster.connectClient(cluster.newKey, cluster.epochs, nil).FetchKeyEpochs(t.Context(), 7))
	path := filepath.Join(cluster.directory, identity.ClusterKeyFile)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, []byte(strings.ReplaceAll(string(content), "\n", "\r\n")), 0o600))
	chain, err := identity.ReadKeyChain(path)
	require.NoError(t, err)
	require.EqualValues(t, 7, chain.GetNewestEpoch().Number)

	require.NoError(t, os.WriteFile(path, content[:len(content)/2], 0o600))
	_, err = identity.ReadKeyChain(path)
	require.ErrorContains(t, err, "is damaged")
}
