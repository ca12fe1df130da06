package member_test

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/member"
)

var inclusionMemberCount = flag.Int("inclusion-members", 400, "number of agent processes in BenchmarkInclusion")

// checkPipelinedInclusion runs pipelined trainers, of which slowCount have a half-duplex link of linkShare times slowest_link_mbit.
// It requires that each member is saved in any 10 of roundCount rounds that follow every member's first task.
func checkPipelinedInclusion(t testing.TB, memberCount, slowCount, roundCount int, linkMbit, linkShare, compression float64) (slow *testMember) {
	cluster := startCluster(t)
	cluster.parameterCount = catchUpParameterCount
	var members []*testMember
	var proxies []*testProxy
	for index := range memberCount {
		var proxyURL string
		if index < slowCount {
			proxies = append(proxies, startProxy(t))
			proxyURL = proxies[index].URL
		}
		members = append(members, cluster.joinMember(fmt.Sprintf("firm %03d", index), proxyURL))
		members[index].startAgent()
	}
	// Generating a delta can take several rounds, during which a later trainer would not have started yet.
	levels := make([][]byte, len(members))
	for index, m := range members {
		levels[index], _ = m.generateInt8Delta(m.id)
	}
	cluster.createRun(func(settings *protocol.RunSettings) {
		settings.QuorumPercent, settings.TrainingSeconds, settings.Overlap, settings.PayloadRetention = 60, 0, true, 2
		settings.SlowestLinkMbit, settings.Learning.Compression = linkMbit, compression
	})
	for _, m := range members {
		m.waitForTask()
	}
	for _, proxy := range proxies {
		proxy.downloadLimiter.SetLimit(rate.Limit(linkShare * linkMbit * bytesPerMegabit))
		proxy.isHalfDuplex.Store(true)
	}
	for index, m := range members {
		m.startTrainerWithLevels(levels[index])
	}
	lastSavedRounds, longestStreak, slowSavedCount, startTime := map[uint32]uint32{}, uint32(0), 0, time.Now()
	for round := uint32(1); round <= uint32(roundCount); round++ {
		cluster.waitForVersion(round)
		manifest := members[0].getManifest(round)
		for index, m := range members {
			if _, isSaved := manifest.FindUpdate(m.id); isSaved {
				if lastSavedRounds[m.id] = round; index < slowCount {
					slowSavedCount++
				}
			}
			longestStreak = max(longestStreak, round-lastSavedRounds[m.id])
			require.Less(t, longestStreak, uint32(10), "%s in round %d", m.name, round)
		}
	}
	t.Logf("the longest streak of misses is %d, the slow members were saved in %.2f of the rounds, and a round took %.1f s",
		longestStreak, float64(slowSavedCount)/float64(slowCount*roundCount), time.Since(startTime).Seconds()/float64(roundCount))
	return members[0]
}

func TestPipelinedTrainerOnTheSlowestLinkIsSavedInAny10Rounds(t *testing.T) {
	t.Parallel()
	checkPipelinedInclusion(t, 5, 1, 20, 2, 0.95, 50)
}

func TestPipelinedTrainerOnHalfOfTheSlowestLinkKeepsTraining(t *testing.T) {
	t.Parallel()
	slow := checkPipelinedInclusion(t, 5, 1, 24, 2, 0.5, 50)
	require.GreaterOrEqual(t, slow.countEvents(member.EventAccepted), 6)
	require.Greater(t, slow.countEvents(member.EventSaved), 6)
}

// The rounds must wait for a majority that cannot follow them, or all would train on versions that are 12 rounds old.
func TestRoundsLengthenWhileMostMembersFallBehind(t *testing.T) {
	t.Parallel()
	const roundCount = 16
	slow := checkPipelinedInclusion(t, 5, 4, roundCount, 2, 0.15, 50)
	status := slow.waitForStatus("the agent answers", func(member.Status) bool { return true })
	require.Greater(t, status.Version, uint32(roundCount/2))
}

// BenchmarkInclusion takes about 12 minutes with 400 members. On few cores, their agents starve the coordinators.
func BenchmarkInclusion(b *testing.B) {
	checkPipelinedInclusion(b, *inclusionMemberCount, *inclusionMemberCount/10, 25, 0.2, 0.95, 100)
}

// Invariant 9. Each step of the slow trainer ends after the round of its task has closed.
func TestTrainerWhoseStepExceedsABlockingRoundIsSaved(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		mode       member.TrainerMode
		localSteps int
	}{"blocking": {member.ModeBlocking, 0}, "pipelined": {member.ModePipelined, 0}, "local_steps": {member.ModePipelined, 1}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t)
			slow, fast := cluster.joinMember("slow firm", ""), cluster.joinMember("fast firm", "")
			slow.trainer.Mode, fast.trainer.Mode = test.mode, member.ModeLockstep
			cluster.createRun(func(settings *protocol.RunSettings) {
				setShortPipelinedRounds(settings)
				settings.Overlap, settings.LocalSteps = false, test.localSteps
			})
			slow.startAgent()
			fast.startAgent()
			go slow.keepRequestOpen()
			var lastSavedRound uint32
			for savedCount := 0; savedCount < 2; {
				task := slow.waitForTask()
				waitUntil(t, "the round of the slow trainer's task is published", func() bool {
					if fastTask := fast.pollTask(10 * pollInterval); fastTask != nil && fastTask.Round == task.Round {
						fast.submitDelta(fastTask)
					}
					return cluster.getVersion() >= task.Round
				})
				slow.waitForStatus("the agent has that version", func(status member.Status) bool { return status.Version >= task.Round })
				slow.submitDelta(task)
				status := slow.waitForStatus("the outbox is empty", func(status member.Status) bool { return status.OutboxRound == 0 })
				if status.LastSavedRound > lastSavedRound {
					lastSavedRound, savedCount = status.LastSavedRound, savedCount+1
				}
				require.Less(t, task.Round, lastSavedRound+10, "none of 10 rounds saved the member")
			}
		})
	}
}
