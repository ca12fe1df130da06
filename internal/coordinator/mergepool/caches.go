package mergepool

import (
	"math"
	"slices"
	"time"

	"sparsemerge/internal/learning/statistics"
)

// assignedCacheCount lets a member continue on a cache when one of three regions is lost.
const assignedCacheCount = 3

// Cache describes the download cache of an aggregator.
type Cache struct {
	Address  string
	LinkMbit float64
	// KeyRevision is the last one that the cache had applied at HeartbeatTime.
	KeyRevision   string
	HeartbeatTime time.Time
	IsHealthy     bool
}

// maximumLinkRatio bounds the speed that a cache may announce, in multiples of the median.
const maximumLinkRatio = 3

// LimitLinks returns caches with plausible values of LinkMbit, which the untrusted aggregators announce. None of several counts for
// more than the others together, or than maximumLinkRatio times the median. trustedMbit is the least limit, so that a false low
// value does not devalue the others.
func LimitLinks(caches []Cache, trustedMbit float64) []Cache {
	speeds := make([]float64, len(caches))
	for index, cache := range caches {
		speeds[index] = cache.LinkMbit
	}
	if len(speeds) < 2 {
		return caches
	}
	limit, otherMbit := maximumLinkRatio*statistics.ComputeMedian(speeds), 0.0
	for _, speed := range speeds[:len(speeds)-1] { // ComputeMedian has sorted them, and only the fastest can exceed the others.
		otherMbit += speed
	}
	caches = slices.Clone(caches)
	for index := range caches {
		caches[index].LinkMbit = min(caches[index].LinkMbit, max(trustedMbit, min(limit, otherMbit)))
	}
	return caches
}

// AssignCaches returns the addresses from which a member downloads, in the order of preference, or none if it must use the
// coordinators. Those take the part of demandMbit that the healthy caches cannot, up to coordinatorMbit.
//
// Multiples of an irrational number spread consecutive ids more evenly than a hash does. An unhealthy cache keeps its
// interval, so that its loss moves only its own members, and spreads them over all the others.
func AssignCaches(caches []Cache, member uint32, demandMbit, coordinatorMbit float64) (addresses []string) {
	var totalMbit, healthyMbit float64
	for _, cache := range caches {
		if totalMbit += cache.LinkMbit; cache.IsHealthy {
			healthyMbit += cache.LinkMbit
		}
	}
	coordinatorMbit = min(coordinatorMbit, demandMbit-healthyMbit)
	if _, position := math.Modf(float64(member) * math.Sqrt2); position*(healthyMbit+max(0, coordinatorMbit)) > healthyMbit {
		return nil
	}
	_, position := math.Modf(float64(member) * math.Phi)
	for caches = slices.Clone(caches); len(caches) > 0 && len(addresses) < assignedCacheCount; {
		index, offset := 0, position*totalMbit
		for ; index < len(caches)-1 && offset >= caches[index].LinkMbit; index++ {
			offset -= caches[index].LinkMbit
		}
		if caches[index].IsHealthy {
			addresses = append(addresses, caches[index].Address)
		}
		position, totalMbit = offset/caches[index].LinkMbit, totalMbit-caches[index].LinkMbit
		caches = slices.Delete(caches, index, index+1)
	}
	return addresses
}
