package mergepool

import (
	"context"
	"crypto/rand"
	mathrand "math/rand/v2"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/shard"
)

// localAddress is the address of a session in this process.
const localAddress = ""

// shardsPerAggregator lets an aggregator merge a batch of one shard while it receives a batch of the other.
const shardsPerAggregator = 2

// assignment divides the entries of one job equally among aggregators. It lives from the job's
// first PrefetchJob to the end of its MergeJob.
type assignment struct {
	pool         *Pool
	jobID        string
	partitioning *codec.Partitioning
	payloads     *payloadCache
	// addresses are the aggregators that were healthy when the assignment was made.
	addresses []string
	// ranges has each aggregator's partitions, and sampledCount is the job's size when they were chosen or last checked.
	ranges       []shard.Range
	sampledCount int
	shards       []shard.Range
	// sessions holds the first session of each shard.
	sessions []*session

	// ctx ends all requests and reads of the assignment.
	ctx    context.Context
	cancel context.CancelFunc
}

func (p *Pool) newAssignment(ctx context.Context, job Job, addresses []string) (*assignment, error) {
	partitioning, err := codec.NewPartitioning(job.ParameterCount)
	if err != nil {
		return nil, err
	}
	a := &assignment{pool: p, jobID: job.ID, partitioning: partitioning.WithChecksumKey(job.ChecksumKey), addresses: addresses}
	a.ctx, a.cancel = context.WithCancel(context.Background())
	a.payloads = newPayloadCache(a.ctx, p.config.ReadPayload)
	if len(addresses) == 0 {
		addresses = []string{localAddress}
	}
	loads, err := a.sampleLoads(ctx, job.Updates)
	if err != nil {
		a.cancel()
		return nil, err
	}
	a.ranges = splitPartitions(loads, min(len(addresses), len(loads)))
	for index, whole := range a.ranges {
		for _, part := range splitPartitions(loads[whole.First:whole.End], min(shardsPerAggregator, whole.CountPartitions())) {
			partitions := shard.Range{First: whole.First + part.First, End: whole.First + part.End}
			a.shards, a.sessions = append(a.shards, partitions), append(a.sessions, a.newSession(addresses[index], partitions))
		}
	}
	return a, nil
}

func (a *assignment) sampleLoads(ctx context.Context, updates []digest.Digest) ([]int, error) {
	defer context.AfterFunc(ctx, a.cancel)()
	a.sampledCount = len(updates)
	var chosen []digest.Digest
	for _, index := range mathrand.Perm(len(updates))[:min(len(updates), maximumSampleSize)] {
		chosen = append(chosen, updates[index])
	}
	sample, err := a.payloads.readPayloads(chosen)
	if err != nil {
		return nil, err
	}
	return estimateLoads(a.partitioning, sample)
}

// isUnbalanced checks the ranges whenever the job has doubled, because a few members can be most of the first updates.
func (a *assignment) isUnbalanced(ctx context.Context, job Job) bool {
	if len(job.Updates) < 2*a.sampledCount || len(a.ranges) == 1 {
		return false
	}
	loads, err := a.sampleLoads(ctx, job.Updates)
	// The sessions read the same payloads, and report a failure.
	return err == nil && float64(findLargestLoad(loads, a.ranges)) > imbalanceLimit*float64(findLargestLoad(loads, splitPartitions(loads, len(a.ranges))))
}

func (a *assignment) isForJob(job Job) bool {
	return a.ctx.Err() == nil && a.jobID == job.ID && a.partitioning.GetParameterCount() == job.ParameterCount
}

func (a *assignment) newSession(address string, partitions shard.Range) *session {
	session := &session{address: address, payloads: a.payloads, newMerger: func(recordProgress func()) merger {
		if address == localAddress {
			return &localMerger{accumulator: shard.NewAccumulator(a.partitioning, partitions)}
		}
		query := shard.SessionQuery{ID: rand.Text(), ParameterCount: a.partitioning.GetParameterCount(), Partitions: partitions}
		return &remoteMerger{client: a.pool.config.Client, address: address, partitioning: a.partitioning, query: query, recordProgress: recordProgress}
	}}
	session.recordProgress()
	return session
}

func (a *assignment) prefetchUpdates(updates []digest.Digest) {
	for _, session := range a.sessions {
		session.prefetchUpdates(a.ctx, updates, func(err error) {
			a.pool.config.Logger.Warn("prefetch failed", "job", a.jobID, "aggregator", session.address, "error", err)
		})
	}
}
