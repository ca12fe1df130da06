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
	// hasProbes is false if a heartbeat suffices for health.
	hasProbes bool
}

type aggregatorRecord struct {
	heartbeat       shard.Heartbeat
	lastHeartbeat   time.Time
	excludedUntil   time.Time
	exclusionReason string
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

func (r *registry) listCaches(timeout time.Duration) (caches []Cache) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for address, record := range r.records {
		if message := record.heartbeat; message.LinkMbit > 0 && time.Since(record.lastHeartbeat) <= retentionPeriod {
			caches = append(caches, Cache{Address: address, LinkMbit: message.LinkMbit, KeyRevision: message.KeyRevision, IsHealthy: record.getProblem(timeout) == ""})
		}
	}
	slices.SortFunc(caches, func(left, right Cache) int { return cmp.Compare(left.Address, right.Address) })
	return caches
}
