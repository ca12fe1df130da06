package consensus

import (
	"errors"
	"maps"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"sparsemerge/internal/format/digest"
)

const (
	// snapshotTimeoutTicks is how long the leader waits for a sign that a snapshot has arrived.
	snapshotTimeoutTicks = 60
	// While the connection lasts, the first wait also covers the transfer at snapshotBytesPerTick, which is 1 Mbit/s.
	snapshotBytesPerTick = 6250
)

// ErrDiskFailed marks a fetch that failed because the local disk refused the blob.
var ErrDiskFailed = errors.New("local disk failed")

// Fetch asks the driver to make a blob durable on the local disk.
type Fetch struct {
	Digest digest.Digest
	// Origin, unless 0, is the replica that has submitted the blob.
	Origin uint64
	// Source, unless 0, is a replica that has the blob.
	Source uint64
	// Size, unless 0, is what Source has stated.
	Size int64
}

// hold pins blobs and tracks those that are not durable yet.
type hold struct {
	missing []Fetch
	release func()
}

type heldMessage struct {
	hold
	message   *raftpb.Message
	lostBlobs []digest.Digest
}

// snapshotTransfer pins the blobs of a snapshot while its receiver fetches them.
type snapshotTransfer struct {
	deadlineTick int
	release      func()
}

// holdingState keeps MsgApp and MsgSnap from Raft until their blobs are durable. So an entry that a replica
// acknowledges has its blobs on that replica's disk, and a committed entry has them on a majority.
type holdingState struct {
	// messages are from one leader, in order of incoming blob.
	messages  []*heldMessage
	offer     *heldOffer
	fetching  map[digest.Digest]bool
	transfers map[uint64]*snapshotTransfer
	// sentAppends has the last MsgApp with entries to each follower.
	sentAppends map[uint64]sentAppend
}

type sentAppend struct {
	term, index uint64
	// repetitionTick is when the same message may be sent again.
	repetitionTick int
}

// admitAppend limits the repetitions of a MsgApp to snapshotBytesPerTick. Raft repeats a probe that a follower holds with every
// heartbeat, and every read causes one. They would take the link from the blobs for which that follower waits.
func (c *Core) admitAppend(message *raftpb.Message) bool {
	last, size := c.holding.sentAppends[message.GetTo()], 0
	for _, entry := range message.GetEntries() {
		size += len(entry.GetData())
	}
	if size == 0 {
		return true
	}
	if last.term == message.GetTerm() && last.index == message.GetIndex() && c.tickCount < last.repetitionTick {
		return false
	}
	if c.holding.sentAppends == nil {
		c.holding.sentAppends = map[uint64]sentAppend{}
	}
	c.holding.sentAppends[message.GetTo()] = sentAppend{message.GetTerm(), message.GetIndex(), c.tickCount + size/snapshotBytesPerTick}
	return true
}

func (c *Core) newHold(fetches []Fetch) hold {
	names := make([]digest.Digest, len(fetches))
	for index, fetch := range fetches {
		names[index] = fetch.Digest
	}
	release := c.config.Blobs.PinBlobs(names...) // before Has, so that the collector cannot intervene
	return hold{release: release, missing: slices.DeleteFunc(fetches, func(fetch Fetch) bool { return !c.requestBlob(fetch) })}
}

// requestBlob makes sure that a missing blob is being fetched, and reports whether it is missing.
func (c *Core) requestBlob(fetch Fetch) (missing bool) {
	if c.config.Blobs.HasBlob(fetch.Digest) {
		return false
	}
	if !c.holding.fetching[fetch.Digest] {
		c.holding.fetching[fetch.Digest] = true
		c.output.Fetches = append(c.output.Fetches, fetch)
	}
	return true
}

func (c *Core) isSatisfied(h *hold) bool {
	for len(h.missing) > 0 && !c.requestBlob(h.missing[0]) {
		h.missing = h.missing[1:]
	}
	return len(h.missing) == 0
}

func (h *hold) isMissing(name digest.Digest) bool {
	return slices.ContainsFunc(h.missing, func(fetch Fetch) bool { return fetch.Digest == name })
}

func listFetches(names []digest.Digest, origin, source uint64) []Fetch {
	fetches := make([]Fetch, len(names))
	for index, name := range names {
		fetches[index] = Fetch{Digest: name, Origin: origin, Source: source}
	}
	return fetches
}

func (c *Core) holdMessage(message *raftpb.Message) {
	c.drainReady()
	if message.GetTerm() < c.term {
		c.stepRaft(message) // Raft appends nothing and tells the sender the current term
		return
	}
	if queue := c.holding.messages; len(queue) > 0 {
		last := queue[len(queue)-1].message
		switch {
		case message.GetTerm() < last.GetTerm():
			return
		case message.GetTerm() > last.GetTerm() || message.GetType() == raftpb.MsgSnap:
			c.dropHeldMessages(0)
		case message.GetIndex() == last.GetIndex() && len(message.GetEntries()) == len(last.GetEntries()):
			c.dropHeldMessages(len(queue) - 1) // the leader repeats its probe with every heartbeat
		case len(queue) >= 4*maximumInflightAppends:
			return
		}
	}
	if c.storage.failure != nil {
		return // bounds memory while the disk is full
	}
	if len(c.holding.messages) == 0 && message.GetIndex() > c.storage.lastIndex {
		message.Entries = nil // Raft will reject the message, so do not wait for its blobs
	}
	held := &heldMessage{message: message, hold: c.newHold(listMessageFetches(message))}
	c.holding.messages = append(c.holding.messages, held)
}

