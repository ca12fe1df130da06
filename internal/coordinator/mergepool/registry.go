package mergepool

import (
	"cmp"
	"crypto/x509"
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
	// An aggregator gets no partitions for initialBackoff once its replacements have overtaken it, or it fails a second merge.
	// Each further late merge doubles that time, up to maximumLateCount, and each punctual one halves it.
	initialBackoff   = 15 * time.Second
	maximumLateCount = 6
)

// worker is an aggregator, or this process if it is zero. Only name, that of its certificate, identifies it.
type worker struct {
	name, address string
	// validityStart is that of its newest certificate, in Unix seconds.
	validityStart int64
}

// registry tracks the aggregators that send heartbeats to this coordinator.
type registry struct {
	mutex sync.Mutex
	// records are by name, so neither another address nor a restart makes an aggregator another one.
	records map[string]aggregatorRecord
	// hasProbes is false if a heartbeat suffices for health.
	hasProbes bool
}

type aggregatorRecord struct {
	heartbeat     shard.Heartbeat
	validityStart int64
	lastHeartbeat time.Time
	// exclusion is the latest one, and excludedUntil its end on the monotonic clock. isSuspected holds while a store may be the cause.
	exclusion     shard.Exclusion
	excludedUntil time.Time
	isSuspected   bool
	lateCount     int
	// restartTime is that of the last restart that has ended a backoff.
	backoffEnd, restartTime time.Time
	// connectionProblem says why this coordinator cannot reach an aggregator whose heartbeats arrive.
	connectionProblem     string
	needsProbe, isProbing bool
	// ownsAddress is true once the aggregator's own certificate has answered at the address of heartbeat.
	ownsAddress bool
	// isSuperseded is true for a silent aggregator whose address another one owns. Only its exclusion still matters.
	isSuperseded bool
}

// getProblem returns why the aggregator is unusable, or "".
func (r aggregatorRecord) getProblem(timeout time.Duration) string {
	if r.isExcluded() {
		return fmt.Sprintf("excluded for another %s: %s; check the machine, then run `sparsemerge cluster renew` and restart it with its new certificate", time.Until(r.excludedUntil).Round(time.Second), r.exclusion.Reason)
	}
	if silence := time.Since(r.lastHeartbeat); silence > timeout {
		return fmt.Sprintf("no heartbeat for %s", silence.Round(time.Second))
	}
	return r.connectionProblem
}

// recordHeartbeat reports whether the caller must probe the aggregator and call recordProbe. An aggregator has one address:
// the lowest with a heartbeat within timeout, so that all coordinators choose the same of two processes.
func (r *registry) recordHeartbeat(certificate *x509.Certificate, message shard.Heartbeat, timeout time.Duration) (isProbeDue bool, _ error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	name := certificate.Subject.CommonName
	record := r.records[name]
	hasMoved := record.heartbeat.Address != message.Address
	if message.Address > record.heartbeat.Address && time.Since(record.lastHeartbeat) <= timeout {
		return false, fmt.Errorf("%s already runs at %.300s; stop that process, or give this one its own certificate", name, record.heartbeat.Address)
	}
	record.validityStart = max(record.validityStart, certificate.NotBefore.Unix())
	// A restart may have repaired or upgraded it, but must not end every backoff.
	if record.heartbeat.Instance != message.Instance && record.lateCount > 0 && time.Since(record.restartTime) > exclusionPeriod {
		record.lateCount, record.backoffEnd, record.restartTime = 0, time.Time{}, time.Now()
	}
	if hasMoved {
		record.ownsAddress = !r.hasProbes
	}
	if (hasMoved || record.heartbeat.Instance != message.Instance) && r.hasProbes {
		record.needsProbe, record.connectionProblem = true, "no connection to its address has succeeded yet"
	}
	isProbeDue = r.hasProbes && record.needsProbe && !record.isProbing
	record.heartbeat, record.lastHeartbeat, record.isProbing = message, time.Now(), record.isProbing || isProbeDue
	record.isSuperseded = false
	r.records[name] = record
	for otherName, other := range r.records {
		if record.ownsAddress && other.heartbeat.Address == message.Address && time.Since(other.lastHeartbeat) > timeout {
			other.isSuperseded = true
			r.records[otherName] = other
		}
	}
	return isProbeDue, nil
}

