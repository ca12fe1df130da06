package history

import (
	"cmp"
	"maps"
	"time"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
)

const (
	// clockTolerance allows for the rate difference between the clocks of the checker and of the replicas.
	clockTolerance = 50 * time.Millisecond
	// maximumClockRollback is the uncommitted round time that a failover or a restart may lose.
	maximumClockRollback = 2 * time.Second
)

// roundRecord is what clients have observed about one round.
type roundRecord struct {
	descriptor  *protocol.Descriptor
	submissions map[digest.Digest]*Submission
	// The round opened before openedBefore, and closed between openAfter and closedBefore. A zero time is no bound.
	openedBefore, openAfter, closedBefore time.Time
	// minimumRemaining is the smallest remaining time in any view of the open round.
	minimumRemaining float64
	// targetTime is the target time of the first view or, if that has none, the end of the round's training time.
	targetTime time.Time
	// readers saw the round open. The value is true if they were in its roster.
	readers map[uint32]bool
	// hasAttempted holds the members that were able to train for the round.
	hasAttempted map[uint32]bool
	// hasTask and deltaTimes hold the agents that have issued a task and confirmed a delta for the round.
	hasTask    map[uint32]bool
	deltaTimes map[uint32]time.Time
	// absentMembers may have left the roster of the round while it was open.
	absentMembers map[uint32]bool
	// referenceWeight is the result of checkWeights.
	referenceWeight uint32
}

// getRound requires c.mutex.
func (c *Checker) getRound(round uint32) *roundRecord {
	record := c.rounds[round]
	if record == nil {
		record = &roundRecord{
			submissions: map[digest.Digest]*Submission{}, readers: map[uint32]bool{}, hasAttempted: map[uint32]bool{},
			hasTask: map[uint32]bool{}, deltaTimes: map[uint32]time.Time{}, absentMembers: map[uint32]bool{},
		}
		c.rounds[round] = record
	}
	return record
}

func (r *roundRecord) observeOpen(requestTime time.Time) {
	if requestTime.After(r.openAfter) {
		r.openAfter = requestTime
	}
}

func (r *roundRecord) observeClosed(responseTime time.Time) {
	if r.closedBefore.IsZero() {
		r.closedBefore = responseTime
	}
}

// Read is a view request in flight. It holds what any client had seen when the request started.
type Read struct {
	startTime        time.Time
	version          uint32
	isRoundClosed    bool
	minimumRemaining float64 // 0 if no view of round version+1 has completed
}

// BeginRead must be called before a view request is sent.
func (c *Checker) BeginRead() Read {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	record := c.getRound(c.newestVersion + 1)
	return Read{c.now(), c.newestVersion, !record.closedBefore.IsZero(), record.minimumRemaining}
}

// RecordView records the response to read. descriptor is the verified content of view.Descriptor, or nil.
func (c *Checker) RecordView(read Read, view protocol.View, descriptor *protocol.Descriptor) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if view.Version < read.version {
		c.addViolation(VersionOrder, "member %d read version %d after a client had seen version %d", view.Member.ID, view.Version, read.version)
		return
	}
	c.observeManifest(view.Version, view.Manifest)
	round := view.Version + 1
	if view.RoundOpen && view.Version == read.version {
		if read.isRoundClosed {
			c.addViolation(RoundClose, "member %d saw round %d open after a client had seen it closed", view.Member.ID, round)
		}
		if read.minimumRemaining > 0 && view.RemainingSeconds > read.minimumRemaining+maximumClockRollback.Seconds() {
			c.addViolation(RoundClose, "remaining time of round %d rose from %.2f s to %.2f s", round, read.minimumRemaining, view.RemainingSeconds)
		}
	}
	if descriptor == nil || round <= c.checkedVersion {
		return
	}
	record := c.getRound(round)
	if record.descriptor == nil {
		record.descriptor, record.openedBefore, record.minimumRemaining = descriptor, c.now(), descriptor.DeadlineSeconds
		untilTrained := descriptor.TrainingSeconds - (descriptor.DeadlineSeconds - view.RemainingSeconds)
		record.targetTime = c.now().Add(protocol.ConvertSeconds(max(view.TargetSeconds, untilTrained)))
	} else if *record.descriptor != *descriptor {
		c.addViolation(RoundClose, "round %d has two descriptors: %+v and %+v", round, *record.descriptor, *descriptor)
	}
	if !view.RoundOpen {
		record.observeClosed(c.now())
		return
	}
	record.observeOpen(read.startTime)
	record.readers[view.Member.ID] = view.Member.Weight > 0
	record.minimumRemaining = min(record.minimumRemaining, view.RemainingSeconds)
}

// RecordAbsence must be called before a member announces its absence, and again after the reply.
func (c *Checker) RecordAbsence(member uint32) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for round := c.checkedVersion + 1; round <= c.newestVersion+2; round++ { // No client may have seen the newest version yet.
		c.getRound(round).absentMembers[member] = true
	}
}

// RecordManifest records that a client received the manifest of version with the given digest.
func (c *Checker) RecordManifest(version uint32, manifest digest.Digest) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.observeManifest(version, manifest)
}

