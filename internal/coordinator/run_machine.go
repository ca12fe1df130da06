package coordinator

import (
	"sync/atomic"
	"time"

	"sparsemerge/internal/coordinator/policy"
	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/protocol"
)

// runMachine is the part of the machine that concerns one current run. The machine's mutex guards it.
type runMachine struct {
	machine    *machine
	id         protocol.RunID
	experiment string
	clock      roundClock
	progress   runProgress
	// admissions signals that an update was saved, and enrolments that a member enrolled.
	admissions, enrolments chan struct{}
	// preparedDownload is what members will download once this replica has committed the version that it has prepared.
	preparedDownload atomic.Pointer[protocol.PreviewStep]
}

// runProgress changes with any member's view, the result of a deferred update, and the time of the next tick.
type runProgress struct {
	viewTag         string
	hasSavedUpdates bool
	nextExpiry      time.Duration
}

func newRunMachine(machine *machine, run *round.Run) *runMachine {
	return &runMachine{machine: machine, id: run.ID, experiment: run.Experiment, admissions: make(chan struct{}, 1), enrolments: make(chan struct{}, 1)}
}

func (r *runMachine) observeRun(run *round.Run) (hasProgressed bool) {
	r.clock.observeRound(run, time.Now())
	progress := runProgress{viewTag: run.ComputeViewTag()}
	if run.Round != nil {
		progress.hasSavedUpdates, progress.nextExpiry = len(run.Round.Saved) > 0, policy.GetNextEvent(run)
	}
	hasProgressed, r.progress = progress != r.progress, progress
	return hasProgressed
}

// readRun is machine.readState with the run. It does not call visit once the run is archived.
func (r *runMachine) readRun(visit func(state *round.State, run *round.Run)) {
	r.machine.readState(func(state *round.State) {
		if run := state.GetCurrentRun(r.experiment); run != nil && run.ID == r.id {
			visit(state, run)
		}
	})
}
