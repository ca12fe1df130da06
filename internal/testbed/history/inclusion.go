package history

import (
	"cmp"
	"math"
	"slices"

	"sparsemerge/internal/format/protocol"
)

const (
	// inclusionWindow is the number of rounds with a saved update within which every live honest member is saved.
	inclusionWindow = 10
	// nearlyEmptyDivisor makes an update with less than 5% of the entry limit too small to hide another.
	nearlyEmptyDivisor = 20
)

// checkInclusion verifies that no live honest member is left out of inclusionWindow rounds. A round counts only if the
// history proves that the member was live: it saw the round open, and either began its upload before the target time or
// was not given until then. It requires c.mutex.
func (c *Checker) checkInclusion(manifest protocol.Manifest, record *roundRecord) {
	if len(manifest.Updates) == 0 {
		return
	}
	isOnTime := map[uint32]bool{}
	for _, submission := range record.submissions {
		if submission.startTime.Before(record.targetTime) {
			isOnTime[submission.update.Member] = true
		}
	}
	for id, member := range c.members {
		switch {
		case member.lastSavedRound == manifest.Version:
			member.excludedCount = 0
		case member.IsHonest && record.readers[id] && (isOnTime[id] || record.closedBefore.Before(record.targetTime)):
			if member.excludedCount++; member.excludedCount == inclusionWindow {
				c.addViolation(Inclusion, "member %d was live in %d rounds from round %d to round %d, and was saved in none",
					id, inclusionWindow, member.lastSavedRound+1, manifest.Version)
			}
		}
	}
}

// checkMinimumUpdates verifies that a version with the given updates does not show one member's update to another.
func (c *Checker) checkMinimumUpdates(manifest protocol.Manifest, entryCounts []int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	descriptor := c.getRound(manifest.Version).descriptor
	minimumCap, maximumCap := c.computeWeightCaps(descriptor)
	countFullUpdates := func(weightCap uint32) (count int) {
		for index, entryCount := range entryCounts {
			isLight := c.config.WeightCapRatio > 0 && c.config.WeightCapRatio <= 1 && manifest.Updates[index].Weight < weightCap
			if !isLight && entryCount >= max(1, min(manifest.Plan.EntryLimit, manifest.Plan.ByteLimit)/nearlyEmptyDivisor) {
				count++
			}
		}
		return count
	}
	minimum := c.computeMinimumUpdates(descriptor)
	if count := countFullUpdates(minimumCap); minimum > 1 && len(entryCounts) > 0 && count < minimum {
		c.addViolation(MinimumUpdates, "version %d has %d updates that are not nearly empty, expected at least %d", manifest.Version, count, minimum)
	}
	// Only nearly empty updates, which do not count for the minimum, can take a round beyond its quorum.
	if descriptor != nil && len(manifest.Updates) > descriptor.QuorumCount && (minimum <= 1 || countFullUpdates(maximumCap) > minimum) {
		c.addViolation(RoundClose, "round %d saved %d updates, above its quorum of %d", manifest.Version, len(manifest.Updates), descriptor.QuorumCount)
	}
}

// computeMinimumUpdates applies the documented default: half the quorum, from 4 to 20. descriptor may be nil.
func (c *Checker) computeMinimumUpdates(descriptor *protocol.Descriptor) int {
	if c.config.MinimumUpdates > 0 || descriptor == nil {
		return cmp.Or(c.config.MinimumUpdates, 4)
	}
	return min(max((descriptor.RosterCount*c.config.QuorumPercent+199)/200, 4), 20)
}

// computeWeightCaps returns the range of the cap on weights in a round. It is one value if the roster holds every
// member at its full weight, and otherwise allows for the lightest or the heaviest members being suspended. It requires c.mutex.
func (c *Checker) computeWeightCaps(descriptor *protocol.Descriptor) (minimum, maximum uint32) {
	if c.config.WeightCapRatio == 0 {
		return math.MaxUint32, math.MaxUint32
	}
	var weights []uint32
	fullCount := 1
	if descriptor != nil {
		fullCount = min(descriptor.RosterCount, len(c.members))
	}
	for _, member := range c.members {
		if weights = append(weights, member.Weight); member.wasWeightLimited {
			fullCount = max(1, fullCount-1)
		}
	}
	slices.Sort(weights)
	computeCap := func(roster []uint32) uint32 {
		if c.config.WeightCapRatio <= 1 {
			return roster[0]
		}
		return uint32(min(c.config.WeightCapRatio*float64(roster[(len(roster)-1)/2]), math.MaxUint32))
	}
	return computeCap(weights[:fullCount]), computeCap(weights[len(weights)-fullCount:])
}
