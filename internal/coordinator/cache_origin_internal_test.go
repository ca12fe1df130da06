package coordinator

import (
	"context"
	"crypto/x509"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/coordinator/mergepool"
	"sparsemerge/internal/format/shard"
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
