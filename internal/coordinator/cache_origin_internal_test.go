package coordinator

import (
	"bytes"
	"context"
	"crypto/x509"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/coordinator/mergepool"
	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/placement"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/format/shard"
	"sparsemerge/internal/platform/config"
	"sparsemerge/internal/platform/identity"
)

func TestCommandWaitsForEveryCacheThatMayHaveAnInvalidGrant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		origin, err := newCacheOrigin(&coordinator{machine: newMachine(nil), pool: mergepool.NewPool(mergepool.PoolConfig{})})
		require.NoError(t, err)
		sendHeartbeat := func(revision string) {
			message := shard.Heartbeat{Address: "cache:1", Instance: "first", LinkMbit: 1, CacheState: shard.CacheState{KeyRevision: revision}}
			require.NoError(t, origin.pool.RecordHeartbeat(message, &x509.Certificate{DNSNames: []string{"cache"}}))
		}
		var barrierError error
		requireWait := func(revision string, expected time.Duration, description string) {
			startTime := time.Now()
			origin.waitForBarrier = func(context.Context) error { // A follower gets the result before it applies the command.
				origin.machine.keyRevision = revision
				return barrierError
			}
			_, err := origin.waitForCaches(func(*apiCall) (any, error) { return acknowledged, nil })(&apiCall{request: httptest.NewRequest(http.MethodPost, "/", nil)})
			require.NoError(t, err)
			require.InDelta(t, expected, time.Since(startTime), float64(revocationPollInterval), description)
		}
		requireWait(origin.machine.keyRevision, 0, "no key has ever been invalidated")
		requireWait("1", identity.LeaseDuration, "a cache may rely on a reply of the previous process")
		sendHeartbeat("1")
		time.AfterFunc(time.Second, func() { sendHeartbeat("2") })
		requireWait("2", time.Second, "the cache confirms after 1 s")
		origin.machine.keyRevision = "3"
		requireWait("3", identity.LeaseDuration, "the command is the retry of one that another coordinator has committed")
		requireWait("4", 0, "the silent cache no longer uses its grants")
		barrierError = context.DeadlineExceeded
		requireWait("4", identity.LeaseDuration, "this replica may not have applied the command")
	})
}

func newOriginWithRun(t *testing.T) (*cacheOrigin, *round.Run) {
	origin, err := newCacheOrigin(&coordinator{Config: Config{Node: config.Node{LinkMbit: 16}}, machine: newMachine(nil), pool: mergepool.NewPool(mergepool.PoolConfig{})})
	require.NoError(t, err)
	run := &round.Run{Manifests: make([]digest.Digest, 1)}
	origin.machine.state.Runs = append(origin.machine.state.Runs, run)
	origin.machine.runs[run.ID] = newRunMachine(origin.machine, run)
	return origin, run
}

func TestDownloadsGetHalfOfTheLinkWhileThereAreRoundsAndCaches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		origin, run := newOriginWithRun(t)
		role := identity.RoleMember
		requireSeconds := func(expected float64) {
			startTime := time.Now()
			_, err := io.Copy(io.Discard, origin.limitDownload(role, bytes.NewReader(make([]byte, 1_000_000))))
			require.NoError(t, err)
			require.InDelta(t, expected, time.Since(startTime).Seconds(), 0.05)
		}
		run.Round = new(round.Round)
		requireSeconds(0)
		require.NoError(t, origin.pool.RecordHeartbeat(shard.Heartbeat{Address: "cache:1", Instance: "first", LinkMbit: 1}, &x509.Certificate{DNSNames: []string{"cache"}}))
		requireSeconds(1)
		role = identity.RoleOperator
		requireSeconds(0)
		role, run.Round = identity.RoleMember, nil
		requireSeconds(0)
	})
}

func TestCoordinatorsServeNoDownloadsIfTheCachesOutpaceTheUploads(t *testing.T) {
	origin, run := newOriginWithRun(t)
	run.Settings.QuorumPercent, origin.machine.state.Members = 60, make([]*round.Member, 400)
	origin.listCoordinators = func() []string { return []string{"coordinator:1"} }
	require.NoError(t, origin.pool.RecordHeartbeat(shard.Heartbeat{Address: "cache:1", Instance: "first", LinkMbit: 1000}, &x509.Certificate{DNSNames: []string{"cache"}}))
	for linkMbit, isExpected := range map[float64]bool{300: false, 1000: true} {
		origin.machine.state.Stores = placement.Directory{ReplicaCount: 1, Stores: []placement.Store{{Name: "coordinator-1", Replica: 1, LinkMbit: linkMbit}}}
		usesCoordinator := false
		for member := range uint32(400) {
			usesCoordinator = usesCoordinator || origin.assignCaches(protocol.View{SlowestLinkMbit: 5, Member: protocol.MemberView{ID: member}}, linkMbit) == nil
		}
		require.Equal(t, isExpected, usesCoordinator, "link_mbit = %g", linkMbit)
	}
}

func TestCachesMayFetchAPreparedDownloadBeforeItsCommit(t *testing.T) {
	origin, run := newOriginWithRun(t)
	prepared := protocol.BlobReference{Digest: digest.Digest{1}, Size: 1}
	require.Error(t, origin.checkDownload(prepared.Digest))
	origin.machine.runs[run.ID].preparedDownload.Store(&protocol.PreviewStep{Version: 1, Blob: prepared})
	require.Equal(t, prepared.Digest, origin.getCacheState().NewestBlob)
	require.NoError(t, origin.checkDownload(prepared.Digest))
	run.Manifests = make([]digest.Digest, 2) // Another leader has published the version.
	require.Error(t, origin.checkDownload(prepared.Digest))
}

func TestDownloadThroughACacheOutlastsTheRetentionButNoCacheExtendsThat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		origin, run := newOriginWithRun(t)
		var pinCount atomic.Int32
		origin.leases.pinBlob = func(digest.Digest) func() { pinCount.Add(1); return func() { pinCount.Add(-1) } }
		started, unrequested := digest.Digest{1}, digest.Digest{2}
		run.Settings.SlowestLinkMbit = 8
		run.Retained.Checkpoints = map[uint32]protocol.BlobReference{0: {Digest: started, Size: 100e6}, 1: {Digest: unrequested, Size: 100e6}}
		for range 2 {
			time.Sleep(300 * time.Second)
			require.NoError(t, origin.checkDownload(started))
		}
		clear(run.Retained.Checkpoints)
		require.Error(t, origin.checkDownload(unrequested))
		for range 3 {
			time.Sleep(130 * time.Second)
			require.NoError(t, origin.checkDownload(started))
			require.EqualValues(t, 1, pinCount.Load())
		}
		time.Sleep(130 * time.Second)
		require.Equal(t, protocol.CodeGone, protocol.GetCode(origin.checkDownload(started)))
		require.Zero(t, pinCount.Load())
	})
}
