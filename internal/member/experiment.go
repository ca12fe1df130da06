package member

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"time"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/wait"
)

// A member directory takes part in the production run and in any experiments. An experiment has a name, under which runs
// follow each other as production runs do. Everything but a runState and a run directory is shared. The production run
// has the name "". See journal/member-experiments.md.

const experimentsDirectoryName = "experiments"

// getRunDirectory returns the directory with the tensors, the result and the trainer's files of a run.
func getRunDirectory(directory, experiment string) string {
	if experiment == "" {
		return directory
	}
	return filepath.Join(directory, experimentsDirectoryName, experiment)
}

func getTensorDirectory(directory, experiment string) string {
	return filepath.Join(getRunDirectory(directory, experiment), tensorDirectoryName)
}

// checkExperiment refuses an experiment whose run directory no trainer has created.
func checkExperiment(directory, experiment string) error {
	if experiment == "" {
		return nil
	}
	if err := protocol.ValidateExperiment(experiment); err != nil {
		return err
	}
	_, err := os.Stat(getRunDirectory(directory, experiment))
	if errors.Is(err, fs.ErrNotExist) {
		return protocol.NewRefusal(protocol.CodeMalformed, "%s has not joined the experiment %q; `sparsemerge-train --run %[2]s` joins it", directory, experiment)
	}
	return err
}

// listRuns returns the production run and the experiments of a stored state, by name.
func (s *state) listRuns() map[string]runState {
	runs := map[string]runState{"": s.Run}
	maps.Copy(runs, s.Experiments)
	return runs
}

// selectRun returns a stored state with an experiment's run in place of the production run.
func (s *state) selectRun(experiment string) *state {
	if experiment == "" {
		return s
	}
	selected := *s
	selected.Run = s.Experiments[experiment]
	return &selected
}

// setRun changes a copy of a stored state.
func (s *state) setRun(experiment string, run runState) {
	if experiment == "" {
		s.Run = run
		return
	}
	runs := map[string]runState{}
	maps.Copy(runs, s.Experiments)
	runs[experiment], s.Experiments = run, runs
}

// findExperiment returns the name under which the directory takes part in run, or "".
func (s *state) findExperiment(run protocol.RunID) string {
	for experiment, candidate := range s.Experiments {
		if candidate.ID == run {
			return experiment
		}
	}
	return ""
}

func isExperimentDeleted(directory, experiment string) bool {
	return protocol.GetCode(checkExperiment(directory, experiment)) != ""
}

// waitForDeletion returns true once the run directory of experiment is gone, and false if ctx ends first.
func waitForDeletion(ctx context.Context, directory, experiment string) bool {
	for wait.SleepForDuration(ctx, time.Second) {
		if isExperimentDeleted(directory, experiment) {
			return true
		}
	}
	return false
}

// retireExperiments forgets each experiment for which isDeleted holds.
func (s *stateStore) retireExperiments(isDeleted func(experiment string) bool) error {
	next := *s.current.Load()
	next.Experiments = maps.Clone(next.Experiments)
	var records []LedgerRecord
	for experiment, run := range next.Experiments {
		if isDeleted(experiment) {
			delete(next.Experiments, experiment)
			records = append(records, LedgerRecord{Event: EventRetired, Run: run.ID})
		}
	}
	if records == nil {
		return nil
	}
	return s.commitDirectory("run", next, records...)
}
