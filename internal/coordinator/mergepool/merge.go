package mergepool

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/placement"
	"sparsemerge/internal/format/shard"
	"sparsemerge/internal/platform/monitoring"
	"sparsemerge/internal/platform/wait"
)

const latenessCheckInterval = 25 * time.Millisecond

// merge supervises the sessions of one job, from its first PrefetchJob to the end of its MergeJob.
type merge struct {
	pool         *Pool
	sums         *sumBuffer
	jobID        string
	partitioning *codec.Partitioning
	// loads estimates each partition's entries. ranges has each aggregator's first partitions, and sampledCount is the job's size
	// when they were chosen or last checked.
	loads        []int
	ranges       [][]int
	sampledCount int

	// ctx ends all sessions, and has the cause if this process cannot merge the job.
	ctx    context.Context
	cancel context.CancelCauseFunc
	// closed closes at closeTime, and complete receives a value when the pass can end.
	closed, complete chan struct{}
	// writers counts the goroutines that are writing to sums.
	writers sync.WaitGroup

	mutex     sync.Mutex
	directory placement.Directory
	// payloads only grows. saveTimes has the time at which each was added.
	payloads  []placement.Payload
	saveTimes []time.Time
	isAdded   map[digest.Digest]bool
	closeTime time.Time
	// sessions are those of the current pass. A wrong checksum starts another.
	sessions []*session
	// isMissing and results are indexed by the partition. The sums are those of the last result.
	isMissing []bool
	results   [][]partitionResult
}

type partitionResult struct {
	codec.SumStatistics
	entryCount int64
	session    *session
}

func (p *Pool) startMerge(ctx context.Context, job Job, partitioning *codec.Partitioning, sums *sumBuffer) *merge {
	partitionCount := partitioning.GetPartitionCount()
	m := &merge{
		pool: p, sums: sums, jobID: job.ID, partitioning: partitioning.WithChecksumKey(job.ChecksumKey), closed: make(chan struct{}), complete: make(chan struct{}, 1),
		isAdded: map[digest.Digest]bool{}, isMissing: slices.Repeat([]bool{true}, partitionCount), results: make([][]partitionResult, partitionCount),
	}
	m.ctx, m.cancel = context.WithCancelCause(context.Background())
	workers := p.registry.listWorkers(p.timeouts.liveness)
	if len(workers) == 0 {
		workers = []worker{{}}
	}
	m.loads = m.sampleLoads(ctx, job, len(workers))
	m.ranges = splitPartitions(listIntegers(partitionCount), m.loads, len(workers))
	m.addPayloads(job)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	for index, partitions := range m.ranges {
		m.startSession(&session{worker: workers[index], partitions: partitions, startTime: now})
	}
	go func() {
		for wait.SleepForDuration(m.ctx, latenessCheckInterval) {
			m.replaceLateSessions()
		}
	}()
	return m
}

// addPayloads reports whether the merge now has exactly the payloads of job.
func (m *merge) addPayloads(job Job) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.directory = job.Directory
	for _, payload := range job.Payloads {
		if !m.isAdded[payload.Digest] {
			m.isAdded[payload.Digest], m.payloads, m.saveTimes = true, append(m.payloads, payload), append(m.saveTimes, time.Now())
		}
	}
	return len(m.payloads) == len(job.Payloads)
}

func (m *merge) isClosed() bool { return !m.closeTime.IsZero() }

// startSession requires the mutex.
func (m *merge) startSession(s *session) {
	ctx, cancel := context.WithCancel(m.ctx)
	s.merge, s.cancel, s.frameTime, s.progressTime = m, cancel, s.startTime, s.startTime
	m.sessions = append(m.sessions, s)
	go func() {
		defer cancel()
		err := s.runSession(ctx)
		m.mutex.Lock()
		defer m.mutex.Unlock()
		if ctx.Err() != nil || !slices.Contains(m.sessions, s) {
			return
		}
		switch s.endTime, s.err = time.Now(), err; {
		case err == nil:
			monitoring.ObservePhase("aggregator_sums", m.closeTime)
		case errors.Is(err, codec.ErrMalformed) && s.address != localAddress:
			m.pool.excludeAggregator(s, fmt.Sprintf("it returned malformed sums for %s (%v)", m.jobID, err))
		case errors.Is(err, codec.ErrMalformed) && !s.isFinal: // A store has sent a wrong slice.
			m.endPass()
		case s.address == localAddress:
			m.cancel(err)
		}
	}()
}

