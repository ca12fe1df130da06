package consensus

import (
	"container/heap"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"sparsemerge/internal/format/digest"
)

// violation is the panic value of a broken promise.
type violation struct {
	isDataLoss bool
	text       string
}

type event struct {
	time     time.Duration
	sequence int
	run      func()
}

type eventQueue []event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q eventQueue) Less(i, j int) bool {
	return q[i].time < q[j].time || q[i].time == q[j].time && q[i].sequence < q[j].sequence
}
func (q *eventQueue) Push(value any) { *q = append(*q, value.(event)) }
func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

type link struct{ from, to uint64 }

type laneKey struct {
	link
	lane Lane
}

// simulator runs Cores on a virtual clock, network and disks. One seed gives one history.
type simulator struct {
	random     *rand.Rand
	now        time.Duration
	events     eventQueue
	eventCount int
	mutation   mutation

	peers    map[uint64]string
	replicas []*simulatedReplica // by ID - 1

	latency       time.Duration
	blockedLinks  map[link]bool
	linkDelays    map[link]time.Duration
	laneDeadlines map[laneKey]time.Duration
	// blockedBlobLinks carry only messages. failureEndTimes holds when their receiver forgets its last failed fetch.
	blockedBlobLinks map[link]bool
	failureEndTimes  map[link]time.Duration
	// isDropped, unless nil, selects messages to lose.
	isDropped func(Message) bool

	// canRetire, unless nil, answers Config.CanRetire.
	canRetire func(leader *simulatedReplica, id uint64) bool

	corruptBlobs map[digest.Digest]bool

	// history is the sequence of commands that the replicas have applied.
	history           []uint64
	isHistoryChecked  bool
	acknowledgedCount int // the length of history up to the last acknowledged command
	lastRequestID     uint64
	leaders           map[uint64]uint64 // by term
}

func newSimulator(seed uint64, voterCount int) *simulator {
	s := &simulator{
		random: rand.New(rand.NewPCG(seed, uint64(voterCount))), latency: time.Millisecond, isHistoryChecked: true,
		peers: map[uint64]string{}, leaders: map[uint64]uint64{},
		blockedLinks: map[link]bool{}, linkDelays: map[link]time.Duration{}, laneDeadlines: map[laneKey]time.Duration{},
		blockedBlobLinks: map[link]bool{}, failureEndTimes: map[link]time.Duration{},
	}
	for range voterCount {
		replica := s.addReplica()
		s.peers[replica.id] = fmt.Sprint("host", replica.id)
	}
	return s
}

func (s *simulator) startAll() {
	for _, replica := range s.replicas {
		replica.startProcess()
	}
}

func (s *simulator) getReplica(id uint64) *simulatedReplica {
	return s.replicas[id-1]
}

func (s *simulator) reportViolation(isDataLoss bool, format string, values ...any) {
	panic(violation{isDataLoss: isDataLoss, text: fmt.Sprintf("at %v: ", s.now) + fmt.Sprintf(format, values...)})
}

// catchViolation returns the violation or the panic of Raft that ends run, or nil.
func catchViolation(run func()) (caught *violation) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case violation:
			caught = &cause
		default:
			caught = &violation{text: fmt.Sprint("panic: ", cause)}
		}
	}()
	run()
	return nil
}

func (s *simulator) drawDuration(maximum time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(maximum) + 1))
}

func (s *simulator) scheduleEvent(delay time.Duration, run func()) {
	s.eventCount++
	heap.Push(&s.events, event{time: s.now + delay, sequence: s.eventCount, run: run})
}

// runUntil reports whether isDone became true within timeout.
func (s *simulator) runUntil(timeout time.Duration, isDone func() bool) bool {
	deadline := s.now + timeout
	for !isDone() {
		if len(s.events) == 0 || s.events[0].time > deadline {
			s.now = deadline
			return false
		}
		next := heap.Pop(&s.events).(event)
		s.now = next.time
		next.run()
	}
	return true
}

func (s *simulator) runFor(duration time.Duration) {
	s.runUntil(duration, func() bool { return false })
}

func (s *simulator) drawLinkDelay(route link) time.Duration {
	return s.latency + s.drawDuration(s.latency/4) + s.linkDelays[route]
}

func (s *simulator) sendMessage(message Message) {
	route := link{message.From, message.To}
	if s.blockedLinks[route] || s.isDropped != nil && s.isDropped(message) {
		return
	}
	if s.getReplica(message.From).isEarlierRelease {
		message.Formation = nil
	}
	key := laneKey{route, message.GetLane()}
	s.laneDeadlines[key] = max(s.laneDeadlines[key], s.now+s.drawLinkDelay(route))
	s.scheduleEvent(s.laneDeadlines[key]-s.now, func() {
		receiver := s.getReplica(message.To)
		receiver.processEvent(func() { s.mutation.deliverMessage(receiver.core, message) })
	})
}

// closeConnections tells every replica, after the messages in flight, that the connection from id has ended.
func (s *simulator) closeConnections(id uint64) {
	for _, other := range s.replicas {
		route := link{id, other.id}
		deadline := max(s.now+s.latency, s.laneDeadlines[laneKey{route, LaneControl}], s.laneDeadlines[laneKey{route, LaneLog}])
		other.scheduleWhileRunning(deadline-s.now, func() { other.core.ReportDisconnect(id) })
	}
}

