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
	// exclusionPeriod is how long an aggregator that returned wrong sums receives no shard, unless it restarts.
	exclusionPeriod = time.Hour
)

// registry tracks the aggregators that send heartbeats to this coordinator.
type registry struct {
	mutex   sync.Mutex
	records map[string]aggregatorRecord
}

type aggregatorRecord struct {
	instance        string
	lastHeartbeat   time.Time
	excludedUntil   time.Time
	exclusionReason string
}

// getProblem returns why the aggregator is unusable, or "".
func (r aggregatorRecord) getProblem(timeout time.Duration) string {
	if time.Now().Before(r.excludedUntil) {
		return "excluded: " + r.exclusionReason + "; check the machine, then restart the aggregator"
	}
	if silence := time.Since(r.lastHeartbeat); silence > timeout {
		return fmt.Sprintf("no heartbeat for %s", silence.Round(time.Second))
	}
	return ""
}

func (r *registry) recordHeartbeat(message shard.Heartbeat) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	record := r.records[message.Address]
	if record.instance != message.Instance {
		record = aggregatorRecord{instance: message.Instance}
	}
	record.lastHeartbeat = time.Now()
	r.records[message.Address] = record
}

func (r *registry) excludeAggregator(address, reason string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	record := r.records[address]
	record.excludedUntil, record.exclusionReason = time.Now().Add(exclusionPeriod), reason
	r.records[address] = record
}

func (r *registry) getLastHeartbeat(address string) time.Time {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.records[address].lastHeartbeat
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

func (r *registry) listHealthyAddresses(timeout time.Duration) []string {
	var addresses []string
	for _, health := range r.listHealth(timeout) {
		if health.Healthy {
			addresses = append(addresses, health.Address)
		}
	}
	return addresses
}
