package history

import (
	"bytes"
	"fmt"
	"math"
	"runtime"
	"slices"
	"sync"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/parallel"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/learning/recipe"
)

const (
	// float32Epsilon is twice the largest relative error of one float32 operation.
	float32Epsilon = 0x1p-23
	// float64Tolerance is the relative rounding error of a bound.
	float64Tolerance = 1e-12
	// scaleTolerance is the relative error allowed in the norm from which the leader derives the scale.
	scaleTolerance = 1e-5
)

// Version is a published version as a client downloaded it.
type Version struct {
	Manifest       protocol.Manifest
	ManifestDigest digest.Digest
	// Values is nil if another process checks the sums.
	Values []float32
	// ReadUpdate returns the bytes of a saved update of an opaque member.
	ReadUpdate func(digest.Digest) ([]byte, error)
	// RepeatUpdate replaces ReadUpdate if Config.IsPartial. Calls are concurrent.
	RepeatUpdate func(protocol.SavedUpdate) (Segments, error)
	// OnUpdate, if set, receives the entries of each saved update without Segments. Calls are concurrent.
	OnUpdate func(protocol.SavedUpdate, codec.Entries)
}

// savedUpdate is an entry of a manifest with the bytes that it names.
type savedUpdate struct {
	protocol.SavedUpdate
	member        Member
	previousRound uint32
	content       []byte
	fingerprint   uint64
	segments      Segments
}

// CheckVersion checks the next version, starting at 0, and releases the record of its round. Calls must not overlap.
// An error means that version.ReadUpdate failed and nothing was recorded; violations are not errors.
func (c *Checker) CheckVersion(version Version) error {
	manifest := version.Manifest
	if manifest.Version == 0 {
		c.RecordManifest(0, version.ManifestDigest)
		c.previousValues, c.sums = slices.Clone(version.Values), make([]int32, len(version.Values))
		return nil
	}
	contents, err := c.readOpaqueUpdates(version)
	if err != nil {
		return err
	}
	updates := c.checkManifest(manifest, version.ManifestDigest)
	parallel.RunLoop(len(updates), func(index int) {
		if update := &updates[index]; update.member.IsOpaque && !c.config.IsPartial {
			update.content = contents[update.Update]
		} else if update.member.IsOpaque && version.Values != nil {
			var err error
			if update.segments, err = version.RepeatUpdate(update.SavedUpdate); err != nil {
				c.ReportViolation(WeightedSum, "repeat the update of member %d in version %d: %v", update.Member, manifest.Version, err)
			}
		} else if update.segments != nil {
			c.checkHeader(manifest, *update)
		}
	})
	if version.Values == nil {
		return nil
	}
	clear(c.sums)
	var entryCounts []int
	var composed []Segments
	updates = slices.DeleteFunc(updates, func(update savedUpdate) bool {
		if update.segments != nil {
			composed, entryCounts = append(composed, update.segments), append(entryCounts, update.segments.CountEntries())
		}
		return update.segments != nil
	})
	c.accumulateSegments(composed)
	for batch := range slices.Chunk(updates, runtime.GOMAXPROCS(0)) {
		for _, entries := range c.accumulateBatch(version, batch) {
			entryCounts = append(entryCounts, len(entries.Indices))
		}
	}
	c.checkMinimumUpdates(manifest, entryCounts)
	c.compareValues(manifest, version.Values)
	if !c.config.IsPartial {
		c.checkScale(manifest)
	}
	c.checkPreview(manifest, version.Values)
	copy(c.previousValues, version.Values)
	return nil
}

// readOpaqueUpdates returns the bytes of the opaque members' updates in version. A partial check reads none.
func (c *Checker) readOpaqueUpdates(version Version) (map[digest.Digest][]byte, error) {
	contents := map[digest.Digest][]byte{}
	for _, update := range version.Manifest.Updates {
		c.mutex.Lock()
		member := c.members[update.Member]
		isOpaque := member != nil && member.IsOpaque
		c.mutex.Unlock()
		if !isOpaque || c.config.IsPartial {
			continue
		}
		var err error
		if contents[update.Update], err = version.ReadUpdate(update.Update); err != nil {
			return nil, fmt.Errorf("read the update of member %d in version %d: %w", update.Member, version.Manifest.Version, err)
		}
	}
	return contents, nil
}

