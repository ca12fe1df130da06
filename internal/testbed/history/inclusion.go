package history

import (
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
	countConcealingUpdates := func(weightCap uint32) (count int) {
		for index, entryCount := range entryCounts {
			isLight := c.config.WeightCapRatio > 0 && manifest.Updates[index].Weight < uint32(float64(weightCap)/max(1, c.config.WeightCapRatio)*3/4)
			if !isLight && entryCount >= max(1, min(manifest.Plan.EntryLimit, manifest.Plan.ByteLimit)/nearlyEmptyDivisor) {
				count++
			}
		}
		return count
	}
	minimum := c.config.MinimumUpdates
	if count := countConcealingUpdates(minimumCap); minimum > 1 && len(entryCounts) > 0 && count < minimum {
		c.addViolation(MinimumUpdates, "version %d has %d updates that are not nearly empty, expected at least %d", manifest.Version, count, minimum)
	}
	// Only nearly empty updates, which do not count for the minimum, can take a round beyond its quorum.
	if descriptor != nil && len(manifest.Updates) > descriptor.QuorumCount && (minimum <= 1 || countConcealingUpdates(maximumCap) > minimum) {
		c.addViolation(RoundClose, "round %d saved %d updates, above its quorum of %d", manifest.Version, len(manifest.Updates), descriptor.QuorumCount)
	}
}

// computeWeightCaps returns the range of the cap on weights in a round. It is one value if the roster holds every
// member at its full weight, and otherwise allows for the lightest or the heaviest members being suspended. It requires c.mutex.
func (c *Checker) computeWeightCaps(descriptor *protocol.Descriptor) (minimum, maximum uint32) {
	if c.config.WeightCapRatio == 0 {
		return math.MaxUint32, math.MaxUint32
	}
	var minimumWeights, weights []float64
	for _, member := range c.members {
		minimumWeights = append(minimumWeights, float64(member.getMinimumWeight()))
		weights = append(weights, float64(member.Weight))
	}
	slices.Sort(minimumWeights)
	slices.Sort(weights)
	rosterCount, rank := 1, 0
	if descriptor != nil {
		rosterCount = min(max(descriptor.RosterCount, 1), len(weights))
		rank = min((rosterCount-1)/2, max(0, min(descriptor.QuorumCount, rosterCount/2+1)-max(1, c.config.MinimumUpdates)))
	}
	computeCap := func(roster []float64) float64 {
		return min(max(c.config.WeightCapRatio*roster[rank], roster[0]), math.MaxUint32)
	}
	return uint32(min(computeCap(weights), max(1, c.config.WeightCapRatio)*minimumWeights[rank])), uint32(computeCap(weights[len(weights)-rosterCount:]))
}