// endPass requires the mutex.
func (m *merge) endPass() {
	if len(m.complete) == 0 {
		m.complete <- struct{}{}
	}
}

func (m *merge) replaceLateSessions() {
	if !m.pool.config.IsLeader() {
		m.cancel(errors.New("this replica is no longer the leader"))
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var late []*session
	now := time.Now()
	for _, s := range m.sessions {
		if !s.isReplaced && !s.isFinal && s.isLate(now, 1) {
			late, s.isReplaced = append(late, s), s.address != localAddress
		}
	}
	if len(late) > 0 {
		m.reassignPartitions(late, now)
	}
}

// reassignPartitions divides the missing partitions of sessions among the aggregators that have not had them, or else gives
// them to this process. It requires the mutex.
func (m *merge) reassignPartitions(sessions []*session, now time.Time) {
	workers := m.pool.registry.listWorkers(m.pool.timeouts.liveness)
	for _, s := range m.sessions {
		// The machines of a lost region become late one after the other. Later, the heartbeats show whether one has recovered.
		if s.isLate(now, 0.5) && (s.isRunning() || now.Sub(s.endTime) < m.pool.timeouts.liveness) {
			workers = slices.DeleteFunc(workers, func(other worker) bool { return other.name == s.name })
		}
	}
	// Every session reads from every update, so each aggregator gets about one.
	shareCount := max(1, len(workers)/len(sessions))
	for index, s := range sessions {
		partitions := slices.DeleteFunc(slices.Clone(s.partitions), func(partition int) bool { return !m.isMissing[partition] })
		predecessors := append(slices.Clone(s.predecessors), s.name)
		candidates := slices.DeleteFunc(rotateList(workers, index*shareCount), func(other worker) bool { return slices.Contains(predecessors, other.name) })
		if len(candidates) == 0 && s.address == localAddress {
			continue
		} else if len(candidates) == 0 {
			candidates = []worker{{}}
		}
		s.isReplaced = true
		m.pool.registry.requestProbe(s.name)
		m.pool.config.Logger.Warn("partitions reassigned", "job", m.jobID, "from", cmp.Or(s.address, m.pool.config.SelfAddress), "lag_seconds", s.measureLag(now).Seconds(),
			"silence_seconds", now.Sub(s.frameTime).Seconds(), "error", s.err)
		for share, part := range splitPartitions(partitions, m.loads, min(shareCount, len(candidates))) {
			m.startSession(&session{worker: candidates[share], partitions: part, predecessors: predecessors, startTime: now})
		}
	}
}

var decodingBuffers = sync.Pool{New: func() any { return new([codec.MaximumPartitionLength]int32) }}

// decodeSums returns a prefix of buffer, or nil for a frame without entries.
func (m *merge) decodeSums(frame shard.Frame, buffer []int32) (sums []int32, statistics codec.SumStatistics, _ error) {
	if len(frame.Content) == 0 {
		return nil, statistics, nil
	}
	sums = buffer[:m.partitioning.GetPartitionLength(frame.Partition)]
	if err := codec.DecodeBlock(sums, frame.Content); err != nil {
		return nil, statistics, fmt.Errorf("sums of partition %d: %w", frame.Partition, err)
	}
	return sums, m.partitioning.MeasurePartition(frame.Partition, sums), nil
}

// acceptSums takes the sums of a partition that is missing.
func (m *merge) acceptSums(s *session, frame shard.Frame) error {
	buffer := decodingBuffers.Get().(*[codec.MaximumPartitionLength]int32)
	defer decodingBuffers.Put(buffer)
	sums, statistics, err := m.decodeSums(frame, buffer[:])
	if err != nil {
		return err
	}
	result := partitionResult{SumStatistics: statistics, entryCount: frame.Count, session: s}
	m.mutex.Lock()
	if !m.isMissing[frame.Partition] || !slices.Contains(m.sessions, s) {
		m.mutex.Unlock()
		return nil
	}
	m.isMissing[frame.Partition], m.results[frame.Partition] = false, append(m.results[frame.Partition], result)
	m.writers.Add(1)
	defer m.writers.Done()
	if !slices.Contains(m.isMissing, true) {
		m.endPass()
	}
	m.mutex.Unlock()
	m.sums.writePartition(m.partitioning, frame.Partition, sums)
	return nil
}

// finishPass waits for endPass, and ends the sessions. Nothing writes to the results or the sums after it.
func (m *merge) finishPass() error {
	select {
	case <-m.complete:
	case <-m.ctx.Done():
	}
	m.mutex.Lock()
	now := time.Now()
	for _, s := range m.sessions {
		isLate := s.isLate(now, 1)
		if m.ctx.Err() == nil && s.address != localAddress && len(s.predecessors) == 0 {
			m.pool.recordSpeed(s.worker, isLate && s.isReplaced, s.isReplaced && s.isRunning() && s.isLate(now, overtakenShare))
		}
		if s.isReplaced || isLate || slices.Contains(m.isMissing, true) {
			s.cancel()
		}
	}
	m.sessions, m.complete = nil, make(chan struct{}, 1)
	m.mutex.Unlock()
	m.writers.Wait()
	return context.Cause(m.ctx)
}

func (m *merge) getLastResult(partition int) partitionResult {
	return m.results[partition][len(m.results[partition])-1]
}

// computeResult closes the job. While the checksum is wrong, each partition is merged by further processes, until two agree.
func (m *merge) computeResult(checksum uint64) (Result, error) {
	m.mutex.Lock()
	m.closeTime = time.Now()
	close(m.closed)
	m.mutex.Unlock()
	for isFinal := false; ; isFinal = m.startNextPass() {
		if err := m.finishPass(); err != nil {
			return Result{}, err
		}
		if slices.Contains(m.isMissing, true) {
			continue
		}
		var total codec.SumStatistics
		entryCounts := map[string]int64{}
		for partition := range m.results {
			result := m.getLastResult(partition)
			total.AddStatistics(result.SumStatistics)
			entryCounts[cmp.Or(result.session.address, m.pool.config.SelfAddress)] += result.entryCount
		}
		if total.Checksum == checksum || isFinal {
			if total.Checksum != checksum {
				m.pool.config.Logger.Error("a store has recorded a wrong checksum; the leader has merged the verified payloads itself", "job", m.jobID)
			}
			m.excludeWrongAggregators()
			return Result{Sums: m.sums.values, SquaredNorm: total.SquaredNorm, EntryCounts: entryCounts}, nil
		}
	}
}

// startNextPass reports whether the pass is final. That one trusts neither an aggregator nor a store.
func (m *merge) startNextPass() (isFinal bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var unconfirmed []*session
	isComplete := !slices.Contains(m.isMissing, true)
	for partition := 0; isComplete && partition < len(m.results); partition++ {
		results := m.results[partition]
		last := m.getLastResult(partition)
		isConfirmed := last.session.address == localAddress ||
			slices.ContainsFunc(results[:len(results)-1], func(earlier partitionResult) bool { return earlier.Checksum == last.Checksum })
		if m.isMissing[partition] = !isConfirmed; !isConfirmed && !slices.Contains(unconfirmed, last.session) {
			unconfirmed = append(unconfirmed, last.session)
		}
	}
	m.pool.config.Logger.Warn("the sums are wrong and are merged again", "job", m.jobID)
	if len(unconfirmed) > 0 {
		m.reassignPartitions(unconfirmed, time.Now())
		return false
	}
	m.isMissing = slices.Repeat([]bool{true}, len(m.results))
	m.startSession(&session{partitions: listIntegers(len(m.results)), startTime: time.Now(), isFinal: true})
	return true
}
