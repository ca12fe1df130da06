package member_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/member"
)

// countDownloadedBytes returns the size of the unfinished downloads of one purpose.
func (m *testMember) countDownloadedBytes(purpose string) (size int64) {
	paths, err := filepath.Glob(filepath.Join(m.directory, "downloads", purpose, "*", "*"))
	require.NoError(m.t, err)
	for _, path := range paths {
		if information, err := os.Stat(path); err == nil {
			size += information.Size()
		}
	}
	return size
}

func TestVoterReachesTheBestVersionFromTheLast(t *testing.T) {
	t.Parallel()
	f := startCatchUp(t, 1.5)
	m := f.returning
	bestVersion, _ := f.advanceRun(5)
	m.startAgent()
	m.waitForStatus("the member has caught up", func(status member.Status) bool { return status.Version == bestVersion })
	for _, voter := range []*testMember{m, f.other} {
		for _, evaluation := range []protocol.Evaluation{{Loss: 3, BaseLoss: 3}, {Version: bestVersion, Loss: 2, BaseLoss: 3, IsPreview: true}} {
			require.NoError(t, voter.trainer.SubmitEvaluation(t.Context(), member.EvaluationRequest{Run: f.run, Evaluation: evaluation}))
		}
	}
	waitUntil(t, "the version is nominated", func() bool {
		result, err := f.Operator.Client.WaitForResult(t.Context(), f.run)
		return err == nil && result.UnconfirmedVersion == bestVersion
	})
	f.advanceRun(2)
	f.controlRun(protocol.ActionStop)
	var task *member.Task
	waitUntil(t, "the run has finished", func() bool { task = m.waitForTask(); return task.State == member.TaskFinished })
	countReceivedBytes := func() int64 {
		return m.waitForStatus("the agent answers", func(member.Status) bool { return true }).BytesReceived
	}
	previousBytes := countReceivedBytes()
	candidate, err := m.trainer.GetCandidate(t.Context(), f.run)
	require.NoError(t, err)
	require.Equal(t, bestVersion, candidate.Version)
	require.False(t, candidate.IsPreview)
	m.checkVector(candidate)
	plan, err := f.Operator.Client.GetCompressedPlan(t.Context(), f.run, bestVersion, &task.Version)
	require.NoError(t, err)
	require.Less(t, countReceivedBytes()-previousBytes, plan.BackwardRefinement.Size+2*overheadBytes)
	require.Less(t, plan.BackwardRefinement.Size, plan.Checkpoint.Size/2)
	m.checkVersion(task)
}

func TestCandidateLeavesTheLinkToTheLastVersion(t *testing.T) {
	t.Parallel()
	const bytesPerSecond = 100_000
	f := startCatchUp(t, 1.5)
	m := f.returning
	version, _ := f.advanceRun(2)
	m.startAgent()
	m.waitForStatus("the member has caught up", func(status member.Status) bool { return status.Version == version })
	evaluation := protocol.Evaluation{Version: version, Loss: 2, BaseLoss: 3, IsPreview: true}
	require.NoError(t, m.trainer.SubmitEvaluation(t.Context(), member.EvaluationRequest{Run: f.run, Evaluation: evaluation}))
	f.proxy.downloadLimiter.SetLimit(bytesPerSecond)
	var request errgroup.Group
	var candidate member.Vector
	request.Go(func() (err error) { candidate, err = m.trainer.GetCandidate(t.Context(), f.run); return err })
	waitUntil(t, "the start is being downloaded", func() bool { return m.countDownloadedBytes("result") > 0 })

	f.controlRun(protocol.ActionStop)
	waitUntil(t, "the last version is being downloaded", func() bool { return m.countDownloadedBytes("version") > bytesPerSecond })
	candidateBytes := m.countDownloadedBytes("result")
	waitUntil(t, "the last version advances", func() bool { return m.countDownloadedBytes("version") > 3*bytesPerSecond })
	require.Equal(t, candidateBytes, m.countDownloadedBytes("result"))

	f.proxy.downloadLimiter.SetLimit(rate.Inf)
	require.NoError(t, request.Wait())
	require.Zero(t, candidate.Version)
	m.checkVector(candidate)
}
