package member_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/member"
	"sparsemerge/internal/platform/wait"
)

const (
	catchUpParameterCount = 1_000_000
	denseSize             = 4 * catchUpParameterCount
	bytesPerMegabit       = 125_000
	// downloadLimit, in dense sizes, is what the slowest link of the reference consortium carries in 10 of the promised 15 minutes.
	downloadLimit = 2.34
	// shortestTrainingSeconds gives rounds that last only their transfers. With 0, the leader derives a longer time.
	shortestTrainingSeconds = 0.001
)

// catchUpFixture is a run whose members upload without pause, and one more member on a throttled link.
type catchUpFixture struct {
	*testCluster
	proxy     *testProxy
	returning *testMember
	others    []*testMember
}

func startCatchUp(t *testing.T, trainingSeconds, slowestLinkMbit float64, limitLink func(*testProxy)) *catchUpFixture {
	if testing.Short() {
		t.Skip("a throttled link takes tens of seconds")
	}
	f := &catchUpFixture{testCluster: startCluster(t), proxy: startProxy(t)}
	limitLink(f.proxy)
	f.parameterCount, f.returning = catchUpParameterCount, f.joinMember("firm 0", f.proxy.URL)
	for _, name := range []string{"firm 1", "firm 2", "firm 3", "firm 4"} {
		other := f.joinMember(name, "")
		other.startAgent()
		f.others = append(f.others, other)
	}
	f.createRun(func(settings *protocol.RunSettings) {
		settings.QuorumPercent, settings.TrainingSeconds, settings.SlowestLinkMbit, settings.Learning.Compression = 80, trainingSeconds, slowestLinkMbit, 50
	})
	for range 3 {
		for _, other := range f.others {
			other.submitDelta(other.waitForTask())
		}
	}
	f.returning.startAgent()
	go func() { // Rounds wait only for a member with a trainer.
		for wait.SleepForDuration(t.Context(), pollInterval) {
			if f.returning.pollTask(waitTimeout) != nil {
				return
			}
		}
	}()
	return f
}

func (f *catchUpFixture) getStatus() member.Status {
	status := f.returning.waitForStatus("the agent answers", func(member.Status) bool { return true })
	require.Less(f.t, float64(status.BytesReceived)/denseSize, downloadLimit)
	return status
}

// trainUntil keeps the rounds going until the returning member's status meets condition. A busy machine gets
// minimumRoundCount rounds, however long they take.
func (f *catchUpFixture) trainUntil(description string, condition func(member.Status) bool) (status member.Status) {
	const minimumRoundCount = 60
	deadline, lastVersion := time.Now().Add(waitTimeout), f.getVersion()+minimumRoundCount
	for isMet := false; !isMet; {
		version := f.getVersion()
		require.True(f.t, time.Now().Before(deadline) || version < lastVersion, "timeout while waiting until %s", description)
		waitUntil(f.t, description+" or the round ends", func() bool {
			for _, other := range f.others {
				status = f.getStatus()
				if isMet = condition(status); isMet {
					return true
				}
				if task := other.pollTask(pollInterval); task != nil {
					other.submitDelta(task)
				}
			}
			return f.getVersion() > version
		})
	}
	f.t.Logf("%s: %.3f times the dense size at version %d", description, float64(status.BytesReceived)/denseSize, f.getVersion())
	return status
}

func TestCatchUpOnTheSlowestLinkStaysWithinTheLimitInTheShortestRounds(t *testing.T) {
	t.Parallel()
	f := startCatchUp(t, shortestTrainingSeconds, 2, func(proxy *testProxy) { proxy.downloadLimiter.SetLimit(2 * bytesPerMegabit) })
	// downloadLimit bounds the time only if the download never pauses, and few rounds follow it.
	caughtUp := f.trainUntil("the member has caught up", func(status member.Status) bool {
		require.NotContains(t, status.LastError, "downloads pause")
		return status.TaskID != ""
	})
	f.trainUntil("the member is saved", func(status member.Status) bool {
		require.Less(t, status.Round, caughtUp.Round+10)
		if task := f.returning.pollTask(10 * pollInterval); task != nil {
			f.returning.submitDelta(task)
		}
		return status.LastSavedRound > 0
	})
}

