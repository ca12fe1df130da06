package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/placement"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/wait"
)

const (
	registrationTimeout = 2 * time.Second
	maintenanceInterval = 500 * time.Millisecond
	// deletionDelay lets the lease of a backup reach the stores, and a reader finish with a round that has just expired.
	deletionDelay = 5 * time.Second
	scrubInterval = time.Hour
	// repairConcurrency leaves most of the link to uploads. repairBatchSize lets newer payloads overtake a long refill.
	repairConcurrency = 4
	repairBatchSize   = 64
	lostRetryInterval = 30 * time.Second
	// arrivalTimeout is how long a repair waits for a transfer that is probably the payload's lagging copy.
	arrivalTimeout = 10 * time.Second
	// diskFailureDuration is how long a file operation may take, and how long a failed one counts.
	diskFailureDuration = 5 * time.Second
)

// assignedPayload is a payload that this store must have.
type assignedPayload struct {
	placement.Payload
	run            protocol.RunID
	attemptCount   int
	assignmentTime time.Time
	// isNew is true if the payload was saved under the current directory, whose stores in a majority have then confirmed it.
	isNew bool
	// lostTime is when every store last answered that it lacks the payload.
	lostTime time.Time
}

// ApplyAssignment obeys an assignment for this process, ignores any other, and returns the resulting report.
func (s *Store) ApplyAssignment(assignment placement.Assignment) placement.Report {
	if own, _ := assignment.Directory.FindStore(assignment.Store); own.Instance == s.instance {
		s.mutex.Lock()
		if s.addAssignedPayloads(assignment) {
			s.references.AddAssignment(assignment)
			s.applyReferences()
		}
		s.mutex.Unlock()
	}
	return s.GetReport()
}

// addAssignedPayloads requires s.mutex. It reports whether s.assigned is complete for assignment.
func (s *Store) addAssignedPayloads(assignment placement.Assignment) (isComplete bool) {
	if !assignment.Directory.Equal(s.directory) {
		if assignment.IsIncremental { // The report's revision makes the leader send all payloads.
			return false
		}
		clear(s.assigned)
		s.directory = assignment.Directory
		s.directoryChanges.NotifySubscribers()
	}
	for run, payloads := range assignment.Payloads {
		for _, payload := range payloads {
			if s.assigned[payload.Digest] == nil {
				s.assigned[payload.Digest] = &assignedPayload{Payload: payload, run: run, assignmentTime: time.Now(), isNew: assignment.IsIncremental}
				s.pinRecord(payload.Digest, updateKey{run, payload.Round, payload.Member})
			}
		}
	}
	return true
}

// GetReport does not wait for the disk.
func (s *Store) GetReport() (report placement.Report) {
	if s.config.ListLeases != nil {
		report.Leases, report.ReachedStoreCount = s.config.ListLeases(), s.config.CountReachedStores()
	}
	report.PayloadCount, report.ByteCount = s.files.GetUsage()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	report.Instance, report.Revision, report.DiskError = s.instance, s.directory.Revision, s.disk.getProblem(s.files.PollHealth())
	report.UnreachablePeers, report.LinkMbit = s.listUnreachablePeers(), s.config.LinkMbit
	for _, payload := range s.listAbsentPayloads() {
		if !payload.lostTime.IsZero() {
			report.LostCount++
		} else if !payload.isNew || !s.isArriving(payload) { // A busy store always has some new copies on their way.
			report.MissingCount++
		}
	}
	return report
}

// listAbsentPayloads includes the files that are not verified yet. It requires s.mutex, like isArriving.
func (s *Store) listAbsentPayloads() (absent []*assignedPayload) {
	for name, payload := range s.assigned {
		if !s.files.HasBlob(name) || s.records[name].isUnverified {
			absent = append(absent, payload)
		}
	}
	return absent
}

func (s *Store) isArriving(payload *assignedPayload) bool {
	return s.arrivingCounts[updateKey{payload.run, payload.Round, payload.Member}] > 0 && time.Since(payload.assignmentTime) < arrivalTimeout
}

