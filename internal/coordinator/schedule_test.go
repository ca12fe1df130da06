package coordinator_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sparsemerge/internal/client"
	"sparsemerge/internal/coordinator/health"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/wait"
)

const scheduledTrainingTime = 500 * time.Millisecond

// startScheduledRun starts a run whose slowest supported cycle is the given one.
func startScheduledRun(t *testing.T, memberCount int, cycle time.Duration) *fixture {
	return startRun(t, memberCount, func(settings *protocol.RunSettings) {
		settings.Rounds, settings.TrainingSeconds, settings.SlowestLinkMbit = 100_000, cycle.Seconds(), 1e6
	})
}

// startMembers lets members take part in every round until the test ends. They ignore their standby, report a
// false cycle time, and train for trainingTime even if the round closes meanwhile.
func (f *fixture) startMembers(members []*testMember, trainingTime time.Duration) {
	ctx, cancel := context.WithCancel(f.Context())
	var group sync.WaitGroup
	for _, member := range members {
		group.Go(func() {
			for tag := ""; ctx.Err() == nil; {
				view, err := member.GetView(ctx, tag)
				if tag = view.Tag; err == nil && view.RoundOpen && view.Member.LastSavedRound <= view.Version && wait.SleepForDuration(ctx, trainingTime) {
					_, _, err = member.SubmitUpdate(ctx, f.run, f.signUpdate(member.key, protocol.UpdateHeader{
						Run: f.run, Member: view.Member.ID, Round: view.Round.Round, PreviousRound: view.Member.LastSavedRound,
						Weight: view.Member.Weight, CycleSeconds: 1e6,
					}, 10, 1))
				}
				if ctx.Err() == nil && !assert.NoError(f, err) {
					return
				}
			}
		})
	}
	f.Cleanup(func() {
		cancel()
		group.Wait()
	})
}

// waitForView polls as an idle member until isExpected accepts the member's view.
func (f *fixture) waitForView(member *testMember, isExpected func(client.View) bool) client.View {
	for ctx, tag := f.getContext(), ""; ; {
		view, err := member.PollView(ctx, tag, protocol.ReadinessIdle)
		require.NoError(f, err)
		if tag = view.Tag; isExpected(view) {
			return view
		}
	}
}

// waitForVersion does not count as a contact of any member.
func (f *fixture) waitForVersion(version uint32) client.View {
	return f.waitForView(f.members[0], func(view client.View) bool { return view.Version >= version })
}

// startPolling keeps a view request of the member open until stopPolling is called.
func (f *fixture) startPolling(member *testMember, readiness protocol.Readiness) (stopPolling func()) {
	ctx, cancel := context.WithCancel(f.Context())
	view, err := member.PollView(ctx, "", readiness)
	require.NoError(f, err)
	go func() {
		for err == nil {
			view, err = member.PollView(ctx, view.Tag, readiness)
		}
	}()
	return cancel
}

// The inclusion guarantee.
func TestSlowMembersAreSavedAlthough65PercentIgnoreTheOrder(t *testing.T) {
	t.Parallel()
	const memberCount, fastCount, roundCount = 20, 13, 20
	f := startScheduledRun(t, memberCount, scheduledTrainingTime)
	f.startMembers(f.members[fastCount:], scheduledTrainingTime*7/10)
	f.startMembers(f.members[:fastCount], 0)
	f.waitForVersion(roundCount)
	status, err := f.cluster.Operator.Client.GetStatus(f.getContext())
	require.NoError(t, err)
	var savedCount, slowSavedCount, longestMissedStreak int
	for index, member := range status.Members {
		if savedCount += member.SavedCount; index >= fastCount {
			slowSavedCount += member.SavedCount
		}
		longestMissedStreak = max(longestMissedStreak, member.LongestMissedStreak)
	}
	slowShare := float64(slowSavedCount) / float64(savedCount)
	t.Logf("slow members' share %.2f, longest missed streak %d", slowShare, longestMissedStreak)
	require.Less(t, longestMissedStreak, 10)
	require.Greater(t, slowShare, 0.2)
}

func TestAMemberThatIsSlowerThanTheSettingsIsReported(t *testing.T) {
	t.Parallel()
	f := startScheduledRun(t, 3, 50*time.Millisecond)
	f.startPolling(f.members[2], protocol.ReadinessReady)
	f.startMembers(f.members[:2], 0)
	f.waitForView(f.members[2], func(view client.View) bool { return view.Member.TimeoutCount >= protocol.LateMemberThreshold })
	status, err := f.cluster.Operator.Client.GetStatus(f.getContext())
	require.NoError(t, err)
	report := health.NewReport(health.Observation{Status: status, HasQuorum: true, Time: time.Now()})
	require.Len(t, report.Warnings, 1)
	require.Equal(t, "member_late", report.Warnings[0].Code)
	require.Contains(t, report.Warnings[0].Message, `of "firm 2" has`)
}

