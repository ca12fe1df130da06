package aggregator

import (
	"context"
	"crypto/rand"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/digest"
)

// localAddress is the address of a session in this process.
const localAddress = ""

// assignment divides the partitions of one job equally among aggregators. It lives from the job's
// first Prefetch to the end of its Merge.
type assignment struct {
	pool         *Pool
	jobID        string
	partitioning *codec.Partitioning
	payloads     *payloadCache
	// addresses are the aggregators that were healthy when the assignment was made.
	addresses []string
	shards    []shard
	// sessions holds the first session of each shard.
	sessions []*session

	// ctx ends all requests and reads of the assignment.
	ctx    context.Context
	cancel context.CancelFunc
}

func (p *Pool) newAssignment(job Job, addresses []string) (*assignment, error) {
	partitioning, err := codec.NewPartitioning(job.ParameterCount)
	if err != nil {
		return nil, err
	}
	a := &assignment{pool: p, jobID: job.ID, partitioning: partitioning, addresses: addresses}
	a.ctx, a.cancel = context.WithCancel(context.Background())
	a.payloads = newPayloadCache(a.ctx, p.config.ReadPayload)
	if len(addresses) == 0 {
		addresses = []string{localAddress}
	}
	partitionCount := partitioning.GetPartitionCount()
	shardCount := min(len(addresses), partitionCount)
	for index, address := range addresses[:shardCount] {
		shard := shard{index * partitionCount / shardCount, (index + 1) * partitionCount / shardCount}
		a.shards, a.sessions = append(a.shards, shard), append(a.sessions, a.newSession(address, shard))
	}
	return a, nil
}

func (a *assignment) isForJob(job Job) bool {
	return a.jobID == job.ID && a.partitioning.GetParameterCount() == job.ParameterCount
}

func (a *assignment) newSession(address string, shard shard) *session {
	session := &session{address: address, payloads: a.payloads, newMerger: func(recordProgress func()) merger {
		if address == localAddress {
			return &localMerger{accumulator: newAccumulator(a.partitioning, shard)}
		}
		query := sessionQuery{id: rand.Text(), parameterCount: a.partitioning.GetParameterCount(), shard: shard}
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
