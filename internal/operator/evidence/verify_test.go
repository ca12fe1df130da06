package evidence

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/format/weights"
	"sparsemerge/internal/learning/recipe"
)

const testParameterCount = 5000

var (
	clusterKey = ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, ed25519.SeedSize))
	memberKey  = ed25519.NewKeyFromSeed(bytes.Repeat([]byte{2}, ed25519.SeedSize))
	testPlan   = recipe.Plan{Step: 0.01, NormBound: 1, EntryBound: 0.1, EntryLimit: 100, ByteLimit: 4096, PreviewRatio: 1.5}
)

// publisher writes evidence as a cluster would. It holds the cluster key, so it can also sign a wrong history.
type publisher struct {
	layout
	t            *testing.T
	index        Index
	partitioning *codec.Partitioning
	values       []float32
	previous     digest.Digest
	manifests    []protocol.Manifest
}

// draft is a round before it is signed.
type draft struct {
	protocol.Manifest
	sums []int32
	// changePreview, if set, receives the correct preview.
	changePreview func(*protocol.Preview)
}

func newPublisher(t *testing.T) *publisher {
	t.Helper()
	partitioning, err := codec.NewPartitioning(testParameterCount)
	require.NoError(t, err)
	p := &publisher{
		layout: layout(t.TempDir()), t: t, index: Index{Run: protocol.RunID{1}}, partitioning: partitioning, values: make([]float32, testParameterCount),
	}
	specification, err := json.Marshal(protocol.Specification{ParameterCount: testParameterCount})
	require.NoError(t, err)
	p.writeFile(p.getPath(specificationFile), specification)
	var checkpoint bytes.Buffer
	require.NoError(t, weights.WriteCheckpoint(&checkpoint, p.values))
	p.writeFile(p.getPath(checkpointFile), checkpoint.Bytes())
	p.publishRound(&draft{Manifest: protocol.Manifest{
		FormatVersion: protocol.ManifestFormatVersion, Run: p.index.Run, Specification: digest.ComputeSHA256(specification),
	}})
	return p
}

