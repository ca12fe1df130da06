package consensus

import (
	"encoding/binary"
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"sparsemerge/internal/format/digest"
)

const (
	retainedBlobCount           = 8
	simulatedSnapshotEntryCount = 12
)

func encodeNumber(number uint64) []byte { return binary.LittleEndian.AppendUint64(nil, number) }
func decodeNumber(data []byte) uint64   { return binary.LittleEndian.Uint64(data) }

func getCommandBlob(command uint64) (name digest.Digest) {
	copy(name[:], encodeNumber(command))
	return name
}

// historyMachine records its commands and retains the blobs of the latest ones.
type historyMachine struct {
	replica  *simulatedReplica
	commands []uint64
}

func (m *historyMachine) ApplyCommand(command []byte) []byte {
	position := len(m.commands)
	m.commands = append(m.commands, decodeNumber(command))
	if !m.replica.hasForeignDisk {
		m.replica.simulator.observeApply(m.replica.id, position, m.commands[position])
	}
	return encodeNumber(uint64(position))
}

func (m *historyMachine) TakeSnapshot() (data []byte, blobs []digest.Digest, err error) {
	for _, command := range m.commands[max(0, len(m.commands)-retainedBlobCount):] {
		blobs = append(blobs, getCommandBlob(command))
	}
	data, err = binary.Append(nil, binary.LittleEndian, m.commands)
	return data, blobs, err
}

func (m *historyMachine) RestoreSnapshot(data []byte) error {
	m.commands = nil
	for command := range slices.Chunk(data, 8) {
		m.ApplyCommand(command)
	}
	return nil
}

// simulatedDisk holds only what has been synced.
type simulatedDisk struct {
	writes []*Write
	blobs  map[digest.Digest]bool
}

func newSimulatedDisk() simulatedDisk {
	return simulatedDisk{blobs: map[digest.Digest]bool{}}
}

func (d simulatedDisk) cloneDisk() simulatedDisk {
	return simulatedDisk{writes: slices.Clone(d.writes), blobs: maps.Clone(d.blobs)}
}

func (d *simulatedDisk) appendWrite(write *Write) {
	if write.Snapshot != nil {
		d.writes = nil
	}
	d.writes = append(d.writes, write)
}

func (d simulatedDisk) replayWrites() *Disk {
	disk := NewDisk()
	for _, write := range d.writes {
		checkInvariant(disk.ApplyWrite(write))
	}
	return disk
}

// simulatedReplica is the driver of one Core.
type simulatedReplica struct {
	simulator *simulator
	id        uint64

	disk             simulatedDisk
	marker           *WriteID
	diskLatency      time.Duration
	isDiskFull       bool
	hasLogReserve    bool
	isBlobVolumeHung bool
	// processorDelay and blobLinkDelay are added to each task and to each blob transfer of this replica.
	processorDelay, blobLinkDelay time.Duration
	isDown                        bool // prevents a start
	damageCount                   int
	isDamaged                     bool // from the loss of the disk until the end of the recovery
	pausedUntil                   time.Duration
	pausedEvents                  []func()

	// blobLimit, unless 0, is the number of blobs that fit on the disk.
	blobLimit       int
	supersededBlobs map[digest.Digest]bool
	// configuredPeers, unless nil, replaces the initial voters in the configuration.
	configuredPeers  map[uint64]string
	isEarlierRelease bool
	// hasForeignDisk marks a log of another history. The replica must stop with stopError, and then gets an empty disk.
	hasForeignDisk bool
	stopError      error

	// These are lost in a crash. core is nil while the replica is down.
	core      *Core
	machine   *historyMachine
	pinCounts map[digest.Digest]int
	callbacks map[uint64]func(Result)
	// bufferedBlobs are submitted here and in memory until their write ends.
	bufferedBlobs  map[digest.Digest]bool
	hungBlobWrites []func()
	currentWrite   *Write
	taskDeadline   time.Duration
}

func (s *simulator) addReplica() *simulatedReplica {
	replica := &simulatedReplica{simulator: s, id: uint64(len(s.replicas) + 1), disk: newSimulatedDisk(), diskLatency: 4 * time.Millisecond}
	replica.supersededBlobs = map[digest.Digest]bool{}
	s.replicas = append(s.replicas, replica)
	return replica
}

func (r *simulatedReplica) HasBlob(name digest.Digest) bool { return r.disk.blobs[name] }
func (r *simulatedReplica) GetSize(digest.Digest) int64     { return 1 << 16 }

func (r *simulatedReplica) PollHealth() (oldestOperation uint64, err error) {
	if len(r.hungBlobWrites) > 0 {
		return 1, nil
	}
	return 0, nil
}

