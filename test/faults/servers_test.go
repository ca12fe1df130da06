package faults_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/identity"
	"sparsemerge/internal/testbed/faults"
)

// An acknowledged update is durable on a majority, so it survives a power loss of all servers that also destroys the
// disks of a minority, the leader's among them.
func TestAllServersLosePower(t *testing.T) {
	for _, replicaCount := range []int{3, 5} {
		t.Run(fmt.Sprintf("%d replicas", replicaCount), func(t *testing.T) {
			options := getOptions(100)
			options.CoordinatorCount = replicaCount
			f := startFixture(t, options)
			f.skipWithoutLoopDisks()
			for _, erasedCount := range []int{0, 1, replicaCount / 2} {
				first := slices.Index(f.Testbed.Coordinators, f.findLeader())
				round := f.startGatedRound()
				round.saveUpdates(40)
				round.releaseAll()
				restore, err := f.Testbed.CutPower(f.Testbed.ListTargets()...)
				require.NoError(t, err)
				for offset := range erasedCount {
					_, err := faults.EraseDisk(f.Testbed.Coordinators[(first+offset)%replicaCount])
					require.NoError(t, err)
				}
				require.NoError(t, restore())
				require.Len(t, round.finishRound().Updates, 60)
			}
			f.requireNoViolation()
		})
	}
}

func TestAllAggregatorsDie(t *testing.T) {
	f := startFixture(t, getOptions(20))
	round := f.startGatedRound()
	round.saveUpdates(6)
	restart := faults.KillTargets(f.Testbed.Aggregators...)
	round.releaseAll()
	require.Len(t, round.finishRound().Updates, 12)
	require.NoError(t, f.Workload.RunRounds(t.Context(), func() bool { return f.Workload.GetRoundCount() == 3 }))
	require.NoError(t, restart())
	f.requireNoViolation()
}

func TestAggregatorWithWrongSumsIsExcluded(t *testing.T) {
	f := startFixture(t, getOptions(20))
	wrong := f.Testbed.Aggregators[0]
	answered, heal, err := f.Testbed.ServeWrongSums(wrong)
	require.NoError(t, err)
	stop := f.startRounds()
	<-answered
	f.waitUntil("the aggregator is excluded", func() bool {
		return slices.ContainsFunc(f.getStatus().Aggregators, func(status protocol.AggregatorStatus) bool {
			return status.Address == wrong.Node.Address && !status.Healthy
		})
	})
	f.Workload.WaitForRound(t.Context())
	stop()
	require.NoError(t, heal())
	f.requireNoViolation()
}

func TestExclusionOutlastsTheLeaderAndARestartOfEveryCoordinator(t *testing.T) {
	f := startFixture(t, getOptions(20))
	wrong := f.Testbed.Aggregators[0]
	answered, heal, err := f.Testbed.ServeWrongSums(wrong)
	require.NoError(t, err)
	stop := f.startRounds()
	<-answered
	stop() // No later leader may see wrong sums itself.
	isExcludedEverywhere := func() bool {
		return !slices.ContainsFunc(f.Testbed.Coordinators, func(coordinator *faults.Target) bool {
			report, _ := f.Operator.Client.GetReplicaReport(t.Context(), coordinator.Node.Address)
			return !slices.ContainsFunc(report.Aggregators, func(status protocol.AggregatorStatus) bool {
				return status.Address == wrong.Node.Address && strings.HasPrefix(status.Problem, "excluded")
			})
		})
	}
	f.waitUntil("every coordinator excludes the aggregator", isExcludedEverywhere)
	require.NoError(t, faults.KillTargets(f.Testbed.Coordinators...)())
	f.waitUntil("every restarted coordinator excludes the aggregator", isExcludedEverywhere)
	require.NoError(t, heal())
	f.waitUntil("the renewed aggregator is healthy", func() bool {
		return slices.ContainsFunc(f.getStatus().Aggregators, func(status protocol.AggregatorStatus) bool {
			return status.Address == wrong.Node.Address && status.Healthy
		})
	})
	f.requireNoViolation()
}

