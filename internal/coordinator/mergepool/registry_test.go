package mergepool

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/shard"
	"sparsemerge/internal/platform/identity"
)

// The hostile aggregator announces any address and instance at any time, also the address of the honest one.
func TestOneCertificateIsOneAggregator(t *testing.T) {
	const honestAddress = "127.0.0.1:1"
	for seed := range uint64(50) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			pool := NewPool(PoolConfig{Logger: slog.New(slog.DiscardHandler), ProbeAggregator: func(name, address string) error {
				if (name == "honest") != (address == honestAddress) {
					return errors.New("another certificate answers")
				}
				return nil
			}})
			exclusionEnd, hasWorked := time.Now(), false
			for step := range 300 {
				time.Sleep([]time.Duration{0, 0, time.Second, 4 * time.Second, 11 * time.Minute}[random.IntN(5)])
				require.NoError(t, pool.RecordHeartbeat(shard.Heartbeat{Address: honestAddress, LinkMbit: 1}, createCertificate("honest")))
				message := shard.Heartbeat{Address: fmt.Sprint("127.0.0.1:", 1+random.IntN(4)), Instance: fmt.Sprint(random.IntN(3)), LinkMbit: 1}
				_ = pool.RecordHeartbeat(message, createCertificate("hostile"))
				synctest.Wait()
				require.LessOrEqual(t, len(pool.ListAggregators()), 2)
				require.LessOrEqual(t, len(pool.ListCaches()), 2)
				require.NotContains(t, pool.ListSlowAddresses(), honestAddress)
				workers := pool.registry.listWorkers(pool.timeouts.liveness)
				require.Equal(t, worker{name: "honest", address: honestAddress}, workers[0])
				for _, hostile := range workers[1:] {
					require.False(t, time.Now().Before(exclusionEnd), "seed %d, step %d", seed, step)
					require.NotEqual(t, honestAddress, hostile.address)
					if hasWorked = true; random.IntN(4) == 0 {
						pool.excludeAggregator(&session{worker: hostile, startTime: time.Now()}, "wrong sums")
						exclusionEnd = time.Now().Add(exclusionPeriod)
					} else {
						pool.recordSpeed(hostile, random.IntN(2) == 0, true)
					}
				}
			}
			require.True(t, hasWorked)
		})
	}
}

func TestOnlyANewerCertificateEndsAnExclusion(t *testing.T) {
	pool := NewPool(PoolConfig{Logger: slog.New(slog.DiscardHandler)})
	now := time.Now()
	listWorkersAfter := func(validityStart int64) []worker {
		certificate := createCertificate("aggregator-1")
		certificate.NotBefore = now.Add(time.Duration(validityStart)*time.Second - identity.ClockTolerance)
		require.NoError(t, pool.RecordHeartbeat(shard.Heartbeat{Address: "127.0.0.1:1", Instance: fmt.Sprint(rand.Int())}, certificate))
		return pool.registry.listWorkers(waitTimeout)
	}
	excluded := &session{worker: listWorkersAfter(-7200)[0], startTime: now}
	pool.excludeAggregator(excluded, "wrong sums")
	require.Empty(t, listWorkersAfter(-7201))
	require.Empty(t, listWorkersAfter(-7200))
	require.Empty(t, listWorkersAfter(-2), "it has had that certificate since an earlier renewal")
	require.Len(t, listWorkersAfter(3), 1)
	pool.excludeAggregator(excluded, "wrong sums of the earlier process")
	require.Len(t, listWorkersAfter(3), 1)
}

func TestOnlyOneRestartPerHourEndsABackoff(t *testing.T) {
	pool := NewPool(PoolConfig{Logger: slog.New(slog.DiscardHandler)})
	for instance, isSlow := range []bool{false, false, true, true} {
		require.NoError(t, pool.RecordHeartbeat(shard.Heartbeat{Address: "127.0.0.1:1", Instance: fmt.Sprint(instance)}, createCertificate("aggregator-1")))
		require.Equal(t, isSlow, pool.ListSlowAddresses() != nil, "instance %d", instance)
		pool.recordSpeed(worker{name: "aggregator-1"}, true, true)
	}
}

func TestAggregatorAtTheAddressOfASilentOneReplacesIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const address = "127.0.0.1:1"
		owner := "removed"
		pool := NewPool(PoolConfig{Logger: slog.New(slog.DiscardHandler), ProbeAggregator: func(name, _ string) error {
			return map[bool]error{false: errors.New("another certificate answers")}[name == owner]
		}})
		sendHeartbeats := func(name string) {
			for range 2 {
				require.NoError(t, pool.RecordHeartbeat(shard.Heartbeat{Address: address, LinkMbit: 1}, createCertificate(name)))
				synctest.Wait()
			}
		}
		sendHeartbeats("removed")
		pool.recordSpeed(worker{name: "removed"}, true, true)
		pool.excludeAggregator(&session{worker: worker{name: "removed"}, startTime: time.Now()}, "wrong sums")
		time.Sleep(2 * pool.timeouts.liveness)
		sendHeartbeats("added")
		require.Len(t, pool.ListAggregators(), 2, "a heartbeat alone proves no address")

		owner = "added"
		sendHeartbeats("added")
		require.Len(t, pool.ListAggregators(), 1)
		require.True(t, pool.ListAggregators()[0].Healthy)
		require.Len(t, pool.ListCaches(), 1)
		require.Empty(t, pool.ListSlowAddresses())
		sendHeartbeats("removed")
		require.Equal(t, "added", pool.registry.listWorkers(waitTimeout)[0].name)
		require.Contains(t, pool.ListExclusions(), "removed")
	})
}