func (r *simulatedReplica) PinBlobs(names ...digest.Digest) func() {
	for _, name := range names {
		r.pinCounts[name]++
	}
	return func() {
		for _, name := range names {
			r.pinCounts[name]--
		}
		names = nil
	}
}

func (r *simulatedReplica) startProcess() {
	if r.core != nil || r.isDown {
		return
	}
	s, disk, marker := r.simulator, r.disk.replayWrites(), r.marker
	if s.mutation == withoutRecovery && r.isDamaged {
		marker = &disk.WriteID
	}
	r.machine, r.pinCounts, r.callbacks = &historyMachine{replica: r}, map[digest.Digest]int{}, map[uint64]func(Result){}
	r.bufferedBlobs = map[digest.Digest]bool{}
	peers := s.peers
	if r.configuredPeers != nil {
		peers = r.configuredPeers
	}
	core, err := NewCore(Config{
		ID: r.id, Peers: peers, Join: s.peers[r.id] == "", Disk: disk, Marker: marker, Blobs: r,
		IsFailingSource:    func(peer uint64) bool { return s.now < s.failureEndTimes[link{peer, r.id}] },
		CanRetire:          func(id uint64) bool { return s.canRetire == nil || s.canRetire(r, id) },
		IsLowOnSpace:       func() bool { return r.isDiskFull },
		SnapshotEntryCount: simulatedSnapshotEntryCount, SnapshotBlobBytes: 1 << 30,
		Random: rand.New(rand.NewPCG(s.random.Uint64(), 0)), Logger: slog.New(slog.DiscardHandler),
	})
	checkInvariant(err)
	r.core = core
	r.processEvent(func() {})
	r.scheduleWhileRunning(s.drawDuration(TickInterval), r.runTick)
}

func (r *simulatedReplica) runTick() {
	r.core.AdvanceClock()
	if r.core.tickCount%10 == 0 {
		r.collectGarbage()
	}
	r.scheduleWhileRunning(TickInterval, r.runTick)
}

// crashProcess ends the process. The write in progress reaches the disk if keepsWrite is true; the marker does not.
func (r *simulatedReplica) crashProcess(keepsWrite bool) {
	if r.currentWrite != nil && keepsWrite && !r.isDiskFull {
		r.disk.appendWrite(r.currentWrite)
	}
	r.core, r.currentWrite, r.pausedEvents, r.pausedUntil, r.hungBlobWrites = nil, nil, nil, 0, nil
}

func (r *simulatedReplica) replaceDisk(disk simulatedDisk) {
	r.crashProcess(false)
	r.disk, r.isDamaged, r.hasForeignDisk = disk, true, false
	r.damageCount++
}

// pauseProcess defers every event of the replica, as SIGSTOP does.
func (r *simulatedReplica) pauseProcess(duration time.Duration) {
	r.pausedUntil = max(r.pausedUntil, r.simulator.now+duration)
	r.simulator.scheduleEvent(duration, func() { r.processEvent(func() {}) })
}

// scheduleWhileRunning processes an event later, unless the process has crashed by then.
func (r *simulatedReplica) scheduleWhileRunning(delay time.Duration, run func()) {
	core := r.core
	r.simulator.scheduleEvent(delay, func() {
		if r.core == core {
			r.processEvent(run)
		}
	})
}

// processEvent is one iteration of the event loop.
func (r *simulatedReplica) processEvent(run func()) {
	s := r.simulator
	if r.core == nil {
		return
	}
	if r.pausedEvents = append(r.pausedEvents, run); s.now < r.pausedUntil {
		return
	}
	for _, deferred := range r.pausedEvents {
		deferred()
	}
	r.pausedEvents = r.pausedEvents[:0]
	output := r.core.FlushOutput()
	if r.hasForeignDisk && output.Err != nil {
		r.stopError = output.Err
		r.replaceDisk(newSimulatedDisk())
		r.startProcess()
		return
	}
	if r.hasForeignDisk && (r.core.reads.ready || r.core.IsLeader()) {
		s.reportViolation(true, "replica %d serves with the log of another history", r.id)
	}
	if output.Err != nil {
		s.reportViolation(errors.Is(output.Err, ErrDiverged), "replica %d stopped: %v", r.id, output.Err)
	}
	if r.core.IsLeader() {
		s.observeLeader(r.id, r.core.term)
	}
	r.isDamaged = r.isDamaged && r.core.recovery != nil || r.hasForeignDisk
	for _, message := range output.Messages {
		s.sendMessage(message)
	}
	if output.Write != nil {
		r.startWrite(output.Write)
	}
	if output.Measurement != nil {
		r.startMeasurement(*output.Measurement)
	}
	for _, task := range output.Tasks {
		r.taskDeadline = max(r.taskDeadline, s.now) + s.drawDuration(r.diskLatency/2) + r.processorDelay
		r.scheduleWhileRunning(r.taskDeadline-s.now, func() {
			checkInvariant(task.RunTask(r.machine))
			r.core.CompleteTask(task)
		})
	}
	for _, fetch := range output.Fetches {
		r.scheduleWhileRunning(s.latency+r.diskLatency, func() { r.fetchBlob(fetch.Digest) })
	}
	for _, result := range output.Results {
		r.callbacks[result.RequestID](result)
		delete(r.callbacks, result.RequestID)
	}
}