// RunTasks repairs, deletes and verifies payloads until ctx ends.
func (s *Store) RunTasks(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() {
		for wait.SleepForDuration(ctx, probeInterval) {
			s.probePeers(ctx)
		}
	})
	tasks.Go(func() {
		s.files.RunScrubber(ctx, scrubInterval, func(_ digest.Digest, err error) { s.config.Logger.Warn("repairing a corrupt payload", "error", err) })
	})
	tasks.Go(func() {
		for wait.SleepForDuration(ctx, maintenanceInterval) {
			s.identifyFiles()
			if err := s.files.CollectGarbage(deletionDelay); err != nil {
				s.config.Logger.Error("deleting a payload failed", "error", err)
			}
			err := s.files.ProbeWrite()
			s.mutex.Lock()
			s.disk.probeError = err
			s.mutex.Unlock()
		}
	})
	for ctx.Err() == nil {
		if !s.repairPayloads(ctx) {
			wait.SleepForDuration(ctx, maintenanceInterval)
		}
	}
}

// repairPayloads fetches a batch of absent payloads: those with the fewest attempts, the newest round first.
func (s *Store) repairPayloads(ctx context.Context) (hasProgress bool) {
	s.mutex.Lock()
	directory := s.directory
	absent := slices.DeleteFunc(s.listAbsentPayloads(), func(payload *assignedPayload) bool {
		return time.Since(payload.lostTime) < lostRetryInterval || s.isArriving(payload)
	})
	slices.SortFunc(absent, func(left, right *assignedPayload) int {
		return cmp.Or(cmp.Compare(left.attemptCount, right.attemptCount), cmp.Compare(right.Round, left.Round))
	})
	absent = absent[:min(len(absent), repairBatchSize)]
	s.mutex.Unlock()

	var group errgroup.Group
	group.SetLimit(repairConcurrency)
	for _, payload := range absent {
		group.Go(func() error {
			s.mutex.Lock()
			payload.attemptCount++
			s.mutex.Unlock()
			err := s.repairPayload(ctx, directory, payload.Payload)
			isLost := errors.Is(err, ErrLost)
			s.mutex.Lock()
			defer s.mutex.Unlock()
			if isLost && payload.lostTime.IsZero() {
				s.config.Logger.Error("a payload is lost on every store", "round", payload.Round, "member", payload.Member, "digest", payload.Digest)
			}
			if payload.lostTime, hasProgress = (time.Time{}), hasProgress || err == nil; isLost {
				payload.lostTime = time.Now()
			}
			return nil
		})
	}
	_ = group.Wait() // The next pass repeats what has failed.
	return hasProgress
}

// repairPayload asks the other stores only if the local file is not intact. A read error may have been transient.
func (s *Store) repairPayload(ctx context.Context, directory placement.Directory, payload placement.Payload) error {
	if s.verifyFile(payload.Digest) == nil || s.files.RestoreFromFile(payload.Digest) == nil {
		return nil
	}
	return s.readFromSources(ctx, directory, payload, func(content io.Reader, size int64) error {
		return s.writePayload(io.MultiReader(content, bytes.NewReader(payload.Digest[:])), size)
	})
}

// diskMonitor derives the disk's state from the results of blob.Store.PollHealth.
type diskMonitor struct {
	probeError, failure        error
	operation                  uint64
	operationTime, failureTime time.Time
}

// getProblem returns why the disk takes no payloads, or "".
func (m *diskMonitor) getProblem(oldestOperation uint64, failure error) string {
	if failure != nil {
		m.failure, m.failureTime = failure, time.Now()
	}
	if oldestOperation == 0 || oldestOperation != m.operation {
		m.operation, m.operationTime = oldestOperation, time.Now()
	}
	switch {
	case m.probeError != nil:
		return m.probeError.Error()
	case time.Since(m.failureTime) < diskFailureDuration:
		return m.failure.Error()
	case time.Since(m.operationTime) >= diskFailureDuration:
		return fmt.Sprintf("a file operation has taken more than %s", diskFailureDuration)
	}
	return ""
}
