package operator

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"reflect"
	"slices"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/operator/provision"
	"sparsemerge/internal/platform/identity"
)

// RotateSigningKey starts an epoch with a new key, which signs every version after the newest one. Each call uses a key of
// its own, and one that fails leaves either key in force, so it can be repeated. It needs the authority's key.
func (o *Operator) RotateSigningKey(ctx context.Context) (protocol.KeyEpoch, error) {
	authority, err := provision.LoadAuthority(o.Directory, o.Cluster)
	if err != nil {
		return protocol.KeyEpoch{}, err
	}
	var key ed25519.PrivateKey
	var revocations protocol.Revocations
	var refusedState protocol.SigningKeyState
	var refusal error
	for {
		state, err := o.Client.GetSigningKeyState(ctx)
		if err != nil {
			return protocol.KeyEpoch{}, err
		}
		if refusal != nil && reflect.DeepEqual(state, refusedState) {
			return protocol.KeyEpoch{}, refusal
		}
		if _, isChanged := revocations.ComputeUnion(state.Revocations); key == nil || isChanged {
			revocations = state.Revocations
			if key, err = o.distributeNewKey(ctx, state); err != nil {
				return protocol.KeyEpoch{}, err
			}
			continue // A version may have been published meanwhile.
		}
		epoch := protocol.KeyEpoch{
			Number: max(uint64(identity.GetWallTime().UnixMilli()), state.Epoch+1, o.Client.GetKeyChain().GetNewestEpoch().Number+1),
			Key:    key.Public().(ed25519.PublicKey), PreviousKey: state.Key, LastManifests: state.LastManifests, Revocations: revocations,
		}
		signed, err := authority.SignKeyEpoch(epoch)
		if err != nil {
			return protocol.KeyEpoch{}, err
		}
		err = o.Client.StartKeyEpoch(ctx, signed)
		if protocol.GetCode(err) == protocol.CodeConflict { // The state may have changed.
			refusedState, refusal = state, err
			continue
		}
		if err != nil {
			return protocol.KeyEpoch{}, err
		}
		return epoch, o.storeKeyEpochs(ctx, epoch.Number)
	}
}

// distributeNewKey returns a key that a majority of the coordinators has stored. Those send it to the others once its epoch starts.
func (o *Operator) distributeNewKey(ctx context.Context, state protocol.SigningKeyState) (ed25519.PrivateKey, error) {
	_, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, fmt.Errorf("generate the signing key: %w", err)
	}
	addresses := slices.Compact(slices.Sorted(slices.Values(state.Coordinators))) // A learner may have its voter's address.
	err = o.callReplicas(ctx, addresses, len(o.Cluster.Coordinators)/2+1, func(ctx context.Context, replica *client.Client) error {
		return replica.StoreSigningKey(ctx, key.Seed())
	})
	if err != nil {
		return nil, fmt.Errorf("a majority of the coordinators must store the new signing key, so this machine must reach them, and they the leader: %w", err)
	}
	return key, nil
}

// storeKeyEpochs adds the cluster's epochs up to number to the cluster directory.
func (o *Operator) storeKeyEpochs(ctx context.Context, number uint64) error {
	if err := o.Client.FetchKeyEpochs(ctx, number); err != nil || number == 0 {
		return err
	}
	return provision.StoreKeyChain(o.Directory, o.Client.GetKeyChain())
}

// RetiredKeyAdvice applies if the coordinators sign with a key that the cluster directory has retired.
const RetiredKeyAdvice = "start the coordinators with their newest data directories, or keep their current data with `sparsemerge cluster rotate-key`"

// rotateKeyIfDue replaces a signing key that a revoked coordinator has, or that a restore has left. Without the authority's key it only warns.
// A cluster that lacks an epoch of the cluster directory may run on the wrong data, which a new epoch would certify.
func (o *Operator) rotateKeyIfDue(ctx context.Context) error {
	knownEpoch := o.Client.GetKeyChain().GetNewestEpoch().Number
	state, err := o.Client.GetSigningKeyState(ctx)
	if errors.Is(err, client.ErrUnknownRoute) { // Releases up to 0.5.0 have no epochs.
		return nil
	}
	if err != nil {
		return err
	}
	if state.Epoch < knownEpoch {
		status, err := o.Client.GetRunState(ctx, "")
		if err != nil {
			return err
		}
		if len(status.Members) == 0 && len(state.LastManifests) == 0 {
			slog.Warn("the cluster is empty, but its directory has been used; run `sparsemerge cluster restore`, " + RetiredKeyAdvice)
			return nil
		}
		if !state.IsRotationDue {
			return fmt.Errorf("the cluster has key epoch %d, but its directory has %d; %s", state.Epoch, knownEpoch, RetiredKeyAdvice)
		}
	}
	if !state.IsRotationDue {
		return o.storeKeyEpochs(ctx, state.Epoch)
	}
	epoch, err := o.RotateSigningKey(ctx)
	if errors.Is(err, fs.ErrNotExist) {
		slog.Warn("the signing key must be replaced; run `sparsemerge cluster rotate-key`", "error", err)
		return nil
	}
	if err == nil {
		slog.Info("replaced the signing key", "epoch", epoch.Number)
	}
	return err
}
