package stores

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/placement"
	"sparsemerge/internal/format/protocol"
)

const storeCount = 4

// testLeader supervises stores of one replica, whose names are their addresses.
type testLeader struct {
	slowAddresses []string
	*Supervisor
	t     *testing.T
	state *round.State

	mutex sync.Mutex
	// delays are those of the stores' responses. payloadCounts counts the payloads in their assignments.
	delays        map[string]time.Duration
	reports       map[string]placement.Report
	payloadCounts map[string]int
}

func runLeader(t *testing.T, test func(*testLeader)) {
	synctest.Test(t, func(t *testing.T) {
		l := &testLeader{t: t, state: round.NewState(), delays: map[string]time.Duration{}, reports: map[string]placement.Report{}, payloadCounts: map[string]int{}}
		l.Supervisor = NewSupervisor(Config{
			CountReplicas: func() int { return 1 }, ReadState: func(visit func(*round.State)) { visit(l.state) }, Exchange: l.exchange, Logger: slog.New(slog.DiscardHandler),
			ListSlowAddresses: func() []string { return l.slowAddresses },
			ListNodes: func() (names, _ map[string]string) {
				names = map[string]string{}
				for index := range storeCount {
					names[fmt.Sprint("aggregator-", index)] = ""
				}
				return names, nil
			},
			CommitDirectory: func(_ context.Context, next placement.Directory) error {
				require.Nil(t, l.state.ApplyCommand(&round.Command{SetStores: &round.SetStores{Directory: next}}).Refusal)
				return nil
			},
		})
		l.runFor(time.Second)
		require.Len(t, l.state.Stores.Stores, storeCount)
		test(l)
	})
}

func (l *testLeader) exchange(ctx context.Context, address, _ string, assignment placement.Assignment) (placement.Response, error) {
	l.mutex.Lock()
	report, delay := l.reports[address], l.delays[address]
	if own, isListed := assignment.Directory.FindStore(assignment.Store); isListed && own.Instance == report.Instance && !assignment.IsIncremental {
		report.Revision = assignment.Directory.Revision
	}
	l.reports[address] = report
	for _, payloads := range assignment.Payloads {
		l.payloadCounts[address] += len(payloads)
	}
	l.mutex.Unlock()
	select {
	// A timer that is due at once runs on its caller. Go 1.26's race detector can crash if several do that in one bubble.
	case <-time.After(max(delay, time.Nanosecond)):
		return placement.Response{Report: report, Name: address, Address: address, Replica: 1}, nil
	case <-ctx.Done():
		return placement.Response{}, ctx.Err()
	}
}

func (l *testLeader) runFor(duration time.Duration) {
	for range duration / StepInterval {
		require.NoError(l.t, l.SuperviseStores(l.t.Context(), true))
		time.Sleep(StepInterval)
		synctest.Wait()
	}
}

func TestSilentStoreIsUnavailableAfterSecondsAndAbandonedLater(t *testing.T) {
	runLeader(t, func(l *testLeader) {
		l.delays["aggregator-0"] = time.Hour
		l.runFor(3 * time.Second)
		require.True(t, l.state.Stores.Stores[0].IsUnavailable)
		require.False(t, l.state.Stores.Stores[0].IsAbandoned)

		l.reports["aggregator-1"] = placement.Report{Instance: "restarted"}
		l.runFor(assignmentInterval + 2*StepInterval)
		require.Equal(t, "restarted", l.state.Stores.Stores[1].Instance, "expected the silent store to delay no other")

		l.runFor(abandonmentDelay)
		require.True(t, l.state.Stores.Stores[0].IsAbandoned)
		delete(l.delays, "aggregator-0")
		l.runFor(exchangeTimeout + time.Second)
		require.Equal(t, placement.Store{Name: "aggregator-0", Address: "aggregator-0", Replica: 1}, l.state.Stores.Stores[0])
	})
}

func TestSlowStoreTakesNoUploadsWhileItsReplicaHasAnother(t *testing.T) {
	runLeader(t, func(l *testLeader) {
		listTargets := func(slowAddresses ...string) []placement.Store {
			l.slowAddresses = slowAddresses
			l.runFor(time.Second)
			return l.state.Stores.ListTargets()[1]
		}
		stores := listTargets()
		require.Equal(t, stores[1:], listTargets("aggregator-0"))
		require.Equal(t, []string{"aggregator-0"}, l.state.Stores.ListSlowAddresses())
		require.Equal(t, stores, listTargets())
		require.Len(t, listTargets("aggregator-0", "aggregator-1", "aggregator-2", "aggregator-3"), len(stores))
	})
}

