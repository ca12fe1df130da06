package history

import (
	"cmp"
	"crypto/ed25519"
	"encoding/json"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/learning/recipe"
)

const (
	testParameterCount = 4096
	testMemberCount    = 5
	testQuorumCount    = 3
	testTarget         = time.Second
	testDeadline       = 10 * time.Second
)

var testPlan = recipe.Plan{Step: 0.1, NormBound: 1, EntryBound: 0.1, Gain: 2, Anneal: 0.5, Decay: 0.9, EntryLimit: 10, ByteLimit: 4096}

type testUpdate struct {
	*Submission
	content []byte
	entries codec.Entries
}

// testHistory simulates the clients and a cluster whose replies each test chooses.
type testHistory struct {
	*Checker
	t           *testing.T
	time        time.Time
	keys        map[uint32]ed25519.PrivateKey
	savedRounds map[uint32]uint32
	version     Version
	// reader is the member that reads the views, or 0 for the operator.
	reader uint32
	// presentCount replaces testMemberCount as the basis of the quorum.
	presentCount int
	// plan applies from the next round on.
	plan recipe.Plan
	// weights replace the results of getWeight in updates.
	weights map[uint32]uint32
}

func getWeight(member uint32) uint32 { return 10 * member }

func newTestHistory(t *testing.T) *testHistory {
	t.Helper()
	partitioning, err := codec.NewPartitioning(testParameterCount)
	require.NoError(t, err)
	h := &testHistory{t: t, plan: testPlan, time: time.Unix(1, 0), keys: map[uint32]ed25519.PrivateKey{}, savedRounds: map[uint32]uint32{}}
	config := Config{Run: protocol.RunID{1}, Partitioning: partitioning, MinimumUpdates: 1, QuorumPercent: 60, StartTime: h.time, MaximumOverrun: time.Second}
	h.Checker = newCheckerWithClock(config, func() time.Time { return h.time })
	for member := uint32(1); member <= testMemberCount; member++ {
		publicKey, key, err := ed25519.GenerateKey(nil)
		require.NoError(t, err)
		h.keys[member] = key
		h.RegisterMember(Member{ID: member, Weight: getWeight(member), PublicKey: publicKey, IsHonest: true})
	}
	h.version = Version{ManifestDigest: digest.Digest{1}, Values: slices.Repeat([]float32{0.25}, testParameterCount)}
	require.NoError(t, h.CheckVersion(h.version))
	h.readView(testDeadline)
	return h
}

// readView records a view of the open round.
func (h *testHistory) readView(remaining time.Duration) {
	view := protocol.View{Version: h.version.Manifest.Version, Manifest: h.version.ManifestDigest, RoundOpen: true, RemainingSeconds: remaining.Seconds()}
	view.TargetSeconds, view.Member = testTarget.Seconds(), protocol.MemberView{ID: h.reader, Weight: getWeight(h.reader)}
	h.RecordView(h.BeginRead(), view, &protocol.Descriptor{
		Round: view.Version + 1, RosterCount: testMemberCount, PresentCount: h.presentCount, QuorumCount: cmp.Or((3*h.presentCount+4)/5, testQuorumCount),
		Plan: h.plan, DeadlineSeconds: testDeadline.Seconds(),
	})
}

func (h *testHistory) sendLevel(member uint32, level int32, expectedRefusals ...protocol.Code) testUpdate {
	return h.sendEntries(member, codec.Entries{Indices: []uint32{0, 100, testParameterCount - 1}, Levels: []int32{1, level, -2}}, expectedRefusals...)
}

func (h *testHistory) sendEntries(member uint32, entries codec.Entries, expectedRefusals ...protocol.Code) testUpdate {
	payload, err := codec.EncodeUpdate(h.config.Partitioning, entries)
	require.NoError(h.t, err)
	header := protocol.UpdateHeader{
		Run: h.config.Run, Member: member, Round: h.version.Manifest.Version + 1, PreviousRound: h.savedRounds[member], Weight: cmp.Or(h.weights[member], getWeight(member)),
	}
	content, err := protocol.SignUpdate(h.keys[member], header, payload)
	require.NoError(h.t, err)
	submission := NewSubmission(Update{
		Member: member, Round: header.Round, Content: content, Fingerprint: ComputeFingerprint(entries), ExpectedRefusals: expectedRefusals,
	})
	h.BeginSubmission(submission)
	return testUpdate{submission, content, entries}
}

