package member_test

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/member"
)

const (
	catchUpParameterCount = 1_000_000
	denseSize             = 4 * catchUpParameterCount
	bytesPerMegabit       = 125_000
	// overheadBytes bounds what an agent receives besides its downloads.
	overheadBytes = 50_000
	// shortestTrainingSeconds gives rounds that last only their transfers. With 0, the leader derives a longer time.
	shortestTrainingSeconds = 0.001
)

// catchUpFixture is a run that one member advances, and another member behind a proxy whose agent has not started.
type catchUpFixture struct {
	*testCluster
	proxy            *testProxy
	returning, other *testMember
}

// startCatchUp retains so few deltas that only previews can bring a member back. Its updates are as dense as the sums of a large round.
func startCatchUp(t *testing.T, previewRatio float64) *catchUpFixture {
	f := &catchUpFixture{testCluster: startCluster(t), proxy: startProxy(t)}
	f.parameterCount, f.returning, f.other = catchUpParameterCount, f.joinMember("firm 0", f.proxy.URL), f.joinMember("firm 1", "")
	f.createRun(func(settings *protocol.RunSettings) {
		settings.QuorumPercent, settings.TrainingSeconds, settings.SlowestLinkMbit = 50, shortestTrainingSeconds, 1000
		settings.CheckpointInterval, settings.VersionRetention, settings.PayloadRetention = 2, 2, 2
		settings.Learning.PartitionPeriod, settings.Learning.StepRatio, settings.Learning.PreviewRatio = 4, 0.3, previewRatio
	})
	f.other.startAgent()
	return f
}

// advanceRun publishes roundCount versions. It leaves the cluster time for each keyframe, which real rounds do.
func (f *catchUpFixture) advanceRun(roundCount int) (version uint32, differenceBytes int64) {
	for range roundCount {
		f.other.trainRounds(1)
		version = f.other.waitForTask().Version
		differenceBytes += f.other.getManifest(version).Preview.Difference.Size
		waitUntil(f.t, "the keyframe is recent", func() bool {
			step, err := f.Operator.Client.GetPreviewStep(f.t.Context(), f.run, nil)
			return err == nil && step.Version+4 > version
		})
	}
	return version, differenceBytes
}

// measureCatchUp starts the agent, and returns the bytes that it needs for the preview of version.
func (f *catchUpFixture) measureCatchUp(previousBytes int64, version uint32) int64 {
	f.returning.startAgent()
	status := f.returning.waitForStatus("the member has caught up", func(status member.Status) bool { return status.Version == version })
	f.returning.checkVector(f.returning.waitForVector(version, false))
	require.NoError(f.t, f.returning.agent.StopProcess())
	return status.BytesReceived - previousBytes
}

func TestNewAndReturningMembersFetchNeitherFloat32NorEachRound(t *testing.T) {
	t.Parallel()
	// On the default's coarser grid, the cheapest way saves less than the handshakes, views and manifests cost.
	for ratio, allowedOverhead := range map[float64]int64{1.5: 0, protocol.GetDefaultRunSettings().Learning.PreviewRatio: overheadBytes} {
		t.Run(fmt.Sprint("preview_ratio ", ratio), func(t *testing.T) {
			t.Parallel()
			f := startCatchUp(t, ratio)
			version, _ := f.advanceRun(5)
			newBytes := f.measureCatchUp(0, version)
			require.Less(t, newBytes, int64(denseSize/4))
			version, differenceBytes := f.advanceRun(16)
			returningBytes := f.measureCatchUp(newBytes, version)
			keyframe, err := f.Operator.Client.GetPreviewStep(t.Context(), f.run, nil)
			require.NoError(t, err)
			t.Logf("new member: %d bytes; after 16 rounds of %d bytes in all: %d; keyframe: %d", newBytes, differenceBytes, returningBytes, keyframe.Blob.Size)
			require.Less(t, returningBytes, differenceBytes/2)
			require.Less(t, returningBytes, keyframe.Blob.Size+allowedOverhead)
		})
	}
}