func (p *publisher) writeFile(path string, content []byte) {
	require.NoError(p.t, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(p.t, os.WriteFile(path, content, 0o600))
}

// openRound returns a round with one update from each member.
func (p *publisher) openRound(members ...uint32) *draft {
	round := &draft{Manifest: p.manifests[0], sums: make([]int32, testParameterCount)}
	round.Version, round.Previous, round.Plan, round.Scale, round.Weights = p.index.Version+1, p.previous, testPlan, 1, digest.Digest{}
	for _, member := range members {
		round.Quorum = protocol.Quorum{RosterCount: 3, QuorumCount: 2, RosterWeight: 30}
		p.addUpdate(round, member, round.Version, 3)
	}
	return round
}

func (p *publisher) addUpdate(round *draft, member, signedRound uint32, level int32) {
	payload, err := codec.EncodeUpdate(p.partitioning, codec.Entries{Indices: []uint32{7, 1000 * member}, Levels: []int32{level, -1}})
	require.NoError(p.t, err)
	update, err := protocol.SignUpdate(memberKey, protocol.UpdateHeader{Run: round.Run, Member: member, Round: signedRound, Weight: 10}, payload)
	require.NoError(p.t, err)
	p.writeFile(p.getUpdatePath(digest.ComputeSHA256(update)), update)
	round.Updates = append(round.Updates, protocol.SavedUpdate{Member: member, Weight: 10, Update: digest.ComputeSHA256(update)})
	round.sums[7] += level
	round.sums[1000*member]--
}

func (p *publisher) addReceipt(round uint32, update protocol.SavedUpdate, outcome protocol.Outcome) {
	receipt, err := protocol.SignMessage(clusterKey, protocol.Receipt{Run: p.index.Run, Member: update.Member, Round: round, Update: update.Update, Outcome: outcome})
	require.NoError(p.t, err)
	p.index.Receipts = append(p.index.Receipts, receipt)
}

func (p *publisher) publishRound(round *draft) {
	if len(round.Updates) > 0 {
		delta, err := codec.EncodeDelta(p.partitioning, round.sums)
		require.NoError(p.t, err)
		round.Delta = protocol.BlobReference{Digest: digest.ComputeSHA256(delta), Size: int64(len(delta))}
		p.writeFile(p.getDeltaPath(round.Version), delta)
		_, err = weights.ApplyDelta(p.partitioning, p.values, p.values, bytes.NewReader(delta), round.GetFactor())
		require.NoError(p.t, err)
	}
	if round.Version > 0 {
		var squaredNorm float64
		for _, sum := range round.sums {
			squaredNorm += float64(sum * sum)
		}
		grids := p.manifests[len(p.manifests)-1].Preview.Grids
		if round.HasDelta() {
			grids = recipe.ChoosePreviewGrids(round.Plan, grids, float64(round.GetFactor())*math.Sqrt(squaredNorm), testParameterCount)
		}
		round.Preview = protocol.Preview{Grids: grids, Weights: weights.RoundVersion(p.partitioning, nil, p.values, grids)}
	}
	if round.changePreview != nil {
		round.changePreview(&round.Preview)
	}
	if round.Weights.IsZero() {
		round.Weights = weights.ComputeDigest(p.partitioning, p.values)
	}
	signed, err := protocol.SignMessage(clusterKey, round.Manifest)
	require.NoError(p.t, err)
	content, name, err := signed.EncodeJSON()
	require.NoError(p.t, err)
	p.writeFile(p.getManifestPath(round.Version), content)
	p.previous, p.index.Version, p.manifests = name, round.Version, append(p.manifests, round.Manifest)
}

// publishHistory publishes three rounds, the second of them empty. tamper changes the third before it is signed.
func publishHistory(t *testing.T, tamper func(p *publisher, round *draft)) *publisher {
	t.Helper()
	p := newPublisher(t)
	p.publishRound(p.openRound(1, 2))
	p.publishRound(p.openRound())
	round := p.openRound(1, 2)
	p.addReceipt(1, p.manifests[1].Updates[0], protocol.OutcomeSaved)
	p.addReceipt(2, protocol.SavedUpdate{Member: 1, Update: digest.Digest{2}}, protocol.OutcomeStale)
	p.addReceipt(3, round.Updates[0], protocol.OutcomeSaved)
	p.addReceipt(4, protocol.SavedUpdate{Member: 1, Update: digest.Digest{4}}, protocol.OutcomeSaved)
	tamper(p, round)
	p.publishRound(round)
	return p
}

func (p *publisher) verifyEvidence() (Summary, error) {
	return VerifyEvidence(p.t.Context(), string(p.layout), p.index, protocol.KeyChain{ClusterKey: clusterKey.Public().(ed25519.PublicKey)})
}

func TestCorrectHistoryVerifies(t *testing.T) {
	p := publishHistory(t, func(p *publisher, _ *draft) { p.index.Receipts = append(p.index.Receipts, p.index.Receipts...) })
	summary, err := p.verifyEvidence()
	require.NoError(t, err)
	require.Equal(t, Summary{
		Run: p.index.Run, Version: 3, Manifest: p.previous, Weights: p.manifests[3].Weights,
		PreviewCount: 3, SummedRoundCount: 3, SummedUpdateCount: 4, ScaledRoundCount: 2, SavedReceiptCount: 2, StaleReceiptCount: 1, UncoveredReceiptCount: 1,
	}, summary)
}

func TestDishonestClusterIsDetected(t *testing.T) {
	for expected, tamper := range map[string]func(p *publisher, round *draft){
		"is not the sum of the 2 saved updates": func(_ *publisher, round *draft) { round.sums[4999]++ },
		"but the rounding of the version has": func(_ *publisher, round *draft) {
			round.changePreview = func(preview *protocol.Preview) { preview.Weights[0]++ }
		},
		"it has the grids [1]": func(p *publisher, round *draft) {
			round.changePreview = func(preview *protocol.Preview) {
				*preview = protocol.Preview{Grids: weights.Grids{1}, Weights: weights.RoundVersion(p.partitioning, nil, p.values, weights.Grids{1})}
			}
		},
		"does not merge it": func(_ *publisher, round *draft) { round.Updates = round.Updates[1:] },
		"stale receipt for round 3, but version 3 merges it": func(p *publisher, round *draft) {
			p.addReceipt(3, round.Updates[1], protocol.OutcomeStale)
		},
		"saved receipt for round 2, but version 3 merges it": func(p *publisher, round *draft) {
			p.addReceipt(2, round.Updates[1], protocol.OutcomeSaved)
		},
		"already merged in round 1":   func(p *publisher, round *draft) { round.Updates[1] = p.manifests[1].Updates[1] },
		"member 2 is repeated":        func(p *publisher, round *draft) { p.addUpdate(round, 2, 3, 4) },
		"round 2, member 3":           func(p *publisher, round *draft) { p.addUpdate(round, 3, 2, 3) },
		"largest level is 500":        func(p *publisher, round *draft) { p.addUpdate(round, 3, 3, 500) },
		"is merged with weight 99":    func(_ *publisher, round *draft) { round.Updates[1].Weight = 99 },
		"its scale is 2":              func(_ *publisher, round *draft) { round.Scale = 2 },
		"its scale is 0":              func(_ *publisher, round *draft) { round.Scale = 0 },
		"its step is -0.01":           func(_ *publisher, round *draft) { round.Plan.Step *= -1 },
		"weights digest of version 3": func(p *publisher, _ *draft) { p.values[0]++ },
		"without any update":          func(p *publisher, round *draft) { round.Updates, p.values[0] = nil, 1 },
		"it follows manifest":         func(_ *publisher, round *draft) { round.Previous = digest.Digest{1} },
		"it names specification":      func(_ *publisher, round *draft) { round.Specification = digest.Digest{1} },
		"it is for run":               func(_ *publisher, round *draft) { round.Run = protocol.RunID{2} },
		"receipt number 1":            func(p *publisher, _ *draft) { p.index.Receipts[0].Signature[0] ^= 1 },
		"ascending order":             func(p *publisher, _ *draft) { p.index.BaseVersion = 9 },
	} {
		_, err := publishHistory(t, tamper).verifyEvidence()
		require.ErrorContains(t, err, expected)
	}
}

func TestChangeToAnyFileIsDetected(t *testing.T) {
	p := publishHistory(t, func(*publisher, *draft) {})
	fileCount := 0
	require.NoError(t, filepath.WalkDir(string(p.layout), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		fileCount++
		original, err := os.ReadFile(path)
		require.NoError(t, err)
		flipped := bytes.Clone(original)
		flipped[len(flipped)/2] ^= 1
		for _, content := range [][]byte{flipped, original[:len(original)-1], append(bytes.Clone(original), '\n')} {
			p.writeFile(path, content)
			_, err = p.verifyEvidence()
			require.Error(t, err, "%s with %d bytes", path, len(content))
		}
		require.NoError(t, os.Remove(path))
		_, err = p.verifyEvidence()
		require.ErrorIs(t, err, fs.ErrNotExist)
		p.writeFile(path, original)
		return nil
	}))
	require.Equal(t, 12, fileCount)
}