// observeManifest requires c.mutex.
func (c *Checker) observeManifest(version uint32, manifest digest.Digest) {
	if known, found := c.manifests[version]; found && known != manifest {
		c.addViolation(VersionOrder, "version %d has two manifests: %s and %s", version, known, manifest)
		return
	}
	c.manifests[version] = manifest
	for c.newestVersion < version {
		c.newestVersion++
		c.getRound(c.newestVersion).observeClosed(c.now())
	}
}

// countRecentMembers returns the number of members that have missed, before round, neither three rounds nor one that may
// have reached its deadline.
func (c *Checker) countRecentMembers(round uint32) (count int) {
	for _, member := range c.members {
		if member.lastSavedRound+3 >= round && member.lastSavedRound >= c.lastDeadlineRound {
			count++
		}
	}
	return count
}

// countSavedMembers returns the number of members that have been saved. They count for safety, also while they are away.
func (c *Checker) countSavedMembers() (count int) {
	for _, member := range c.members {
		if member.lastSavedRound > 0 {
			count++
		}
	}
	return count
}

// checkMemberCount verifies member_count, and the minimum_updates that derives from it. It requires c.mutex.
func (c *Checker) checkMemberCount(descriptor *protocol.Descriptor) {
	memberCount := cmp.Or(descriptor.MemberCount, descriptor.RosterCount)
	if least := max(c.countSavedMembers(), descriptor.RosterCount); memberCount < least || memberCount > len(c.members) {
		c.addViolation(RoundClose, "round %d counts %d members, expected from the %d that are in its roster or were ever saved to the %d that are registered",
			descriptor.Round, memberCount, least, len(c.members))
	}
	if expected := c.computeMinimumUpdates(descriptor); descriptor.MemberCount > 0 && max(1, descriptor.MinimumUpdates) != expected {
		c.addViolation(MinimumUpdates, "round %d has minimum_updates %d for %d members, expected %d", descriptor.Round, descriptor.MinimumUpdates, memberCount, expected)
	}
}

// checkRoundClose verifies that the round closed at its quorum or at its deadline. It requires c.mutex.
func (c *Checker) checkRoundClose(manifest protocol.Manifest) {
	round, savedCount := manifest.Version, len(manifest.Updates)
	record, previous := c.getRound(round), c.getRound(round-1)
	record.observeOpen(previous.openAfter)
	descriptor, recentCount := record.descriptor, c.countRecentMembers(round)
	longest := record.closedBefore.Sub(previous.openAfter) // From the close of the previous round to the close of this one.
	if descriptor == nil || record.closedBefore.IsZero() || longest >= protocol.ConvertSeconds(descriptor.DeadlineSeconds)-clockTolerance {
		c.lastDeadlineRound = round
	}
	if descriptor == nil {
		return // No client was connected during the round.
	}
	if descriptor.Plan != manifest.Plan {
		c.addViolation(WeightedSum, "version %d has plan %+v, but its descriptor had %+v", round, manifest.Plan, descriptor.Plan)
	}
	c.checkMemberCount(descriptor)
	presentCount := cmp.Or(descriptor.PresentCount, descriptor.RosterCount)
	if least := recentCount - (len(c.members) - descriptor.RosterCount); presentCount < least || presentCount > descriptor.RosterCount {
		c.addViolation(RoundClose, "round %d counts %d members as present, expected from the %d that cannot be offline to its roster of %d",
			round, presentCount, least, descriptor.RosterCount)
	}
	if expected := max((presentCount*c.config.QuorumPercent+99)/100, min(c.computeMinimumUpdates(descriptor), descriptor.RosterCount)); descriptor.QuorumCount != expected {
		c.addViolation(RoundClose, "round %d has quorum %d for %d members, expected %d", round, descriptor.QuorumCount, presentCount, expected)
	}
	deadline := protocol.ConvertSeconds(descriptor.DeadlineSeconds)
	quorumCount := descriptor.QuorumCount
	maps.DeleteFunc(record.absentMembers, func(member uint32, _ bool) bool {
		isInRoster, hasRead := record.readers[member]
		_, isSaved := manifest.FindUpdate(member)
		return isSaved || (hasRead && !isInRoster) // A saved member counts for the quorum, and RosterCount already lacks the other.
	})
	if absentCount := len(record.absentMembers); absentCount > 0 {
		quorumCount = max(1, ((presentCount-absentCount)*c.config.QuorumPercent+99)/100)
		if savedCount == 0 && descriptor.RosterCount-absentCount < c.computeMinimumUpdates(descriptor) { // The next shift needs a new roster.
			quorumCount = 0
		}
	}
	isCutShort := savedCount < quorumCount && (c.stoppedRound == 0 || round < c.stoppedRound)
	if isCutShort && savedCount == 0 && c.isMinimumUnreachable(record) {
		isCutShort = false
	}
	if isCutShort && longest < deadline-clockTolerance {
		c.addViolation(RoundClose, "round %d closed with %d of %d updates after at most %s, before its deadline of %s",
			round, savedCount, descriptor.QuorumCount, longest, deadline)
	}
	if shortest := record.openAfter.Sub(record.openedBefore); c.config.MaximumOverrun > 0 && shortest > deadline+c.config.MaximumOverrun {
		c.addViolation(RoundClose, "round %d was open for at least %s, beyond its deadline of %s", round, shortest, deadline)
	}
}
