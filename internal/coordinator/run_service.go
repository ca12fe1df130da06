package coordinator

import (
	"context"
	"log/slog"
	"sync"

	"sparsemerge/internal/coordinator/mergepool"
	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/protocol"
)

// runService is a replica's work on one run, and owns the memory for it. See journal/concurrent-runs.md.
type runService struct {
	weights   *weightsCache
	stopTasks context.CancelFunc
}

// runSupervisor has a runService for each run that needs one.
type runSupervisor struct {
	log      *commandLog
	peers    *peerSet
	keys     *keyring
	versions *versionSource
	pool     *mergepool.Pool
	logger   *slog.Logger

	// mutex guards services. tasks counts the services whose tasks have not returned.
	mutex    sync.Mutex
	services map[protocol.RunID]*runService
	tasks    sync.WaitGroup
}

// needsService is true for a finished production run too, because protocol.RouteWeights serves it from memory.
func needsService(run *round.Run) bool {
	return !run.HasEnded() || run.IsCompressedCheckpointDue() || run.IsBackwardRefinementDue() ||
		(run.Ending == protocol.RunFinished && run.Experiment == "")
}

// superviseRuns starts and stops services. They all end with ctx.
func (s *runSupervisor) superviseRuns(ctx context.Context) error {
	needed := map[protocol.RunID]*runMachine{}
	s.log.machine.readState(func(state *round.State) {
		for _, run := range state.ListCurrentRuns() {
			if needsService(run) {
				needed[run.ID] = s.log.machine.runs[run.ID]
			}
		}
	})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for id, service := range s.services {
		if needed[id] == nil {
			service.stopTasks()
			delete(s.services, id)
		}
	}
	for id, run := range needed {
		if s.services[id] == nil {
			s.services[id] = s.startService(ctx, run)
		}
	}
	return nil
}

func (s *runSupervisor) startService(ctx context.Context, run *runMachine) *runService {
	logger, weights := s.logger.With("run", run.id), &weightsCache{source: s.versions}
	follower := newVersionFollower(run, s.log, weights, logger)
	ticker := &ticker{run: run, log: s.log}
	opener := &roundOpener{run: run, log: s.log, peers: s.peers}
	contacts := &contactRecorder{run: run, log: s.log, peers: s.peers}
	publisher := &publisher{run: run, log: s.log, keys: s.keys, merger: s.pool.NewMerger(), weights: weights, logger: logger}
	screener := &screener{run: run, log: s.log, pool: s.pool}
	ctx, cancel := context.WithCancel(ctx)
	s.tasks.Go(func() {
		defer follower.releaseBlobs()
		runTasks(ctx, s.log, logger, []task{
			{name: "follow versions", step: follower.followVersions, getInterval: follower.getInterval, followsProgress: true},
			{name: "commit elapsed time", step: ticker.commitElapsedTime, getInterval: ticker.getTickDelay, followsProgress: true},
			{name: "open round", isLeaderOnly: true, step: opener.openRound, getInterval: opener.getInterval, followsProgress: true, events: run.enrolments},
			{name: "record contacts", isLeaderOnly: true, step: contacts.recordContacts},
			{name: "advance round", isLeaderOnly: true, step: publisher.advanceRound, followsProgress: true, events: run.admissions},
			{name: "screen members", isLeaderOnly: true, step: screener.screenMembers, followsProgress: true},
		})
	})
	return &runService{weights: weights, stopTasks: cancel}
}

// findWeights returns nil if the run has no service.
func (s *runSupervisor) findWeights(id protocol.RunID) *weightsCache {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if service := s.services[id]; service != nil {
		return service.weights
	}
	return nil
}
