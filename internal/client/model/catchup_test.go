package model

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/format/weights"
	"sparsemerge/internal/learning/recipe"
)

// The vector has as many delta blocks as a 40M adapter, and neither it nor a block ends at a segment's boundary.
const (
	blockCount, blockLength = 20, 50_000
	parameterCount          = blockCount * blockLength
	denseSize               = 4 * parameterCount
	retainedDeltaCount      = 20
)

var errDisconnected = errors.New("disconnected")

// simulatedRun publishes a version of 3 bits per parameter whenever the link has carried roundBytes.
type simulatedRun struct {
	Source
	t          *testing.T
	newest     *Model
	manifests  []protocol.Manifest
	delta      []byte
	roundBytes int
	// startBytes is the part of roundBytes that has passed when the download starts.
	startBytes int
	// Reads fail once sentBytes reaches disconnectionBytes.
	sentBytes, disconnectionBytes int
	progressPath                  string
	// isSmall makes the vector stand for itself, and not for a 40M adapter.
	isSmall bool
}

// newSimulatedRun returns a run in which the transfer of a delta takes deltaShare of a round.
func newSimulatedRun(t *testing.T, deltaShare float64) *simulatedRun {
	run := &simulatedRun{t: t, disconnectionBytes: math.MaxInt, progressPath: filepath.Join(t.TempDir(), "partial")}
	var err error
	run.newest, err = NewModel(protocol.RunID{}, parameterCount)
	require.NoError(t, err)
	random, sums := rand.New(rand.NewPCG(1, 1)), make([]int32, blockLength)
	for index := range run.newest.Values {
		run.newest.Values[index], sums[index%blockLength] = float32(0.01*random.NormFloat64()), int32(math.Round(1.9*random.NormFloat64()))
	}
	partitioning, err := codec.NewPartitioning(blockLength)
	require.NoError(t, err)
	block, err := codec.EncodeDelta(partitioning, sums)
	require.NoError(t, err)
	run.delta = append(binary.LittleEndian.AppendUint32([]byte{block[0]}, parameterCount), bytes.Repeat(block[5:], blockCount)...)
	run.roundBytes = int(float64(len(run.delta)) / deltaShare)
	run.manifests = []protocol.Manifest{{Weights: weights.ComputeDigest(run.newest.Partitioning, run.newest.Values)}}
	return run
}

func (r *simulatedRun) publishVersions(count int) {
	for range count {
		manifest := protocol.Manifest{
			Version: uint32(len(r.manifests)), Plan: recipe.Plan{Step: 1}, Scale: 1, Delta: protocol.BlobReference{Digest: digest.Digest{1}, Size: int64(len(r.delta))},
			Updates: []protocol.SavedUpdate{{Weight: uint32(1000 + len(r.manifests))}},
		}
		require.NoError(r.t, r.newest.AdvanceVersion(manifest, bytes.NewReader(r.delta)))
		manifest.Weights = r.newest.Weights
		r.manifests = append(r.manifests, manifest)
	}
}

// linkReader sends the parts that getPart returns, until one is empty.
type linkReader struct {
	bytes.Buffer
	run     *simulatedRun
	getPart func() []byte
}

func (l *linkReader) Read(buffer []byte) (int, error) {
	run := l.run
	if run.sentBytes >= run.disconnectionBytes {
		return 0, errDisconnected
	}
	if l.Len() == 0 {
		l.Write(l.getPart())
	}
	count, err := l.Buffer.Read(buffer)
	position := run.startBytes + run.sentBytes
	run.publishVersions((position+count)/run.roundBytes - position/run.roundBytes)
	run.sentBytes += count
	return count, err
}

func (*linkReader) Close() error { return nil }

func (r *simulatedRun) GetManifest(_ context.Context, _ protocol.RunID, version uint32) (protocol.Manifest, digest.Digest, error) {
	return r.manifests[version], digest.Digest{}, nil
}

func (r *simulatedRun) OpenWeights(_ context.Context, _ protocol.RunID, start, end int) (io.ReadCloser, error) {
	version := r.newest.Version
	response := &linkReader{run: r, getPart: func() []byte {
		if version != r.newest.Version || start >= end {
			return nil
		}
		segment, err := weights.EncodeSegment(r.newest.Values[start:min(start+weights.SegmentLength, parameterCount)])
		require.NoError(r.t, err)
		start += weights.SegmentLength
		return segment
	}}
	response.Write(append(binary.LittleEndian.AppendUint32(nil, version), response.getPart()...))
	return response, nil
}