func TestStoreThatAnswersLateDoesNotReturnWithEachAnswer(t *testing.T) {
	runLeader(t, func(l *testLeader) {
		l.delays["aggregator-0"] = 3 * time.Second
		l.runFor(4 * time.Second)
		delete(l.delays, "aggregator-0")
		for range 50 {
			l.runFor(time.Second)
			require.Equal(t, []string{"aggregator-0"}, l.state.Stores.ListSlowAddresses())
		}
		l.runFor(silenceMemory)
		require.Empty(t, l.state.Stores.ListSlowAddresses())
	})
}

func TestCongestionAndAPauseOfTheLeaderChangeNoStore(t *testing.T) {
	runLeader(t, func(l *testLeader) {
		revision := l.state.Stores.Revision
		l.delays["aggregator-0"] = 1500 * time.Millisecond
		l.runFor(time.Second)
		l.mutex.Lock()
		l.contacts["aggregator-0"].silenceStart, l.stepTime = time.Now().Add(-time.Minute), time.Now().Add(-time.Minute)
		l.mutex.Unlock()
		for delay := time.Second; delay < exchangeTimeout; delay *= 2 {
			for name := range l.reports {
				l.delays[name] = delay
			}
			l.runFor(2*delay + time.Second)
		}
		require.Equal(t, revision, l.state.Stores.Revision)
	})
}

func TestStoreGetsTheRetainedPayloadsOncePerProcess(t *testing.T) {
	runLeader(t, func(l *testLeader) {
		retained := []round.RetainedUpdate{{Stores: []string{"aggregator-0"}}}
		l.state.Runs = []*round.Run{{Manifests: make([]digest.Digest, 2), Retained: round.Retained{Payloads: map[uint32][]round.RetainedUpdate{1: retained}}}}
		l.runFor(5 * time.Second)
		require.Equal(t, map[string]int{"aggregator-0": 1, "aggregator-1": 0, "aggregator-2": 0, "aggregator-3": 0}, l.payloadCounts)
		l.reports["aggregator-0"] = placement.Report{Instance: "restarted"}
		l.runFor(5 * time.Second)
		require.Equal(t, 2, l.payloadCounts["aggregator-0"])
		experiment := *l.state.Runs[0]
		experiment.ID, experiment.Experiment = protocol.RunID{1}, "trial"
		l.state.Runs = append(l.state.Runs, &experiment)
		l.runFor(5 * time.Second)
		require.Equal(t, 3, l.payloadCounts["aggregator-0"], "only the new run's payload is sent")
	})
}

func TestLeaderResignsOnlyIfAnotherCoordinatorReachesTheStoresThatItDoesNot(t *testing.T) {
	runLeader(t, func(l *testLeader) {
		transferCount, listNodes := 0, l.config.ListNodes
		l.config.TransferLeadership = func(context.Context, []string) error { transferCount++; return nil }
		l.config.ListNodes = func() (names, _ map[string]string) {
			names, _ = listNodes()
			names["coordinator-1"], names["coordinator-2"] = "coordinator-1", "coordinator-2"
			return names, map[string]string{"coordinator-1": "", "coordinator-2": ""}
		}
		setDelays := func(delay time.Duration, reachedCount int) {
			for index := range storeCount {
				l.delays[fmt.Sprint("aggregator-", index)] = delay
			}
			l.reports["coordinator-2"] = placement.Report{ReachedStoreCount: reachedCount}
			l.runFor(20 * time.Second)
		}
		setDelays(0, storeCount)
		setDelays(time.Hour, 0)
		require.Zero(t, transferCount)
		setDelays(time.Hour, storeCount)
		require.Equal(t, 1, transferCount)
	})
}

func TestLeaderResignsIfItLacksSeveralStoresThatAnotherCoordinatorReaches(t *testing.T) {
	for _, example := range []struct {
		answerCount, heartbeatCount int
		expected                    []string
	}{{1, 1, []string{"coordinator-3"}}, {storeCount - 2, 0, []string{"coordinator-3"}}, {storeCount - 1, storeCount - 1, nil}, {1, storeCount, nil}} {
		runLeader(t, func(l *testLeader) {
			var successors []string
			listNodes := l.config.ListNodes
			l.config.Name, l.config.TransferLeadership = "coordinator-1", func(_ context.Context, names []string) error { successors = names; return nil }
			l.config.ListNodes = func() (names, _ map[string]string) {
				names, _ = listNodes()
				names["coordinator-1"], names["coordinator-2"], names["coordinator-3"] = "coordinator-1", "coordinator-2", "coordinator-3"
				return names, map[string]string{"coordinator-1": "", "coordinator-2": "", "coordinator-3": ""}
			}
			for index := example.answerCount; index < storeCount; index++ {
				l.delays[fmt.Sprint("aggregator-", index)] = time.Hour
			}
			for name, count := range map[string]int{"coordinator-1": example.heartbeatCount, "coordinator-2": storeCount - 1, "coordinator-3": storeCount} {
				l.reports[name] = placement.Report{ReachedStoreCount: count}
			}
			l.runFor(time.Minute)
			require.Equal(t, example.expected, successors, example)
		})
	}
}
