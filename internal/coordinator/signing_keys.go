package coordinator

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"sparsemerge/internal/client"
	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/durable"
	"sparsemerge/internal/platform/identity"
)

// signingKeyDirectory, in the data directory, holds the private keys of the epochs. They reach a coordinator only in a
// request to its address, so neither a backup nor a copy of its credentials yields one. See journal/key-epochs.md.
const signingKeyDirectory = "signing-keys"

// loadSigningKeys skips a damaged file, whose key the peers supply again.
func (c *coordinator) loadSigningKeys() {
	directory := filepath.Join(c.Node.DataDirectory, signingKeyDirectory)
	names, _ := fs.Glob(os.DirFS(directory), "*.pem") // The pattern is valid.
	for _, name := range names {
		if key, err := identity.ReadPrivateKey(filepath.Join(directory, name)); err != nil {
			c.Logger.Warn("a signing key is unreadable", "error", err)
		} else {
			c.signingKeys.Store(string(key[ed25519.SeedSize:]), key)
		}
	}
}

// getSigningKey returns the private key and the number of the newest epoch.
func (c *coordinator) getSigningKey() (_ ed25519.PrivateKey, epochNumber uint64, _ error) {
	var epoch protocol.KeyEpoch
	c.machine.readState(func(state *round.State) { epoch = state.GetKeyEpoch() })
	if epoch.Number == 0 {
		return c.Credentials.SigningKey, 0, nil
	}
	if key, isStored := c.signingKeys.Load(string(epoch.Key)); isStored {
		return key.(ed25519.PrivateKey), epoch.Number, nil
	}
	return nil, 0, fmt.Errorf("replica %d lacks the signing key of epoch %d; if no replica has it, run `sparsemerge cluster rotate-key`", c.Node.ID, epoch.Number)
}

func (c *coordinator) hasSigningKey() bool {
	_, _, err := c.getSigningKey()
	return err == nil
}

// signMessage signs with the key of the newest epoch.
func signMessage[T protocol.Signable](c *coordinator, message T) (protocol.Signed[T], error) {
	key, _, err := c.getSigningKey()
	if err != nil {
		return protocol.Signed[T]{}, err
	}
	return protocol.SignMessage(key, message)
}

// isAwaitingSigningKey is false while a rotation is due, because no coordinator has the key of a restored state.
func (c *coordinator) isAwaitingSigningKey() bool {
	var isDue bool
	c.machine.readState(func(state *round.State) { isDue = state.IsKeyRotationDue })
	return !isDue && !c.hasSigningKey()
}

// requestSigningKey asks every peer to send the key of the newest epoch, if this replica lacks it.
func (c *coordinator) requestSigningKey(ctx context.Context) error {
	if c.hasSigningKey() {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var group sync.WaitGroup
	for _, voter := range c.node.GetStatus().Voters {
		if voter.ID != c.Node.ID {
			group.Go(func() {
				if c.newPeerClient(voter.Address).RequestSigningKey(ctx) == nil && c.hasSigningKey() {
					cancel()
				}
			})
		}
	}
	group.Wait()
	_, _, err := c.getSigningKey()
	return err
}

func (c *coordinator) newPeerClient(address string) *client.Client {
	return client.NewClient(client.Config{HTTP: c.peerClient, Coordinators: []string{address}, AttemptLimit: 1})
}

// handleSigningKeyRequest sends only a key whose epoch this replica has applied, after every revocation that preceded it.
func (c *coordinator) handleSigningKeyRequest(call *apiCall) (any, error) {
	key, _, err := c.getSigningKey()
	if err != nil {
		return nil, err
	}
	for _, voter := range c.node.GetStatus().Voters {
		if c.isReplica(call.request.TLS, voter.ID) {
			return acknowledged, c.newPeerClient(voter.Address).StoreSigningKey(call.request.Context(), key.Seed())
		}
	}
	return nil, protocol.NewRefusal(protocol.CodeForbidden, "%s is not one of the cluster's coordinators", call.peer.Name)
}

func (c *coordinator) handleStoreSigningKey(call *apiCall) (any, error) {
	var received protocol.SigningKeySeed
	if err := call.readJSON(&received); err != nil {
		return nil, err
	}
	if len(received.Seed) != ed25519.SeedSize {
		return nil, protocol.NewRefusal(protocol.CodeMalformed, "seed has %d bytes, expected %d", len(received.Seed), ed25519.SeedSize)
	}
	key := ed25519.NewKeyFromSeed(received.Seed)
	directory := filepath.Join(c.Node.DataDirectory, signingKeyDirectory)
	content, err := identity.EncodePrivateKey(key)
	if err = errors.Join(err, durable.MakeDirectory(directory)); err == nil {
		err = durable.WriteFile(filepath.Join(directory, fmt.Sprintf("%x.pem", key.Public())), content)
	}
	if err != nil {
		return nil, fmt.Errorf("store the signing key: %w", err)
	}
	c.signingKeys.Store(string(key[ed25519.SeedSize:]), key)
	return acknowledged, nil
}