func (h *testHistory) recordOutcome(update testUpdate, outcome protocol.Outcome) testUpdate {
	h.RecordReceipt(update.Submission, protocol.Receipt{
		Run: h.config.Run, Member: update.update.Member, Round: update.update.Round, Update: update.digest, Outcome: outcome,
	})
	return update
}

func (h *testHistory) sendUpdate(member uint32) testUpdate { return h.sendLevel(member, 3) }

func (h *testHistory) saveUpdates(members ...uint32) (updates []testUpdate) {
	for _, member := range members {
		updates = append(updates, h.recordOutcome(h.sendUpdate(member), protocol.OutcomeSaved))
	}
	return updates
}

// buildVersion returns the next version, whose manifest has the listed updates and whose values have the merged ones.
func (h *testHistory) buildVersion(listed, merged []testUpdate) Version {
	manifest := protocol.Manifest{Run: h.config.Run, Version: h.version.Manifest.Version + 1, Previous: h.version.ManifestDigest, Scale: 1}
	manifest.Plan = h.rounds[manifest.Version].descriptor.Plan
	for _, update := range listed {
		member := update.update.Member
		manifest.Updates = append(manifest.Updates, protocol.SavedUpdate{Member: member, Weight: cmp.Or(h.weights[member], getWeight(member)), Update: update.digest})
		h.savedRounds[member] = manifest.Version
	}
	sums := make([]int32, testParameterCount)
	for _, update := range merged {
		for position, index := range update.entries.Indices {
			sums[index] += update.entries.Levels[position]
		}
	}
	values := slices.Clone(h.version.Values)
	for index, sum := range sums {
		values[index] += float32(manifest.GetFactor() * float32(sum))
	}
	encoded, err := json.Marshal(manifest)
	require.NoError(h.t, err)
	return Version{Manifest: manifest, ManifestDigest: digest.ComputeSHA256(encoded), Values: values}
}

func (h *testHistory) publishVersion(version Version) {
	require.NoError(h.t, h.CheckVersion(version))
	h.version = version
	h.recordEvent(protocol.EventPublished, 0)
	h.readView(testDeadline)
}

func (h *testHistory) recordEvent(event string, member uint32) {
	h.RecordAuditRecord(protocol.AuditRecord{Run: h.config.Run, Event: event, Round: h.version.Manifest.Version, Member: member})
}

func (h *testHistory) publishUpdates(updates ...testUpdate) {
	h.publishVersion(h.buildVersion(updates, updates))
}

func (h *testHistory) checkAuditRecords(records ...protocol.AuditRecord) {
	summary := NewAuditSummary(h.config.Run)
	for index, record := range records {
		record.Sequence, record.Run = record.Sequence+uint64(index+1), h.config.Run
		summary.AddRecord(record)
	}
	h.CheckAudit(summary)
}

func TestCheckerAcceptsCorrectHistory(t *testing.T) {
	h := newTestHistory(t)
	unacknowledged := h.sendUpdate(3)
	saved := append(h.saveUpdates(1, 2), unacknowledged)
	late := h.recordOutcome(h.sendUpdate(4), protocol.OutcomeStale)
	h.RecordRefusal(h.sendLevel(5, 1000, protocol.CodeEntryBound).Submission, protocol.NewRefusal(protocol.CodeEntryBound, ""))
	h.publishUpdates(saved...)
	for _, members := range [][]uint32{{4}, {}} {
		saved := h.saveUpdates(members...)
		h.time = h.time.Add(testDeadline)
		h.publishUpdates(saved...)
	}
	h.recordOutcome(unacknowledged, protocol.OutcomeSaved)
	h.recordOutcome(late, protocol.OutcomeStale)
	h.checkAuditRecords(
		protocol.AuditRecord{Event: protocol.EventRefused, Member: 5, Code: protocol.CodeEntryBound},
		protocol.AuditRecord{Event: protocol.EventPublished, Round: 1},
		protocol.AuditRecord{Event: protocol.EventPublished, Round: 2},
		protocol.AuditRecord{Event: protocol.EventPublished, Round: 3},
	)
	violations, _ := h.GetViolations()
	require.Empty(t, violations)
}

// In float64, 3*0.1 - 0.1 - 2*0.1 is not 0, and the tolerance of a zero weight leaves no room for that error.
func TestCheckerAcceptsLevelsThatCancelAtZeroWeight(t *testing.T) {
	h := newTestHistory(t)
	clear(h.version.Values)
	require.NoError(t, h.CheckVersion(h.version))
	h.publishUpdates(h.sendLevel(1, 3), h.sendLevel(2, -1), h.sendLevel(3, -2))
	violations, _ := h.GetViolations()
	require.Empty(t, violations)
}

