package member

import (
	"cmp"
	"context"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/platform/durable"
	"sparsemerge/internal/platform/wait"
)

// A pipelined or simulated round soon needs the memory again, and faulting it in would add over half to its CPU time.
const collectionDelay, pipelinedCollectionDelay = time.Second, time.Minute

// stateStore commits the state of a member directory, and announces each change.
type stateStore struct {
	directory string
	link      link
	onStep    func(name string)
	stop      context.CancelCauseFunc

	// transitionMutex serializes every sequence of reading the state and committing its successor. Nothing holds it during a network call.
	transitionMutex  sync.Mutex
	fatalCommitError error
	current          atomic.Pointer[state]
	// changes also announces those of a view, and of what a run has in memory.
	changes wait.Broadcaster
	// collectionTimer returns the heap's garbage to the system after the last commit of a burst. An idle agent allocates
	// too little to start a collection, and hundreds of agents may share one machine.
	collectionTimer *time.Timer
}

func newStateStore(directory string, current *state) *stateStore {
	s := &stateStore{directory: directory, onStep: func(string) {}}
	s.current.Store(current)
	s.link.bytesSent.Store(current.BytesSent)
	s.link.bytesReceived.Store(current.BytesReceived)
	s.collectionTimer = time.AfterFunc(math.MaxInt64, func() {
		runtime.GC() // A sync.Pool releases its buffers only in the second collection.
		debug.FreeOSMemory()
	})
	return s
}

// commitDirectory makes next the durable state, then deletes the files that only the previous state refers to.
// The caller holds transitionMutex.
func (s *stateStore) commitDirectory(step string, next state, records ...LedgerRecord) error {
	if s.fatalCommitError != nil {
		return s.fatalCommitError
	}
	next.BytesSent, next.BytesReceived = s.link.bytesSent.Load(), s.link.bytesReceived.Load()
	s.onStep(step + ".before_commit")
	if err := writeState(s.directory, &next, records); err != nil {
		if !isCommitAbsent(s.directory, &next, err) { // Only a restart reads the outcome, and makes it durable.
			s.fatalCommitError = err
			s.stop(err)
		}
		return err
	}
	s.onStep(step + ".after_commit")
	for experiment, previous := range s.current.Swap(&next).listRuns() {
		removeOtherFiles(getTensorDirectory(s.directory, experiment), previous.listFiles(), &next.selectRun(experiment).Run)
	}
	s.changes.NotifySubscribers()
	return nil
}

// removeOtherFiles deletes those of names that run does not refer to.
func removeOtherFiles(tensorDirectory string, names []string, run *runState) {
	keptNames := run.listFiles()
	for _, name := range names {
		if !slices.Contains(keptNames, name) {
			removeFile(filepath.Join(tensorDirectory, name))
		}
	}
}

// waitUntil evaluates condition now and after each change of the view or the state. It returns false if ctx ends first.
func (s *stateStore) waitUntil(ctx context.Context, condition func() bool) bool {
	return s.changes.WaitUntil(ctx, condition)
}

// repeatOnChange calls action now, after each change and at least once per interval, until ctx ends.
func (s *stateStore) repeatOnChange(ctx context.Context, interval time.Duration, action func()) {
	for ctx.Err() == nil {
		changed := s.changes.GetChannel()
		action()
		select {
		case <-changed:
		case <-time.After(interval):
		case <-ctx.Done():
		}
	}
}

// runStore is the state, the files and the newest view of one run.
type runStore struct {
	*stateStore
	experiment, runDirectory, tensorDirectory string
	trainer                                   trainerActivity
	logger                                    *slog.Logger
	view                                      atomic.Pointer[timedView]
}

func newRunStore(shared *stateStore, experiment string) *runStore {
	s := &runStore{stateStore: shared, experiment: experiment}
	s.runDirectory, s.tensorDirectory = getRunDirectory(s.directory, experiment), getTensorDirectory(s.directory, experiment)
	s.trainer.restoreActivity(&s.getState().Run)
	return s
}

// cleanDirectory deletes the files of interrupted steps, and a damaged specification.
func (s *runStore) cleanDirectory() error {
	if err := cmp.Or(durable.MakeDirectory(s.tensorDirectory), os.Chmod(s.tensorDirectory, 0o700)); err != nil {
		return err
	}
	names, err := fs.Glob(os.DirFS(s.tensorDirectory), "*")
	run := &s.getState().Run
	removeOtherFiles(s.tensorDirectory, names, run)
	if content, err := os.ReadFile(s.getSpecificationPath(run)); err == nil && !run.Specification.IsZero() && digest.ComputeSHA256(content) != run.Specification {
		return os.Remove(s.getSpecificationPath(run))
	}
	return err
}

func (s *runStore) getState() *state {
	return s.current.Load().selectRun(s.experiment)
}

// mergeState returns the state to store for a successor of getState.
func (s *runStore) mergeState(next state) state {
	run := next.Run
	run.Trainer, next.Run = s.trainer.getProfile(), s.current.Load().Run
	next.setRun(s.experiment, run)
	return next
}

// commitState takes a successor of getState. The caller holds transitionMutex.
func (s *runStore) commitState(step string, next state, records ...LedgerRecord) error {
	if s.trainer.readsFiles.Load() && s.trainer.getProfile().Mode != ModeLockstep {
		defer s.collectionTimer.Reset(collectionDelay)
	} else {
		defer s.collectionTimer.Reset(pipelinedCollectionDelay)
	}
	return s.commitDirectory(step, s.mergeState(next), records...)
}

// changeState commits the result of change, which receives a copy of the current state.
func (s *runStore) changeState(step string, change func(next *state) []LedgerRecord) error {
	s.transitionMutex.Lock()
	defer s.transitionMutex.Unlock()
	next := *s.getState()
	records := change(&next)
	return s.commitState(step, next, records...)
}

func (s *runStore) getPath(run *runState, kind fileKind, number uint64) string {
	return filepath.Join(s.tensorDirectory, run.getFileName(kind, number))
}

func (s *runStore) getSpecificationPath(run *runState) string {
	return filepath.Join(s.tensorDirectory, run.getSpecificationName())
}

func (s *runStore) hasSpecification(run *runState) bool {
	return isFilePresent(s.getSpecificationPath(run))
}
