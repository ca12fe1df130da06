// Package mergepool is the leader's side of the work on saved updates: it divides the merge and the screening among the
// aggregators, and verifies their results. It also assigns members to the aggregators' caches.
package mergepool

import (
	"context"
	"crypto/x509"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/placement"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/format/shard"
	"sparsemerge/internal/merging"
	"sparsemerge/internal/platform/wait"
)

// Job names the updates of one round.
type Job struct {
	// ID identifies the run and the round.
	ID             string
	ParameterCount int
	// Payloads are distinct, and may be in any order.
	Payloads  []placement.Payload
	Directory placement.Directory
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
	// Worker does the work that no aggregator can.
	Worker *merging.Worker
	// ReadPayload returns the codec payload of an update that it has compared with its digest. It is called concurrently.
	ReadPayload func(context.Context, digest.Digest) ([]byte, error)
	// IsLeader ends the sessions of a former leader.
	IsLeader func() bool
	// ProbeAggregator returns nil if the certificate with the given name answers at address. Without it, a heartbeat suffices for health.
	ProbeAggregator func(name, address string) error
	// FindExclusion returns the replicated exclusion of the aggregator with the given name, or a zero one. It may be nil.
	FindExclusion func(name string) shard.Exclusion
	Logger        *slog.Logger
}

// Pool merges jobs on the live aggregators, or in this process if there is none.
type Pool struct {
	config        PoolConfig
	timeouts      timeouts
	registry      registry
	measureHedger wait.Hedger
}

// Merger merges the successive jobs of one run. Several may work at the same time.
type Merger struct {
	pool *Pool
	// mutex serializes PrefetchJob and MergeJob.
	mutex sync.Mutex
	// current is the merge of the job that PrefetchJob received last, or nil.
	current *merge
	sums    sumBuffer
}

// NewPool returns a pool that knows no aggregator yet.
func NewPool(config PoolConfig) *Pool {
	return &Pool{config: config, timeouts: defaultTimeouts, registry: registry{records: map[string]aggregatorRecord{}, hasProbes: config.ProbeAggregator != nil}}
}

// NewMerger returns a merger that allocates its sums at the first job.
func (p *Pool) NewMerger() *Merger {
	return &Merger{pool: p}
}

// RecordHeartbeat takes the heartbeat of the aggregator that has certificate.
func (p *Pool) RecordHeartbeat(message shard.Heartbeat, certificate *x509.Certificate) error {
	host, _, err := net.SplitHostPort(message.Address)
	if err == nil {
		err = certificate.VerifyHostname(host) // Coordinators and members connect to the address.
	}
	if err != nil {
		return err
	}
	name := certificate.Subject.CommonName
	if p.config.FindExclusion != nil {
		p.registry.applyExclusion(name, p.config.FindExclusion(name), false)
	}
	isProbeDue, err := p.registry.recordHeartbeat(certificate, message, p.timeouts.liveness)
	if isProbeDue {
		go func() { p.registry.recordProbe(name, message, p.config.ProbeAggregator(name, message.Address)) }()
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

// ListSlowAddresses returns the aggregators that get no partitions, because they were late.
func (p *Pool) ListSlowAddresses() (addresses []string) {
	_, slow := p.registry.divideWorkers(p.timeouts.liveness)
	for _, late := range slow {
		addresses = append(addresses, late.address)
	}
	return addresses
}

// PrefetchJob starts to merge the updates that job lists so far, so that MergeJob has little left to do.
// It blocks only to sample the updates, and a failure only makes MergeJob slower.
func (r *Merger) PrefetchJob(ctx context.Context, job Job) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(job.Payloads) >= balanceSampleSize {
		_ = r.prepareMerge(ctx, job) // MergeJob returns the same error.
	}
}

// MergeJob returns the sum of exactly job.Payloads, verified against job.Checksum. Slow, dead or faulty
// aggregators cost time only; an error means that ctx ended or that this process cannot merge the job.
func (r *Merger) MergeJob(ctx context.Context, job Job) (Result, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err := r.prepareMerge(ctx, job); err != nil {
		return Result{}, fmt.Errorf("assign job %s: %w", job.ID, err)
	}
	m := r.current
	r.current = nil
	// The delay lets the responses end, so that the next round finds their connections open and at full speed.
	defer time.AfterFunc(shard.ProgressInterval, func() { m.cancel(nil) })
	defer context.AfterFunc(ctx, func() { m.cancel(ctx.Err()) })()
	result, err := m.computeResult(job.Checksum)
	if err != nil {
		return Result{}, fmt.Errorf("merge job %s: %w", job.ID, err)
	}
	return result, nil
}

// prepareMerge makes r.current a merge of exactly job.Payloads.
func (r *Merger) prepareMerge(ctx context.Context, job Job) error {
	if len(job.Payloads) > codec.MaximumUpdateCount {
		return fmt.Errorf("it has %d updates, more than %d", len(job.Payloads), codec.MaximumUpdateCount)
	}
	partitioning, err := r.pool.config.Worker.GetPartitioning(shard.Assignment{ParameterCount: job.ParameterCount})
	if err != nil {
		return err
	}
	if m := r.current; m != nil {
		if m.ctx.Err() == nil && m.jobID == job.ID && m.addPayloads(job) && !m.isUnbalanced(ctx, job) {
			return nil
		}
		m.cancel(nil)
	}
	r.current = r.pool.startMerge(ctx, job, partitioning, &r.sums)
	r.sums.allocateValues(partitioning)
	return nil
}

// readVerifiedUpdates is a merging.ReadFunc.
func (p *Pool) readVerifiedUpdates(ctx context.Context, partitioning *codec.Partitioning, _ []int, _ placement.Directory, payloads []placement.Payload) ([]*codec.Update, error) {
	updates := make([]*codec.Update, len(payloads))
	for index, payload := range payloads {
		content, err := p.config.ReadPayload(ctx, payload.Digest)
		if err == nil {
			updates[index], err = codec.ParseUpdate(partitioning, content)
		}
		if err != nil {
			return nil, err
		}
	}
	return updates, nil
}

func (p *Pool) recordSpeed(measured worker, isLate, isOvertaken bool) {
	if period := p.registry.recordSpeed(measured.name, isLate, isOvertaken); period > 0 {
		p.config.Logger.Warn("an aggregator is late, and gets no partitions for a while", "aggregator", measured.address, "seconds", period.Seconds())
	}
}
