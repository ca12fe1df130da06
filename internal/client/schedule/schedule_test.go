package schedule

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/learning/recipe"
)

const byteLimit = 1_250_000 // 2 s at 5 Mbit/s

func createView(byteLimit int) client.View {
	return client.View{
		View:  protocol.View{RemainingSeconds: 600, SlowestLinkMbit: 5},
		Round: &protocol.Descriptor{TrainingSeconds: 60, Plan: recipe.Plan{ByteLimit: byteLimit}},
	}
}

func planSeconds(planner *Planner, targetSeconds, remainingSeconds float64, viewAge time.Duration) float64 {
	view := createView(byteLimit)
	view.TargetSeconds, view.RemainingSeconds = targetSeconds, remainingSeconds
	return planner.PlanTraining(view, viewAge).Seconds()
}

func TestTrainingEndsWhenTheUploadMustStart(t *testing.T) {
	var planner Planner
	require.InDelta(t, 85-4-2, planSeconds(&planner, 85, 600, 4*time.Second), 1e-6)
	planner.RecordUpload(createView(byteLimit/2), 100*time.Millisecond, byteLimit/2, 0)
	planner.RecordSubmission(time.Second)
	require.InDelta(t, 85-4-0.2-1, planSeconds(&planner, 85, 600, 4*time.Second), 1e-6)
}

func TestEstimateIgnoresOneOutlierAndFollowsALastingChange(t *testing.T) {
	var planner Planner
	for range 20 {
		planner.RecordUpload(createView(byteLimit), time.Second, byteLimit, 0)
	}
	for _, expected := range []float64{1, 1, 30} {
		planner.RecordUpload(createView(byteLimit), 30*time.Second, byteLimit, 0)
		require.InDelta(t, expected, planner.GetLeadTime(createView(byteLimit)).Seconds(), 1e-6)
	}
}

func TestUploadIsPlannedForTheByteLimitAfterSmallerUpdates(t *testing.T) {
	for share, expectedSeconds := range map[float64]float64{1: 2, 0.8: 2, 0.5: 2, 0.1: 0.4} {
		var planner Planner
		planner.RecordUpload(createView(byteLimit), protocol.ConvertSeconds(2*share), int(share*byteLimit), 0)
		require.InDelta(t, expectedSeconds, planner.GetLeadTime(createView(byteLimit)).Seconds(), 1e-6, "share %g", share)
	}
}

func TestTrainingTimeWithoutAReachableTarget(t *testing.T) {
	var planner Planner
	require.InDelta(t, 60, planSeconds(&planner, 0, 600, 0), 1e-6, "no target")
	require.InDelta(t, 60, planSeconds(&planner, 5, 600, 6*time.Second), 1e-6, "target has passed")
	require.InDelta(t, 6, planSeconds(&planner, 1, 600, 0), 1e-6, "target is too near")
	require.InDelta(t, 34, planSeconds(&planner, 0, 40, 0), 1e-6, "deadline is near")
}

// The upload takes 20 s, and has 8 s beyond the target until the round is published.
func TestSlowUploadLinkIsLearnedFromInterruptedUploads(t *testing.T) {
	var planner Planner
	planner.RecordInterruptedUpload(createView(byteLimit), planner.GetLeadTime(createView(byteLimit))+8*time.Second)
	require.InDelta(t, 20, planner.GetLeadTime(createView(byteLimit)).Seconds(), 1e-6)
	planner.RecordInterruptedUpload(createView(byteLimit), time.Millisecond)
	require.InDelta(t, 20, planner.GetLeadTime(createView(byteLimit)).Seconds(), 1e-6)
}

func TestFirstUploadIsPlannedForTheSlowestLink(t *testing.T) {
	view := createView(byteLimit)
	view.SlowestLinkMbit = 50
	require.InDelta(t, 0.2, new(Planner).GetLeadTime(view).Seconds(), 1e-6)
}

func TestMemberSubmitsEarlierAfterEachTimeout(t *testing.T) {
	var planner Planner
	view := createView(byteLimit)
	for _, step := range []struct {
		timeoutCount    int
		expectedSeconds float64
	}{{0, 60}, {1, 52.5}, {1, 52.5}, {2, 45}, {3, 30}, {4, 0}, {0, 60}, {16, 52.5}} {
		view.Member.TimeoutCount = step.timeoutCount
		require.InDelta(t, step.expectedSeconds, planner.PlanTraining(view, 0).Seconds(), 1e-6)
	}
}

func TestOnlyASlowLinkMakesTheUpdateSmaller(t *testing.T) {
	view := createView(byteLimit)
	view.Round.RoundSeconds = 5
	for name, test := range map[string]struct{ mbit, roundTripSeconds, expectedShare float64 }{
		"slowest link": {5, 0.1, 1}, "a fifth of it": {1, 0.1, 0.25}, "a hundredth of it": {0.05, 0.1, 0.125}, "long round trips": {50, 2, 1},
	} {
		var planner Planner
		planner.AllowSmallerUpdates(true)
		for range 10 {
			planner.RecordRoundTrip(protocol.ConvertSeconds(test.roundTripSeconds))
			transferSeconds := float64(planner.PlanByteLimit(view.Round)) / bytesPerMegabit / test.mbit
			planner.RecordUpload(view, protocol.ConvertSeconds(2*test.roundTripSeconds+transferSeconds), planner.PlanByteLimit(view.Round), 0)
		}
		require.InDelta(t, test.expectedShare, float64(planner.PlanByteLimit(view.Round))/byteLimit, 0.001, name)
	}
}

func TestOnlyALaggingMemberAsksForLongerRounds(t *testing.T) {
	var planner Planner
	view := createView(byteLimit)
	view.Version, view.Round.RoundSeconds = 10, 8
	require.Zero(t, planner.GetReportedLeadTime(view, 9))
	planner.RecordUpload(view, time.Second, byteLimit, 0)
	require.Equal(t, time.Second, planner.GetReportedLeadTime(view, 9))
	require.Equal(t, 10*time.Second, planner.GetReportedLeadTime(view, 8))
}

// Both directions share the slowest link, and the download takes the first 2 s of it.
func TestDownloadOnASharedLinkMakesTheUploadNeitherEarlierNorSmaller(t *testing.T) {
	var planner Planner
	view := createView(byteLimit)
	view.TargetSeconds, view.LastTargetSeconds, view.Round.TrainingSeconds, view.Round.RoundSeconds, view.Round.Overlap = 3.6, 3.6, 4.2, 4.2, true
	planner.AllowSmallerUpdates(true)
	planner.SetStepSeconds(4)
	for range 10 {
		startSeconds := planner.PlanUpload(view, 0).Seconds()
		require.InDelta(t, 1.6, startSeconds, 1e-6)
		require.Equal(t, byteLimit, planner.PlanByteLimit(view.Round))
		planner.RecordUpload(view, protocol.ConvertSeconds(4-startSeconds), byteLimit, int64((2-startSeconds)*byteLimit/2)+1)
	}
}
