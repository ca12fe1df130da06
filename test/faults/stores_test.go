package faults_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/testbed/faults"
)

// Promise 1 with stores: all machines lose power, and one replica never gets its disks back. Each replica takes that turn.
func TestAcknowledgedPayloadsSurviveTheLossOfEveryMachineOfAReplica(t *testing.T) {
	options := getOptions(50)
	options.AggregatorCount, options.StoreCount = 0, 2
	f := startFixture(t, options)
	f.skipWithoutLoopDisks()
	for _, coordinator := range f.Testbed.Coordinators {
		require.NoError(t, f.Testbed.WaitForRecovery(t.Context()))
		round := f.startGatedRound()
		round.saveUpdates(20)
		round.releaseAll()
		restore, err := f.Testbed.CutPower(f.Testbed.ListTargets()...)
		require.NoError(t, err)
		for _, server := range f.Testbed.ListServers() {
			if server.Node.Replica == coordinator.Node.Replica {
				_, err := faults.EraseDisk(server)
				require.NoError(t, err)
			}
		}
		require.NoError(t, restore())
		require.Len(t, round.finishRound().Updates, 30)
	}
	f.requireNoViolation()
}

// The rounds never reach their deadline, so each closes only if the updates find other stores.
func TestRoundsContinueWhileStoresAndAReplicaAreLost(t *testing.T) {
	options := getOptions(20)
	options.AggregatorCount, options.StoreCount = 0, 2
	f := startFixture(t, options)
	isOfFirstReplica := func(server *faults.Target) bool { return server.Node.Replica == 1 }
	others := slices.DeleteFunc(slices.Clone(f.Testbed.Stores), isOfFirstReplica)
	var heals []func() error
	for _, lose := range []func() (func() error, error){
		func() (func() error, error) { return faults.PauseTarget(others[0]) },
		func() (func() error, error) {
			return faults.KillTargets(slices.DeleteFunc(f.Testbed.ListServers(), func(server *faults.Target) bool { return !isOfFirstReplica(server) })...), nil
		},
	} {
		round := f.startGatedRound()
		round.saveUpdates(6)
		f.waitUntil("the other stores are complete", func() bool {
			return !slices.ContainsFunc(f.getStatus().Stores, func(store protocol.StoreStatus) bool { return store.MissingCount > 0 })
		})
		heal, err := lose()
		require.NoError(t, err)
		heals = append(heals, heal)
		round.releaseAll()
		require.Len(t, round.finishRound().Updates, 12)
	}
	heals = append(heals, faults.KillTargets(others[1:]...)) // Only the coordinators of two replicas remain.
	round := f.startGatedRound()
	round.releaseAll()
	require.Len(t, round.finishRound().Updates, 12)
	for _, heal := range heals {
		require.NoError(t, heal())
	}
	f.requireNoViolation()
}

func TestSeededFaultsWithStores(t *testing.T) {
	options := getAsynchronousOptions(20)
	options.Seed, options.HostileCount, options.AggregatorCount, options.StoreCount = 5, 1, 0, 2
	injectFaults(t, options, 0.25)
}
