package coordinator_test

import (
	"context"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/operator"
	"sparsemerge/internal/operator/evidence"
	"sparsemerge/internal/operator/localcluster"
)

// blobTransport calls delayBlob between the header and the body of each response with an update or a version.
type blobTransport struct {
	http.RoundTripper
	delayBlob func(isByDigest bool)
}

func (b blobTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := b.RoundTripper.RoundTrip(request)
	if isByDigest := strings.Contains(request.URL.Path, "/blobs/"); isByDigest || slices.Contains([]string{"checkpoint", "delta"}, path.Base(request.URL.Path)) {
		b.delayBlob(isByDigest)
	}
	return response, err
}

// startExpiringRun returns a run whose version 2 consists of the checkpoint of version 0 and two deltas.
func startExpiringRun(t *testing.T) *fixture {
	f := startRun(t, 1, func(settings *protocol.RunSettings) {
		settings.Rounds, settings.CheckpointInterval, settings.VersionRetention = 10_000, 4, 2
	})
	f.publishVersion(1)
	f.publishVersion(2)
	return f
}

func (f *fixture) openDelayedOperator(delayBlob func(isByDigest bool)) *operator.Operator {
	delayed, err := operator.OpenDirectory(f.cluster.Directory)
	require.NoError(f, err)
	delayed.CoordinatorHTTP.Transport = blobTransport{delayed.CoordinatorHTTP.Transport, delayBlob}
	return delayed
}

// compactUntilDeleted causes two snapshots, and waits until every replica has deleted the expired blob name.
// It checks the files, because a download would renew the blob's grace period.
func (f *fixture) compactUntilDeleted(name digest.Digest) {
	const snapshotEntryCount = 2048
	isDeleted := func() bool {
		return !slices.ContainsFunc(f.cluster.Coordinators, func(node *localcluster.Node) bool {
			_, err := os.Stat(filepath.Join(node.DataDirectory, "blobs", name.String()[:1], name.String()))
			return err == nil
		})
	}
	require.False(f, isDeleted())
	for range 2 * snapshotEntryCount {
		require.NoError(f, f.cluster.Operator.Client.ChangeMember(f.getContext(), protocol.MemberChange{Name: "firm 0", Action: protocol.ActionSetWeight, ContractCount: memberWeight}))
	}
	require.Eventually(f, isDeleted, time.Minute, 100*time.Millisecond)
}

func TestExportOutlastsTheRetentionOfItsVersion(t *testing.T) {
	t.Parallel()
	f := startExpiringRun(t)
	expireVersion := sync.OnceFunc(func() {
		f.trainUntilExpired(2, 2)
		unleased, _, err := f.cluster.Operator.Client.GetManifest(f.getContext(), f.run, 3)
		require.NoError(t, err)
		f.compactUntilDeleted(unleased.Delta.Digest)
		leased, _, err := f.cluster.Operator.Client.GetManifest(f.getContext(), f.run, 2)
		require.NoError(t, err)
		for _, node := range f.cluster.Coordinators { // The export can continue at any of them.
			require.FileExists(t, filepath.Join(node.DataDirectory, "blobs", leased.Delta.Digest.String()[:1], leased.Delta.Digest.String()))
		}
	})
	exported, err := f.openDelayedOperator(func(bool) { expireVersion() }).ExportVersion(t.Context(), f.run, 2, t.TempDir())
	require.NoError(t, err)
	manifest, _, err := f.cluster.Operator.Client.GetManifest(f.getContext(), f.run, 2)
	require.NoError(t, err)
	require.Equal(t, manifest.Weights, exported.Weights)
	_, err = f.cluster.Operator.ExportVersion(f.getContext(), f.run, 2, t.TempDir())
	require.Equal(t, protocol.CodeGone, protocol.GetCode(err))
}

func TestEvidenceOutlastsTheRetentionOfItsVersion(t *testing.T) {
	t.Parallel()
	f := startExpiringRun(t)
	// The version expires between the header and the body of the first download.
	requested, markRequested := context.WithCancel(t.Context())
	defer markRequested()
	expired, markExpired := context.WithCancel(t.Context())
	defer markExpired()
	delayed := f.openDelayedOperator(func(bool) {
		markRequested()
		<-expired.Done()
	})
	directory, exportResult := t.TempDir(), make(chan error, 1)
	go func() {
		index, err := evidence.ExportEvidence(t.Context(), delayed.Client, directory, evidence.ExportOptions{Run: f.run, Version: 2, RoundCount: 2, IncludesUpdates: true})
		assert.Zero(t, index.LastUnsummedRound, "the updates of both rounds are exported")
		exportResult <- err
	}()
	<-requested.Done()
	f.trainUntilExpired(2, 2)
	markExpired()
	require.NoError(t, <-exportResult)
}
