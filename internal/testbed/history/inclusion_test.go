package history

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/protocol"
)

func (h *testHistory) listViolatedGuarantees() (guarantees []Guarantee) {
	violations, _ := h.GetViolations()
	for _, violation := range violations {
		guarantees = append(guarantees, violation.Guarantee)
	}
	return slices.Compact(guarantees)
}

// Every round closes after its target time, and member 5 begins no upload in it.
func TestCheckerReportsAMemberThatTheClusterBlocks(t *testing.T) {
	const roundLength = testTarget + 100*time.Millisecond
	recordAttempt := func(h *testHistory) { h.RecordAttempt(5, h.version.Manifest.Version+1) }
	for name, test := range map[string]struct {
		reader      uint32
		roundCount  int
		recordRound func(*testHistory)
		expected    []Guarantee
	}{
		"upload unanswered for 55 rounds":       {5, 55, func(*testHistory) {}, []Guarantee{Inclusion}},
		"view request unanswered for 55 rounds": {0, 55, func(*testHistory) {}, []Guarantee{Inclusion}},
		"ten rounds after failoverTimeout":      {5, 15, func(*testHistory) {}, []Guarantee{Inclusion}},
		"nine rounds after failoverTimeout":     {5, 14, func(*testHistory) {}, nil},
		"training exceeds every round":          {5, 55, recordAttempt, nil},
		"an agent without faults":               {0, 10, func(h *testHistory) { recordAttempt(h); h.ExpectInclusion(5) }, []Guarantee{Inclusion}},
		"outside the roster":                    {0, 55, func(h *testHistory) { h.getRound(h.version.Manifest.Version + 1).readers[5] = false }, nil},
	} {
		t.Run(name, func(t *testing.T) {
			h := newTestHistory(t)
			h.reader, h.members[5].IsAlwaysOnline = test.reader, true
			recordAttempt(h)
			h.sendUpdate(5)
			h.publishUpdates(h.saveUpdates(1, 2, 3)...)
			for range test.roundCount {
				test.recordRound(h)
				h.time = h.time.Add(roundLength)
				h.publishUpdates(h.saveUpdates(1, 2, 3)...)
			}
			require.Equal(t, test.expected, h.listViolatedGuarantees())
		})
	}
}

func TestCheckerJudgesAnAgentByItsTasksAndDeltas(t *testing.T) {
	const lateTime = testTarget + time.Millisecond
	for name, test := range map[string]struct {
		hasTask, hasDelta      bool
		deltaTime, closingTime time.Duration
		expected               []Guarantee
	}{
		"deltas before the target":       {true, true, 0, lateTime, []Guarantee{Inclusion}},
		"rounds close before the target": {true, true, 0, 0, []Guarantee{Inclusion}},
		"deltas after the target":        {true, true, lateTime, 0, nil},
		"no delta yet":                   {true, false, 0, 0, nil},
		"no tasks":                       {false, false, 0, 0, nil},
	} {
		t.Run(name, func(t *testing.T) {
			h := newTestHistory(t)
			h.members[5].IsHonest = false
			for round := uint32(1); round <= inclusionWindow; round++ {
				require.Empty(t, h.listViolatedGuarantees())
				if test.hasTask {
					h.RecordTask(5, round)
				}
				if h.time = h.time.Add(test.deltaTime); test.hasDelta {
					h.RecordDelta(5, round)
				}
				h.time = h.time.Add(test.closingTime)
				h.publishUpdates(h.saveUpdates(1, 2, 3)...)
			}
			require.Equal(t, test.expected, h.listViolatedGuarantees())
		})
	}
}

func TestCheckerCountsSavedMembersForSafety(t *testing.T) {
	for memberCount, expected := range map[int][]Guarantee{testMemberCount - 1: {RoundClose}, testMemberCount: nil, testMemberCount + 1: {RoundClose}} {
		h := newTestHistory(t)
		h.publishUpdates(h.saveUpdates(1, 2, 3)...)
		h.publishUpdates(h.saveUpdates(3, 4, 5)...)
		descriptor := h.getRound(3).descriptor
		descriptor.MemberCount, descriptor.RosterCount = memberCount, testMemberCount-1
		h.publishUpdates(h.saveUpdates(1, 2, 3)...)
		require.Equal(t, expected, h.listViolatedGuarantees(), "member_count %d", memberCount)
	}
}

func TestCheckerComparesTheMemberCountWithTheRosterAndTheMinimum(t *testing.T) {
	for name, test := range map[string]struct {
		memberCount, minimumUpdates int
		expected                    []Guarantee
	}{
		"correct":                       {testMemberCount, 3, nil},
		"member_count below the roster": {testMemberCount - 1, 3, []Guarantee{RoundClose}},
		"minimum_updates too low":       {testMemberCount, 2, []Guarantee{MinimumUpdates}},
	} {
		h := newTestHistory(t)
		h.config.MinimumUpdates = 3
		descriptor := h.getRound(1).descriptor
		descriptor.MemberCount, descriptor.MinimumUpdates = test.memberCount, test.minimumUpdates
		h.publishUpdates(h.saveUpdates(1, 2, 3)...)
		require.Equal(t, test.expected, h.listViolatedGuarantees(), name)
	}
}

