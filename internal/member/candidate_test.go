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
