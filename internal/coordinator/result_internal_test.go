package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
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

func TestEvaluationWaitEnds(t *testing.T) {
	for name, test := range map[string]struct {
		evaluatedVersions []uint32
		// The member has a trainer until endSecond, except for second 20.
		endSecond, expectedSecond int
	}{
		"after an evaluator has left":            {[]uint32{0}, 100, 115},
		"after one that lacks the start":         {[]uint32{1}, 100, 115},
		"at the deadline":                        {[]uint32{0}, 1000, 600},
		"without contact to an evaluator":        {[]uint32{0}, 0, 15},
		"without a trainer or a report":          {nil, 0, 15},
		"at the deadline for a first evaluation": {nil, 1000, 600},
		"at once after every vote":               {[]uint32{0, 1}, 1000, 1},
	} {
		wait, run, second := round.VoteWait{}, createFinishedRun(test.evaluatedVersions...), 0
		for isOver := false; !isOver; {
			readiness := map[uint32]protocol.Readiness{}
			if second++; second <= test.endSecond && second != 20 {
				readiness[1] = protocol.ReadinessPreparing
			}
			isOver = advanceWait(&wait, time.Second, run, readiness)
		}
		require.Equal(t, test.expectedSecond, second, name)
	}
}

func TestMemberWithItsOwnBudgetIsNotAwaitedAfterItsReport(t *testing.T) {
	run, readiness := createFinishedRun(), map[uint32]protocol.Readiness{1: protocol.ReadinessPreparing}
	for version, isOver := range []bool{false, true} {
		run.Evaluation.AddScore(1, protocol.Evaluation{Version: uint32(version), Loss: 2, BaseLoss: 3, IsPublic: true})
		require.Equal(t, isOver, advanceWait(new(round.VoteWait), time.Second, run, readiness))
	}
}

func TestPauseOfTheReplicaDoesNotEndTheEvaluationWait(t *testing.T) {
	require.False(t, advanceWait(new(round.VoteWait), time.Hour, createFinishedRun(0), nil))
}

func TestEvaluationWaitContinuesOnAnotherReplica(t *testing.T) {
	for _, test := range []struct {
		committed round.VoteWait
		readiness map[uint32]protocol.Readiness
	}{
		{round.VoteWait{Elapsed: 598 * time.Second}, map[uint32]protocol.Readiness{1: protocol.ReadinessPreparing}},
		{round.VoteWait{Elapsed: 113 * time.Second, LastExpected: 100 * time.Second}, nil},
	} {
		wait, run := round.VoteWait{}, createFinishedRun(0)
		run.Evaluation.FinalVote.Wait = test.committed
		for _, isOver := range []bool{false, false, true} {
			require.Equal(t, isOver, advanceWait(&wait, time.Second, run, test.readiness))
		}
	}
}