func TestCheckerLowersTheQuorumOnlyForMembersThatLeftUnsaved(t *testing.T) {
	for name, test := range map[string]struct {
		presentCount  int
		absent, saved []uint32
		expected      []Guarantee
	}{
		"quorum of the others":                 {5, []uint32{4, 5}, []uint32{1, 2}, nil},
		"below the quorum of the others":       {5, []uint32{5}, []uint32{1, 2}, []Guarantee{RoundClose}},
		"saved members left afterwards":        {5, []uint32{1, 2}, []uint32{1, 2}, []Guarantee{RoundClose}},
		"empty with too few others":            {5, []uint32{2, 3, 4, 5}, nil, nil},
		"empty with enough others":             {5, []uint32{3, 4, 5}, nil, []Guarantee{RoundClose}},
		"empty with enough others not present": {3, []uint32{3, 4, 5}, nil, []Guarantee{RoundClose}},
	} {
		h := newTestHistory(t)
		h.config.MinimumUpdates = 2
		descriptor := h.getRound(1).descriptor
		descriptor.PresentCount, descriptor.QuorumCount = test.presentCount, (3*test.presentCount+4)/5
		h.lastDeadlineRound = 1 // Any member may be offline.
		for _, member := range test.absent {
			h.RecordAbsence(member)
		}
		h.publishUpdates(h.saveUpdates(test.saved...)...)
		require.Equal(t, test.expected, h.listViolatedGuarantees(), name)
	}
}

func TestCheckerAcceptsOnlyTheDocumentedWeights(t *testing.T) {
	limit, restore := protocol.EventWeightLimited, protocol.EventWeightRestored
	// One round with full weights follows each event but the last. Member 1 has weight in the round after the last event.
	for name, test := range map[string]struct {
		events  []string
		weight  uint32
		isValid bool
	}{
		"a tenth":                         {[]string{limit}, 1000, true},
		"a hundredth":                     {[]string{limit, ""}, 100, true},
		"roster precedes the limit":       {[]string{limit}, 10000, true},
		"full in a later round":           {[]string{limit, ""}, 10000, false},
		"roster follows the restoration":  {[]string{limit, restore}, 10000, true},
		"roster precedes the restoration": {[]string{limit, restore}, 1000, true},
		"limited again":                   {[]string{limit, restore, "", limit}, 1000, true},
		"never limited":                   {[]string{""}, 1000, false},
		"a half":                          {[]string{limit}, 5000, false},
		"a fiftieth":                      {[]string{limit}, 200, true},
		"above a tenth":                   {[]string{limit}, 1001, false},
		"below a hundredth":               {[]string{limit}, 99, false},
		"its contract count":              {[]string{limit}, 5000, false},
		"after the restoration":           {[]string{limit, restore, ""}, 1000, false},
	} {
		t.Run(name, func(t *testing.T) {
			h := newTestHistory(t)
			h.config.WeightCapRatio, h.weights = 1, map[uint32]uint32{1: equalWeight, 2: equalWeight, 3: equalWeight}
			for id, member := range h.members {
				member.Weight = 6000 - 1000*id
			}
			for index, event := range test.events {
				if h.recordEvent(event, 1); index == len(test.events)-1 {
					require.Empty(t, h.listViolatedGuarantees())
					h.weights[1] = test.weight
				}
				h.publishUpdates(h.saveUpdates(1, 2, 3)...)
			}
			require.Equal(t, map[bool][]Guarantee{false: {WeightedSum}}[test.isValid], h.listViolatedGuarantees())
		})
	}
}

func TestCheckerRequiresOneEqualWeightInAnIncompleteRoster(t *testing.T) {
	for weight, expected := range map[uint32][]Guarantee{equalWeight: nil, 10: {WeightedSum}} {
		h := newTestHistory(t)
		h.config.WeightCapRatio, h.weights = 1, map[uint32]uint32{2: equalWeight, 3: equalWeight, 4: weight}
		h.getRound(1).descriptor.RosterCount--
		h.publishUpdates(h.saveUpdates(2, 3, 4)...)
		require.Equal(t, expected, h.listViolatedGuarantees())
	}
}

func TestCheckerDerivesTheMinimumEntriesFromTheAdmittedIndices(t *testing.T) {
	const minimumCount = testParameterCount / 2 / nearlyEmptyDivisor
	for entryCount, expected := range map[int][]Guarantee{minimumCount: nil, minimumCount - 1: {MinimumUpdates}} {
		h := newTestHistory(t)
		h.config.MinimumUpdates = 3
		manifest := protocol.Manifest{Version: 1, Plan: testPlan, Updates: make([]protocol.SavedUpdate, 3)}
		manifest.Plan.EntryLimit, manifest.Plan.PartitionPeriod = testParameterCount, 2
		h.checkMinimumUpdates(manifest, []int{minimumCount, minimumCount, entryCount})
		require.Equal(t, expected, h.listViolatedGuarantees())
	}
}

func TestCheckerAcceptsAnEarlyEmptyRoundOnlyIfItCannotReachItsMinimum(t *testing.T) {
	const minimumUpdates = 3
	for emptyCount, expected := range map[uint32][]Guarantee{testMemberCount - minimumUpdates: {RoundClose}, testMemberCount - minimumUpdates + 1: nil} {
		h := newTestHistory(t)
		h.config.MinimumUpdates = minimumUpdates
		for member := range emptyCount {
			h.sendEntries(member+1, codec.Entries{})
		}
		h.publishUpdates()
		require.Equal(t, expected, h.listViolatedGuarantees())
	}
}