func TestWrongScaleOrStepIsDetected(t *testing.T) {
	// The norm of the third delta is 0.01 * sqrt(38) / 20.
	const halfNorm = 0.001541103500742244
	belowQuorum := protocol.Quorum{RosterCount: 10, QuorumCount: 8, RosterWeight: 100}
	for _, test := range []struct {
		expected string
		// announce changes the round before the member gets its terms, and tamper afterwards.
		announce, tamper func(*draft)
	}{
		{"", func(round *draft) { round.Quorum, round.Scale = belowQuorum, 0.25 }, nil},
		{"", func(round *draft) { round.Plan.DeltaBound, round.Scale = halfNorm, 0.5 }, nil},
		// The factor 0.01 / 20 is 32.768 * 2^-16.
		{"", nil, func(round *draft) { round.FactorBits, round.Scale = 6, 32/32.768 }},
		{"has scale 0.9765625, but its quorum, delta and delta_bound give 1", nil, func(round *draft) { round.Scale = 32 / 32.768 }},
		{"has scale 1, but its quorum, delta and delta_bound give 0.97656", nil, func(round *draft) { round.FactorBits = 6 }},
		{"has factor_bits 1, but its plan gives 6", nil, func(round *draft) { round.FactorBits, round.Scale = 1, 32/32.768 }},
		{"has scale 1e-12, but its quorum, delta and delta_bound give 1", nil, func(round *draft) { round.Scale = 1e-12 }},
		{"has scale 0.999", nil, func(round *draft) { round.Scale = 0.999 }},
		{"has scale 1, but its quorum, delta and delta_bound give 0.25", func(round *draft) { round.Quorum = belowQuorum }, nil},
		{"has step 1e-05, but the round's descriptor had 0.01", nil, func(round *draft) { round.Plan.Step = 1e-5 }},
		{"has delta_bound 0.0015", nil, func(round *draft) { round.Plan.DeltaBound, round.Scale = halfNorm, 0.5 }},
		{"a quorum of 8 of 10 members, but the round's descriptor had 2 of 3", nil, func(round *draft) { round.Quorum, round.Scale = belowQuorum, 0.25 }},
		{"its roster has 0 members", nil, func(round *draft) { round.Quorum, round.Scale = protocol.Quorum{}, 1e-12 }},
	} {
		summary, err := publishHistory(t, func(p *publisher, round *draft) {
			if test.announce != nil {
				test.announce(round)
			}
			descriptor := protocol.Descriptor{
				Run: round.Run, Round: round.Version, Plan: round.Plan, RosterCount: round.Quorum.RosterCount, QuorumCount: round.Quorum.QuorumCount,
			}
			p.index.Terms = []protocol.RoundTerms{descriptor.GetTerms(), {Run: round.Run, Round: 4}, {Run: protocol.RunID{2}, Round: 1}}
			if test.tamper != nil {
				test.tamper(round)
			}
		}).verifyEvidence()
		if test.expected != "" {
			require.ErrorContains(t, err, test.expected)
			continue
		}
		require.NoError(t, err)
		require.Equal(t, 1, summary.ComparedRoundCount)
	}
}