func listMessageFetches(message *raftpb.Message) []Fetch {
	if message.GetType() == raftpb.MsgSnap {
		content, err := decodeSnapshot(message.GetSnapshot())
		checkInvariant(err)
		return listFetches(content.Blobs, 0, message.GetFrom())
	}
	var fetches []Fetch
	for _, entry := range message.GetEntries() {
		if proposal := decodeCommandEntry(entry); proposal != nil {
			fetches = append(fetches, listFetches(proposal.Blobs, proposal.Origin, message.GetFrom())...)
		}
	}
	return fetches
}

func (c *Core) releaseHeldMessages() {
	for len(c.holding.messages) > 0 {
		held := c.holding.messages[0]
		if held.message.GetTerm() >= c.term && !c.isSatisfied(&held.hold) {
			return
		}
		c.holding.messages = c.holding.messages[1:]
		c.stepRaft(held.message)
		c.drainReady() // pins what Raft accepted
		held.release()
		if len(held.lostBlobs) > 0 {
			c.storage.next.callbacks = append(c.storage.next.callbacks, func() { c.scheduleRepairs(held.lostBlobs) })
		}
	}
}

// dropHeldMessages discards the held messages from startIndex on. Raft sends them again.
func (c *Core) dropHeldMessages(startIndex int) {
	for _, held := range c.holding.messages[startIndex:] {
		held.release()
	}
	c.holding.messages = c.holding.messages[:startIndex]
}

// CompleteFetch reports the outcome of a Fetch.
func (c *Core) CompleteFetch(name digest.Digest, err error) {
	delete(c.holding.fetching, name)
	c.completeRepair(name, err)
	if err == nil {
		return
	}
	if errors.Is(err, ErrDiskFailed) {
		c.election.blobFailure, c.election.blobFailureTick = err, c.tickCount
		if c.isHoldingSnapshot() {
			c.releaseSupersededBlobs(c.holding.messages[0].message.GetSnapshot())
		}
	}
	if errors.Is(err, ErrNoCopy) {
		c.skipLostBlob(name)
	}
	if index := slices.IndexFunc(c.holding.messages, func(held *heldMessage) bool { return held.isMissing(name) }); index >= 0 {
		if errors.Is(err, ErrDiskFailed) {
			c.election.refusedBlob, c.election.refusalTick = name, c.tickCount
		}
		c.dropHeldMessages(index)
	}
	if c.isOfferMissing(name) {
		c.dropHeldOffer()
	}
	c.rejectHeldProposals(err.Error(), func(held *heldProposal) bool { return held.isMissing(name) })
}

// skipLostBlob ends the wait for a blob that no member has, unless an entry that may be uncommitted refers to it.
// Waiting cannot bring it back, and would keep this replica from storing all other blobs. Unless the sender
// reports a loss, the message is merely older than its compaction, and it will send a snapshot.
func (c *Core) skipLostBlob(name digest.Digest) {
	for _, held := range c.holding.messages {
		if !c.election.health[held.message.GetFrom()].HasLostBlobs {
			continue
		}
		uncommitted := slices.DeleteFunc(slices.Clone(held.message.GetEntries()), func(entry *raftpb.Entry) bool { return entry.GetIndex() <= held.message.GetCommit() })
		if held.isMissing(name) && !slices.Contains(listEntryBlobs(uncommitted), name) {
			held.missing = slices.DeleteFunc(held.missing, func(fetch Fetch) bool { return fetch.Digest == name })
			held.lostBlobs = append(held.lostBlobs, name)
		}
	}
}

func (c *Core) isHoldingSnapshot() bool {
	return len(c.holding.messages) > 0 && c.holding.messages[0].message.GetType() == raftpb.MsgSnap
}

func (c *Core) startSnapshotTransfer(message *raftpb.Message) {
	release := c.config.Blobs.PinBlobs(c.storage.snapshotBlobs...)
	if previous := c.holding.transfers[message.GetTo()]; previous != nil {
		previous.release()
	}
	transferTicks := len(message.GetSnapshot().GetData()) / snapshotBytesPerTick
	c.holding.transfers[message.GetTo()] = &snapshotTransfer{deadlineTick: c.tickCount + snapshotTimeoutTicks + transferTicks, release: release}
}

// tickSnapshotTransfers ends the transfers whose receiver no longer holds the snapshot. Raft ignores the
// report if the receiver has installed it, and otherwise sends a snapshot again.
func (c *Core) tickSnapshotTransfers() {
	for _, id := range slices.Sorted(maps.Keys(c.holding.transfers)) {
		if transfer := c.holding.transfers[id]; c.tickCount >= transfer.deadlineTick {
			transfer.release()
			delete(c.holding.transfers, id)
			c.node.ReportSnapshot(id, raft.SnapshotFailure)
		}
	}
}