func TestCheckerAcceptsNineMissedRoundsAndAMemberThatIsNeverOnTime(t *testing.T) {
	h := newTestHistory(t)
	h.reader, h.config.MinimumUpdates, h.config.WeightCapRatio = 4, 3, 4.5
	h.readView(testDeadline)
	for range inclusionWindow - 1 {
		h.publishUpdates(h.saveUpdates(1, 2, 3)...)
	}
	h.publishUpdates(h.saveUpdates(1, 2, 4)...)
	for range 2 * inclusionWindow {
		h.time = h.time.Add(2 * testTarget)
		h.sendUpdate(4)
		h.publishUpdates(h.saveUpdates(1, 2, 3)...)
	}
	violations, _ := h.GetViolations()
	require.Empty(t, violations)
}

func TestCheckerReleasesCheckedRounds(t *testing.T) {
	h := newTestHistory(t)
	for range 100 {
		saved := h.saveUpdates(1, 2, 3)
		h.publishUpdates(saved...)
		require.Nil(t, saved[0].update.Content)
		require.Len(t, h.rounds, 2)
	}
	violations, _ := h.GetViolations()
	require.Empty(t, violations)
}

func TestCheckerRejectsIncorrectHistories(t *testing.T) {
	for _, test := range []struct {
		name          string
		expected      Guarantee
		recordHistory func(h *testHistory)
	}{
		{"update lost from the manifest", ExactlyOnce, func(h *testHistory) { h.publishUpdates(h.saveUpdates(1, 2, 3, 4)[:3]...) }},
		{"update lost from the sum", WeightedSum, func(h *testHistory) {
			saved := h.saveUpdates(1, 2, 3)
			h.publishVersion(h.buildVersion(saved, saved[1:]))
		}},
		{"lost update acknowledged after publication", ExactlyOnce, func(h *testHistory) {
			lost := h.sendUpdate(4)
			h.publishUpdates(h.saveUpdates(1, 2, 3)...)
			h.recordOutcome(lost, protocol.OutcomeSaved)
		}},
		{"update doubled in the sum", WeightedSum, func(h *testHistory) {
			saved := h.saveUpdates(1, 2, 3)
			h.publishVersion(h.buildVersion(saved, append(saved[:3:3], saved[0])))
		}},
		{"update doubled in the manifest", ExactlyOnce, func(h *testHistory) {
			saved := h.saveUpdates(1, 2)
			h.publishUpdates(saved[0], saved[0], saved[1])
		}},
		{"update merged into two rounds", ExactlyOnce, func(h *testHistory) {
			saved := h.saveUpdates(1, 2, 3)
			h.publishUpdates(saved...)
			h.publishUpdates(append(saved[:1], h.saveUpdates(4, 5)...)...)
		}},
		{"stale update merged", LateUpdates, func(h *testHistory) {
			h.publishUpdates(append(h.saveUpdates(1, 2), h.recordOutcome(h.sendUpdate(3), protocol.OutcomeStale))...)
		}},
		{"update sent after the close merged", LateUpdates, func(h *testHistory) {
			saved := h.saveUpdates(1, 2)
			h.recordOutcome(h.sendUpdate(3), protocol.OutcomeStale)
			h.publishUpdates(append(saved, h.saveUpdates(4)...)...)
		}},
		{"late update in the next round's sum", WeightedSum, func(h *testHistory) {
			saved := h.saveUpdates(1, 2, 3)
			late := h.recordOutcome(h.sendUpdate(4), protocol.OutcomeStale)
			h.publishUpdates(saved...)
			saved = h.saveUpdates(1, 2, 3)
			h.publishVersion(h.buildVersion(saved, append(saved[:3:3], late)))
		}},
		{"receipt changes", StableReceipts, func(h *testHistory) { h.recordOutcome(h.saveUpdates(1)[0], protocol.OutcomeStale) }},
		{"receipt names another round", StableReceipts, func(h *testHistory) {
			update := h.sendUpdate(1)
			h.RecordReceipt(update.Submission, protocol.Receipt{Run: h.config.Run, Member: 1, Round: 2, Update: update.digest, Outcome: protocol.OutcomeSaved})
		}},
		{"resend refused", StableReceipts, func(h *testHistory) {
			h.RecordRefusal(h.saveUpdates(1)[0].Submission, protocol.NewRefusal(protocol.CodeReplay, ""))
		}},
		{"version regresses", VersionOrder, func(h *testHistory) {
			previous := h.version
			h.publishUpdates(h.saveUpdates(1, 2, 3)...)
			h.version = previous
			h.readView(testDeadline)
		}},
		{"version forks", VersionOrder, func(h *testHistory) { h.RecordManifest(0, digest.Digest{2}) }},
		{"manifest chain breaks", VersionOrder, func(h *testHistory) {
			h.version.ManifestDigest = digest.Digest{2}
			h.publishUpdates(h.saveUpdates(1, 2, 3)...)
		}},
		{"value is off by four units in the last place", WeightedSum, func(h *testHistory) {
			saved := h.saveUpdates(1, 2, 3)
			version := h.buildVersion(saved, saved)
			version.Values[7] = math.Float32frombits(math.Float32bits(version.Values[7]) + 4)
			h.publishVersion(version)
		}},
		{"full round scaled down without cause", WeightedSum, func(h *testHistory) {
			version := h.buildVersion(h.saveUpdates(1, 2, 3), nil)
			version.Manifest.Scale = 1e-30
			h.publishVersion(version)
		}},
		{"value is NaN", WeightedSum, func(h *testHistory) {
			saved := h.saveUpdates(1, 2, 3)
			version := h.buildVersion(saved, saved)
			version.Values[7] = float32(math.NaN())
			h.publishVersion(version)
		}},
		{"round closes early", RoundClose, func(h *testHistory) {
			h.time = h.time.Add(testDeadline - time.Second)
			h.publishUpdates(h.saveUpdates(1, 2)...)
		}},
		{"quorum omits members that have missed one round", RoundClose, func(h *testHistory) {
			h.presentCount = testQuorumCount
			h.publishUpdates(h.saveUpdates(1, 2, 3)...)
			h.publishUpdates(h.saveUpdates(1, 2)...)
		}},
		{"round stays open past its quorum", RoundClose, func(h *testHistory) { h.publishUpdates(h.saveUpdates(1, 2, 3, 4)...) }},
		{"round stays open past its deadline", RoundClose, func(h *testHistory) {
			h.time = h.time.Add(2 * testDeadline)
			h.publishUpdates(h.saveUpdates(1, 2, 3)...)
		}},
		{"round restarts", RoundClose, func(h *testHistory) {
			h.readView(testDeadline / 2)
			h.readView(testDeadline)
		}},
		{"round reopens", RoundClose, func(h *testHistory) {
			h.recordOutcome(h.sendUpdate(1), protocol.OutcomeStale)
			h.readView(testDeadline)
		}},
		{"invalid update acknowledged", Admission, func(h *testHistory) {
			h.recordOutcome(h.sendLevel(1, 1000, protocol.CodeEntryBound), protocol.OutcomeSaved)
		}},
		{"update out of bounds merged", Admission, func(h *testHistory) { h.publishUpdates(append(h.saveUpdates(1, 2), h.sendLevel(3, 1000))...) }},
		{"norm 0.05% above the bound merged", Admission, func(h *testHistory) {
			h.plan.NormBound = 0.1 // 30 levels at weight 30
			h.publishUpdates(h.saveUpdates(1, 2, 3)...)
			h.publishUpdates(append(h.saveUpdates(1, 2), h.sendEntries(3, codec.Entries{Indices: []uint32{0}, Levels: []int32{30}}))...)
			require.Zero(h.t, h.violationCount)
			h.publishUpdates(append(h.saveUpdates(1, 2), h.sendEntries(3, codec.Entries{Indices: []uint32{0, 1}, Levels: []int32{30, 1}}))...)
		}},
		{"entry outside the round's partitions merged", Admission, func(h *testHistory) {
			h.plan.PartitionPeriod = 4
			for range 2 {
				h.publishUpdates(h.saveUpdates(1, 2, 3)...)
			}
		}},
		{"forged update of an agent merged", Admission, func(h *testHistory) {
			h.members[3].IsOpaque, h.keys[3] = true, h.keys[4]
			saved := h.saveUpdates(1, 2, 3)
			version := h.buildVersion(saved, saved)
			version.ReadUpdate = func(digest.Digest) ([]byte, error) { return saved[2].content, nil }
			h.publishVersion(version)
		}},
		{"rolled-back member saved", Conservation, func(h *testHistory) {
			h.publishUpdates(h.saveUpdates(1, 2, 3)...)
			h.savedRounds[1] = 0
			h.publishUpdates(h.saveUpdates(1, 2, 3)...)
		}},
		{"member left out of rounds that close before their target", Inclusion, func(h *testHistory) {
			h.reader = 5
			for range inclusionWindow + 1 {
				h.publishUpdates(h.saveUpdates(1, 2, 3)...)
			}
		}},
		{"member left out although it uploads on time", Inclusion, func(h *testHistory) {
			h.reader = 5
			for range inclusionWindow + 1 {
				h.sendUpdate(5)
				h.time = h.time.Add(2 * testTarget)
				h.publishUpdates(h.saveUpdates(1, 2, 3)...)
			}
		}},
		{"version with too few updates", MinimumUpdates, func(h *testHistory) {
			h.config.MinimumUpdates = 3
			saved := h.saveUpdates(1, 2)
			h.time = h.time.Add(testDeadline)
			h.publishUpdates(saved...)
		}},
		{"minimum reached with an empty update", MinimumUpdates, func(h *testHistory) {
			h.config.MinimumUpdates = 3
			h.publishUpdates(append(h.saveUpdates(1, 2), h.sendEntries(3, codec.Entries{}))...)
		}},
		{"weight above the cap", WeightedSum, func(h *testHistory) {
			h.config.WeightCapRatio = 1.5
			h.publishUpdates(h.saveUpdates(1, 2, 5)...)
		}},
		{"weight lowered without a limit in the audit log", WeightedSum, func(h *testHistory) {
			h.members[1].Weight++
			h.recordEvent(protocol.EventWeightLimited, 2)
			h.publishUpdates(h.saveUpdates(1, 2, 3)...)
		}},
		{"refusal not logged", AuditLog, func(h *testHistory) {
			h.RecordRefusal(h.sendLevel(1, 1000, protocol.CodeEntryBound).Submission, protocol.NewRefusal(protocol.CodeEntryBound, ""))
			h.checkAuditRecords()
		}},
		{"audit log has a gap", AuditLog, func(h *testHistory) { h.checkAuditRecords(protocol.AuditRecord{Sequence: 1}) }},
	} {
		t.Run(test.name, func(t *testing.T) {
			h := newTestHistory(t)
			test.recordHistory(h)
			violations, _ := h.GetViolations()
			require.NotEmpty(t, violations)
			require.Equal(t, test.expected, violations[0].Guarantee, violations[0].Detail)
		})
	}
}

