package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"sparsemerge/internal/format/placement"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/wait"
)

const storePassCount = 3

// AdmitUpload asks the coordinator at address, once, about an upload that a store is receiving. run is a path segment.
func (c *Client) AdmitUpload(ctx context.Context, address, run string, upload placement.Upload) (placement.Admission, error) {
	return callJSON[placement.Admission](ctx, c.SelectReplica(address, 1), newRequest(placement.RouteAdmitUpload, run), upload)
}

// DrainStore starts the removal of the store with the given name.
func (c *Client) DrainStore(ctx context.Context, name string) error {
	return c.postMessage(ctx, newRequest(protocol.RouteDrainStore, name), struct{}{})
}

// uploadToStores tries the usable stores until one answers conclusively. It repeats that while they ask for a retry, because
// an election would otherwise send all members to the coordinators.
func (c *Client) uploadToStores(ctx context.Context, upload func(address string, stallTimeout time.Duration, isStore bool) error) (isAnswered bool, _ error) {
	for range storePassCount {
		stores := c.stores.listUsableAddresses()
		// A slow store goes last, but before the coordinators, whose links carry the consensus.
		slices.SortStableFunc(stores, func(left, right string) int { return cmp.Compare(c.speeds.getSpeed(right), c.speeds.getSpeed(left)) })
		for _, address := range stores {
			err := upload(address, c.getFirstStallTimeout(), true)
			if ctx.Err() != nil && !protocol.IsConclusive(err) {
				return true, fmt.Errorf("%w: %w; last failure: %s: %w", ErrUnreachable, ctx.Err(), address, err)
			}
			if refusal, isRefusal := errors.AsType[*protocol.Refusal](err); !isRefusal || refusal.IsCutOff { // Other refusals say nothing about the store.
				c.stores.recordTransfer(address, err == nil)
			}
			if protocol.IsConclusive(err) {
				return true, err
			}
			if c.config.OnFailure != nil {
				c.config.OnFailure(address, err)
			}
		}
		if len(stores) == 0 || c.config.AttemptLimit > 0 || !wait.SleepForDuration(ctx, addJitter(fastRetryInterval)) {
			break
		}
	}
	return false, nil
}
