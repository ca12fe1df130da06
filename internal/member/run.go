package member

import (
	"context"
	"fmt"
	"slices"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/durable"
)

// RunTerms are the settings of a run that a trainer needs both before and during its rounds.
type RunTerms struct {
	SpecificationPath string `json:"specification_path"`
	// Rounds is the run's total number of rounds.
	Rounds int `json:"rounds"`
	// ContractCount is the count that the operator declared for this member.
	ContractCount uint32 `json:"contract_count"`
	// Privacy is nil unless the run requires it.
	Privacy *protocol.Privacy `json:"privacy"`
}

// RunDescription lets a trainer prepare before the agent has a version and before a round is open.
type RunDescription struct {
	Run      protocol.RunID    `json:"run_id"`
	RunState protocol.RunState `json:"run_state"`
	// PolicyRefusal is nil if the member accepts the run.
	PolicyRefusal *PolicyRefusal `json:"policy_refusal"`
	RunTerms
}

func (s *runStore) getRunTerms(run *runState, view *timedView) RunTerms {
	terms := RunTerms{SpecificationPath: s.getSpecificationPath(run), Rounds: view.Rounds, ContractCount: view.Member.ContractCount}
	if privacy := getTrainerPrivacy(view.View); privacy.IsRequired() {
		terms.Privacy = &privacy
	}
	return terms
}

// getTrainerPrivacy returns the privacy that the trainer is told to apply.
func getTrainerPrivacy(view client.View) protocol.Privacy {
	if view.Round != nil {
		return view.Round.Privacy
	}
	return view.Privacy
}

// enterRun replaces the current run's state if the view names another run, or the directory was enrolled as another member.
func (a *runAgent) enterRun(ctx context.Context, view *timedView) error {
	current := a.store.getState()
	if current.Run.ID == view.Run && current.Run.Member == view.Member.ID {
		return a.restoreSpecification(ctx, current.Run)
	}
	if slices.Contains(current.RetiredRuns, view.Run) {
		return fmt.Errorf("the cluster offers run %s, which this member has already left for a later run; "+
			"tell the operator that the cluster was rolled back", view.Run)
	}
	if outbox := current.Run.GetOutbox(); outbox != nil {
		// A conclusive refusal means that the cluster no longer has that round.
		if err := a.uploads.resolveByManifest(ctx, outbox); err != nil && protocol.GetCode(err) == "" {
			return err
		}
	}
	if err := a.losses.reportLoss(ctx); err != nil && protocol.GetCode(err) == "" {
		return err
	}
	run := runState{ID: view.Run, Member: view.Member.ID}
	specification, err := a.storeSpecification(ctx, &run)
	if err != nil {
		return err
	}
	run.ParameterCount, run.CoordinateMap = specification.ParameterCount, specification.CoordinateMap
	run.CoordinateMapHead = specification.CoordinateMapHead
	a.downloads.runMutex.Lock()
	defer a.downloads.runMutex.Unlock()
	a.cluster.SetRequiredLink(0)
	a.store.logger.Info("entering run", "run", run.ID, "parameter_count", run.ParameterCount)
	return a.store.changeState("run", func(next *state) (records []LedgerRecord) {
		if previous := next.Run.ID; !previous.IsZero() {
			records = append(records, LedgerRecord{Event: EventRetired, Run: previous})
			if previous != run.ID {
				next.RetiredRuns = append(slices.Clone(next.RetiredRuns), previous)
			}
		}
		run.DiscardEpoch = next.Run.DiscardEpoch
		next.Run = run
		return records
	})
}

func (a *runAgent) restoreSpecification(ctx context.Context, run runState) error {
	if a.store.hasSpecification(&run) && !run.Specification.IsZero() {
		return nil
	}
	if _, err := a.storeSpecification(ctx, &run); err != nil {
		return err
	}
	return a.store.changeState("specification", func(next *state) []LedgerRecord { next.Run.Specification = run.Specification; return nil })
}

// storeSpecification writes the file, and sets run.Specification.
func (a *runAgent) storeSpecification(ctx context.Context, run *runState) (protocol.Specification, error) {
	specification, encoded, err := a.cluster.GetSpecification(ctx, run.ID)
	if err != nil {
		return specification, err
	}
	if err := specification.ValidateFields(); err != nil {
		return specification, fmt.Errorf("this release cannot read the run: %w; upgrade sparsemerge", err)
	}
	if err := checkExperiment(a.store.directory, a.store.experiment); err != nil {
		return specification, err
	}
	if err := durable.MakeDirectory(a.store.tensorDirectory); err != nil { // It may have been deleted to free a disk.
		return specification, err
	}
	run.Specification = digest.ComputeSHA256(encoded)
	return specification, durable.WriteFile(a.store.getSpecificationPath(run), encoded)
}