func TestLedgerDetectsLostAndDuplicatedMass(t *testing.T) {
	// With Gain*Anneal = 1, Decay = 0.9 and one saved level of 0.05: 0.9*([1 -2] - [0.05 0]) + [0.5 0.5].
	for name, test := range map[string]struct {
		residual    []float32
		isConserved bool
	}{
		"conserved":               {[]float32{1.355, -1.3}, true},
		"residual lost":           {[]float32{0.5, 0.5}, false},
		"delta accepted twice":    {[]float32{1.7195, -0.67}, false},
		"saved update returned":   {[]float32{1.4, -1.3}, false},
		"update subtracted twice": {[]float32{1.31, -1.3}, false},
	} {
		t.Run(name, func(t *testing.T) {
			ledger := NewLedger(2)
			ledger.AddDelta(testPlan, []float32{1, -2})
			ledger.SubtractUpdate(1, testPlan, 2, codec.Entries{Indices: []uint32{0}, Levels: []int32{1}})
			ledger.AddDelta(testPlan, []float32{0.5, 0.5})
			require.Equal(t, test.isConserved, ledger.CompareResidual(test.residual, nil) == nil)
		})
	}
}

// An agent can take an update without a delta since the last comparison. The difference is then rounded at the residual's size.
func TestLedgerAcceptsTheRoundingOfASmallSubtraction(t *testing.T) {
	for ulpCount, isConserved := range map[uint32]bool{0: true, 4: false} {
		ledger := NewLedger(1)
		require.Error(t, ledger.CompareResidual([]float32{1}, nil))
		ledger.SubtractUpdate(1, testPlan, 100, codec.Entries{Indices: []uint32{0}, Levels: []int32{1}})
		residual := math.Float32frombits(math.Float32bits(0.999) + ulpCount)
		require.Equal(t, isConserved, ledger.CompareResidual([]float32{residual}, nil) == nil)
	}
}
