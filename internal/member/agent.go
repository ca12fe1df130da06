package member

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"sparsemerge/internal/client"
	"sparsemerge/internal/client/schedule"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/durable"
	"sparsemerge/internal/platform/tcp"
	"sparsemerge/internal/platform/wait"
)

// A pipelined round soon needs the memory again, and faulting it in would add over half to its CPU time.
const collectionDelay, pipelinedCollectionDelay = time.Second, time.Minute

// AgentOptions configure RunAgent.
type AgentOptions struct {
	Directory string
	Logger    *slog.Logger
	// OnListen, if set, is called once the trainer can connect.
	OnListen func(socketPath string)
	// OnStep, if set, is called before and after each durable step with the step's name. Crash tests kill the process in it.
	OnStep func(name string)
}

// agent has eight activities: watchView follows the cluster's view, followCluster reacts to it once for uploads and once
// for downloads, recordMarks reports the state's mark, watchRestrictions records restrictions, watchPolicy applies the
// policy, enforceLedgerLimit deletes old records, and the socket's handlers issue tasks and accept deltas.
// None holds transitionMutex during a network call.
type agent struct {
	directory, tensorDirectory string
	config                     Config
	key                        ed25519.PrivateKey
	cluster                    *client.Client
	logger                     *slog.Logger
	onStep                     func(name string)
	stop                       context.CancelCauseFunc

	state atomic.Pointer[state]
	// runMutex keeps the state in its run during a download.
	runMutex sync.Mutex
	// transitionMutex serializes every sequence of reading the state and committing its successor, and guards this group.
	transitionMutex  sync.Mutex
	fatalCommitError error
	// preparedTask is the task whose start point this process has written.
	preparedTask *issuedTask
	// stepSeconds is the trainer's last report.
	stepSeconds float32
	// updateTimer announces a change when an update is due.
	updateTimer *time.Timer

	subject atomic.Pointer[cachedSubject]
	// newestConfig is what watchPolicy has read last.
	newestConfig atomic.Pointer[Config]
	limiter      *tcp.Limiter
	isStopping   atomic.Bool

	holdProbeMutex sync.Mutex
	// isTrainerScanning is whether the last request for a task had scanningParameter.
	isTrainerScanning atomic.Bool
	// discardCount counts the discards of this process.
	discardCount atomic.Int64
	// pendingEvaluationCount counts the losses that are being sent to the cluster.
	pendingEvaluationCount atomic.Int64
	// isEvaluationCanceled holds from a report that was canceled or met a hold until the next loss or request for a result.
	isEvaluationCanceled atomic.Bool

	// finalCandidate is the last candidate of a finished run, until the result is known, which it may be.
	finalCandidate atomic.Pointer[downloadedVersion]
	// taskFloor is the newest version that a task may have had, also before a restart or the loss of the disk.
	taskFloor atomic.Pointer[runVersion]
	// finishedTask is the last task of a finished run that this process has issued.
	finishedTask atomic.Pointer[Task]

	view atomic.Pointer[timedView]
	// storedRevocations are those in ConfigFileName. Only watchView uses them.
	storedRevocations protocol.Revocations
	// recordedMark is the cluster's last answer to recordMarks, until a later view supersedes it.
	recordedMark atomic.Pointer[protocol.StateMark]
	// verifiedVersion is the held version once this process has verified its file.
	verifiedVersion atomic.Pointer[heldVersion]
	coordinateMaps  coordinateMapStore
	download        atomic.Pointer[DownloadProgress]
	changes         wait.Broadcaster
	// readinessChanges wakes only pollView and waitForEvaluations, so a failing catch-up does not cut its own retry interval short.
	readinessChanges wait.Broadcaster

	trainer trainerActivity
	planner schedule.Planner
	// trainingEnd is when the trainer should submit the delta of the task that this process issued last.
	trainingEnd atomic.Pointer[time.Time]

	bytesSent, bytesReceived atomic.Int64
	// unfinishedCount is the number of followCluster loops whose last attempt is in progress or has failed.
	unfinishedCount atomic.Int32
	lastError       atomic.Pointer[reportedError]
	warningLimiter  rate.Sometimes
	// collectionTimer returns the heap's garbage to the system after the last commit of a burst. An idle agent allocates
	// too little to start a collection, and hundreds of agents may share one machine.
	collectionTimer *time.Timer
}

// RunAgent serves the trainer of a member directory until ctx ends, the member is revoked or the state cannot be stored.
func RunAgent(ctx context.Context, options AgentOptions) error {
	directory, err := filepath.Abs(options.Directory)
	if err != nil {
		return err
	}
	if _, err := LoadConfig(directory); err != nil {
		return err
	}
	lock, err := lockDirectory(directory)
	if err != nil {
		return err
	}
	defer func() { _ = lock.Close() }()
	agentContext, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	a := &agent{
		directory: directory, tensorDirectory: filepath.Join(directory, tensorDirectoryName), logger: options.Logger,
		onStep: options.OnStep, stop: stop, warningLimiter: rate.Sometimes{Interval: 10 * time.Second},
	}
	a.collectionTimer = time.AfterFunc(collectionDelay, func() {
		runtime.GC() // A sync.Pool releases its buffers only in the second collection.
		debug.FreeOSMemory()
	})
	defer a.collectionTimer.Stop()
	a.updateTimer = time.AfterFunc(0, a.changes.NotifySubscribers)
	if a.onStep == nil {
		a.onStep = func(string) {}
	}
	if err := a.openDirectory(); err != nil {
		return err
	}
	var group sync.WaitGroup
	group.Go(func() { a.watchView(agentContext) })
	group.Go(func() { a.followCluster(agentContext, a.applyView) })
	group.Go(func() { a.followCluster(agentContext, a.downloadView) })
	group.Go(func() { a.followCluster(agentContext, a.completeCoordinateMap) })
	group.Go(func() { a.recordMarks(agentContext) })
	group.Go(func() { a.watchRestrictions(agentContext) })
	group.Go(func() { a.watchPolicy(agentContext) })
	group.Go(func() { a.enforceLedgerLimit(agentContext) })
	stop(a.serveTrainer(agentContext, options.OnListen))
	group.Wait()
	if ctx.Err() != nil {
		a.announceStop(ctx)
		return nil
	}
	return context.Cause(agentContext)
}

