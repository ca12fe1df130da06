package client

import (
	"errors"
	"math"
	"slices"
	"time"

	"sparsemerge/internal/format/protocol"
)

const (
	// cacheStallTimeout applies to the first cache of a download, and doubles with the second and the third.
	cacheStallTimeout = time.Second
	cacheRetryDelay   = 5 * time.Second
	// cacheHeaderTimeout ends the wait for a cache's response, whatever heartbeats it sends.
	cacheHeaderTimeout = 4 * time.Second
)

// hasFasterCache reports whether the member should leave the cache at address, which is one of caches. If several are equally
// slow, the cause is the member's link or a load that the coordinators could not carry either. The last one is compared with the coordinator.
func (c *Client) hasFasterCache(address string, caches []string) bool {
	speed := c.speeds.getSpeed(address)
	if len(caches) == 1 {
		caches = []string{c.getAddress()}
	}
	return !math.IsInf(speed, 1) && slices.ContainsFunc(caches, func(other string) bool { return c.speeds.getSpeed(other) > minimumSpeedRatio*speed })
}

// openFromCache reports whether one of the download's remaining caches has begun to answer. No refusal of a cache is conclusive.
func (d *download) openFromCache() bool {
	message := newRequest(protocol.RouteCacheBlob, d.expected.Digest)
	message.offset, message.isDownload, message.isForCache = d.message.offset, true, true
	message.untrustedTimeout = cacheHeaderTimeout + d.client.getExtraStallTime()
	var goneAddresses []string
	for d.ctx.Err() == nil {
		index := slices.IndexFunc(d.caches, func(address string) bool { return !d.client.hasFasterCache(address, d.caches) })
		if index < 0 {
			break
		}
		address := d.caches[index]
		if d.caches = slices.Concat(d.caches[:index], d.caches[index+1:]); !d.client.cache.waitForProbe(address) {
			continue
		}
		startTime := time.Now()
		body, err := d.client.sendRequest(d.ctx, address, cacheStallTimeout<<min(d.cacheAttemptCount, 2)+d.client.getExtraStallTime(), message)
		if d.cacheAttemptCount++; err == nil {
			d.address, d.body, d.isFromCache = address, body, true
			for _, refusing := range goneAddresses { // All caches ask the same coordinators, so those answers were false.
				d.client.cache.recordTransfer(refusing, false)
			}
			return true
		}
		isGone := protocol.GetCode(err) == protocol.CodeGone
		if isGone || errors.Is(err, errHeaderTimeout) {
			d.client.recordTransfer(transferPath{address: address, isHeaderDelay: true}, transfer{duration: max(0, time.Since(startTime)-roundTripAllowance)})
		}
		if isGone {
			goneAddresses = append(goneAddresses, address)
		} else if d.ctx.Err() == nil {
			d.client.cache.recordTransfer(address, false)
		}
	}
	return false
}
