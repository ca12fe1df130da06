// Package mergepool is the coordinator's side of a merge: it assigns ranges of partitions to the aggregators, verifies
// their sums and encodes the version delta.
package mergepool

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/parallel"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/format/shard"
)

// Job names the updates of one round.
type Job struct {
	// ID identifies the run and the round.
	ID             string
	ParameterCount int
	// Updates may be in any order.
	Updates []digest.Digest
	// Checksum is the sum of the updates' checksums mod 2^64. PrefetchJob ignores it.
	Checksum uint64
	// ChecksumKey is the key of those checksums; see codec.Partitioning.WithChecksumKey.
	ChecksumKey [32]byte
}

// Result is a verified merge.
type Result struct {
	// Sums are in flat order. They are read-only, and valid until the next MergeJob.
	Sums []int32
	// SquaredNorm is the squared L2 norm of the sums.
	SquaredNorm float64
	// EntryCounts maps an aggregator's address, or SelfAddress, to the entries that it merged.
	EntryCounts map[string]int64
}

// PoolConfig configures a Pool.
type PoolConfig struct {
	Client *http.Client
	// SelfAddress is the key in Result.EntryCounts of the entries that this process merged.
	SelfAddress string
	// ReadPayload returns the codec payload of a saved update. It is called concurrently.
	ReadPayload func(context.Context, digest.Digest) ([]byte, error)
	// ProbeAggregator returns nil if the aggregator at address answers. Without it, a heartbeat suffices for health.
	ProbeAggregator func(address string) error
	Logger          *slog.Logger
}

// Pool merges jobs on the live aggregators, or in this process if there is none.
type Pool struct {
	config   PoolConfig
	timeouts timeouts
	registry registry

	mutex sync.Mutex
	// prefetched is the assignment of the job that PrefetchJob received last.
	prefetched *assignment
	// mergedJobID makes a PrefetchJob that arrives after the MergeJob of its job a no-op.
	mergedJobID string

	// mergeMutex serializes merges, which share flatSums to avoid the page faults of a new buffer.
	mergeMutex sync.Mutex
	flatSums   []int32
}

// NewPool returns a pool that knows no aggregator yet.
func NewPool(config PoolConfig) *Pool {
	return &Pool{config: config, timeouts: defaultTimeouts, registry: registry{records: map[string]aggregatorRecord{}, hasProbes: config.ProbeAggregator != nil}}
}

// RecordHeartbeat takes the heartbeat of the aggregator that has certificate.
func (p *Pool) RecordHeartbeat(message shard.Heartbeat, certificate *x509.Certificate) error {
	host, _, err := net.SplitHostPort(message.Address)
	if err == nil {
		err = certificate.VerifyHostname(host) // Coordinators and members connect to the address.
	}
	if err == nil && p.registry.recordHeartbeat(message) {
		go func() { p.registry.recordProbe(message, p.config.ProbeAggregator(message.Address)) }()
	}
	return err
}

// ListCaches returns the caches that have sent heartbeats to this coordinator, by address.
func (p *Pool) ListCaches() []Cache {
	return p.registry.listCaches(p.timeouts.liveness)
}

// ListAggregators returns the aggregators that have sent heartbeats to this coordinator, by address.
func (p *Pool) ListAggregators() []protocol.AggregatorStatus {
	return p.registry.listHealth(p.timeouts.liveness)
}

// PrefetchJob starts to merge the updates that job lists so far, so that MergeJob has little left to do.
// It blocks only to read a sample of the updates, and a failure only makes MergeJob slower.
func (p *Pool) PrefetchJob(ctx context.Context, job Job) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if job.ID == p.mergedJobID || len(job.Updates) < balanceSampleSize {
		return
	}
	addresses := p.registry.listHealthyAddresses(p.timeouts.liveness)
	if p.prefetched != nil && (!p.prefetched.isForJob(job) || !slices.Equal(p.prefetched.addresses, addresses) || p.prefetched.isUnbalanced(ctx, job)) {
		p.prefetched.cancel()
		p.prefetched = nil
	}
	if p.prefetched == nil {
		var err error
		if p.prefetched, err = p.newAssignment(ctx, job, addresses); err != nil {
			p.config.Logger.Warn("prefetch failed", "job", job.ID, "error", err)
			return
		}
		go func() {
			p.mergeMutex.Lock()
			defer p.mergeMutex.Unlock()
			p.allocateSums(job.ParameterCount)
		}()
	}
	p.prefetched.prefetchUpdates(slices.Clone(job.Updates))
}

// MergeJob returns the sum of exactly job.Updates, verified against job.Checksum. Slow, dead or faulty
// aggregators cost time only; an error means that ctx ended or that this process cannot merge the job.
func (p *Pool) MergeJob(ctx context.Context, job Job) (Result, error) {
	if len(job.Updates) > codec.MaximumUpdateCount {
		return Result{}, fmt.Errorf("job %s has %d updates, more than %d", job.ID, len(job.Updates), codec.MaximumUpdateCount)
	}
	p.mergeMutex.Lock()
	defer p.mergeMutex.Unlock()
	assignment, err := p.takeAssignment(ctx, job)
	if err != nil {
		return Result{}, fmt.Errorf("assign job %s: %w", job.ID, errors.Join(ctx.Err(), err))
	}
	defer assignment.cancel()
	defer context.AfterFunc(ctx, assignment.cancel)()
	p.allocateSums(job.ParameterCount)
	job.Updates = slices.Clone(job.Updates) // Abandoned sessions can outlive this call.
	result, err := (&merge{assignment: assignment, job: job, flatSums: p.flatSums}).computeResult()
	if err != nil {
		return Result{}, fmt.Errorf("merge job %s: %w", job.ID, errors.Join(ctx.Err(), err))
	}
	return result, nil
}

// allocateSums sizes flatSums and touches its pages, so that a new leader takes the page faults
// while the round is still open. The caller holds mergeMutex.
func (p *Pool) allocateSums(parameterCount int) {
	if len(p.flatSums) == parameterCount {
		return
	}
	p.flatSums = make([]int32, parameterCount)
	parallel.RunLoop(parameterCount/codec.StripeLength, func(stripe int) { p.flatSums[stripe*codec.StripeLength] = 0 })
}

// takeAssignment returns the prefetched assignment of job, or a new one.
func (p *Pool) takeAssignment(ctx context.Context, job Job) (*assignment, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.mergedJobID = job.ID
	if prefetched := p.prefetched; prefetched != nil && prefetched.isForJob(job) {
		if p.prefetched = nil; !prefetched.isUnbalanced(ctx, job) {
			return prefetched, nil
		}
		prefetched.cancel()
	}
	return p.newAssignment(ctx, job, p.registry.listHealthyAddresses(p.timeouts.liveness))
}
