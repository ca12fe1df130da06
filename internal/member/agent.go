package member

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"sparsemerge/internal/client"
	"sparsemerge/internal/platform/durable"
	"sparsemerge/internal/platform/tcp"
	"sparsemerge/internal/platform/wait"
)

// AgentOptions configure RunAgent.
type AgentOptions struct {
	Directory string
	Logger    *slog.Logger
	// OnListen, if set, is called once the trainer can connect.
	OnListen func(socketPath string)
	// OnStep, if set, is called before and after each durable step with the step's name. Crash tests kill the process in it.
	OnStep func(name string)
}

// agent is what the runs of a member directory share. Each run has a runAgent.
type agent struct {
	key          ed25519.PrivateKey
	logger       *slog.Logger
	config       *liveConfig
	store        *stateStore
	marks        *markTracker
	restrictions *restrictionRecorder
	trimMutex    sync.Mutex

	// runsMutex guards runs, which has the started ones by name.
	runsMutex sync.Mutex
	runs      map[string]*runAgent
	group     sync.WaitGroup
}

// RunAgent serves the trainers of a member directory until ctx ends, the member is revoked or the state cannot be stored.
func RunAgent(ctx context.Context, options AgentOptions) error {
	if _, err := LoadConfig(options.Directory); err != nil {
		return err
	}
	lock, err := lockDirectory(options.Directory)
	if err != nil {
		return err
	}
	defer func() { _ = lock.Close() }()
	agentContext, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	a, err := openAgent(options, stop)
	if err != nil {
		return err
	}
	defer a.store.collectionTimer.Stop()
	production, err := a.startRun(agentContext, "")
	if err != nil {
		return err
	}
	for experiment := range a.store.current.Load().Experiments {
		if _, err := a.startRun(agentContext, experiment); err != nil {
			stop(err)
		}
	}
	a.group.Go(func() { a.recordMarks(agentContext, production.cluster) })
	a.group.Go(func() { a.restrictions.watchRestrictions(agentContext, a.reportError) })
	stop(a.serveTrainer(agentContext, options.OnListen))
	a.group.Wait()
	if ctx.Err() != nil {
		for _, run := range a.listStartedRuns() {
			a.group.Go(func() { run.announceStop(ctx) })
		}
		a.group.Wait()
		return nil
	}
	return context.Cause(agentContext)
}

// openAgent loads the identity and the state of a locked directory. It starts no activity.
func openAgent(options AgentOptions, stop context.CancelCauseFunc) (*agent, error) {
	directory, err := filepath.Abs(options.Directory)
	if err != nil {
		return nil, err
	}
	loaded, key, err := loadIdentity(directory)
	if err != nil {
		return nil, err
	}
	current, err := recoverState(directory)
	if err != nil {
		return nil, err
	}
	a := &agent{key: key, logger: options.Logger, config: new(liveConfig), runs: map[string]*runAgent{}, store: newStateStore(directory, current)}
	a.config.Store(&loaded)
	a.store.link.limiter = tcp.NewLimiter(func() float64 { return a.config.Load().BandwidthLimitMbit })
	if a.store.stop = stop; options.OnStep != nil {
		a.store.onStep = options.OnStep
	}
	a.marks = &markTracker{store: a.store}
	a.restrictions = &restrictionRecorder{store: a.store, marks: a.marks, key: key}
	return a, a.store.retireExperiments(func(experiment string) bool { return isExperimentDeleted(directory, experiment) })
}

// startRun returns the agent of a run, and on the first call starts its activities, which last until ctx ends or its directory is deleted.
func (a *agent) startRun(ctx context.Context, experiment string) (*runAgent, error) {
	a.runsMutex.Lock()
	defer a.runsMutex.Unlock()
	if run := a.runs[experiment]; run != nil {
		return run, nil
	}
	run, err := a.openRun(experiment)
	if err != nil {
		return nil, err
	}
	runContext, cancel := context.WithCancel(ctx)
	var activities sync.WaitGroup
	a.runs[experiment], run.handler = run, run.newHandler(runContext)
	run.startActivities(runContext, &activities)
	activities.Go(func() { (&ledgerTrimmer{&a.trimMutex, run.store, run.cluster}).enforceLedgerLimit(runContext) })
	a.group.Go(func() {
		isDeleted := waitForDeletion(ctx, a.store.directory, experiment)
		cancel()
		if activities.Wait(); isDeleted {
			a.retireRun(experiment)
		}
	})
	return run, nil
}

// retireRun forgets an experiment whose run directory was deleted, and whose activities have ended.
func (a *agent) retireRun(experiment string) {
	a.runsMutex.Lock()
	defer a.runsMutex.Unlock()
	a.store.transitionMutex.Lock()
	defer a.store.transitionMutex.Unlock()
	delete(a.runs, experiment)
	if err := a.store.retireExperiments(func(name string) bool { return name == experiment }); err != nil {
		a.logger.Warn("cannot forget a deleted experiment until the next start", "experiment", experiment, "error", err)
	}
}

func (a *agent) listStartedRuns() []*runAgent {
	a.runsMutex.Lock()
	defer a.runsMutex.Unlock()
	return slices.Collect(maps.Values(a.runs))
}

// recoverState returns the directory's state once that is durable.
func recoverState(directory string) (*state, error) {
	if err := errors.Join(durable.RemoveTemporaries(directory), createDatabase(directory, state{IsRecreated: true})); err != nil {
		return nil, err
	}
	// A restored copy may have wider permissions.
	if err := errors.Join(os.Chmod(filepath.Join(directory, KeyFileName), 0o600), os.Chmod(filepath.Join(directory, databaseFileName), 0o600)); err != nil {
		return nil, err
	}
	current, err := readState(directory)
	if err != nil {
		return nil, fmt.Errorf("%w; if the file is damaged, move it away, and the agent declares the residual lost and continues", err)
	}
	// A process that was killed inside a commit leaves a state that is readable but not yet durable.
	return current, durable.SyncFile(filepath.Join(directory, databaseFileName))
}

func (a *agent) reportError(err error) {
	for _, run := range a.listStartedRuns() {
		run.retries.reportError(err)
	}
}

// recordMarks sends each new mark to the cluster until ctx ends. It runs beside the upload, which it would otherwise delay.
func (a *agent) recordMarks(ctx context.Context, cluster *client.Client) {
	for a.store.waitUntil(ctx, func() bool { return a.marks.needsRecording() }) {
		startTime := time.Now()
		recorded, err := cluster.RecordStateMark(ctx, a.store.current.Load().getMark())
		if ctx.Err() != nil {
			return
		}
		if err != nil {
			a.reportError(fmt.Errorf("record the state mark: %w", err))
			wait.SleepForDuration(ctx, viewRetryInterval)
			continue
		}
		for _, run := range a.listStartedRuns() {
			run.planner.RecordRoundTrip(time.Since(startTime))
		}
		a.marks.recordedMark.Store(&recorded)
		a.store.changes.NotifySubscribers()
	}
}