func TestTheDeadlineOfRoundOneCountsFromTheFirstReadyMember(t *testing.T) {
	t.Parallel()
	const deadline = time.Second
	f := startRun(t, 3, func(settings *protocol.RunSettings) {
		settings.DeadlineSeconds, settings.TrainingSeconds = deadline.Seconds(), deadline.Seconds()/2
	})
	f.waitForView(f.members[0], func(view client.View) bool { return view.RoundOpen })
	f.startPolling(f.members[1], protocol.ReadinessPreparing)
	time.Sleep(3 * deadline)
	view, start := f.waitForVersion(0), time.Now()
	require.Zero(t, view.Version)
	require.InDelta(t, deadline.Seconds(), view.RemainingSeconds, 0)
	f.startPolling(f.members[1], protocol.ReadinessReady)
	f.waitForVersion(1)
	require.Greater(t, time.Since(start), deadline)
}

func TestMembersWithFalseCycleTimesHoldARoundForAtMost110PercentOfTheCycle(t *testing.T) {
	t.Parallel()
	const cycle = time.Second // This is also the lead time of a client that reports none.
	f := startScheduledRun(t, 10, cycle)
	for _, member := range f.members[8:] {
		header := f.createHeader(member, 1)
		header.CycleSeconds = 1e6
		f.submitUpdate(member.Client, f.signUpdate(member.key, header, 10, 1), protocol.OutcomeSaved)
		f.startPolling(member, protocol.ReadinessReady)
	}
	f.startMembers(f.members[:7], 0)
	// The deadline is beyond the test's timeout, so only the rounds' timeouts let them close. An idle member is on standby until then.
	var longestTimeoutSeconds float64
	f.waitForView(f.members[7], func(view client.View) bool {
		longestTimeoutSeconds = max(longestTimeoutSeconds, view.Member.TimeoutSeconds)
		return view.Version >= 6 && longestTimeoutSeconds > 0
	})
	require.LessOrEqual(t, longestTimeoutSeconds, 1.1*cycle.Seconds())
}

func TestAMemberDelaysNoRoundDuringItsOutageAndIsAwaitedOnItsReturn(t *testing.T) {
	t.Parallel()
	f := startRun(t, 2, func(settings *protocol.RunSettings) { settings.Rounds, settings.QuorumPercent = 100_000, 50 })
	returning := f.members[1]
	f.startPolling(returning, protocol.ReadinessReady)()
	f.startMembers(f.members[:1], 0)
	// A round's timeout is 66 s, longer than the test's timeout.
	f.waitForVersion(20)

	f.startPolling(returning, protocol.ReadinessReady)
	returnVersion := f.waitForVersion(0).Version
	held := f.waitForView(f.members[0], func(view client.View) bool { return view.Member.TimeoutSeconds > 0 })
	require.LessOrEqual(t, held.Version, returnVersion+1)
	f.submitUpdate(returning.Client, f.signUpdate(returning.key, f.createHeader(returning, held.Version+1), 10, 1), protocol.OutcomeSaved)
}

func TestRoundOneWaitsForPreparingMembersUpToATimeout(t *testing.T) {
	t.Parallel()
	for name, trainingSeconds := range map[string]float64{"becomes ready": 100, "never ready": 1} {
		t.Run(name, func(t *testing.T) {
			f := startRun(t, 3, func(settings *protocol.RunSettings) {
				settings.MinimumMembers, settings.TrainingSeconds, settings.SlowestLinkMbit = 4, trainingSeconds, 1e6
			})
			stopPolling, start := f.startPolling(f.members[2], protocol.ReadinessPreparing), time.Now()
			require.NoError(t, f.updateRun(func(settings *protocol.RunSettings) { settings.MinimumMembers = 3 }))
			if trainingSeconds > 1 {
				time.Sleep(time.Second)
				require.Equal(t, protocol.RunWaiting, f.waitForVersion(0).RunState)
				f.startPolling(f.members[2], protocol.ReadinessReady)
				stopPolling() // In the other order, the member could be out of contact when the round opens.
			}
			view := f.waitForRound(f.members[0], 1)
			require.Greater(t, time.Since(start), time.Second)
			elapsedSeconds := view.Round.DeadlineSeconds - view.RemainingSeconds
			require.InDelta(t, max(0, trainingSeconds-elapsedSeconds), view.TargetSeconds, 0.001)
		})
	}
}

func TestAReadyQuorumWaitsOnlyOneTrainingTimeForAPreparingMember(t *testing.T) {
	t.Parallel()
	f := startRun(t, 3, func(settings *protocol.RunSettings) {
		// The first download on this link takes longer than the test's timeout.
		settings.MinimumMembers, settings.TrainingSeconds, settings.SlowestLinkMbit = 4, 1, 0.01
	})
	f.startPolling(f.members[0], protocol.ReadinessReady)
	f.startPolling(f.members[1], protocol.ReadinessReady)
	f.startPolling(f.members[2], protocol.ReadinessPreparing)
	start := time.Now()
	require.NoError(t, f.updateRun(func(settings *protocol.RunSettings) { settings.MinimumMembers = 3 }))
	f.waitForRound(f.members[0], 1)
	require.Greater(t, time.Since(start), time.Second)
}
