package round

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
)

// createPreviewedRun has the sizes of the reference consortium, in megabytes.
func createPreviewedRun(t *testing.T, versionCount int) *Run {
	run := &Run{Manifests: make([]digest.Digest, 1), Round: new(Round)}
	state := &State{Runs: []*Run{run}}
	for range versionCount {
		run.Manifests = append(run.Manifests, digest.Digest{})
		if run.addPreview(&protocol.BlobReference{Size: 2}); !run.IsKeyframeDue() {
			continue
		}
		command := &AddKeyframe{Steps: []protocol.PreviewStep{{IsKeyframe: true, Version: run.GetVersion(), Blob: protocol.BlobReference{Size: 29}}}}
		for index, keyframe := range run.ListKeyframes() {
			if index == 1 || index == 3 {
				command.Steps = append(command.Steps, protocol.PreviewStep{From: keyframe.Version, Version: run.GetVersion(), Blob: protocol.BlobReference{Size: int64(9 + index)}})
			}
		}
		decided, err := command.computeDecision(state, nil)
		require.NoError(t, err)
		decided.effect(nil)
		decided, _ = command.computeDecision(state, nil)
		require.Nil(t, decided.effect, "a repeated command")
	}
	return run
}

func TestPreviewPlanTakesTheFewestBytes(t *testing.T) {
	run := createPreviewedRun(t, 103) // The keyframes are those of versions 85 to 101.
	for _, test := range []struct {
		from     *uint32
		expected []uint32
		bytes    int64
	}{
		{nil, []uint32{101, 102, 103}, 33},
		{new(uint32(100)), []uint32{101, 102, 103}, 6},
		{new(uint32(97)), []uint32{98, 99, 100, 101, 102, 103}, 12},
		{new(uint32(92)), []uint32{93, 101, 102, 103}, 16},
		{new(uint32(69)), []uint32{85, 101, 102, 103}, 28},
		{new(uint32(70)), []uint32{101, 102, 103}, 33},
	} {
		var versions []uint32
		var bytes int64
		for from := test.from; from == nil || *from < run.GetVersion(); from = &versions[len(versions)-1] {
			step, err := run.PlanPreviewStep(from)
			require.NoError(t, err)
			versions, bytes = append(versions, step.Version), bytes+step.Blob.Size
		}
		require.Equal(t, test.expected, versions)
		require.Equal(t, test.bytes, bytes)
	}
}

func TestRetainedPreviewsPlateauAndEndWithTheSetting(t *testing.T) {
	run := createPreviewedRun(t, 1001)
	require.Len(t, run.ListDownloads(), len(createPreviewedRun(t, 101).ListDownloads()))
	run.Manifests = append(run.Manifests, digest.Digest{})
	run.addPreview(nil)
	require.Empty(t, run.ListDownloads())
	_, err := run.PlanPreviewStep(nil)
	require.Equal(t, protocol.CodeGone, protocol.GetCode(err))
}

// Each round's difference would leave this member a third of the run behind.
func TestMemberWhoseLinkCarriesTwoThirdsOfEachDifferenceKeepsArriving(t *testing.T) {
	const megabytesPerRound = 2 * 2.0 / 3
	held, smallestLag := uint32(1), uint32(math.MaxUint32)
	for now := 2.0; now < 300; {
		step, err := createPreviewedRun(t, int(now)).PlanPreviewStep(&held)
		require.NoError(t, err)
		held, now = step.Version, now+float64(step.Blob.Size)/megabytesPerRound
		require.LessOrEqual(t, uint32(now)-held, uint32(16))
		if now > 250 {
			smallestLag = min(smallestLag, uint32(now)-held)
		}
	}
	require.LessOrEqual(t, smallestLag, uint32(12))
}

func TestKeyframesOutlastTwoDownloadsOnTheSlowestLink(t *testing.T) {
	run := createPreviewedRun(t, 101)
	run.RecentRoundTimes = []time.Duration{4 * time.Second, 6 * time.Second}
	require.Equal(t, minimumKeyframeCount, run.CountNeededKeyframes(time.Second))
	require.Equal(t, maximumKeyframeCount, run.CountNeededKeyframes(time.Hour))
	oldest := run.ListKeyframes()[0]
	for elapsed := time.Duration(0); elapsed < 220*time.Second+minimumKeyframeInterval*5*time.Second; elapsed += 5 * time.Second {
		require.Contains(t, run.ListKeyframes(), oldest, "after %s", elapsed)
		run.Manifests = append(run.Manifests, digest.Digest{})
		if run.addPreview(&protocol.BlobReference{Size: 2}); run.IsKeyframeDue() {
			command := &AddKeyframe{Steps: []protocol.PreviewStep{{IsKeyframe: true, Version: run.GetVersion()}}, RetainedCount: run.CountNeededKeyframes(110 * time.Second)}
			decided, err := command.computeDecision(&State{Runs: []*Run{run}}, nil)
			require.NoError(t, err)
			decided.effect(nil)
		}
	}
}

func TestPlanOffersTheRefinementIfItIsSmallerThanTheCheckpointAndItsDeltas(t *testing.T) {
	for size, isOffered := range map[int64]bool{29: true, 30: false} {
		run := &Run{Manifests: make([]digest.Digest, 3), Retained: NewRetained(protocol.BlobReference{Size: 160}, protocol.BlobReference{Size: 10})}
		run.Retained.Deltas = map[uint32]protocol.BlobReference{1: {Size: 10}, 2: {Size: 10}}
		refinement := protocol.BlobReference{Size: size}
		run.Retained.CompressedEnd = CompressedCheckpoint{Version: 2, Blob: protocol.BlobReference{Size: 130}, Refinement: refinement}
		for version := range uint32(3) {
			plan, err := run.PlanCompressedDownload(version, nil)
			require.NoError(t, err)
			require.Equal(t, isOffered && version == 2, plan.Refinement == refinement)
		}
		require.Contains(t, run.ListDownloads(), refinement)
	}
}