func (r *registry) recordProbe(name string, message shard.Heartbeat, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	record := r.records[name]
	if record.isProbing = false; record.heartbeat.Instance == message.Instance && record.heartbeat.Address == message.Address {
		if record.needsProbe, record.ownsAddress, record.connectionProblem = err != nil, record.ownsAddress || err == nil, ""; err != nil {
			record.connectionProblem = fmt.Sprintf("its heartbeats arrive, but its address is unreachable; check the address and the firewall: %v", err)
		}
	}
	r.records[name] = record
}

// requestProbe makes the next heartbeat from name start a probe. The aggregator stays in use until that fails.
func (r *registry) requestProbe(name string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if record, found := r.records[name]; found {
		record.needsProbe = true
		r.records[name] = record
	}
}

// recordSpeed takes the outcome of one merge, and returns the time for which the aggregator gets no partitions.
func (r *registry) recordSpeed(name string, isLate, isOvertaken bool) (backoff time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	record := r.records[name]
	if isOvertaken {
		record.lateCount = max(record.lateCount, 1)
	}
	if !isLate {
		record.lateCount = max(record.lateCount-1, 0)
	} else if record.lateCount = min(record.lateCount+1, maximumLateCount); record.lateCount >= 2 {
		backoff = initialBackoff << (record.lateCount - 2)
	}
	record.backoffEnd = time.Now().Add(backoff)
	r.records[name] = record
	return backoff
}

// listHealth returns the aggregators by address; a healthy one sent a heartbeat within timeout.
func (r *registry) listHealth(timeout time.Duration) []protocol.AggregatorStatus {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	maps.DeleteFunc(r.records, func(_ string, record aggregatorRecord) bool {
		return time.Since(record.lastHeartbeat) > retentionPeriod && time.Now().After(record.excludedUntil)
	})
	list := make([]protocol.AggregatorStatus, 0, len(r.records))
	for _, record := range r.records {
		if record.isSuperseded {
			continue
		}
		problem := record.getProblem(timeout)
		list = append(list, protocol.AggregatorStatus{
			Address: record.heartbeat.Address, Healthy: problem == "", Problem: problem, SilenceSeconds: time.Since(record.lastHeartbeat).Seconds(),
			CertificateExpiry: record.heartbeat.CertificateExpiry,
		})
	}
	slices.SortFunc(list, func(left, right protocol.AggregatorStatus) int { return cmp.Compare(left.Address, right.Address) })
	return list
}

// listWorkers returns the aggregators that may get work, by name.
func (r *registry) listWorkers(timeout time.Duration) []worker {
	workers, _ := r.divideWorkers(timeout)
	return workers
}

func (r *registry) divideWorkers(timeout time.Duration) (punctual, slow []worker) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var healthy []worker
	for _, name := range slices.Sorted(maps.Keys(r.records)) {
		record := r.records[name]
		current, isSlow := worker{name, record.heartbeat.Address, record.validityStart}, time.Now().Before(record.backoffEnd)
		if isSlow && record.ownsAddress && !record.isSuperseded {
			slow = append(slow, current)
		}
		if record.getProblem(timeout) == "" {
			if healthy = append(healthy, current); !isSlow {
				punctual = append(punctual, current)
			}
		}
	}
	if len(healthy) > 2 && 2*len(punctual) < len(healthy) { // The cause is common, and the rest could not do the work of so many.
		return healthy, nil
	}
	return punctual, slow
}

func (r *registry) listCaches(timeout time.Duration) (caches []Cache) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, record := range r.records {
		if message := record.heartbeat; message.LinkMbit > 0 && !record.isSuperseded && time.Since(record.lastHeartbeat) <= retentionPeriod {
			caches = append(caches, Cache{
				Address: message.Address, LinkMbit: message.LinkMbit, KeyRevision: message.KeyRevision, HeartbeatTime: record.lastHeartbeat,
				IsHealthy: record.getProblem(timeout) == "",
			})
		}
	}
	slices.SortFunc(caches, func(left, right Cache) int { return cmp.Compare(left.Address, right.Address) })
	return caches
}
