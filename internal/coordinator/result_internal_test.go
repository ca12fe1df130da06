package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/learning/comparison"
)

// createFinishedRun returns a run whose only voter has evaluated evaluatedVersions. Its last version is 1.
func createFinishedRun(evaluatedVersions ...uint32) *round.Run {
	run := &round.Run{Settings: protocol.GetDefaultRunSettings(), Manifests: make([]digest.Digest, 2), Evaluation: round.NewEvaluation()}
	run.TrainedRoundCount, run.Evaluation.Voters[1] = 1, true
	for _, version := range evaluatedVersions {
		run.Evaluation.AddScore(1, protocol.Evaluation{Version: version, Loss: 2, BaseLoss: 3})
	}
	return run
}

func createContacts(readiness protocol.Readiness) voterContacts {
	return voterContacts{readiness: map[uint32]protocol.Readiness{1: readiness}}
}

func TestEvaluationWaitEnds(t *testing.T) {
	idle, requesting := createContacts(protocol.ReadinessIdle), voterContacts{requesters: map[uint32]bool{1: true}}
	for name, test := range map[string]struct {
		evaluatedVersions []uint32
		// The member has a trainer until endSecond, except for second 20, and otherwise has these contacts.
		contacts                  voterContacts
		participant               round.Participant
		endSecond, expectedSecond int
	}{
		"after an evaluator has left":               {[]uint32{0}, idle, round.Participant{}, 100, 115},
		"after one that lacks the start":            {[]uint32{1}, idle, round.Participant{}, 100, 115},
		"after an announced stop":                   {[]uint32{0}, voterContacts{}, round.Participant{IsWithdrawn: true, IsAway: true}, 100, 115},
		"at the deadline":                           {[]uint32{0}, idle, round.Participant{}, 1000, 600},
		"at the deadline after a loss of contact":   {[]uint32{0}, voterContacts{}, round.Participant{}, 5, 600},
		"without a member that was absent already":  {[]uint32{0}, voterContacts{}, round.Participant{IsAbsent: true}, 0, 15},
		"without contact or a report":               {nil, voterContacts{}, round.Participant{}, 0, 15},
		"at the deadline while a replica is silent": {nil, voterContacts{isPartial: true}, round.Participant{}, 0, 600},
		"soon for a member that never evaluates":    {nil, requesting, round.Participant{}, 0, 3},
		"at the deadline for a first evaluation":    {nil, idle, round.Participant{}, 1000, 600},
		"at once after every vote":                  {[]uint32{0, 1}, idle, round.Participant{}, 1000, 1},
	} {
		wait, run, second := round.VoteWait{}, createFinishedRun(test.evaluatedVersions...), 0
		run.Participants = map[uint32]round.Participant{1: test.participant}
		for isOver := false; !isOver; {
			contacts := test.contacts
			if second++; second <= test.endSecond && second != 20 {
				contacts = createContacts(protocol.ReadinessPreparing)
			}
			isOver = advanceWait(&wait, time.Second, run, contacts)
		}
		require.Equal(t, test.expectedSecond, second, name)
	}
}

func TestMemberWithItsOwnBudgetIsNotAwaitedAfterItsReport(t *testing.T) {
	run, contacts := createFinishedRun(), createContacts(protocol.ReadinessPreparing)
	for version, isOver := range []bool{false, true} {
		run.Evaluation.AddScore(1, protocol.Evaluation{Version: uint32(version), Loss: 2, BaseLoss: 3, IsPublic: true})
		require.Equal(t, isOver, advanceWait(new(round.VoteWait), time.Second, run, contacts))
	}
}

func TestPauseOfTheReplicaDoesNotEndTheEvaluationWait(t *testing.T) {
	require.False(t, advanceWait(new(round.VoteWait), time.Hour, createFinishedRun(0), createContacts(protocol.ReadinessIdle)))
}

func TestEvaluationWaitContinuesOnAnotherReplica(t *testing.T) {
	for _, test := range []struct {
		committed round.VoteWait
		readiness protocol.Readiness
	}{
		{round.VoteWait{Elapsed: 598 * time.Second}, protocol.ReadinessPreparing},
		{round.VoteWait{Elapsed: 113 * time.Second, LastExpected: 100 * time.Second}, protocol.ReadinessIdle},
	} {
		wait, run := round.VoteWait{}, createFinishedRun(0)
		run.Evaluation.FinalVote.Wait = test.committed
		for _, isOver := range []bool{false, false, true} {
			require.Equal(t, isOver, advanceWait(&wait, time.Second, run, createContacts(test.readiness)))
		}
	}
}

func TestWaitForVotesIncludesTheDownloadsWithoutPreviews(t *testing.T) {
	run := createFinishedRun(0)
	run.ParameterCount = 40_000_000 // A checkpoint takes 256 s.
	for elapsed, isOver := range map[time.Duration]bool{1300 * time.Second: false, 1400 * time.Second: true} {
		require.Equal(t, isOver, advanceWait(&round.VoteWait{Elapsed: elapsed}, time.Second, run, createContacts(protocol.ReadinessPreparing)))
	}
}

func TestFinishedExperimentKeepsItsServiceUntilTheBackwardRefinementIsBuilt(t *testing.T) {
	run := createFinishedRun()
	run.Experiment, run.Ending, run.Manifests = "trial", protocol.RunFinished, make([]digest.Digest, 3)
	run.Evaluation.Selection = &comparison.Selection{BestVersion: 1}
	run.Retained = round.Retained{Previews: make([]protocol.PreviewStep, 1), CompressedEnd: round.CompressedCheckpoint{Version: 2}}
	require.True(t, needsService(run))
	run.Retained.BackwardRefinement = round.BackwardRefinement{From: 2, Version: 1}
	require.False(t, needsService(run))
}
