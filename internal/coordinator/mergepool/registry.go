package mergepool

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/format/shard"
)

const (
	// retentionPeriod is how long a silent aggregator is remembered.
	retentionPeriod = 10 * time.Minute
	// exclusionPeriod is how long an aggregator that returned wrong sums receives no partitions, unless it restarts.
	exclusionPeriod = time.Hour
	// An aggregator gets no partitions for initialBackoff once its replacements have overtaken it, or it fails a second merge.
	// Each further late merge doubles that time, up to maximumLateCount, and each punctual one halves it.
	initialBackoff   = 15 * time.Second
	maximumLateCount = 6
)

// registry tracks the aggregators that send heartbeats to this coordinator.
type registry struct {
	mutex   sync.Mutex
	records map[string]aggregatorRecord
	// hasProbes is false if a heartbeat suffices for health.
	hasProbes bool
}

type aggregatorRecord struct {
	heartbeat       shard.Heartbeat
	lastHeartbeat   time.Time
	excludedUntil   time.Time
	exclusionReason string
	lateCount       int
	backoffEnd      time.Time
	// connectionProblem says why this coordinator cannot reach an aggregator whose heartbeats arrive.
	connectionProblem     string
	needsProbe, isProbing bool
}

// getProblem returns why the aggregator is unusable, or "".
func (r aggregatorRecord) getProblem(timeout time.Duration) string {
	if time.Now().Before(r.excludedUntil) {
		return "excluded: " + r.exclusionReason + "; check the machine, then restart the aggregator"
	}
	if silence := time.Since(r.lastHeartbeat); silence > timeout {
		return fmt.Sprintf("no heartbeat for %s", silence.Round(time.Second))
	}
	return r.connectionProblem
}

// recordHeartbeat reports whether the caller must probe the aggregator and call recordProbe.
func (r *registry) recordHeartbeat(message shard.Heartbeat) (isProbeDue bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	record := r.records[message.Address]
	if record.heartbeat.Instance != message.Instance {
		if record = (aggregatorRecord{needsProbe: true}); r.hasProbes {
			record.connectionProblem = "no connection to its address has succeeded yet"
		}
	}
	isProbeDue = r.hasProbes && record.needsProbe && !record.isProbing
	record.heartbeat, record.lastHeartbeat, record.isProbing = message, time.Now(), record.isProbing || isProbeDue
	r.records[message.Address] = record
	return isProbeDue
}

func (r *registry) recordProbe(message shard.Heartbeat, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	record := r.records[message.Address]
	if record.heartbeat.Instance != message.Instance {
		return
	}
	if record.needsProbe, record.isProbing, record.connectionProblem = err != nil, false, ""; err != nil {
		record.connectionProblem = fmt.Sprintf("its heartbeats arrive, but its address is unreachable; check the address and the firewall: %v", err)
	}
	r.records[message.Address] = record
}

// requestProbe makes the next heartbeat from address start a probe. The aggregator stays in use until that fails.
func (r *registry) requestProbe(address string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if record, found := r.records[address]; found {
		record.needsProbe = true
		r.records[address] = record
	}
}

func (r *registry) excludeAggregator(address, reason string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	record := r.records[address]
	record.excludedUntil, record.exclusionReason = time.Now().Add(exclusionPeriod), reason
	r.records[address] = record
}

// recordSpeed takes the outcome of one merge, and returns the time for which the aggregator gets no partitions.
func (r *registry) recordSpeed(address string, isLate, isOvertaken bool) (backoff time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	record := r.records[address]
	if isOvertaken {
		record.lateCount = max(record.lateCount, 1)
	}
	if !isLate {
		record.lateCount = max(record.lateCount-1, 0)
	} else if record.lateCount = min(record.lateCount+1, maximumLateCount); record.lateCount >= 2 {
		backoff = initialBackoff << (record.lateCount - 2)
	}
	record.backoffEnd = time.Now().Add(backoff)
	r.records[address] = record
	return backoff
}

// listHealth returns the aggregators by address; a healthy one sent a heartbeat within timeout.
func (r *registry) listHealth(timeout time.Duration) []protocol.AggregatorStatus {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	maps.DeleteFunc(r.records, func(_ string, record aggregatorRecord) bool {
		return time.Since(record.lastHeartbeat) > retentionPeriod
	})
	list := make([]protocol.AggregatorStatus, 0, len(r.records))
	for address, record := range r.records {
		problem := record.getProblem(timeout)
		list = append(list, protocol.AggregatorStatus{
			Address: address, Healthy: problem == "", Problem: problem, SilenceSeconds: time.Since(record.lastHeartbeat).Seconds(),
		})
	}
	slices.SortFunc(list, func(left, right protocol.AggregatorStatus) int { return cmp.Compare(left.Address, right.Address) })
	return list
}

// listWorkers returns the addresses of the aggregators that may get work, in ascending order.
func (r *registry) listWorkers(timeout time.Duration) []string {
	workers, _ := r.divideWorkers(timeout)
	return workers
}

func (r *registry) divideWorkers(timeout time.Duration) (punctual, slow []string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	addresses := slices.Sorted(maps.Keys(r.records))
	isSlow := func(address string) bool { return time.Now().Before(r.records[address].backoffEnd) }
	healthy := slices.DeleteFunc(slices.Clone(addresses), func(address string) bool { return r.records[address].getProblem(timeout) != "" })
	punctual, slow = slices.DeleteFunc(slices.Clone(healthy), isSlow), slices.DeleteFunc(addresses, func(address string) bool { return !isSlow(address) })
	if len(healthy) > 2 && 2*len(punctual) < len(healthy) { // The cause is common, and the rest could not do the work of so many.
		return healthy, nil
	}
	return punctual, slow
}

func (r *registry) listCaches(timeout time.Duration) (caches []Cache) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for address, record := range r.records {
		if message := record.heartbeat; message.LinkMbit > 0 && time.Since(record.lastHeartbeat) <= retentionPeriod {
			caches = append(caches, Cache{
				Address: address, LinkMbit: message.LinkMbit, KeyRevision: message.KeyRevision, HeartbeatTime: record.lastHeartbeat,
				IsHealthy: record.getProblem(timeout) == "",
			})
		}
	}
	slices.SortFunc(caches, func(left, right Cache) int { return cmp.Compare(left.Address, right.Address) })
	return caches
}
