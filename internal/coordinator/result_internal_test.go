package coordinator

import (
	"encoding/json"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/digest"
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
	const idle, preparing, ready = protocol.ReadinessIdle, protocol.ReadinessPreparing, protocol.ReadinessReady
	for name, test := range map[string]struct {
		isEvaluator bool
		// polls has the last poll of each replica at the start of the wait. The member is silent from then on.
		polls          []lastPoll
		finishAge      time.Duration
		expectedSecond int
	}{
		"evaluating":                     {true, []lastPoll{{preparing, 0}}, time.Hour, 600},
		"training":                       {true, []lastPoll{{ready, 0}}, time.Hour, 600},
		"evaluating for the first time":  {false, []lastPoll{{preparing, 0}}, time.Hour, 600},
		"never evaluating":               {false, []lastPoll{{ready, 0}}, 0, 3},
		"stopped after a failover":       {true, []lastPoll{{idle, 0}, {preparing, time.Second}}, 0, 15},
		"started after a failover":       {true, []lastPoll{{idle, time.Second}, {preparing, 0}}, 0, 600},
		"silent for long":                {true, []lastPoll{{preparing, time.Hour}}, 0, 15},
		"unknown soon after the run":     {true, nil, 0, 600},
		"unknown long after the run":     {true, nil, time.Hour, 15},
		"unknown and without any report": {false, nil, 0, 3},
	} {
		wait, second, awaited := newEvaluationWait(1, 10*time.Minute), 0, map[uint32]bool{1: test.isEvaluator}
		for isOver := false; !isOver; second++ {
			peers, readiness := make([]peerResponse, len(test.polls)), map[uint32]protocol.Readiness{}
			for index, poll := range test.polls {
				peers[index].LastPolls = map[uint32]lastPoll{1: {poll.Readiness, poll.Age + wait.elapsed}}
			}
			wait.addSilentMembers(readiness, awaited, mergeLastPolls(peers), test.finishAge+wait.elapsed)
			isOver = wait.addPoll(time.Second, readiness, awaited, 1)
		}
		require.Equal(t, test.expectedSecond, second, name)
	}
}

func TestFinishAgeIsALowerBound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		replica := newMachine(func(protocol.Revocations) {})
		for index, clockOffset := range []time.Duration{0, -time.Hour, time.Hour} {
			run := &round.Run{ID: protocol.RunID{byte(index + 1)}, Manifests: make([]digest.Digest, 1)}
			replica.state.Runs = append(replica.state.Runs, run)
			replica.wakeWatchers()
			time.Sleep(time.Hour)
			command, err := json.Marshal(round.Command{
				FormatVersion: replica.state.FormatVersion, Time: time.Now().Add(clockOffset), ControlRun: &round.ControlRun{Run: run.ID, Action: protocol.ActionStop},
			})
			require.NoError(t, err)
			replica.ApplyCommand(command)
			time.Sleep(time.Minute)
			replica.wakeWatchers()
			require.Equal(t, time.Minute, replica.estimateFinishAge(), "clock offset %s", clockOffset)
		}
	})
}

// A snapshot does not show when its run finished, or whether it was extended since this replica saw it finished.
func TestFinishAgeStartsAgainWithEachSnapshot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		state := round.NewState()
		state.Runs = []*round.Run{{ID: protocol.RunID{1}, Manifests: make([]digest.Digest, 1), Ending: protocol.RunFinished}}
		snapshot, err := state.EncodeSnapshot()
		require.NoError(t, err)
		replica := newMachine(func(protocol.Revocations) {})
		for range 2 {
			require.NoError(t, replica.RestoreSnapshot(snapshot))
			time.Sleep(time.Hour)
			require.Equal(t, time.Hour, replica.estimateFinishAge())
		}
	})
}

func TestResultThatIsFirstRequestedLateInAnOutageAwaitsARunningMember(t *testing.T) {
	checkOutage := func(outage time.Duration) error {
		wait, awaited := newEvaluationWait(1, 10*time.Minute), map[uint32]bool{1: true}
		for age := outage - time.Minute; age < outage; age += time.Second {
			readiness := map[uint32]protocol.Readiness{}
			wait.addSilentMembers(readiness, awaited, map[uint32]lastPoll{1: {protocol.ReadinessPreparing, age}}, age)
			if wait.addPoll(time.Second, readiness, awaited, 1) {
				return fmt.Errorf("the wait ended after %s of an outage of %s", age, outage)
			}
		}
		return nil
	}
	require.NoError(t, checkOutage(10*time.Minute))
	knownbug.ExpectFailure(t, "A result does not wait for members whose network is down", checkOutage(time.Hour))
}

func TestMemberWithoutAPollIsAwaitedOnlyAfterARecentRestart(t *testing.T) {
	for uptime, isAwaited := range map[time.Duration]bool{0: true, time.Minute: true, time.Hour: false} {
		peers := make([]peerResponse, 3)
		peers[0].Uptime, peers[1].Uptime, peers[2].Uptime = 2*time.Hour, uptime, 2*time.Hour
		wait, readiness := newEvaluationWait(1, 10*time.Minute), map[uint32]protocol.Readiness{}
		wait.addSilentMembers(readiness, map[uint32]bool{1: true}, nil, getShortestUptime(peers))
		require.Equal(t, isAwaited, readiness[1] == protocol.ReadinessPreparing, "uptime %s", uptime)
	}
}