func (r *simulatedRun) OpenDeltaPrefix(_ context.Context, _ protocol.RunID, version uint32, length int) (io.ReadCloser, error) {
	if version+retainedDeltaCount <= r.newest.Version {
		return nil, protocol.NewRefusal(protocol.CodeGone, "version %d has no retained delta", version)
	}
	prefix, err := codec.CutDelta(bytes.NewReader(r.delta), length)
	if err == nil && r.isSmall {
		prefix, err = codec.TrimDelta(bytes.NewReader(r.delta), length)
	}
	return &linkReader{run: r, getPart: func() []byte {
		content, err := io.ReadAll(prefix)
		require.NoError(r.t, err)
		return content
	}}, err
}

// runCatchUp uses a new model, as a restarted process does, and checks its values if it succeeds.
func (r *simulatedRun) runCatchUp() error {
	member, err := NewModel(protocol.RunID{}, parameterCount)
	require.NoError(r.t, err)
	if err := member.CatchUp(r.t.Context(), r, r.progressPath, func(uint32, int) {}); err != nil {
		return err
	}
	require.Equal(r.t, r.manifests[member.Version].Weights, weights.ComputeDigest(member.Partitioning, member.Values))
	require.LessOrEqual(r.t, r.newest.Version, member.Version+1)
	return nil
}

func TestCatchUpCompletesWhileVersionsArePublished(t *testing.T) {
	for deltaShare, expectedLimit := range map[float64]float64{0.01: 0.87, 0.28: 1.05, 0.5: 1.25} {
		for _, startFraction := range []float64{0, 0.3, 0.6, 0.9} {
			run := newSimulatedRun(t, deltaShare)
			run.startBytes = int(startFraction * float64(run.roundBytes))
			require.NoError(t, run.runCatchUp())
			t.Logf("delta share %.2f: %.3f times the dense size in %d rounds", deltaShare, float64(run.sentBytes)/denseSize, run.newest.Version)
			require.Less(t, float64(run.sentBytes), expectedLimit*denseSize)
		}
	}
}

func TestCatchUpOfAnAdapterWithOneDeltaBlockStaysWithinTheLimit(t *testing.T) {
	run := newSimulatedRun(t, 0.5)
	run.isSmall = true
	require.NoError(t, run.runCatchUp())
	t.Logf("%.3f times the dense size", float64(run.sentBytes)/denseSize)
	require.Less(t, float64(run.sentBytes), 1.25*denseSize)
}

func TestCatchUpContinuesAfterEachRestart(t *testing.T) {
	run := newSimulatedRun(t, 0.28)
	for range 5 {
		run.disconnectionBytes = run.sentBytes + denseSize/7
		require.ErrorIs(t, run.runCatchUp(), errDisconnected)
	}
	run.disconnectionBytes = math.MaxInt
	require.NoError(t, run.runCatchUp())
	require.Less(t, float64(run.sentBytes), 1.25*denseSize)
}

func TestCatchUpDiscardsProgressThatIsTooOldOrDamaged(t *testing.T) {
	for name, scenario := range map[string]struct {
		change        func(run *simulatedRun)
		expectedError string
	}{
		"deltas too large": {func(run *simulatedRun) { run.publishVersions(10) }, ""},
		"deltas deleted": {func(run *simulatedRun) {
			run.publishVersions(retainedDeltaCount + 1)
			run.manifests[1].Delta.Size = 1
		}, ""},
		"truncated":                {func(run *simulatedRun) { require.NoError(t, os.Truncate(run.progressPath, 200_001)) }, ""},
		"zeros after a power loss": {func(run *simulatedRun) { require.NoError(t, os.Truncate(run.progressPath, denseSize)) }, "but its manifest states"},
	} {
		t.Run(name, func(t *testing.T) {
			run := newSimulatedRun(t, 0.01)
			run.disconnectionBytes = denseSize / 2
			require.ErrorIs(t, run.runCatchUp(), errDisconnected)
			scenario.change(run)
			run.sentBytes, run.disconnectionBytes = 0, math.MaxInt
			if scenario.expectedError != "" {
				require.ErrorContains(t, run.runCatchUp(), scenario.expectedError)
			}
			require.NoError(t, run.runCatchUp())
			require.Less(t, float64(run.sentBytes), 0.9*denseSize)
		})
	}
}

// journal/catch-up.md derives the minimum. A delta takes 0.73 of a round on the slowest link of the reference consortium.
func TestCatchUpOnABusyLinkTransfersTheMinimum(t *testing.T) {
	const compressedFraction = 0.843
	for _, deltaShare := range []float64{0.65, 0.8, 0.9} {
		run := newSimulatedRun(t, deltaShare)
		require.NoError(t, run.runCatchUp())
		t.Logf("delta share %.2f: %.3f times the dense size", deltaShare, float64(run.sentBytes)/denseSize)
		require.Less(t, float64(run.sentBytes)/denseSize, -compressedFraction*math.Log(1-deltaShare)/deltaShare)
	}
}