// openDirectory loads the identity and the state, and deletes the files of interrupted steps.
func (a *agent) openDirectory() (err error) {
	if a.config, a.key, err = loadIdentity(a.directory); err != nil {
		return err
	}
	a.storedRevocations = a.config.Revocations
	a.newestConfig.Store(&a.config)
	a.limiter = tcp.NewLimiter(func() float64 { return a.newestConfig.Load().BandwidthLimitMbit })
	if a.cluster, err = a.config.newClient(a.key, clientOptions{lockedDirectory: a.directory, dialContext: a.dialCounted, onFailure: func(address string, err error) {
		a.reportError(fmt.Errorf("%s: %w", address, err))
	}}); err != nil {
		return err
	}
	if err := errors.Join(durable.RemoveTemporaries(a.directory), durable.MakeDirectory(a.tensorDirectory)); err != nil {
		return err
	}
	if err := createDatabase(a.directory, state{IsRecreated: true}); err != nil {
		return err
	}
	// A restored copy may have wider permissions.
	for name, mode := range map[string]os.FileMode{KeyFileName: 0o600, databaseFileName: 0o600, tensorDirectoryName: 0o700} {
		if err := os.Chmod(filepath.Join(a.directory, name), mode); err != nil {
			return err
		}
	}
	current, err := readState(a.directory)
	if err != nil {
		return fmt.Errorf("%w; if the file is damaged, move it away, and the agent declares the residual lost and continues", err)
	}
	// A process that was killed inside a commit leaves a state that is readable but not yet durable.
	if err := durable.SyncFile(filepath.Join(a.directory, databaseFileName)); err != nil {
		return err
	}
	a.trainer.restoreActivity(current)
	a.state.Store(current)
	a.bytesSent.Store(current.BytesSent)
	a.bytesReceived.Store(current.BytesReceived)
	entries, err := os.ReadDir(a.tensorDirectory)
	for _, entry := range entries {
		if !slices.Contains(current.Run.listFiles(), entry.Name()) {
			removeFile(filepath.Join(a.tensorDirectory, entry.Name()))
		}
	}
	return err
}

// commitState makes next the durable state, then deletes the files that only the previous state refers to.
// The caller holds transitionMutex.
func (a *agent) commitState(step string, next state, records ...LedgerRecord) error {
	if a.fatalCommitError != nil {
		return a.fatalCommitError
	}
	previous := a.state.Load()
	next.Trainer, next.BytesSent, next.BytesReceived = a.trainer.getProfile(), a.bytesSent.Load(), a.bytesReceived.Load()
	a.onStep(step + ".before_commit")
	if err := writeState(a.directory, &next, records); err != nil {
		if !isCommitAbsent(a.directory, &next, err) { // Only a restart reads the outcome, and makes it durable.
			a.fatalCommitError = err
			a.stop(err)
		}
		return err
	}
	a.onStep(step + ".after_commit")
	a.state.Store(&next)
	keptNames := next.Run.listFiles()
	for _, name := range previous.Run.listFiles() {
		if !slices.Contains(keptNames, name) {
			removeFile(filepath.Join(a.tensorDirectory, name))
		}
	}
	a.changes.NotifySubscribers()
	if a.trainer.readsFiles.Load() {
		a.collectionTimer.Reset(collectionDelay)
	} else {
		a.collectionTimer.Reset(pipelinedCollectionDelay)
	}
	return nil
}

// changeState commits the result of change, which receives a copy of the current state.
func (a *agent) changeState(step string, change func(next *state) []LedgerRecord) error {
	a.transitionMutex.Lock()
	defer a.transitionMutex.Unlock()
	next := *a.state.Load()
	records := change(&next)
	return a.commitState(step, next, records...)
}

func (a *agent) getPath(run *runState, kind fileKind, number uint64) string {
	return filepath.Join(a.tensorDirectory, run.getFileName(kind, number))
}

type reportedError struct {
	message    string
	reportTime time.Time
}

// clearError forgets a failure that precedes view. Steps that succeed with an older view prove nothing about the cluster.
func (a *agent) clearError(view *timedView) {
	if last := a.lastError.Load(); last != nil && last.reportTime.Before(view.receiveTime) {
		a.lastError.CompareAndSwap(last, nil)
	}
}

// reportError shows a failure that the agent retries in the status and, at a limited rate, in the log.
func (a *agent) reportError(err error) {
	message := explainError(err).Error()
	a.lastError.Store(&reportedError{message: message, reportTime: time.Now()})
	a.warningLimiter.Do(func() { a.logger.Warn("retrying after a failure", "error", message) })
}