// checkManifest compares the committed update list with the receipts, and returns the updates whose bytes are known.
func (c *Checker) checkManifest(manifest protocol.Manifest, manifestDigest digest.Digest) []savedUpdate {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	round := manifest.Version
	if round != c.checkedVersion+1 || manifest.Run != c.config.Run || manifest.Previous != c.manifests[round-1] {
		c.addViolation(VersionOrder, "version %d of run %s with previous manifest %s does not follow version %d with manifest %s",
			round, manifest.Run, manifest.Previous, c.checkedVersion, c.manifests[c.checkedVersion])
	}
	c.observeManifest(round, manifestDigest)
	c.checkRoundClose(manifest)

	record := c.getRound(round)
	var updates []savedUpdate
	for _, saved := range manifest.Updates {
		member, submission := c.members[saved.Member], record.submissions[saved.Update]
		switch {
		case member == nil:
			c.addViolation(Admission, "version %d has an update of unknown member %d", round, saved.Member)
		case member.lastSavedRound == round:
			c.addViolation(ExactlyOnce, "version %d has two updates of member %d", round, saved.Member)
		case submission == nil && !member.IsOpaque:
			c.addViolation(ExactlyOnce, "version %d has update %s, which member %d did not send as a valid update for that round", round, saved.Update, saved.Member)
		default:
			update := savedUpdate{SavedUpdate: saved, member: member.Member, previousRound: member.lastSavedRound}
			if submission != nil {
				submission.isInManifest = true
				update.content, update.fingerprint, update.segments = submission.update.Content, submission.update.Fingerprint, submission.update.Segments
			}
			member.lastSavedRound = round
			updates = append(updates, update)
		}
	}
	if !c.config.IsPartial {
		record.referenceWeight = c.checkWeights(manifest)
	}
	c.checkInclusion(manifest, record)
	for _, submission := range record.submissions {
		c.compareOutcome(submission)
		submission.isChecked, submission.update.Content, submission.update.Segments = true, nil, nil
	}
	record.submissions = nil
	delete(c.rounds, round-1)
	c.checkedVersion = round
	return updates
}

// accumulateBatch adds the levels of batch to c.sums, which is exact. An entry of an update is level * step / weight, so
// the weighted sum is c.sums times the step.
func (c *Checker) accumulateBatch(version Version, batch []savedUpdate) []codec.Entries {
	manifest, decoded := version.Manifest, make([]codec.Entries, len(batch))
	var group sync.WaitGroup
	for position, update := range batch {
		group.Go(func() {
			if decoded[position] = c.decodeUpdate(manifest, update); version.OnUpdate != nil {
				version.OnUpdate(update.SavedUpdate, decoded[position])
			}
		})
	}
	group.Wait()
	runOnRanges(len(c.sums), func(start, end int) {
		for _, entries := range decoded {
			position, _ := slices.BinarySearch(entries.Indices, uint32(start))
			for ; position < len(entries.Indices) && int(entries.Indices[position]) < end; position++ {
				c.sums[entries.Indices[position]] += entries.Levels[position]
			}
		}
	})
	return decoded
}

func (u savedUpdate) describeInVersion(version uint32) string {
	return fmt.Sprintf("update %s of member %d in version %d", u.Update, u.Member, version)
}

func (c *Checker) checkHeader(manifest protocol.Manifest, update savedUpdate) {
	subject := update.describeInVersion(manifest.Version)
	header, err := protocol.ParseUpdateHeader(update.content)
	switch {
	case err != nil:
		c.ReportViolation(Admission, "%s is invalid: %v", subject, err)
	case header.Run != manifest.Run || header.Member != update.Member || !bytes.Equal(header.PublicKey[:], update.member.PublicKey):
		c.ReportViolation(Admission, "%s is signed for run %s and member %d with key %x", subject, header.Run, header.Member, header.PublicKey)
	case header.Round != manifest.Version:
		c.ReportViolation(LateUpdates, "%s is signed for round %d", subject, header.Round)
	case header.PreviousRound != update.previousRound:
		c.ReportViolation(Conservation, "%s names previous round %d, but the member was last saved in round %d", subject, header.PreviousRound, update.previousRound)
	case header.Weight != update.Weight:
		c.ReportViolation(WeightedSum, "%s has weight %d in its header and %d in the manifest", subject, header.Weight, update.Weight)
	}
}

// decodeUpdate verifies that a saved update was admissible, and returns its entries.
func (c *Checker) decodeUpdate(manifest protocol.Manifest, update savedUpdate) codec.Entries {
	subject := update.describeInVersion(manifest.Version)
	_, payload, err := protocol.ParseUpdate(update.content)
	var entries codec.Entries
	if err == nil {
		entries, err = codec.DecodeUpdate(c.config.Partitioning, payload)
	}
	if err != nil {
		c.ReportViolation(Admission, "%s is invalid: %v", subject, err)
		return codec.Entries{}
	}
	c.checkHeader(manifest, update)
	if !update.member.IsOpaque && ComputeFingerprint(entries) != update.fingerprint {
		c.ReportViolation(WeightedSum, "%s decodes to other entries than the member encoded", subject)
	}
	if slices.ContainsFunc(entries.Indices, func(index uint32) bool {
		return !manifest.Plan.AdmitsPartition(c.config.Partitioning.GetStripePartition(int(index) / codec.StripeLength))
	}) {
		c.ReportViolation(Admission, "%s has an entry outside the round's partitions", subject)
	}
	if err := checkBounds(manifest.Plan, update.Weight, entries, len(update.content)); err != nil {
		c.ReportViolation(Admission, "%s %v", subject, err)
	}
	return entries
}