// The link carries a third of a delta per round, however long this machine takes for a round.
func TestLinkSlowerThanTheDeltasIsReportedAndGetsTheLastVersion(t *testing.T) {
	t.Parallel()
	f := startPausedMember(t)
	version, reported := f.getVersion(), f.getStatus()
	f.proxy.downloadAllowance.Store(unlimitedAllowance) // The agent probes the link only in a later round.
	later := f.trainUntil("5 rounds have passed", func(status member.Status) bool {
		require.Nil(t, status.Download)
		if f.getVersion() > version {
			f.proxy.downloadAllowance.Store(0) // A download would now be stuck, and so be seen.
		}
		return f.getVersion() >= version+5
	})
	require.Less(t, later.BytesReceived-reported.BytesReceived, int64(denseSize/20))
	f.proxy.downloadAllowance.Store(unlimitedAllowance)
	f.controlRun(protocol.ActionStop)
	f.returning.checkVersion(f.returning.waitForTask())
	require.Less(t, float64(f.getStatus().BytesReceived)/denseSize, 1.25)
}

// transferSample is the number of bytes that the proxy had forwarded to the member at one time.
type transferSample struct {
	time      time.Time
	byteCount int64
}

// computePeakMbit returns the highest throughput in the intervals that can be the agent's last measurement: those of at
// least minimumMeasurementSeconds that end within that time of the last sample.
func computePeakMbit(samples []transferSample) (peakMbit float64) {
	const minimumMeasurementSeconds = 5
	for index, last := range samples {
		if samples[len(samples)-1].time.Sub(last.time).Seconds() > minimumMeasurementSeconds {
			continue
		}
		for _, first := range samples[:index] {
			if seconds := last.time.Sub(first.time).Seconds(); seconds >= minimumMeasurementSeconds {
				peakMbit = max(peakMbit, float64(last.byteCount-first.byteCount)/bytesPerMegabit/seconds)
			}
		}
	}
	return peakMbit
}

func TestReportedLinkSpeedAdmitsASlowMember(t *testing.T) {
	t.Parallel()
	const linkMbit = 1
	f := startCatchUp(t, 0, 1000, func(proxy *testProxy) { proxy.downloadLimiter.SetLimit(linkMbit * bytesPerMegabit) })
	var requiredMbit float64
	var version uint32
	var samples []transferSample
	grantedBytes := int64(unlimitedAllowance)
	status := f.trainUntil("the operator is told", func(member.Status) bool {
		// The link carries about 3/4 of a delta in a planned round. The allowance keeps it there in a busy machine's longer rounds.
		if newest := f.getVersion(); newest > version {
			version = newest
			allowance := f.returning.getManifest(version).Delta.Size * 3 / 4
			grantedBytes += allowance - f.proxy.downloadAllowance.Swap(allowance)
		}
		samples = append(samples, transferSample{time.Now(), grantedBytes - f.proxy.downloadAllowance.Load()})
		clusterStatus, err := f.Operator.Client.GetStatus(t.Context())
		require.NoError(t, err)
		requiredMbit = clusterStatus.Members[0].RequiredLinkMbit
		return requiredMbit > 0
	})
	f.proxy.downloadAllowance.Store(unlimitedAllowance)
	measuredMbit := computePeakMbit(samples)
	require.Less(t, requiredMbit, 1.2*min(measuredMbit, linkMbit))
	require.Contains(t, status.LastError, fmt.Sprintf("lower slowest_link_mbit to %g", requiredMbit))
	t.Logf("a link of %.3g Mbit/s asks for %g", measuredMbit, requiredMbit)
	run, err := f.Operator.WaitForRun(t.Context(), f.run)
	require.NoError(t, err)
	settings := run.Settings
	settings.SlowestLinkMbit = requiredMbit
	_, err = f.Operator.UpdateRun(t.Context(), run, settings)
	require.NoError(t, err)
	f.trainUntil("the member has caught up", func(status member.Status) bool { return status.TaskID != "" })
}
