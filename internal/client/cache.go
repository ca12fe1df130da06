package client

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"time"

	"sparsemerge/internal/format/protocol"
)

const (
	// cacheStallTimeout exceeds initialStallTimeout, after which a cache leaves a silent coordinator.
	cacheStallTimeout = 3 * time.Second
	// The interval between probes of a cache doubles with each failure since its last complete download.
	initialProbeInterval = 5 * time.Second
	maximumProbeInterval = 10 * time.Minute
)

// GetCacheIndex returns the blobs that the member with the given key may download from a cache.
func (c *Client) GetCacheIndex(ctx context.Context, memberKey ed25519.PublicKey) ([]protocol.BlobReference, error) {
	message := newRequest(protocol.RouteCacheIndex)
	message.path += fmt.Sprintf("?%s=%x", protocol.QueryMemberKey, memberKey)
	return callJSON[[]protocol.BlobReference](ctx, c, message, nil)
}

// OpenCacheBlob streams a blob of the cache index from a coordinator. The last Read fails if the digest differs.
func (c *Client) OpenCacheBlob(ctx context.Context, blob protocol.BlobReference) (io.ReadCloser, error) {
	return c.openDownload(ctx, newRequest(protocol.RouteCacheBlob, blob.Digest), blob)
}

// cacheSelection is the aggregator from which a member downloads. A download uses it only after a probe in the
// background has succeeded, so an unreachable aggregator delays nothing.
type cacheSelection struct {
	mutex sync.Mutex
	// assignedAddress is "" for a member that is assigned to the coordinators. probedAddress is that of the last successful probe.
	assignedAddress, probedAddress string
	probeTime                      time.Time
	probeInterval                  time.Duration
}

// selectCache spreads the members evenly over the caches and the coordinators of view, and starts a probe if one is due.
func (c *Client) selectCache(ctx context.Context, view protocol.View) {
	selection := &c.cache
	selection.mutex.Lock()
	defer selection.mutex.Unlock()
	selection.assignedAddress = ""
	index := int(view.Member.ID) % max(1, len(view.Caches)+len(view.Coordinators))
	if c.config.CacheHTTP == nil || index >= len(view.Caches) {
		return
	}
	address := view.Caches[index]
	if selection.assignedAddress = address; address == selection.probedAddress || time.Since(selection.probeTime) < selection.probeInterval {
		return
	}
	selection.probeTime, selection.probeInterval = time.Now(), min(max(2*selection.probeInterval, initialProbeInterval), maximumProbeInterval)
	go func() {
		probe := newRequest(protocol.RouteCacheIndex)
		probe.isForCache = true
		if err := c.callReplica(context.WithoutCancel(ctx), address, streamStallTimeout, probe, func([]byte) error { return nil }); err != nil {
			slog.Debug("the download cache is not usable", "address", address, "error", err)
			return
		}
		selection.mutex.Lock()
		defer selection.mutex.Unlock()
		selection.probedAddress = address
	}()
}

// getAddress returns "" if downloads must use the coordinators.
func (s *cacheSelection) getAddress() string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.probedAddress != s.assignedAddress {
		return ""
	}
	return s.probedAddress
}

func (s *cacheSelection) recordDownload(isComplete bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isComplete {
		s.probeInterval = initialProbeInterval
	} else {
		s.probedAddress, s.probeTime = "", time.Now()
	}
}

// openFromCache reports whether the member's cache has begun to answer the download. No refusal of a cache is conclusive.
func (d *download) openFromCache() bool {
	address := d.client.cache.getAddress()
	if address == "" || d.client.speeds.isSlow(address) {
		return false
	}
	message := newRequest(protocol.RouteCacheBlob, d.expected.Digest)
	message.offset, message.isDownload, message.isForCache = d.message.offset, true, true
	startTime := time.Now()
	body, err := d.client.sendRequest(d.ctx, address, cacheStallTimeout+d.client.config.ExtraStallTime, message)
	if protocol.GetCode(err) == protocol.CodeGone { // A member that is behind waits for this refusal before each delta.
		d.client.recordTransfer(transferPath{address: address, isHeaderDelay: true}, transfer{duration: max(0, time.Since(startTime)-roundTripAllowance)})
	} else if err != nil {
		d.client.cache.recordDownload(false)
	}
	d.address, d.body, d.isFromCache = address, body, err == nil
	return d.isFromCache
}
