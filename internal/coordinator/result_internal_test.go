package coordinator

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/testbed/knownbug"
)

func TestEvaluationWaitEnds(t *testing.T) {
	for name, test := range map[string]struct {
		isEvaluator   bool
		requiredCount int
		// The member has readiness until endSecond, except for the 10 s from second 20 on.
		readiness                 protocol.Readiness
		endSecond, expectedSecond int
	}{
		"after an evaluator has left":               {true, 1, protocol.ReadinessPreparing, 100, 115},
		"after a first evaluator has left":          {false, 1, protocol.ReadinessPreparing, 100, 115},
		"at the deadline":                           {true, 1, protocol.ReadinessPreparing, 1000, 600},
		"without contact to an evaluator":           {true, 1, protocol.ReadinessPreparing, 0, 15},
		"soon for a client that never evaluates":    {false, 1, protocol.ReadinessReady, 1000, 3},
		"at once if the reports can decide nothing": {true, 2, protocol.ReadinessPreparing, 1000, 1},
	} {
		wait, second := newEvaluationWait(1, 10*time.Minute), 0
		for isOver := false; !isOver; {
			readiness := map[uint32]protocol.Readiness{}
			if second++; second <= test.endSecond && second/10 != 2 {
				readiness[1] = test.readiness
			}
			isOver = wait.addPoll(time.Second, readiness, map[uint32]bool{1: test.isEvaluator}, test.requiredCount)
		}
		require.Equal(t, test.expectedSecond, second, name)
	}
}

func TestPreparingMemberThatHasSkippedEvaluationIsAwaitedForAMinute(t *testing.T) {
	for hasSkippedEvaluation, expectedSecond := range map[bool]int{true: 61, false: 600} {
		wait, second := newEvaluationWait(1, 10*time.Minute), 0
		for isOver := false; !isOver; second++ {
			awaited := map[uint32]bool{1: false}
			wait.removeNonEvaluators(awaited, func(uint32) bool { return hasSkippedEvaluation })
			isOver = wait.addPoll(time.Second, map[uint32]protocol.Readiness{1: protocol.ReadinessPreparing}, awaited, 1)
		}
		require.Equal(t, expectedSecond, second)
	}
}

func TestPauseOfTheReplicaDoesNotEndTheEvaluationWait(t *testing.T) {
	wait := newEvaluationWait(1, time.Minute)
	require.False(t, wait.addPoll(time.Hour, nil, map[uint32]bool{1: true}, 1))
}

func TestEvaluationWaitOutlastsTheStallTimeoutOfARunningMember(t *testing.T) {
	checkAbsence := func(absence time.Duration) error {
		wait := newEvaluationWait(1, 10*time.Minute)
		for range absence / time.Second {
			if wait.addPoll(time.Second, nil, map[uint32]bool{1: true}, 1) {
				return fmt.Errorf("the wait ended after %s, before the only evaluator returned after %s", wait.elapsed, absence)
			}
		}
		return nil
	}
	require.NoError(t, checkAbsence(10*time.Second))
	knownbug.ExpectFailure(t, "A result does not wait for members whose network is down", checkAbsence(time.Minute))
}