func (r *simulatedReplica) drawDiskLatency() time.Duration {
	return r.diskLatency/2 + r.simulator.drawDuration(r.diskLatency/2)
}

func (r *simulatedReplica) startWrite(write *Write) {
	r.checkBlobs(write, "is writing")
	r.currentWrite = write
	r.scheduleWhileRunning(r.drawDiskLatency(), func() {
		if r.currentWrite = nil; r.isDiskFull && !r.hasLogReserve {
			r.core.CompleteWrite(ErrDiskFailed)
			return
		}
		r.disk.appendWrite(write)
		if r.marker = nil; write.Recovered {
			r.marker = new(write.WriteID)
		}
		r.core.CompleteWrite(nil)
	})
}

// checkBlobs checks that a replica stores an entry or a snapshot only together with its blobs.
func (r *simulatedReplica) checkBlobs(write *Write, action string) {
	names := listEntryBlobs(write.Entries)
	if write.Snapshot != nil {
		content, err := decodeSnapshot(write.Snapshot)
		checkInvariant(err)
		names = append(names, content.Blobs...)
	}
	for _, name := range names {
		if !r.HasBlob(name) && !r.simulator.corruptBlobs[name] && !r.supersededBlobs[name] {
			r.simulator.reportViolation(false, "replica %d %s a reference to the missing blob %d", r.id, action, decodeNumber(name[:]))
		}
	}
}

// collectGarbage has no grace period, which safety must not depend on.
func (r *simulatedReplica) collectGarbage() {
	previousCount := len(r.disk.blobs)
	maps.DeleteFunc(r.disk.blobs, func(name digest.Digest, _ bool) bool { return r.pinCounts[name] == 0 })
	if len(r.disk.blobs) < previousCount && len(r.disk.writes) > 0 {
		r.checkBlobs(&Write{Snapshot: r.disk.writes[0].Snapshot, Entries: r.disk.replayWrites().listEntriesAfter(0)}, "has on its disk")
	}
}

func (r *simulatedReplica) storeBlob(name digest.Digest, onResult func(error)) {
	if r.isBlobVolumeHung {
		r.hungBlobWrites = append(r.hungBlobWrites, func() { r.storeBlob(name, onResult) })
		return
	}
	r.scheduleWhileRunning(r.drawDiskLatency(), func() {
		if r.isDiskFull || r.blobLimit > 0 && len(r.disk.blobs) >= r.blobLimit {
			r.recordSupersededBlobs()
			onResult(ErrDiskFailed)
			return
		}
		r.disk.blobs[name] = true
		onResult(nil)
	})
}

// recordSupersededBlobs lets a replica that has no space for a snapshot delete the blobs that the state no longer retains.
func (r *simulatedReplica) recordSupersededBlobs() {
	if history := r.simulator.history; r.core.isHoldingSnapshot() {
		for _, command := range history[:max(0, len(history)-retainedBlobCount)] {
			r.supersededBlobs[getCommandBlob(command)] = true
		}
	}
}

func (r *simulatedReplica) fetchBlob(name digest.Digest) {
	s, core := r.simulator, r.core
	if r.HasBlob(name) {
		core.CompleteFetch(name, nil)
		return
	}
	cause := ErrNoCopy
	for _, source := range s.replicas {
		switch {
		case source.core == nil || s.blockedLinks[link{source.id, r.id}] || s.blockedLinks[link{r.id, source.id}] || source.isBlobVolumeHung && source != r:
			cause = errors.New("no reachable replica has the blob")
		case s.blockedBlobLinks[link{source.id, r.id}]:
			cause, s.failureEndTimes[link{source.id, r.id}] = errors.New("the transfer failed"), s.now+15*time.Second
		case source.HasBlob(name) || source.bufferedBlobs[name]:
			r.scheduleWhileRunning(2*s.latency+r.blobLinkDelay+source.blobLinkDelay, func() { r.storeBlob(name, func(err error) { core.CompleteFetch(name, err) }) })
			return
		case source != r:
			source.scheduleWhileRunning(s.latency, func() { source.core.ReportLostBlob(name, errors.New("blob not found")) })
		}
	}
	r.scheduleWhileRunning(100*time.Millisecond, func() { core.CompleteFetch(name, cause) })
}
