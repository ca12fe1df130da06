package coordinator

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"sparsemerge/internal/client"
	"sparsemerge/internal/coordinator/manifests"
	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/durable"
	"sparsemerge/internal/platform/identity"
	"sparsemerge/internal/replica"
)

// signingKeyDirectory, in the data directory, holds the private keys of the epochs. They reach a coordinator only in a
// request to its address, so neither a backup nor a copy of its credentials yields one. See journal/key-epochs.md.
const signingKeyDirectory = "signing-keys"

// missingKeyTimeout is how long a leader waits for the signing key before it transfers its role.
const missingKeyTimeout = 3 * time.Second

// keyring signs with the key of the newest epoch, and exchanges that key with the other replicas.
type keyring struct {
	credentials *identity.Credentials
	directory   string
	machine     *machine
	peers       *peerSet
	// signingKeys holds the private keys in directory, by public key.
	signingKeys sync.Map
	// missingKeyTime is when resignWithoutSigningKey, which owns it, found the key missing. Otherwise it is zero.
	missingKeyTime time.Time
}

// loadSigningKeys skips a damaged file, whose key the peers supply again.
func (k *keyring) loadSigningKeys(logger *slog.Logger) {
	names, _ := fs.Glob(os.DirFS(k.directory), "*.pem") // The pattern is valid.
	for _, name := range names {
		if key, err := identity.ReadPrivateKey(filepath.Join(k.directory, name)); err != nil {
			logger.Warn("a signing key is unreadable", "error", err)
		} else {
			k.signingKeys.Store(string(key[ed25519.SeedSize:]), key)
		}
	}
}

// getSigningKey returns the private key and the number of the newest epoch.
func (k *keyring) getSigningKey() (_ ed25519.PrivateKey, epochNumber uint64, _ error) {
	var epoch protocol.KeyEpoch
	k.machine.readState(func(state *round.State) { epoch = state.GetKeyEpoch() })
	if epoch.Number == 0 {
		return k.credentials.SigningKey, 0, nil
	}
	if key, isStored := k.signingKeys.Load(string(epoch.Key)); isStored {
		return key.(ed25519.PrivateKey), epoch.Number, nil
	}
	return nil, 0, fmt.Errorf("replica %d lacks the signing key of epoch %d; if no replica has it, run `sparsemerge cluster rotate-key`", k.peers.ownID, epoch.Number)
}

func (k *keyring) hasSigningKey() bool {
	_, _, err := k.getSigningKey()
	return err == nil
}

func signMessage[T protocol.Signable](keys *keyring, message T) (*protocol.Signed[T], error) {
	key, _, err := keys.getSigningKey()
	if err != nil {
		return nil, err
	}
	signed, err := protocol.SignMessage(key, message)
	return &signed, err
}

// isAwaitingSigningKey is false while a rotation is due, because no coordinator has the key of a restored state.
func (k *keyring) isAwaitingSigningKey() bool {
	var isDue bool
	k.machine.readState(func(state *round.State) { isDue = state.IsKeyRotationDue })
	return !isDue && !k.hasSigningKey()
}

// requestSigningKey asks every peer to send the key of the newest epoch, if this replica lacks it.
func (k *keyring) requestSigningKey(ctx context.Context) error {
	if k.hasSigningKey() {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var group sync.WaitGroup
	voters := k.peers.node.GetStatus().Voters
	failures := make([]error, len(voters))
	for index, voter := range voters {
		if voter.ID != k.peers.ownID {
			group.Go(func() {
				if failures[index] = k.newPeerClient(voter.Address).RequestSigningKey(ctx); failures[index] == nil && k.hasSigningKey() {
					cancel()
				}
			})
		}
	}
	group.Wait()
	if _, _, err := k.getSigningKey(); err != nil {
		return errors.Join(err, errors.Join(failures...))
	}
	return nil
}

// resignWithoutSigningKey transfers the role of a leader that cannot sign versions. Only a peer that reports that it lacks
// the key too is no successor, because the fault may also fail this replica's queries.
func (k *keyring) resignWithoutSigningKey(ctx context.Context) error {
	if !k.peers.node.IsLeader() || !k.isAwaitingSigningKey() {
		k.missingKeyTime = time.Time{}
		return nil
	}
	if k.missingKeyTime.IsZero() {
		k.missingKeyTime = time.Now()
	}
	if time.Since(k.missingKeyTime) < missingKeyTimeout {
		return nil
	}
	k.missingKeyTime = time.Time{}
	var successors []uint64
	for _, voter := range k.peers.node.GetStatus().Voters {
		if voter.ID != k.peers.ownID && !k.isPeerAwaitingSigningKey(ctx, voter.Address) {
			successors = append(successors, voter.ID)
		}
	}
	if len(successors) == 0 || !k.isAwaitingSigningKey() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, leadershipTransferTimeout)
	defer cancel()
	return k.peers.node.TransferLeadership(ctx, successors...)
}

