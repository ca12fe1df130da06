package member

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"

	"sparsemerge/internal/client"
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

func (a *agent) getRunTerms(run *runState, view *timedView) RunTerms {
	terms := RunTerms{SpecificationPath: a.getSpecificationPath(run), Rounds: view.Rounds, ContractCount: view.Member.ContractCount}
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

// describeRun returns nil until the agent has the specification of a current run other than previousID, and its status
// shows any loss.
func (a *agent) describeRun(previousID string) (*RunDescription, error) {
	a.transitionMutex.Lock()
	defer a.transitionMutex.Unlock()
	view, run := a.view.Load(), &a.state.Load().Run
	if view == nil || view.Run != run.ID || run.ID.String() == previousID || !a.hasSpecification(run) || a.describeLoss(view) != "" {
		return nil, nil //nolint:nilnil // No run is a regular result.
	}
	refusal, err := a.admitTrainer(view)
	return &RunDescription{Run: run.ID, RunState: view.RunState, PolicyRefusal: refusal, RunTerms: a.getRunTerms(run, view)}, err
}

// enterRun replaces the current run's state if the view names another run, or the directory was enrolled as another member.
func (a *agent) enterRun(ctx context.Context, view *timedView) error {
	if err := a.restoreFirstRun(ctx, view); err != nil {
		return err
	}
	current := a.state.Load()
	if current.Run.ID == view.Run && current.Run.Member == view.Member.ID {
		return a.restoreSpecification(ctx, &current.Run)
	}
	if slices.Contains(current.RetiredRuns, view.Run) {
		return fmt.Errorf("the cluster offers run %s, which this member has already left for a later run; "+
			"tell the operator that the cluster was rolled back", view.Run)
	}
	if outbox := current.Run.GetOutbox(); outbox != nil {
		// A conclusive refusal means that the cluster no longer has that round.
		if err := a.resolveByManifest(ctx, outbox); err != nil && protocol.GetCode(err) == "" {
			return err
		}
	}
	if err := a.reportLoss(ctx); err != nil && protocol.GetCode(err) == "" {
		return err
	}
	run := runState{ID: view.Run, Member: view.Member.ID}
	specification, err := a.storeSpecification(ctx, &run)
	if err != nil {
		return err
	}
	run.ParameterCount, run.CoordinateMap = specification.ParameterCount, specification.CoordinateMap
	run.CoordinateMapHead = specification.CoordinateMapHead
	a.runMutex.Lock()
	defer a.runMutex.Unlock()
	a.cluster.SetRequiredLink(0)
	a.logger.Info("entering run", "run", run.ID, "parameter_count", run.ParameterCount)
	return a.changeState("run", func(next *state) (records []LedgerRecord) {
		if previous := next.Run.ID; !previous.IsZero() {
			records = append(records, LedgerRecord{Event: EventRetired, Run: previous})
			if previous != run.ID {
				next.RetiredRuns = append(slices.Clone(next.RetiredRuns), previous)
			}
		}
		next.Run = run
		return records
	})
}

func (a *agent) getSpecificationPath(run *runState) string {
	return filepath.Join(a.tensorDirectory, run.getSpecificationName())
}

func (a *agent) hasSpecification(run *runState) bool {
	return isFilePresent(a.getSpecificationPath(run))
}

func (a *agent) restoreSpecification(ctx context.Context, run *runState) error {
	if a.hasSpecification(run) {
		return nil
	}
	if _, err := a.storeSpecification(ctx, run); err != nil {
		return err
	}
	a.changes.NotifySubscribers()
	return nil
}

func (a *agent) storeSpecification(ctx context.Context, run *runState) (protocol.Specification, error) {
	specification, encoded, err := a.cluster.GetSpecification(ctx, run.ID)
	if err != nil {
		return specification, err
	}
	if err := specification.ValidateFields(); err != nil {
		return specification, fmt.Errorf("this release cannot read the run: %w; upgrade sparsemerge", err)
	}
	if err := durable.MakeDirectory(a.tensorDirectory); err != nil { // It may have been deleted to free a disk.
		return specification, err
	}
	return specification, durable.WriteFile(a.getSpecificationPath(run), encoded)
}