func (s *simulator) setIsolation(id uint64, isIsolated bool) {
	for _, other := range s.replicas {
		s.blockedLinks[link{id, other.id}], s.blockedLinks[link{other.id, id}] = isIsolated, isIsolated
	}
}

// findLeader returns the running leader with the highest term, or nil.
func (s *simulator) findLeader() (leader *simulatedReplica) {
	for _, replica := range s.replicas {
		if replica.core != nil && replica.core.IsLeader() && (leader == nil || replica.core.term > leader.core.term) {
			leader = replica
		}
	}
	return leader
}

func (s *simulator) observeLeader(id, term uint64) {
	if previous := s.leaders[term]; previous != 0 && previous != id {
		s.reportViolation(false, "replicas %d and %d both lead term %d", previous, id, term)
	}
	s.leaders[term] = id
}

func (s *simulator) getLastTerm() uint64 {
	return slices.Max(slices.Collect(maps.Keys(s.leaders)))
}

func (s *simulator) observeApply(id uint64, position int, command uint64) {
	if position == len(s.history) {
		s.history = append(s.history, command)
	} else if s.isHistoryChecked && s.history[position] != command {
		s.reportViolation(position < s.acknowledgedCount, "replica %d applied command %d in place of %d", id, command, s.history[position])
	}
}

// submitCommand submits a new command with one blob, and checks the promises of its acknowledgement.
func (s *simulator) submitCommand(origin *simulatedReplica, onResult func(error)) {
	s.lastRequestID++
	command := s.lastRequestID
	name := getCommandBlob(command)
	origin.processEvent(func() {
		for _, receiver := range s.replicas {
			if route := (link{origin.id, receiver.id}); receiver == origin {
				origin.bufferedBlobs[name] = true
				origin.storeBlob(name, func(error) { delete(origin.bufferedBlobs, name) })
			} else if !s.blockedLinks[route] && !s.blockedBlobLinks[route] && s.random.IntN(10) > 0 {
				receiver.scheduleWhileRunning(s.drawLinkDelay(route)+origin.blobLinkDelay+receiver.blobLinkDelay, func() { receiver.storeBlob(name, func(error) {}) })
			}
		}
		release := origin.PinBlobs(name)
		origin.callbacks[command] = func(result Result) {
			defer release()
			if result.Err == nil {
				s.checkAcknowledgement(command, result.Value)
			}
			onResult(result.Err)
		}
		origin.core.ProposeRequest(&Proposal{RequestID: command, Command: encodeNumber(command), Blobs: []digest.Digest{name}})
	})
}

func (s *simulator) checkAcknowledgement(command uint64, result []byte) {
	position := int(decodeNumber(result))
	if s.history[position] != command {
		s.reportViolation(false, "command %d was acknowledged with the result of command %d", command, s.history[position])
	}
	s.acknowledgedCount = max(s.acknowledgedCount, position+1)
	copyCount := 0
	for _, replica := range s.replicas {
		if replica.disk.blobs[getCommandBlob(command)] || replica.damageCount > 0 {
			copyCount++
		}
	}
	if isRetained := len(s.history)-position <= retainedBlobCount; isRetained && copyCount <= len(s.peers)/2 && s.mutation == "" {
		s.reportViolation(true, "the blob of acknowledged command %d is on %d disks", command, copyCount)
	}
}

// submitRead checks that a barrier shows every command that was acknowledged before it began.
func (s *simulator) submitRead(reader *simulatedReplica, onResult func(error)) {
	s.lastRequestID++
	requestID, expectedCount := s.lastRequestID, s.acknowledgedCount
	reader.processEvent(func() {
		reader.callbacks[requestID] = func(result Result) {
			if appliedCount := len(reader.machine.commands); result.Err == nil && appliedCount < expectedCount {
				s.reportViolation(true, "replica %d read %d commands after %d were acknowledged", reader.id, appliedCount, expectedCount)
			}
			onResult(result.Err)
		}
		reader.core.RequestReadIndex(requestID)
	})
}

func (s *simulator) submitReplacement(origin *simulatedReplica, oldID, newID uint64) {
	s.requestReplacement(origin, oldID, newID, func(error) {})
}

func (s *simulator) requestReplacement(origin *simulatedReplica, oldID, newID uint64, onResult func(error)) {
	s.lastRequestID++
	proposal := &Proposal{RequestID: s.lastRequestID, Replacement: &Replacement{OldID: oldID, NewID: newID, Address: fmt.Sprint("host", newID)}}
	origin.processEvent(func() {
		origin.callbacks[proposal.RequestID] = func(result Result) { onResult(result.Err) }
		origin.core.ProposeRequest(proposal)
	})
}

// retryRequest repeats a request until it succeeds, and reports whether it did within timeout.
func (s *simulator) retryRequest(timeout time.Duration, replica *simulatedReplica, submit func(*simulatedReplica, func(error))) bool {
	var hasSucceeded, hasEnded bool
	var attempt func()
	attempt = func() {
		submit(replica, func(err error) {
			if hasSucceeded = err == nil; err != nil && !hasEnded {
				s.scheduleEvent(20*time.Millisecond, attempt)
			}
		})
	}
	attempt()
	defer func() { hasEnded = true }()
	return s.runUntil(timeout, func() bool { return hasSucceeded })
}
