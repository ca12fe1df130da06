package mergepool

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"slices"
	"sync"
	"time"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/placement"
	"sparsemerge/internal/format/shard"
	"sparsemerge/internal/merging"
	"sparsemerge/internal/platform/identity"
)

const (
	// exclusionPeriod is how long an aggregator that returned wrong sums receives no partitions, unless the operator
	// gives it a new certificate.
	exclusionPeriod = time.Hour
	// maximumReasonLength bounds the characters of a reason, which enters the replicated state.
	maximumReasonLength = 300
)

// isExcluded is false once the aggregator has presented a certificate that was issued since the fault.
func (r aggregatorRecord) isExcluded() bool {
	issueTime := time.Unix(r.validityStart, 0).Add(identity.ClockTolerance)
	isRenewed := r.validityStart > r.exclusion.ValidityStart && !issueTime.Before(r.exclusion.FaultTime.Truncate(time.Second))
	return time.Now().Before(r.excludedUntil) && !isRenewed
}

// applyExclusion ignores an exclusion that is not later than the known one.
func (r *registry) applyExclusion(name string, exclusion shard.Exclusion, isSuspected bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if record := r.records[name]; exclusion.FaultTime.After(record.exclusion.FaultTime) || exclusion == record.exclusion && record.isSuspected {
		record.exclusion, record.isSuspected = exclusion, isSuspected
		record.excludedUntil = time.Now().Add(min(time.Until(exclusion.EndTime), exclusionPeriod))
		r.records[name] = record
	}
}

// cancelExclusion has no effect if a later exclusion has replaced the given one.
func (r *registry) cancelExclusion(name string, exclusion shard.Exclusion) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if record := r.records[name]; record.exclusion == exclusion {
		record.exclusion, record.excludedUntil = shard.Exclusion{}, time.Time{}
		r.records[name] = record
	}
}

// ListExclusions returns, by the aggregator's name, the exclusions that are in force and that no store can have caused.
func (p *Pool) ListExclusions() map[string]shard.Exclusion {
	p.registry.mutex.Lock()
	defer p.registry.mutex.Unlock()
	exclusions := map[string]shard.Exclusion{}
	for name, record := range p.registry.records {
		if record.isExcluded() && !record.isSuspected {
			exclusions[name] = record.exclusion
		}
	}
	return exclusions
}

// newExclusion returns times without a monotonic reading, so that they compare as their replicated copies do.
func newExclusion(excluded *session, reason string) shard.Exclusion {
	characters := []rune(reason)
	return shard.Exclusion{
		FaultTime: excluded.startTime.UTC(), EndTime: time.Now().Add(exclusionPeriod).UTC(), ValidityStart: excluded.validityStart,
		Reason: string(characters[:min(len(characters), maximumReasonLength)]),
	}
}

func (p *Pool) excludeAggregator(excluded *session, reason string) {
	p.confirmExclusion(excluded.worker, newExclusion(excluded, reason))
}

func (p *Pool) confirmExclusion(excluded worker, exclusion shard.Exclusion) {
	p.config.Logger.Error("aggregator excluded", "aggregator", excluded.address, "name", excluded.name, "reason", exclusion.Reason)
	p.registry.applyExclusion(excluded.name, exclusion, false)
}

// excludeWrongAggregators takes effect at once. An exclusion is canceled, before it is replicated, if a store's slices give
// wrong sums in this process too.
func (m *merge) excludeWrongAggregators() {
	isWrong := map[worker]bool{{}: true}
	for partition, results := range m.results {
		for _, result := range results {
			sender, checksum := result.session.worker, m.getLastResult(partition).Checksum
			if result.Checksum == checksum || isWrong[sender] {
				continue
			}
			isWrong[sender] = true
			exclusion := newExclusion(result.session, "it returned wrong sums for "+m.jobID)
			m.pool.registry.applyExclusion(sender.name, exclusion, true)
			go func() {
				if replicas := m.listWrongReplicas(partition, checksum); len(replicas) > 0 {
					m.pool.config.Logger.Error("a store sends wrong slices; check the disks and the memory of its replica", "job", m.jobID, "replicas", replicas)
					m.pool.registry.cancelExclusion(sender.name, exclusion)
				} else {
					m.pool.confirmExclusion(sender, exclusion)
				}
			}()
		}
	}
}

// listWrongReplicas returns the replicas whose slices of partition are malformed, or add up to another checksum. A replica that
// does not answer is not listed, or its outage would protect every aggregator.
func (m *merge) listWrongReplicas(partition int, checksum uint64) (replicas []uint64) {
	ctx, cancel := context.WithTimeout(context.Background(), m.pool.timeouts.stall)
	defer cancel()
	storesByReplica := map[uint64][]placement.Store{}
	for _, store := range m.directory.Stores {
		storesByReplica[store.Replica] = append(storesByReplica[store.Replica], store)
	}
	var mutex sync.Mutex
	var group sync.WaitGroup
	for replica, stores := range storesByReplica {
		group.Go(func() {
			actual, err := m.computeChecksum(ctx, partition, placement.Directory{Stores: stores})
			if errors.Is(err, codec.ErrMalformed) || err == nil && actual != checksum {
				mutex.Lock()
				defer mutex.Unlock()
				replicas = append(replicas, replica)
			}
		})
	}
	group.Wait()
	slices.Sort(replicas)
	return replicas
}

// computeChecksum merges one partition from the stores of directory alone.
func (m *merge) computeChecksum(ctx context.Context, partition int, directory placement.Directory) (checksum uint64, _ error) {
	var input bytes.Buffer
	encoder := json.NewEncoder(&input)
	if err := errors.Join(
		encoder.Encode(shard.Assignment{ParameterCount: m.partitioning.GetParameterCount(), Partitions: []int{partition}}),
		encoder.Encode(shard.Batch{Payloads: m.payloads, Directory: &directory}),
	); err != nil {
		return 0, err
	}
	reader := &merging.Worker{Client: m.pool.config.Worker.Client, ListCoordinators: func() []string { return nil }} // It has no store of its own.
	err := reader.RunSession(ctx, reader.ReadSlices, &input, func() {}, func(frame shard.Frame) error {
		if frame.Partition != partition {
			return nil
		}
		_, statistics, err := m.decodeSums(frame, make([]int32, codec.MaximumPartitionLength))
		checksum = statistics.Checksum
		return err
	})
	return checksum, err
}
