package history

import (
	"math"
	"slices"
	"strings"

	"sparsemerge/internal/format/protocol"
)

// A limited weight lies between the reference weight divided once and twice by weightLimitDivisor.
const weightLimitDivisor = 10

// equalWeight is the documented weight of each member in a run with equal weights.
const equalWeight = 10_000

// roundRange is an inclusive range of rounds.
type roundRange struct{ first, last uint32 }

// RecordAuditRecord must receive the audit log in order, up to the publication of a version before that version is checked.
func (c *Checker) RecordAuditRecord(record protocol.AuditRecord) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if record.Run != c.config.Run && record.Event != protocol.EventMemberChanged { // That names no run.
		return
	}
	// The roster of the round after the last publication was formed either before or after the record.
	switch member := c.members[record.Member]; {
	case record.Event == protocol.EventPublished:
		c.auditedVersion = record.Round
	case member == nil:
	case record.Event == protocol.EventWeightLimited:
		member.limitedRounds = append(member.limitedRounds, roundRange{c.auditedVersion + 1, math.MaxUint32})
	case !member.isWeightLimited(math.MaxUint32):
	case record.Event == protocol.EventWeightRestored,
		record.Event == protocol.EventMemberChanged && strings.HasPrefix(record.Detail, string(protocol.ActionReinstate)):
		member.limitedRounds[len(member.limitedRounds)-1].last = c.auditedVersion + 1
	}
}

func (m *memberRecord) isWeightLimited(round uint32) bool {
	return slices.ContainsFunc(m.limitedRounds, func(limited roundRange) bool { return limited.first <= round && round <= limited.last })
}

func (c *Checker) hasEqualWeights() bool {
	return c.config.WeightCapRatio > 0 && c.config.WeightCapRatio <= 1
}

// checkWeights verifies that one reference weight explains all weights of manifest, and returns it. It requires c.mutex.
func (c *Checker) checkWeights(manifest protocol.Manifest) (reference uint32) {
	candidates := c.listReferenceWeights(manifest.Version)
	findUnexpected := func(reference uint32) int {
		return slices.IndexFunc(manifest.Updates, func(update protocol.SavedUpdate) bool {
			member := c.members[update.Member]
			return member != nil && !slices.ContainsFunc(c.listExpectedWeights(member, manifest.Version, reference), func(expected weightRange) bool {
				return expected.lowest <= update.Weight && update.Weight <= expected.highest
			})
		})
	}
	if index := slices.IndexFunc(candidates, func(reference uint32) bool { return findUnexpected(reference) < 0 }); index >= 0 {
		return candidates[index]
	}
	update := manifest.Updates[findUnexpected(candidates[0])]
	c.addViolation(WeightedSum, "member %d has weight %d in version %d, expected one in the ranges %v, and none of %d reference weights explains all updates",
		update.Member, update.Weight, manifest.Version, c.listExpectedWeights(c.members[update.Member], manifest.Version, candidates[0]), len(candidates))
	return candidates[0]
}

// listReferenceWeights returns the possible values of the weight from which a round derives the others: equalWeight, or
// with unequal weights the median of the run's members without a limit. There is one value unless members are outside the
// run or limited, because the descriptor does not name them. It requires c.mutex.
func (c *Checker) listReferenceWeights(round uint32) []uint32 {
	if c.hasEqualWeights() {
		return []uint32{equalWeight}
	}
	var weights []uint32
	fullCount := 1
	if descriptor := c.getRound(round).descriptor; descriptor != nil {
		fullCount = min(max(descriptor.MemberCount, descriptor.RosterCount), len(c.members))
	}
	for _, member := range c.members {
		if weights = append(weights, member.Weight); member.isWeightLimited(round) {
			fullCount = max(1, fullCount-1)
		}
	}
	slices.Sort(weights)
	first := (fullCount - 1) / 2
	return weights[first : first+len(weights)-fullCount+1]
}

// weightRange is an inclusive range of weights.
type weightRange struct{ lowest, highest uint32 }

// listExpectedWeights includes the full weight in the first and the last round of a limit, which may have opened before
// the limit started or after it ended.
func (c *Checker) listExpectedWeights(member *memberRecord, round, reference uint32) []weightRange {
	full := member.Weight
	if c.hasEqualWeights() {
		full = reference
	} else if c.config.WeightCapRatio > 1 {
		full = uint32(min(float64(full), c.config.WeightCapRatio*float64(reference)))
	}
	if !member.isWeightLimited(round) {
		return []weightRange{{full, full}}
	}
	divideReference := func(divisor uint32) uint32 { return min(full, max(1, (reference+divisor/2)/divisor)) }
	expected := []weightRange{{divideReference(weightLimitDivisor * weightLimitDivisor), divideReference(weightLimitDivisor)}}
	if slices.ContainsFunc(member.limitedRounds, func(limited roundRange) bool { return round == limited.first || round == limited.last }) {
		expected = append(expected, weightRange{full, full})
	}
	return expected
}