// The history checks that both rounds last until their deadline and that every weight equals its finite expected value.
func TestDeadlineClosesRoundWithOneUpdateOrNone(t *testing.T) {
	options := getOptions(20)
	options.DeadlineSeconds, options.MaximumOverrunSeconds, options.MinimumUpdates = 5, 5, 1
	f := startFixture(t, options)
	require.NoError(t, f.Workload.RunRound(t.Context(), func(_ context.Context, index int) bool { return index == 0 }))
	require.NoError(t, f.Workload.RunRound(t.Context(), func(context.Context, int) bool { return false }))
	single, empty := f.getManifest(1), f.getManifest(2)
	require.Len(t, single.Updates, 1)
	require.Less(t, single.Scale, 31.0/32, "one update must not get the weight of a full round")
	require.Empty(t, empty.Updates)
	require.Equal(t, single.Weights, empty.Weights)
	f.requireNoViolation()
}

// The history checks that the round is not shortened, and that its remaining time does not rise.
func TestDeadlineSurvivesRestartsWithWrongClocks(t *testing.T) {
	options := getOptions(5)
	options.DeadlineSeconds = 15
	f := startFixture(t, options)
	wait := f.runInBackground(func() error {
		return f.Workload.RunRound(t.Context(), func(context.Context, int) bool { return false })
	})
	for _, offset := range []string{"1h", "-1h"} {
		time.Sleep(4 * time.Second)
		require.NoError(t, f.Workload.ReadView(t.Context()))
		for _, coordinator := range f.Testbed.Coordinators {
			coordinator.Environment = append(coordinator.Environment, identity.ClockOffsetVariable+"="+offset)
		}
		require.NoError(t, faults.KillTargets(f.Testbed.Coordinators...)())
		require.NoError(t, f.Workload.ReadView(t.Context()))
	}
	wait()
	require.Empty(t, f.getManifest(1).Updates)
	f.requireNoViolation()
}

// The survivors count the outage, and the restarted majority does not. The history, which has views from every replica,
// checks that the remaining time does not rise when a client moves from one group to the other.
func TestRemainingTimeDoesNotRiseAfterLossOfMajority(t *testing.T) {
	options := getOptions(5)
	options.CoordinatorCount = 5
	f := startFixture(t, options)
	round := f.startGatedRound()
	restart := faults.KillTargets(f.Testbed.Coordinators[:3]...)
	// The survivors stay cut off until a restarted replica leads.
	heal := f.Testbed.Network.AddRules(slices.Concat(
		f.Testbed.ListOutboundRules(f.Testbed.Coordinators[3]), f.Testbed.ListInboundRules(f.Testbed.Coordinators[3]),
		f.Testbed.ListOutboundRules(f.Testbed.Coordinators[4]), f.Testbed.ListInboundRules(f.Testbed.Coordinators[4]))...)
	time.Sleep(4 * time.Second)
	require.NoError(t, restart())
	require.NoError(t, f.Workload.ReadView(t.Context()))
	heal()
	require.NoError(t, f.Testbed.WaitForRecovery(t.Context()))
	time.Sleep(2 * time.Second)
	round.releaseAll()
	round.finishRound()
	f.requireNoViolation()
}

func TestEveryRoleRestartsFiftyTimes(t *testing.T) {
	const restartCount = 50
	f := startFixture(t, getAsynchronousOptions(20))
	stop := f.startRounds()
	for index := range restartCount {
		leader, agent, trainer := f.findLeader(), f.Testbed.Agents[index%2], f.Trainers[1-index%2]
		f.Workload.WaitForPeak(t.Context())
		require.NoError(t, faults.KillTargets(leader, f.Testbed.Aggregators[index%2], agent)())
		trainer.SimulateCrash()()
		version := f.Workload.GetProgress().Version
		f.waitUntil("both agents' residuals are checked again", func() bool {
			return min(f.Trainers[0].GetCheckedRound(), f.Trainers[1].GetCheckedRound()) > version+1
		})
		next := (slices.Index(f.Testbed.Coordinators, f.findLeader()) + 1 + index%2) % len(f.Testbed.Coordinators)
		require.NoError(t, faults.KillTargets(f.Testbed.Coordinators[next])())
	}
	stop()
	report := f.requireNoViolation()
	require.GreaterOrEqual(t, report.Counts["residual_checks"], 2*restartCount)
	require.Zero(t, report.Counts["declared_residual_losses"])
}

