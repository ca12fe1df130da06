package mergepool

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/shard"
)

const (
	// stragglerFactor makes a first session late, despite progress, once it has taken the busy
	// timeout longer than this multiple of the fastest shard's time.
	stragglerFactor    = 3
	stallCheckInterval = 25 * time.Millisecond
	// maximumSessionCount covers the assigned aggregator, another aggregator and this process.
	maximumSessionCount = 3
)

// timeouts decide when a pool stops relying on an aggregator. A late shard gets a further session;
// earlier ones keep running and the first result wins, so a false alarm costs only duplicate work.
type timeouts struct {
	// silent makes a session late if its aggregator has sent neither heartbeats nor merge responses.
	silent time.Duration
	// busy makes a session late if its aggregator has sent heartbeats but no merge responses.
	busy time.Duration
	// liveness is the silence after which an aggregator receives no new shard and its sessions are late.
	liveness time.Duration
}

var defaultTimeouts = timeouts{silent: 600 * time.Millisecond, busy: 1500 * time.Millisecond, liveness: 3 * time.Second}

var errSessionLate = errors.New("aggregator is too slow")

// merge is one call of Pool.MergeJob.
type merge struct {
	*assignment
	job      Job
	flatSums []int32
	// fastestShard is the duration of the first finished shard, or 0.
	fastestShard atomic.Int64
}

type shardResult struct {
	shard.Summary
	address string
}

func (m *merge) computeResult() (Result, error) {
	results := make([]shardResult, len(m.shards))
	group, ctx := errgroup.WithContext(m.ctx)
	for index := range m.shards {
		group.Go(func() (err error) {
			results[index], err = m.mergeShard(ctx, index, m.sessions[index])
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return Result{}, err
	}
	if err := m.verifyResults(results); err != nil {
		return Result{}, err
	}
	entryCounts := map[string]int64{}
	for _, result := range results {
		entryCounts[cmp.Or(result.address, m.pool.config.SelfAddress)] += result.EntryCount
	}
	return Result{Sums: m.flatSums, SquaredNorm: addStatistics(results).SquaredNorm, EntryCounts: entryCounts}, nil
}

func addStatistics(results []shardResult) (total codec.SumStatistics) {
	for _, result := range results {
		total.AddStatistics(result.SumStatistics)
	}
	return total
}

// verifyResults checks the checksum. While it is wrong, it merges the next shard again in this
// process, and excludes that shard's aggregator if the two results differ.
func (m *merge) verifyResults(results []shardResult) error {
	for index, remote := range results {
		if addStatistics(results).Checksum == m.job.Checksum || remote.address == localAddress {
			continue
		}
		local, err := m.mergeShard(m.ctx, index, m.newSession(localAddress, m.shards[index]))
		if err != nil {
			return err
		}
		if local.Checksum != remote.Checksum {
			m.excludeAggregator(remote.address, "it returned wrong sums for "+m.job.ID)
		}
		results[index] = local
	}
	if checksum := addStatistics(results).Checksum; checksum != m.job.Checksum {
		return fmt.Errorf("the sums have checksum %#x also when merged in this process, but the saved updates have %#x", checksum, m.job.Checksum)
	}
	return nil
}

func (m *merge) excludeAggregator(address, reason string) {
	m.pool.config.Logger.Error("aggregator excluded", "aggregator", address, "reason", reason)
	m.pool.registry.excludeAggregator(address, reason)
}

type sessionOutcome struct {
	session *session
	encoded []byte
	err     error
}

// mergeShard writes one shard of flatSums. When the newest session fails or stalls, it starts the
// next: first on another aggregator, then in this process, which always finishes.
func (m *merge) mergeShard(ctx context.Context, index int, newest *session) (shardResult, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes := make(chan sessionOutcome, maximumSessionCount)
	startTime := time.Now()
	for sessionCount := 1; ; sessionCount++ {
		go func(session *session) {
			encoded, err := session.computeSums(ctx, m.job.Updates)
			outcomes <- sessionOutcome{session, encoded, err}
		}(newest)
		result, err := m.waitForResult(ctx, m.shards[index], newest, outcomes, sessionCount == 1)
		if err == nil {
			m.fastestShard.CompareAndSwap(0, int64(time.Since(startTime)))
			return result, nil
		}
		if ctx.Err() != nil || newest.address == localAddress {
			return shardResult{}, err
		}
		m.pool.registry.requestProbe(newest.address)
		address := localAddress
		// If no aggregator has answered in all that time, another one is unlikely to.
		if sessionCount+1 < maximumSessionCount && (m.fastestShard.Load() > 0 || !errors.Is(err, errSessionLate)) {
			address = m.chooseReplacement(index, newest.address)
		}
		m.pool.config.Logger.Warn("shard reassigned", "job", m.job.ID, "from", newest.address, "to", cmp.Or(address, m.pool.config.SelfAddress), "error", err)
		newest = m.newSession(address, m.shards[index])
	}
}

// waitForResult returns the first valid result of any session, or an error once newest fails or is late.
func (m *merge) waitForResult(ctx context.Context, partitions shard.Range, newest *session, outcomes <-chan sessionOutcome, isFirst bool) (shardResult, error) {
	startTime := time.Now()
	ticker := time.NewTicker(stallCheckInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return shardResult{}, ctx.Err()
		case <-ticker.C:
			if m.isSessionLate(newest, time.Since(startTime), isFirst) {
				return shardResult{}, errSessionLate
			}
		case outcome := <-outcomes:
			result, err := m.decodeOutcome(partitions, outcome)
			if err == nil || outcome.session == newest {
				return result, err
			}
		}
	}
}

func (m *merge) isSessionLate(session *session, elapsed time.Duration, isFirst bool) bool {
	if session.address == localAddress {
		return false
	}
	timeouts, fastest := m.pool.timeouts, time.Duration(m.fastestShard.Load())
	withoutProgress := min(time.Since(*session.lastProgress.Load()), elapsed)
	withoutHeartbeat := time.Since(m.pool.registry.getLastHeartbeat(session.address))
	return min(withoutProgress, withoutHeartbeat) > timeouts.silent || withoutProgress > timeouts.busy ||
		withoutHeartbeat > timeouts.liveness ||
		isFirst && fastest > 0 && elapsed > timeouts.busy+stragglerFactor*fastest
}

func (m *merge) decodeOutcome(partitions shard.Range, outcome sessionOutcome) (shardResult, error) {
	if outcome.err != nil {
		return shardResult{}, outcome.err
	}
	address := outcome.session.address
	summary, err := shard.DecodeSums(m.partitioning, partitions, outcome.encoded, m.flatSums)
	if err != nil && address != localAddress {
		m.excludeAggregator(address, fmt.Sprintf("it returned malformed sums for %s (%v)", m.job.ID, err))
	}
	return shardResult{summary, address}, err
}

// chooseReplacement returns another aggregator with a recent heartbeat, or localAddress.
func (m *merge) chooseReplacement(shardIndex int, failedAddress string) string {
	candidates := slices.DeleteFunc(m.pool.registry.listHealthyAddresses(shard.HeartbeatInterval+m.pool.timeouts.silent), func(address string) bool {
		return address == failedAddress
	})
	if len(candidates) == 0 {
		return localAddress
	}
	return candidates[shardIndex%len(candidates)]
}