func (k *keyring) isPeerAwaitingSigningKey(ctx context.Context, address string) bool {
	ctx, cancel := context.WithTimeout(ctx, peerQueryTimeout)
	defer cancel()
	var report protocol.ReplicaReport
	return k.peers.callPeer(ctx, address, protocol.RouteReplicaStatus, nil, &report) == nil && report.Replica.IsAwaitingSigningKey
}

func (k *keyring) newPeerClient(address string) *client.Client {
	return client.NewClient(client.Config{HTTP: k.peers.client, Coordinators: []string{address}, AttemptLimit: 1})
}

// handleSigningKeyRequest sends only a key whose epoch this replica has applied, after every revocation that preceded it.
func (k *keyring) handleSigningKeyRequest(call *apiCall) (any, error) {
	key, _, err := k.getSigningKey()
	if err != nil {
		return nil, err
	}
	for _, voter := range k.peers.node.GetStatus().Voters {
		if isReplica(k.credentials, call.request.TLS, voter.ID) {
			return acknowledged, k.newPeerClient(voter.Address).StoreSigningKey(call.request.Context(), key.Seed())
		}
	}
	return nil, protocol.NewRefusal(protocol.CodeForbidden, "%s is not one of the cluster's coordinators", call.peer.Name)
}

func (k *keyring) handleStoreSigningKey(_ *apiCall, received protocol.SigningKeySeed) (any, error) {
	if len(received.Seed) != ed25519.SeedSize {
		return nil, protocol.NewRefusal(protocol.CodeMalformed, "seed has %d bytes, expected %d", len(received.Seed), ed25519.SeedSize)
	}
	key := ed25519.NewKeyFromSeed(received.Seed)
	content, err := identity.EncodePrivateKey(key)
	if err = errors.Join(err, durable.MakeDirectory(k.directory)); err == nil {
		err = durable.WriteFile(filepath.Join(k.directory, fmt.Sprintf("%x.pem", key.Public())), content)
	}
	if err != nil {
		return nil, fmt.Errorf("store the signing key: %w", err)
	}
	k.signingKeys.Store(string(key[ed25519.SeedSize:]), key)
	return acknowledged, nil
}

// signManifest also returns the Command.KeyEpoch of the command that commits the manifest.
func (k *keyring) signManifest(manifest protocol.Manifest) (blob replica.Blob, keyEpoch uint64, _ error) {
	key, keyEpoch, err := k.getSigningKey()
	if err != nil {
		return blob, 0, err
	}
	signed, err := protocol.SignMessage(key, manifest)
	if err == nil {
		blob.Content, blob.Digest, err = signed.EncodeJSON()
	}
	return blob, keyEpoch, err
}

// getChecksumKey returns the key of the checksums in current.
func (k *keyring) getChecksumKey(current *round.Round) [32]byte {
	if !current.HasKeyedChecksums {
		return current.ChecksumKey
	}
	return digest.ComputeSHA256(append([]byte("sparsemerge checksum\n"), k.credentials.SigningKey.Seed()...))
}

func (k *keyring) signExcerpt(stored manifests.Stored, member uint32) (protocol.ExcerptResponse, error) {
	signed, err := signMessage(k, protocol.NewManifestExcerpt(stored.Manifest, stored.Digest, member))
	return protocol.ExcerptResponse{Excerpt: signed}, err
}