func TestMemberWithAPreviewDownloadsOnlyTheMissingBitsOfTheLastVersion(t *testing.T) {
	t.Parallel()
	f := startCatchUp(t, 1.5)
	version, _ := f.advanceRun(5)
	previewBytes := f.measureCatchUp(0, version)
	version, differenceBytes := f.advanceRun(2)
	f.controlRun(protocol.ActionStop)
	f.returning.startAgent()
	var task *member.Task
	waitUntil(t, "the run has finished", func() bool { task = f.returning.waitForTask(); return task.State == member.TaskFinished })
	require.Empty(t, task.PreviewPath)
	f.returning.checkVersion(task)
	require.Zero(t, math.Float32bits(f.other.getManifest(version).GetFactor())%(1<<18), "the factor has 6 significant bits")
	plan, err := f.Operator.Client.GetCompressedPlan(t.Context(), f.run, task.Version, nil)
	require.NoError(t, err)
	status := f.returning.waitForStatus("the agent answers", func(member.Status) bool { return true })
	require.Less(t, status.BytesReceived-previewBytes, differenceBytes+plan.Refinement.Size+2*overheadBytes)
	require.Less(t, plan.Refinement.Size, plan.Checkpoint.Size-4*overheadBytes)
}

func TestSlowLinkIsReportedAndGetsTheExactLastVersion(t *testing.T) {
	t.Parallel()
	const linkMbit = 1
	f := startCatchUp(t, 1.5)
	f.advanceRun(1)
	f.proxy.downloadAllowance.Store(100_000)
	f.returning.startAgent()
	f.returning.waitForStatus("the download has begun", func(status member.Status) bool { return status.Download != nil })
	f.advanceRun(8)
	f.proxy.downloadLimiter.SetLimit(linkMbit * bytesPerMegabit)
	reported := f.returning.waitForStatus("the link is reported", func(status member.Status) bool {
		f.proxy.downloadAllowance.Store(10_000) // After the report, the member must not catch up, which would end it.
		return strings.Contains(status.LastError, "lower slowest_link_mbit")
	})
	require.Less(t, reported.RequiredLinkMbit, 1.2*linkMbit)
	waitUntil(t, "the operator is told", func() bool {
		f.advanceRun(1)
		status, err := f.Operator.Client.GetStatus(t.Context())
		return err == nil && status.Members[0].RequiredLinkMbit > 0
	})
	f.proxy.downloadAllowance.Store(unlimitedAllowance)
	f.proxy.downloadLimiter.SetLimit(1000 * bytesPerMegabit)
	f.controlRun(protocol.ActionStop)
	var task *member.Task
	waitUntil(t, "the run has finished", func() bool { task = f.returning.waitForTask(); return task.State == member.TaskFinished })
	require.Empty(t, task.PreviewPath)
	f.returning.checkVersion(task)
}

func TestOnlyATrainerThatTakesPreviewsGetsThem(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	m := cluster.joinMember("firm", "")
	cluster.createRun(nil)
	m.startAgent()
	for _, takesPreviews := range []bool{true, false, true} {
		m.trainer.TakesPreviews = takesPreviews
		m.trainRounds(2)
		task := m.waitForTask()
		require.Equal(t, takesPreviews, task.VersionPath == "")
		require.Equal(t, takesPreviews, task.PreviewPath != "")
		m.checkVersion(task)
	}
	m.trainer.TakesPreviews = false
	exact := m.waitForVector(cluster.getVersion(), false)
	require.False(t, exact.IsPreview)
	m.checkVector(exact)
	m.checkConservation()
}

func TestMemberFollowsARunThatStopsAndResumesItsPreviews(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	m := cluster.joinMember("firm", "")
	cluster.createRun(nil)
	m.startAgent()
	for _, ratio := range []float64{0, 3} {
		m.trainRounds(1)
		run, err := cluster.Operator.WaitForRun(t.Context(), cluster.run)
		require.NoError(t, err)
		settings := run.Settings
		settings.Learning.PreviewRatio = ratio
		_, err = cluster.Operator.UpdateRun(t.Context(), run, settings)
		require.NoError(t, err)
		m.trainRounds(3)
		require.Equal(t, ratio > 0, m.waitForTask().PreviewPath != "")
	}
}

func TestRestartedAgentReplaysItsPreviewAndReplacesADamagedOne(t *testing.T) {
	t.Parallel()
	f := startCatchUp(t, 1.5)
	f.returning.trainer.Mode = member.ModePipelined
	version, _ := f.advanceRun(1)
	f.measureCatchUp(0, version)
	version, _ = f.advanceRun(3)
	receivedBytes := f.measureCatchUp(0, version)
	require.Less(t, f.measureCatchUp(receivedBytes, version), int64(overheadBytes))
	paths, err := filepath.Glob(filepath.Join(f.returning.directory, "tensors", "*version_delta*"))
	require.NoError(t, err)
	require.Len(t, paths, 3)
	require.NoError(t, os.WriteFile(paths[1], []byte("[1]\n"), 0o600))
	f.measureCatchUp(0, version)
}
