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

func planSeconds(planner *Planner, targetSeconds, remainingSeconds float64, viewAge time.Duration) float64 {
	return planner.PlanTraining(client.View{
		View:  protocol.View{TargetSeconds: targetSeconds, RemainingSeconds: remainingSeconds},
		Round: &protocol.Descriptor{TrainingSeconds: 60, RosterCount: 1, QuorumCount: 1, Plan: recipe.Plan{ByteLimit: byteLimit}},
	}, viewAge).Seconds()
}

func TestTrainingEndsWhenTheUploadMustStart(t *testing.T) {
	var planner Planner
	require.InDelta(t, 85-4-2, planSeconds(&planner, 85, 600, 4*time.Second), 1e-6)
	planner.RecordUpload(byteLimit/2, 100*time.Millisecond)
	planner.RecordSubmission(time.Second)
	require.InDelta(t, 85-4-0.2-1, planSeconds(&planner, 85, 600, 4*time.Second), 1e-6)
}

func TestEstimateIgnoresOneOutlierAndFollowsALastingChange(t *testing.T) {
	var planner Planner
	for range 20 {
		planner.RecordUpload(byteLimit, time.Second)
	}
	for _, expected := range []float64{1, 1, 30} {
		planner.RecordUpload(byteLimit, 30*time.Second)
		require.InDelta(t, expected, planner.GetLeadTime(byteLimit).Seconds(), 1e-6)
	}
}

func TestTrainingTimeWithoutAReachableTarget(t *testing.T) {
	var planner Planner
	require.InDelta(t, 60, planSeconds(&planner, 0, 600, 0), 1e-6, "no target")
	require.InDelta(t, 60, planSeconds(&planner, 5, 600, 6*time.Second), 1e-6, "target has passed")
	require.InDelta(t, 6, planSeconds(&planner, 1, 600, 0), 1e-6, "target is too near")
	require.InDelta(t, 34, planSeconds(&planner, 0, 40, 0), 1e-6, "deadline is near")
}

// The upload takes 20 s, and has 8 s beyond the target until its reservation expires.
func TestSlowUploadLinkIsLearnedFromInterruptedUploads(t *testing.T) {
	var planner Planner
	planner.RecordInterruptedUpload(byteLimit, planner.GetLeadTime(byteLimit)+8*time.Second)
	require.InDelta(t, 20, planner.GetLeadTime(byteLimit).Seconds(), 1e-6)
	planner.RecordInterruptedUpload(byteLimit, time.Millisecond)
	require.InDelta(t, 20, planner.GetLeadTime(byteLimit).Seconds(), 1e-6)
}

func TestEmptyRoundThatHadTheUpdateIsNoMissedReservation(t *testing.T) {
	var planner Planner
	view := client.View{View: protocol.View{RemainingSeconds: 600}, Round: &protocol.Descriptor{TrainingSeconds: 80, RosterCount: 3, QuorumCount: 3}}
	for range 8 {
		view.Round.Round++
		require.InDelta(t, 80, planner.PlanTraining(view, 0).Seconds(), 1e-6)
		planner.RecordUpload(byteLimit, time.Second)
	}
	view.Round.Round, view.Round.Progress = view.Round.Round+1, 0.1
	require.InDelta(t, 70, planner.PlanTraining(view, 0).Seconds(), 1e-6, "that round saved other updates")
}

func TestMemberThatMissesItsReservationsSubmitsEarlierUntilItIsSaved(t *testing.T) {
	var planner Planner
	view := client.View{View: protocol.View{RemainingSeconds: 600}, Round: &protocol.Descriptor{TrainingSeconds: 80, RosterCount: 400, QuorumCount: 240}}
	for _, expected := range []float64{80, 80, 70, 60, 40, 0, 0} {
		view.Round.Round++
		for range 2 { // A restarted trainer asks for the same round again.
			require.InDelta(t, expected, planner.PlanTraining(view, 0).Seconds(), 1e-6)
		}
	}
	view.Member.LastSavedRound = view.Round.Round
	view.Round.Round++
	require.InDelta(t, 80, planner.PlanTraining(view, 0).Seconds(), 1e-6)
}