// checkBounds applies the bounds that docs/protocol.md publishes, in the units of the weights and without the
// coordinator's code. The norm has no rounding allowance; the entry bound is rounded up to the grid.
func checkBounds(plan recipe.Plan, weight uint32, entries codec.Entries, size int) error {
	levelValue := plan.Step / float64(weight)
	var largest, squaredLevels float64
	for _, level := range entries.Levels {
		largest, squaredLevels = max(largest, math.Abs(float64(level))*levelValue), squaredLevels+float64(level)*float64(level)
	}
	norm, normBound := math.Sqrt(squaredLevels)*levelValue, max(plan.NormBound*math.Sqrt(max(1, float64(plan.ReferenceWeight)/float64(weight))), levelValue)
	if norm > normBound*(1+float64Tolerance) || largest-levelValue > plan.EntryBound*(1+float64Tolerance) || len(entries.Levels) > plan.EntryLimit || size > plan.ByteLimit {
		return fmt.Errorf("has norm %g, largest entry %g, %d entries and %d bytes; the limits are %g, %g, %d and %d",
			norm, largest, len(entries.Levels), size, normBound, plan.EntryBound, plan.EntryLimit, plan.ByteLimit)
	}
	return nil
}

// checkScale verifies the rule in docs/learning.md: the scale is 1 unless the round is short of its quorum or the mean
// update exceeds the plan's delta bound.
func (c *Checker) checkScale(manifest protocol.Manifest) {
	if len(manifest.Updates) == 0 {
		return
	}
	var squaredNorm float64
	for _, sum := range c.sums {
		squaredNorm += float64(sum) * float64(sum)
	}
	savedWeight, maximum := float64(manifest.GetSavedWeight()), 1.0
	if bound := manifest.Plan.DeltaBound; bound > 0 {
		maximum = min(1, bound*savedWeight/(manifest.Plan.Step*math.Sqrt(squaredNorm)))
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// Suspensions change the roster, so its weight is known only to be at most that of all members.
	var totalWeight float64
	for _, member := range c.members {
		totalWeight += float64(member.Weight)
	}
	minimum := min(maximum, savedWeight/totalWeight)
	if descriptor := c.getRound(manifest.Version).descriptor; descriptor != nil && len(manifest.Updates) >= descriptor.QuorumCount {
		minimum = maximum
	}
	if manifest.FactorBits != 0 {
		truncateScale := func(scale float64) float64 {
			outcome := recipe.MergeOutcome{Plan: manifest.Plan, SavedWeight: manifest.GetSavedWeight()}
			return recipe.TruncateScale(outcome, scale, recipe.ChooseFactorBits(manifest.Plan))
		}
		minimum, maximum = truncateScale(minimum*(1-scaleTolerance)), truncateScale(maximum*(1+scaleTolerance))
	}
	if isValid := manifest.Scale >= minimum*(1-scaleTolerance) && manifest.Scale <= min(1, maximum*(1+scaleTolerance)); !isValid {
		c.addViolation(WeightedSum, "version %d has scale %g, expected %g to %g", manifest.Version, manifest.Scale, minimum, maximum)
	}
}

// compareValues compares values with the previous version plus the float64 weighted mean, within float32 rounding.
func (c *Checker) compareValues(manifest protocol.Manifest, values []float32) {
	var totalWeight float64
	for _, update := range manifest.Updates {
		totalWeight += float64(update.Weight)
	}
	factor := manifest.Scale * manifest.Plan.Step / max(totalWeight, 1)
	var once sync.Once
	runOnRanges(len(values), func(start, end int) {
		for index := start; index < end; index++ {
			increment := factor * float64(c.sums[index])
			expected := float64(c.previousValues[index]) + increment
			tolerance := float32Epsilon*(math.Abs(expected)+2*math.Abs(increment)) + math.SmallestNonzeroFloat32
			if difference := math.Abs(float64(values[index]) - expected); difference > tolerance || math.IsNaN(difference) {
				once.Do(func() {
					c.ReportViolation(WeightedSum, "version %d has %g at index %d, expected %g within %g", manifest.Version, values[index], index, expected, tolerance)
				})
				return
			}
		}
	})
}

// runOnRanges splits [0, count) into one range per processor and visits them concurrently.
func runOnRanges(count int, visit func(start, end int)) {
	var group sync.WaitGroup
	size := count/runtime.GOMAXPROCS(0) + 1
	for start := 0; start < count; start += size {
		group.Go(func() { visit(start, min(start+size, count)) })
	}
	group.Wait()
}