func TestScaleOfAnEarlierReleaseIsNotReportedAsVerified(t *testing.T) {
	p := newPublisher(t)
	earlier := p.openRound(1, 2)
	earlier.Quorum, earlier.Scale = protocol.Quorum{}, 0.5
	p.publishRound(earlier)
	p.publishRound(p.openRound(1, 2))
	summary, err := p.verifyEvidence()
	require.NoError(t, err)
	require.Equal(t, 1, summary.ScaledRoundCount)
}

// heapProbe measures the live heap whenever the verifier checks for its cancellation.
type heapProbe struct {
	context.Context
	largestSize atomic.Uint64
}

func (p *heapProbe) Err() error {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // The second collection empties each sync.Pool.
	runtime.ReadMemStats(&statistics)
	p.largestSize.Store(max(p.largestSize.Load(), statistics.HeapAlloc))
	return nil
}

func TestVerifierRetainsNoOldManifest(t *testing.T) {
	const roundCount, memberCount = 50, 1000
	p := newPublisher(t)
	for version := range uint32(roundCount) {
		round := p.openRound()
		for member := range uint32(memberCount) {
			round.Updates = append(round.Updates, protocol.SavedUpdate{Member: member + 1, Weight: 1, Update: digest.ComputeSHA256(fmt.Append(nil, version, member))})
		}
		p.publishRound(round)
	}
	p.index.BaseVersion, p.index.LastUnsummedRound = roundCount, roundCount
	probe := &heapProbe{Context: t.Context()}
	require.NoError(t, probe.Err())
	initialSize := probe.largestSize.Load()
	_, err := VerifyEvidence(probe, string(p.layout), p.index, protocol.KeyChain{ClusterKey: clusterKey.Public().(ed25519.PublicKey)})
	require.NoError(t, err)
	require.Less(t, probe.largestSize.Load()-initialSize, uint64(20*roundCount*memberCount), "a manifest takes 40 bytes per update")
	runtime.KeepAlive(p)
}
