package consensus

import (
	"errors"
	"maps"
	"slices"

	"sparsemerge/internal/format/digest"
)

const (
	// A repair pass requests every missing blob once, at most maximumRepairCount at a time.
	maximumRepairCount = 64
	repairPassTicks    = 20
	// lostRepairTicks is the interval between two requests for a blob that no member has.
	lostRepairTicks = 600
)

// ErrNoCopy marks a fetch that failed because every member has answered that it lacks the blob.
var ErrNoCopy = errors.New("no member has the blob")

type repair struct {
	isRunning, hasFailed, isLost bool
	retryTick                    int
}

// repairState holds the blobs that the log refers to and that the disk lacks. They are fetched until they are present.
type repairState struct {
	blobs map[digest.Digest]*repair
	// queue is the remainder of the current pass.
	queue                   []digest.Digest
	runningCount, lostCount int
	nextPassTick            int
	nextSnapshotTick        int
}

// ReportMissingBlob tells the Core that a blob has turned out to be corrupt or absent.
func (c *Core) ReportMissingBlob(name digest.Digest) {
	if c.repairs.blobs[name] == nil && slices.Contains(c.listReferencedBlobs(), name) {
		c.scheduleRepairs([]digest.Digest{name})
	}
}

func (c *Core) listReferencedBlobs() []digest.Digest {
	return slices.Concat(c.storage.snapshotBlobs, c.applied.unlistedBlobs, listEntryBlobs(c.config.Disk.listEntriesAfter(0)))
}

func (c *Core) scheduleRepairs(names []digest.Digest) {
	for _, name := range names {
		if c.repairs.blobs[name] == nil && !c.config.Blobs.HasBlob(name) {
			c.repairs.blobs[name] = &repair{}
		}
	}
}

// tickRepairs starts a pass, and forgets the blobs that are present or no longer needed.
func (c *Core) tickRepairs() {
	repairs := &c.repairs
	if len(repairs.blobs) == 0 || len(repairs.queue) > 0 || c.tickCount < repairs.nextPassTick {
		return
	}
	c.compactAfterFailedRepair()
	remaining := make(map[digest.Digest]*repair)
	repairs.runningCount, repairs.lostCount, repairs.nextPassTick = 0, 0, c.tickCount+repairPassTicks
	for _, name := range c.listReferencedBlobs() {
		pending := repairs.blobs[name]
		if pending == nil || remaining[name] != nil || c.config.Blobs.HasBlob(name) {
			continue
		}
		if remaining[name] = pending; pending.isLost {
			repairs.lostCount++
		}
		if pending.isRunning {
			repairs.runningCount++
		} else if c.tickCount >= pending.retryTick {
			repairs.queue = append(repairs.queue, name)
		}
	}
	repairs.blobs = remaining
	c.startRepairs()
}

// compactAfterFailedRepair drops the log's references to blobs that no reachable peer has and that the state no longer
// retains. A follower cannot append an entry without its blobs, but it can install a later snapshot.
func (c *Core) compactAfterFailedRepair() {
	repairs, applied, storage := &c.repairs, &c.applied, &c.storage
	if c.recovery != nil || !slices.ContainsFunc(slices.Collect(maps.Values(repairs.blobs)), func(pending *repair) bool { return pending.hasFailed }) {
		return
	}
	if c.hasBlobs(storage.snapshotBlobs) {
		c.compactEntries(storage.snapshotIndex)
	}
	if !applied.snapshotRunning && c.tickCount >= repairs.nextSnapshotTick {
		applied.snapshotRunning, repairs.nextSnapshotTick = true, c.tickCount+lostRepairTicks
		c.output.Tasks = append(c.output.Tasks, &Task{snapshot: true, requiresAllBlobs: true})
	}
}

func (c *Core) hasBlobs(names []digest.Digest) bool {
	return !slices.ContainsFunc(names, func(name digest.Digest) bool { return !c.config.Blobs.HasBlob(name) })
}

func (c *Core) startRepairs() {
	repairs := &c.repairs
	for ; len(repairs.queue) > 0 && repairs.runningCount < maximumRepairCount; repairs.queue = repairs.queue[1:] {
		if name := repairs.queue[0]; c.requestBlob(Fetch{Digest: name}) {
			repairs.blobs[name].isRunning = true
			repairs.runningCount++
		}
	}
}

func (c *Core) completeRepair(name digest.Digest, err error) {
	repairs := &c.repairs
	pending := repairs.blobs[name]
	if pending == nil || !pending.isRunning {
		return
	}
	pending.isRunning, pending.hasFailed = false, err != nil && !errors.Is(err, ErrDiskFailed)
	repairs.runningCount--
	if errors.Is(err, ErrNoCopy) {
		if pending.retryTick = c.tickCount + lostRepairTicks; !pending.isLost {
			c.config.Logger.Error("a blob is lost on every member", "error", err)
			pending.isLost = true
			repairs.lostCount++
		}
	}
	c.startRepairs()
}
