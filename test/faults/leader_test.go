package faults_test

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/testbed/faults"
	"sparsemerge/internal/testbed/loadgen"
)

const (
	fullMemberCount = 400
	fullQuorumCount = 240
)

// killLeaderInRound runs one round of 400 members in which prepare brings the leader to a chosen point, and kills it
// there. The round must be published with a full quorum while that replica is down.
func (f fixture) killLeaderInRound(prepare func(round gatedRound, leader *faults.Target) (cleanUp func())) {
	leader := f.findLeader()
	round := f.startGatedRound()
	cleanUp := prepare(round, leader)
	restart := faults.KillTargets(leader)
	cleanUp()
	require.Len(f.t, round.finishRound().Updates, fullQuorumCount)
	require.Equal(f.t, fullMemberCount, round.countReplies())
	require.NoError(f.t, restart())
}

func (f fixture) waitForPendingUploads(count int) {
	f.waitUntil("the uploads are in flight", func() bool { return f.Workload.GetProgress().PendingCount == count })
}

func TestLeaderDiesBeforeAppend(t *testing.T) {
	f := startFixture(t, getOptions(fullMemberCount))
	f.killLeaderInRound(func(round gatedRound, leader *faults.Target) func() {
		// The paused leader appends nothing, and its peers cannot elect another one.
		heal := f.Testbed.Network.AddRules(f.Testbed.ListReplicationRules()...)
		_, err := faults.PauseTarget(leader)
		require.NoError(t, err)
		round.releaseAll()
		f.waitForPendingUploads(fullMemberCount)
		return heal
	})
	require.Positive(t, f.requireNoViolation().Counts["retried_requests"])
}

func TestLeaderDiesBeforeCommit(t *testing.T) {
	f := startFixture(t, getOptions(fullMemberCount))
	f.killLeaderInRound(func(round gatedRound, _ *faults.Target) func() {
		heal := f.Testbed.Network.AddRules(f.Testbed.ListReplicationRules()...)
		round.releaseAll()
		f.waitUntil("members retry", func() bool { return f.Workload.BuildReport().Counts["retried_requests"] >= fullMemberCount })
		require.Zero(t, round.countReplies(), "a replica acknowledged an update without a majority")
		return heal
	})
	f.requireNoViolation()
}

func TestLeaderDiesAfterCommitBeforeReply(t *testing.T) {
	f := startFixture(t, getOptions(fullMemberCount))
	f.killLeaderInRound(func(round gatedRound, _ *faults.Target) func() {
		heal := f.dropUploadReplies(faults.SimulatedMembers)
		round.releaseAll()
		f.waitUntil("updates are committed", func() bool {
			run := f.getStatus().Runs[0]
			return run.Version > 0 || run.Round.SavedCount >= fullQuorumCount/4
		})
		require.Zero(t, round.countReplies())
		return heal
	})
	require.Equal(t, fullQuorumCount, f.requireNoViolation().Counts["saved_receipts"])
}

// The closing update and 160 late ones race with the kill, which comes a little later in each round.
func TestLeaderDiesAtClosingUpdate(t *testing.T) {
	f := startFixture(t, getOptions(fullMemberCount))
	for _, delay := range []time.Duration{0, 2 * time.Millisecond, 8 * time.Millisecond, 30 * time.Millisecond} {
		f.killLeaderInRound(func(round gatedRound, _ *faults.Target) func() {
			round.saveUpdates(fullQuorumCount - 1)
			round.releaseAll()
			time.Sleep(delay)
			return func() {}
		})
	}
	f.requireNoViolation()
}

func TestLeaderDiesBetweenCloseAndPublication(t *testing.T) {
	const maximumRoundCount = 10
	f := startFixture(t, getOptions(fullMemberCount))
	for isUnpublished := false; !isUnpublished; {
		require.Less(t, f.Workload.GetRoundCount(), maximumRoundCount, "the leader always published before it could be killed")
		f.killLeaderInRound(func(round gatedRound, leader *faults.Target) func() {
			round.saveUpdates(fullQuorumCount - 1)
			var rules []faults.Rule // The merge waits for the unreachable aggregators.
			for _, aggregator := range f.Testbed.Aggregators {
				rules = append(rules, faults.Rule{Destination: aggregator.Name, Effect: faults.HoldTraffic})
			}
			heal := f.Testbed.Network.AddRules(rules...)
			round.releaseAll()
			f.Workload.WaitForProgress(t.Context(), func(progress loadgen.Progress) bool {
				return progress.IsRoundClosed || progress.Version > round.start.Version
			})
			return func() {
				log, err := os.ReadFile(leader.LogPath)
				require.NoError(t, err)
				isPublished := strings.Contains(string(log), fmt.Sprintf(`"published version" run=%s version=%d `, f.Workload.Run, round.start.Version+1))
				isUnpublished = !isPublished && f.Workload.GetProgress().Version == round.start.Version
				heal()
			}
		})
	}
	f.requireNoViolation()
}

func TestLeaderAndAggregatorDieInMidRound(t *testing.T) {
	options := getOptions(fullMemberCount)
	options.ParameterCount, options.Compression, options.AggregatorCount = 1_000_000, 300, 4
	f := startFixture(t, options)
	var restartAggregator func() error
	f.killLeaderInRound(func(round gatedRound, _ *faults.Target) func() {
		round.saveUpdates(fullQuorumCount / 2)
		round.releaseAll()
		restartAggregator = faults.KillTargets(f.Testbed.Aggregators[0])
		return func() {}
	})
	require.NoError(t, f.Workload.RunRounds(t.Context(), func() bool { return f.Workload.GetRoundCount() == 3 }))
	require.NoError(t, restartAggregator())
	f.requireNoViolation()
}

// With a minimum_updates of 3, neither the old nor the new leader may acknowledge the first two updates alone.
func TestLeaderDiesWithPendingUpdates(t *testing.T) {
	f := startFixture(t, getOptions(fullMemberCount))
	leader := f.findLeader()
	round := f.startGatedRound()
	round.releaseMembers(2)
	f.waitUntil("two updates are pending", func() bool { return f.getStatus().Runs[0].Round.PendingCount == 2 })
	require.NoError(t, faults.KillTargets(leader)())
	f.findLeader()
	require.Zero(t, round.countReplies())
	round.releaseMembers(1)
	f.waitUntil("the three updates have receipts", func() bool { return round.countReplies() == 3 })
	round.releaseAll()
	require.Len(t, round.finishRound().Updates, fullQuorumCount)
	f.requireNoViolation()
}
