package client

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"sparsemerge/internal/format/placement"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/wait"
)

const (
	storePassCount = 3
	// The interval between the probes of a store doubles with each failure since its last receipt.
	initialStoreProbeInterval = 2 * time.Second
	maximumStoreProbeInterval = 10 * time.Minute
)

// AdmitUpload asks the coordinator at address, once, about an upload that a store is receiving.
func (c *Client) AdmitUpload(ctx context.Context, address string, run protocol.RunID, upload placement.Upload) (placement.Admission, error) {
	return callJSON[placement.Admission](ctx, c.SelectReplica(address, 1), newRequest(placement.RouteAdmitUpload, run), upload)
}

// DrainStore starts the removal of the store with the given name.
func (c *Client) DrainStore(ctx context.Context, name string) error {
	return c.postMessage(ctx, newRequest(protocol.RouteDrainStore, name), struct{}{})
}

// storeSelection holds the stores of the latest view. An upload uses one only after a probe in the background has
// succeeded, so a member that reaches only the coordinators loses no time.
type storeSelection struct {
	mutex  sync.Mutex
	stores []*uploadStore
}

type uploadStore struct {
	address       string
	isUsable      bool
	probeTime     time.Time
	probeInterval time.Duration
}

// selectStores takes protocol.View.Stores, and starts the probes that are due.
func (c *Client) selectStores(ctx context.Context, addresses []string) {
	c.stores.mutex.Lock()
	defer c.stores.mutex.Unlock()
	previous := c.stores.stores
	if c.stores.stores = nil; c.config.CacheHTTP == nil {
		return
	}
	for _, address := range addresses {
		store := &uploadStore{address: address}
		if index := slices.IndexFunc(previous, func(known *uploadStore) bool { return known.address == address }); index >= 0 {
			store = previous[index]
		}
		if c.stores.stores = append(c.stores.stores, store); !store.isUsable && time.Since(store.probeTime) >= store.probeInterval {
			store.probeTime, store.probeInterval = time.Now(), min(max(2*store.probeInterval, initialStoreProbeInterval), maximumStoreProbeInterval)
			go c.probeStore(context.WithoutCancel(ctx), store)
		}
	}
}

func (c *Client) probeStore(ctx context.Context, store *uploadStore) {
	probe := newRequest(protocol.RouteProbeStore)
	probe.isForCache = true
	err := c.callReplica(ctx, store.address, probeStallTimeout, probe, func([]byte) error { return nil })
	if err != nil {
		slog.Debug("the store is not usable", "address", store.address, "error", err)
	}
	c.stores.mutex.Lock()
	defer c.stores.mutex.Unlock()
	store.isUsable = store.isUsable || err == nil
}

// uploadToStores tries the usable stores until one answers conclusively. It repeats that while they ask for a retry, because
// an election would otherwise send all members to the coordinators.
func (c *Client) uploadToStores(ctx context.Context, message request, upload func(string, time.Duration, request) error) (isAnswered bool, _ error) {
	message.isForCache = true
	for range storePassCount {
		c.stores.mutex.Lock()
		stores := slices.DeleteFunc(slices.Clone(c.stores.stores), func(store *uploadStore) bool { return !store.isUsable })
		c.stores.mutex.Unlock()
		// A slow store goes last, but before the coordinators, whose links carry the consensus.
		slices.SortStableFunc(stores, func(left, right *uploadStore) int {
			return cmp.Compare(c.speeds.getSpeed(right.address), c.speeds.getSpeed(left.address))
		})
		for _, store := range stores {
			err := upload(store.address, c.getFirstStallTimeout(), message)
			if ctx.Err() != nil && !protocol.IsConclusive(err) {
				return true, fmt.Errorf("%w: %w; last failure: %s: %w", ErrUnreachable, ctx.Err(), store.address, err)
			}
			if c.stores.recordUpload(store, err); protocol.IsConclusive(err) {
				return true, err
			}
			if c.config.OnFailure != nil {
				c.config.OnFailure(store.address, err)
			}
		}
		if len(stores) == 0 || c.config.AttemptLimit > 0 || !wait.SleepForDuration(ctx, addJitter(fastRetryInterval)) {
			break
		}
	}
	return false, nil
}

func (s *storeSelection) recordUpload(store *uploadStore, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err == nil {
		store.probeInterval = 0
	} else if protocol.GetCode(err) == "" {
		store.isUsable, store.probeTime = false, time.Now()
	}
}
