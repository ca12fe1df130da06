package coordinator_test

import (
	"context"
	"io/fs"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/operator/localcluster/clustertest"
)

// stalledContent has zeros below availableSize. A read from there on blocks until ctx ends.
type stalledContent struct {
	ctx           context.Context
	availableSize int64
}

func (c stalledContent) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset >= c.availableSize {
		<-c.ctx.Done()
		return 0, c.ctx.Err()
	}
	clear(buffer)
	return len(buffer), nil
}

func TestInterruptedCommandLeavesNoPartialFile(t *testing.T) {
	t.Parallel()
	const sentSize = 8 << 20
	cluster := clustertest.StartCluster(t, 1, 0)
	hasPartialFile := func() (isFound bool) {
		_ = filepath.WalkDir(cluster.Coordinators[0].Directory, func(_ string, entry fs.DirEntry, err error) error { // Files can vanish meanwhile.
			if err == nil {
				info, err := entry.Info()
				isFound = isFound || err == nil && info.Size() > sentSize/2 && info.Size() < 2*sentSize
			}
			return nil
		})
		return isFound
	}
	require.False(t, hasPartialFile())
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var blob client.StagedBlob
	blob.Digest, blob.Size, blob.Content = digest.Digest{1}, 4*sentSize, stalledContent{ctx, sentSize}
	results := make(chan error, 1)
	go func() { results <- cluster.Operator.Client.RestoreBackup(ctx, protocol.Backup{}, blob) }()
	require.Eventually(t, hasPartialFile, time.Minute, 20*time.Millisecond)
	cancel()
	require.Error(t, <-results)
	require.Eventually(t, func() bool { return !hasPartialFile() }, time.Minute, 20*time.Millisecond)
}
