package member

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"
	"math"
	"net/http"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"sparsemerge/internal/client"
	"sparsemerge/internal/client/schedule"
	"sparsemerge/internal/format/protocol"
)

// runAgent follows the cluster's view of one run, and connects the components that serve the run's trainer.
type runAgent struct {
	key     ed25519.PrivateKey
	config  *liveConfig
	cluster *client.Client
	planner *schedule.Planner
	store   *runStore
	marks   *markTracker
	retries *retryLoops

	barrier     *sendBarrier
	policy      *policyChecker
	losses      *lossDetector
	downloads   *downloader
	startPoints *startPointSource
	tasks       *taskIssuer
	deltas      *deltaReceiver
	updates     *updateScheduler
	uploads     *uploader
	evaluations *evaluationReporter
	results     *resultFetcher

	// production is nil in the agent of the production run.
	production *runAgent
	handler    http.Handler
	isStopping atomic.Bool
	// storedCoordinators and storedRevocations are those in ConfigFileName. Only watchView uses them.
	storedCoordinators []string
	storedRevocations  protocol.Revocations
}

// openRun deletes the run's obsolete files. It starts no activity.
func (a *agent) openRun(experiment string) (*runAgent, error) {
	loaded, err := LoadConfig(a.store.directory)
	if err := cmp.Or(err, checkExperiment(a.store.directory, experiment)); err != nil {
		return nil, err
	}
	store := newRunStore(a.store, experiment)
	store.logger = a.logger
	options := clientOptions{experiment: experiment, lockedDirectory: store.directory, dialContext: store.link.dialCounted}
	if experiment != "" {
		options.lockedDirectory, store.logger = "", a.logger.With("experiment", experiment) // Only one client stores the key epochs.
	}
	retries := newRetryLoops(store)
	options.onFailure = func(address string, err error) { retries.reportError(fmt.Errorf("%s: %w", address, err)) }
	cluster, err := loaded.newClient(a.key, options)
	if err != nil {
		return nil, err
	}
	return a.newRunAgent(store, retries, cluster), store.cleanDirectory()
}

func (a *agent) newRunAgent(store *runStore, retries *retryLoops, cluster *client.Client) *runAgent {
	key, marks, planner := a.key, a.marks, new(schedule.Planner)
	r := &runAgent{
		key: key, config: a.config, cluster: cluster, planner: planner, store: store, marks: marks, retries: retries,
		barrier: &sendBarrier{directory: store.runDirectory}, policy: &policyChecker{store: store, config: a.config},
		storedCoordinators: a.config.Load().Coordinators, storedRevocations: a.config.Load().Revocations,
	}
	r.production = a.runs[""]
	guard := &sendGuard{store: store, restrictions: a.restrictions, barrier: r.barrier, policy: r.policy}
	r.losses = &lossDetector{store: store, marks: marks, cluster: cluster}
	residuals, versions := &residualStore{store: store, losses: r.losses, planner: planner, key: key}, &versionStore{store: store}
	r.downloads = &downloader{store: store, versions: versions, config: a.config, cluster: cluster, planner: planner, retries: retries}
	r.startPoints = &startPointSource{store: store, residuals: residuals, versions: versions}
	r.tasks = &taskIssuer{
		store: store, marks: marks, losses: r.losses, guard: guard, versions: versions, coordinateMaps: &r.downloads.coordinateMaps,
		startPoints: r.startPoints, config: a.config, planner: planner,
	}
	r.deltas = &deltaReceiver{store: store, marks: marks, guard: guard, residuals: residuals, tasks: r.tasks, startPoints: r.startPoints, planner: planner}
	updateTimer := time.AfterFunc(math.MaxInt64, store.changes.NotifySubscribers)
	r.updates = &updateScheduler{store: store, guard: guard, residuals: residuals, tasks: r.tasks, config: a.config, planner: planner, updateTimer: updateTimer}
	r.uploads = &uploader{store: store, marks: marks, guard: guard, losses: r.losses, cluster: cluster, key: key, planner: planner, updateTimer: updateTimer}
	r.evaluations = &evaluationReporter{store: store, guard: guard, cluster: cluster}
	r.results = &resultFetcher{store: store, evaluations: r.evaluations, startPoints: r.startPoints, cluster: cluster, getActivity: r.getActivity}
	newDownloads := func(purpose string) *resumableDownloads {
		directory := filepath.Join(store.runDirectory, downloadsDirectoryName, purpose)
		return &resumableDownloads{cluster: cluster, progress: &r.downloads.progress, runDirectory: store.runDirectory, directory: directory}
	}
	r.downloads.resumable, r.results.resumable = newDownloads("version"), newDownloads("result")
	return r
}

// startActivities runs them in group until ctx ends.
func (a *runAgent) startActivities(ctx context.Context, group *sync.WaitGroup) {
	group.Go(func() { a.watchView(ctx) })
	group.Go(func() { a.watchPolicy(ctx) })
	group.Go(func() { a.retries.followCluster(ctx, a.applyView) })
	group.Go(func() { a.retries.followCluster(ctx, a.downloads.downloadView) })
	group.Go(func() { a.retries.followCluster(ctx, a.downloads.completeCoordinateMap) })
}
