package history

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/protocol"
)

const (
	// inclusionWindow is the number of rounds with a saved update within which every live honest member is saved.
	inclusionWindow = 10
	// nearlyEmptyDivisor makes an update with less than 5% of the entries that its round admits too small to hide another.
	nearlyEmptyDivisor = 20
	// failoverTimeout is the time that a member has to leave a lost server while rounds continue without it.
	failoverTimeout = 5 * time.Second
)

// RecordAttempt records that member holds the view and the version for round, and has no unanswered upload.
func (c *Checker) RecordAttempt(member, round uint32) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if round > c.checkedVersion {
		c.getRound(round).hasAttempted[member] = true
	}
}

// ExpectInclusion makes every round count for member, which is an agent that no fault affects.
func (c *Checker) ExpectInclusion(member uint32) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.members[member].isAlwaysEligible = true
}

// RecordTask records that the agent of member has issued a task for round.
func (c *Checker) RecordTask(member, round uint32) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if round > c.checkedVersion {
		c.getRound(round).hasTask[member] = true
	}
}

// RecordDelta records that the agent of member has confirmed a delta for round.
func (c *Checker) RecordDelta(member, round uint32) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.members[member].hasDelta = true; round > c.checkedVersion {
		c.getRound(round).deltaTimes[member] = c.now()
	}
}

// updateBlockedTime reports whether the member has waited for the cluster for more than failoverTimeout at the close of the round.
func (m *memberRecord) updateBlockedTime(record *roundRecord) bool {
	isInRoster, hasRead := record.readers[m.ID]
	if !m.IsAlwaysOnline || record.hasAttempted[m.ID] || (hasRead && !isInRoster) {
		m.blockedTime = time.Time{}
		return false
	}
	m.blockedTime = cmp.Or(m.blockedTime, record.closedBefore)
	return record.closedBefore.Sub(m.blockedTime) > failoverTimeout
}

// checkInclusion verifies that no live honest member is left out of inclusionWindow rounds. A round counts if the member
// saw it open, and either began its upload before the target time or was not given until then. For an agent that has sent
// a delta, its task and its delta take the place of the view and the upload. A round also counts if an unanswered view
// request, download or upload has blocked the member for more than failoverTimeout. It requires c.mutex.
func (c *Checker) checkInclusion(manifest protocol.Manifest, record *roundRecord) {
	isOnTime := map[uint32]bool{}
	for _, submission := range record.submissions {
		if submission.startTime.Before(record.targetTime) {
			isOnTime[submission.update.Member] = true
		}
	}
	for id, deltaTime := range record.deltaTimes {
		isOnTime[id] = deltaTime.Before(record.targetTime)
	}
	for id, member := range c.members {
		isBlocked := member.updateBlockedTime(record)
		hasSeenRound := (member.IsHonest && record.readers[id]) || (member.hasDelta && record.hasTask[id])
		switch {
		case len(manifest.Updates) == 0:
		case member.lastSavedRound == manifest.Version:
			member.excludedRounds = nil
		case isBlocked:
			c.countExclusion(member, manifest.Version, "blocked")
		case member.isAlwaysEligible, hasSeenRound && isOnTime[id]:
			c.countExclusion(member, manifest.Version, "on time")
		case hasSeenRound && record.closedBefore.Before(record.targetTime):
			c.countExclusion(member, manifest.Version, "closed early")
		}
	}
}

// countExclusion requires c.mutex.
func (c *Checker) countExclusion(member *memberRecord, round uint32, cause string) {
	if member.excludedRounds = append(member.excludedRounds, fmt.Sprintf("%d (%s)", round, cause)); len(member.excludedRounds) == inclusionWindow {
		c.addViolation(Inclusion, "member %d was not saved since round %d, although it was live or blocked by the cluster in rounds %s",
			member.ID, member.lastSavedRound, strings.Join(member.excludedRounds, ", "))
	}
}

// checkMinimumUpdates verifies that a version with the given updates does not show one member's update to another.
func (c *Checker) checkMinimumUpdates(manifest protocol.Manifest, entryCounts []int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	record, plan := c.getRound(manifest.Version), manifest.Plan
	descriptor, count := record.descriptor, 0
	for index, entryCount := range entryCounts {
		isLight := c.hasEqualWeights() && manifest.Updates[index].Weight < record.referenceWeight
		if !isLight && entryCount >= c.computeMinimumEntries(plan) {
			count++
		}
	}
	minimum := c.computeMinimumUpdates(descriptor)
	if minimum > 1 && len(entryCounts) > 0 && count < minimum {
		c.addViolation(MinimumUpdates, "version %d has %d updates that are not nearly empty, expected at least %d", manifest.Version, count, minimum)
	}
	// Only nearly empty updates, which do not count for the minimum, can take a round beyond its quorum.
	if descriptor != nil && len(manifest.Updates) > descriptor.QuorumCount && (minimum <= 1 || count > minimum) {
		c.addViolation(RoundClose, "round %d saved %d updates, above its quorum of %d", manifest.Version, len(manifest.Updates), descriptor.QuorumCount)
	}
}

func (c *Checker) computeMinimumEntries(plan protocol.Plan) int {
	admittedCount := min(plan.EntryLimit, plan.ByteLimit, c.config.Partitioning.GetParameterCount()/max(1, plan.PartitionPeriod))
	return max(1, admittedCount/nearlyEmptyDivisor)
}

// isMinimumUnreachable reports whether so many members have sent a nearly empty update that the rest of the roster is below
// minimum_updates. It requires c.mutex.
func (c *Checker) isMinimumUnreachable(record *roundRecord) bool {
	senders := map[uint32]bool{}
	for _, submission := range record.submissions {
		if _, payload, err := protocol.ParseUpdate(submission.update.Content); err == nil && len(submission.update.ExpectedRefusals) == 0 {
			entries, err := codec.DecodeUpdate(c.config.Partitioning, payload)
			if err == nil && len(entries.Indices) < c.computeMinimumEntries(record.descriptor.Plan) {
				senders[submission.update.Member] = true
			}
		}
	}
	return len(senders) > 0 && record.descriptor.RosterCount-len(senders) < c.computeMinimumUpdates(record.descriptor)
}

// computeMinimumUpdates applies the documented default: half the quorum, from 4 to 20, for all the run's members.
// descriptor may be nil.
func (c *Checker) computeMinimumUpdates(descriptor *protocol.Descriptor) int {
	if c.config.MinimumUpdates > 0 || descriptor == nil {
		return cmp.Or(c.config.MinimumUpdates, 4)
	}
	deriveMinimum := func(memberCount int) int { return min(max((memberCount*c.config.QuorumPercent+199)/200, 4), 20) }
	return deriveMinimum(max(descriptor.MemberCount, descriptor.RosterCount))
}
