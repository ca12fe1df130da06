package client

import (
	"context"
	"encoding/json"
	"fmt"
	"sync"
	"time"

	"sparsemerge/internal/format/protocol"
)

// keyChainHolder is shared with the clients that SelectReplica returns.
type keyChainHolder struct {
	mutex sync.Mutex
	chain protocol.KeyChain
}

// GetKeyChain returns Config.Keys with the epochs that the client has received since.
func (c *Client) GetKeyChain() protocol.KeyChain {
	c.keys.mutex.Lock()
	defer c.keys.mutex.Unlock()
	return c.keys.chain
}

// AddKeyEpochs verifies added. The client uses a new epoch once Config.StoreKeys has succeeded.
func (c *Client) AddKeyEpochs(added protocol.KeyEpochs) error {
	c.keys.mutex.Lock()
	defer c.keys.mutex.Unlock()
	union, err := c.keys.chain.AddEpochs(added)
	if err != nil || len(union.GetEpochs().Epochs) == len(c.keys.chain.GetEpochs().Epochs) {
		return err
	}
	if c.config.StoreKeys != nil {
		if err := c.config.StoreKeys(union); err != nil {
			return fmt.Errorf("store the key epochs: %w", err)
		}
	}
	if c.keys.chain = union; c.config.AddRevocations != nil {
		c.config.AddRevocations(union.GetNewestEpoch().Revocations)
	}
	return nil
}

// FetchKeyEpochs adds the cluster's epochs, unless the client already has one with at least the given number.
func (c *Client) FetchKeyEpochs(ctx context.Context, number uint64) error {
	return c.retryAttempts(ctx, func(address string, stallTimeout time.Duration) error {
		return c.requireKeyEpoch(ctx, address, stallTimeout, number)
	})
}

// requireKeyEpoch is one attempt of FetchKeyEpochs.
func (c *Client) requireKeyEpoch(ctx context.Context, address string, stallTimeout time.Duration, number uint64) error {
	if c.GetKeyChain().GetNewestEpoch().Number >= number {
		return nil
	}
	if err := c.readKeyEpochs(ctx, address, stallTimeout); err != nil {
		return err
	}
	if newest := c.GetKeyChain().GetNewestEpoch().Number; newest < number {
		return fmt.Errorf("the newest key epoch is %d, expected %d or later; after a restore, the operator must run `sparsemerge cluster wait`", newest, number)
	}
	return nil
}

func (c *Client) readKeyEpochs(ctx context.Context, address string, stallTimeout time.Duration) error {
	content, err := c.readResponse(ctx, address, stallTimeout, newRequest(protocol.RouteKeyEpochs))
	if err != nil {
		return err
	}
	var epochs protocol.KeyEpochs
	if err := json.Unmarshal(content, &epochs); err != nil {
		return fmt.Errorf("decode key epochs: %w", err)
	}
	return c.AddKeyEpochs(epochs)
}

// GetSigningKeyState returns what the next epoch must state.
func (c *Client) GetSigningKeyState(ctx context.Context) (protocol.SigningKeyState, error) {
	return callJSON[protocol.SigningKeyState](ctx, c, newRequest(protocol.RouteSigningKeyState), nil)
}

// StoreSigningKey returns once one replica has stored a private key. Select that replica with SelectReplica.
func (c *Client) StoreSigningKey(ctx context.Context, seed []byte) error {
	return c.postMessage(ctx, newRequest(protocol.RouteStoreSigningKey), protocol.SigningKeySeed{Seed: seed})
}

// RequestSigningKey returns once one replica has called StoreSigningKey at the address of the calling coordinator.
func (c *Client) RequestSigningKey(ctx context.Context) error {
	return c.postMessage(ctx, newRequest(protocol.RouteRequestSigningKey), nil)
}

// StartKeyEpoch returns once epoch, whose key a majority of the coordinators must have, is committed. It is idempotent.
func (c *Client) StartKeyEpoch(ctx context.Context, epoch protocol.SignedKeyEpoch) error {
	return c.postMessage(ctx, newRequest(protocol.RouteAddKeyEpoch), epoch)
}