// Updates are acknowledged by two replicas while the third is down. One of the two then dies, and the other comes back
// without them. The two that are up are a majority, but must not serve: plain Raft would lose the updates here.
func TestReplicaWithLostDiskDoesNotFormMajority(t *testing.T) {
	const observationTime = 6 * time.Second // several election timeouts
	for _, disk := range []string{"empty", "old"} {
		t.Run(disk, func(t *testing.T) {
			f := startFixture(t, getOptions(20))
			lagging, damaged, intact := f.Testbed.Coordinators[0], f.Testbed.Coordinators[1], f.Testbed.Coordinators[2]
			damageDisk, err := func() (func() error, error) { return faults.EraseDisk(damaged) }, error(nil)
			if disk == "old" {
				damageDisk, err = f.Testbed.CopyDisk(damaged)
			}
			require.NoError(t, err)
			require.NoError(t, f.Testbed.WaitForRecovery(t.Context()))
			restartLagging := faults.KillTargets(lagging)
			round := f.startGatedRound()
			round.saveUpdates(8)

			restartIntact := faults.KillTargets(intact)
			restartDamaged, err := damageDisk()
			require.NoError(t, errors.Join(err, restartDamaged(), restartLagging()))
			round.releaseAll()
			time.Sleep(observationTime)
			require.Equal(t, 8, round.countReplies(), "replicas without the acknowledged updates answered")

			require.NoError(t, restartIntact())
			require.Len(t, round.finishRound().Updates, 12)
			f.requireNoViolation()
		})
	}
}

// A replica that members reach, but that has lost one direction to its peers, must send its uploads elsewhere. The
// bound is far above the failover time, and below the 30 s after which a replica times out a commit in any case.
func TestUploadsLeaveCutOffReplica(t *testing.T) {
	const maximumPause = 20 * time.Second
	f := startFixture(t, getOptions(40))
	for _, listRules := range []func(*faults.Target) []faults.Rule{f.Testbed.ListInboundRules, f.Testbed.ListOutboundRules} {
		for _, distanceFromLeader := range []int{1, 0} {
			index := slices.Index(f.Testbed.Coordinators, f.findLeader()) + distanceFromLeader
			round := f.startGatedRound()
			heal := f.Testbed.Network.AddRules(listRules(f.Testbed.Coordinators[index%len(f.Testbed.Coordinators)])...)
			round.releaseAll()
			round.finishRound()
			heal()
			require.Less(t, f.Workload.TakeLongestPause(), maximumPause)
		}
	}
	f.requireNoViolation()
}

func TestFiveReplicasWithOneDownSurviveRebootsAndPowerLoss(t *testing.T) {
	options := getOptions(100)
	options.CoordinatorCount = 5
	f := startFixture(t, options)
	down := f.findLeader()
	survivors := slices.DeleteFunc(slices.Clone(f.Testbed.Coordinators), func(target *faults.Target) bool { return target == down })
	runRoundWithFault := func(injectFault func(...*faults.Target) (func() error, error), targets ...*faults.Target) {
		round := f.startGatedRound()
		round.saveUpdates(40)
		faults.KillTargets(down)
		round.releaseAll()
		restart, err := injectFault(targets...)
		require.NoError(t, errors.Join(err, restart()))
		require.Len(t, round.finishRound().Updates, 60)
		t.Logf("%d replicas restarted: pause of %s", len(targets), f.Workload.TakeLongestPause())
	}
	runRoundWithFault(faults.RebootTargets, survivors[0])
	runRoundWithFault(faults.RebootTargets, survivors[1])
	runRoundWithFault(faults.RebootTargets, survivors[2:]...)
	if f.Testbed.DiskError == nil {
		runRoundWithFault(f.Testbed.CutPower, survivors...)
	} else {
		runRoundWithFault(faults.RebootTargets, survivors...)
	}
	require.NoError(t, down.StartProcess())
	f.requireNoViolation()
}

// Updates are acknowledged by three of five replicas. One of them is then down, and two have empty disks.
func TestEmptyDisksDoNotCountTowardsRecovery(t *testing.T) {
	const observationTime = 10 * time.Second // twice the time after which a recovery treats a replica as down
	options := getOptions(20)
	options.CoordinatorCount = 5
	f := startFixture(t, options)
	restartLagging := faults.KillTargets(f.Testbed.Coordinators[3:]...)
	round := f.startGatedRound()
	round.saveUpdates(8)
	restartIntact := faults.KillTargets(f.Testbed.Coordinators[0])
	for _, target := range f.Testbed.Coordinators[1:3] {
		restart, err := faults.EraseDisk(target)
		require.NoError(t, errors.Join(err, restart()))
	}
	require.NoError(t, restartLagging())
	round.releaseAll()
	time.Sleep(observationTime)
	require.Equal(t, 8, round.countReplies(), "replicas without the acknowledged updates answered")

	require.NoError(t, restartIntact())
	require.Len(t, round.finishRound().Updates, 12)
	f.requireNoViolation()
}
