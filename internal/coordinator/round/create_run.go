package round

import (
	"slices"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/learning/recipe"
)

// CreateRun starts a run at version 0, and archives the one that it replaces.
type CreateRun struct {
	Request           protocol.RunRequest    `json:"request"`
	Subject           protocol.Subject       `json:"subject,omitzero"`
	ParameterCount    int                    `json:"parameter_count"`
	CheckpointSize    int64                  `json:"checkpoint_size"`
	Compressed        protocol.BlobReference `json:"compressed,omitzero"`
	Manifest          digest.Digest          `json:"manifest"`
	Recipe            recipe.State           `json:"recipe"`
	CoordinateMap     digest.Digest          `json:"coordinate_map,omitzero"`
	CoordinateMapSize int64                  `json:"coordinate_map_size,omitzero"`
}

// FindReplacedRun returns the run that request would archive, or nil: the current one of its experiment or of production,
// or else the oldest experiment that has ended, if protocol.MaximumExperimentCount is reached.
func (s *State) FindReplacedRun(request protocol.RunRequest) (*Run, error) {
	current := s.ListCurrentRuns()
	if slices.ContainsFunc(current, func(run *Run) bool { return run.Name == request.Name && run.Experiment != request.GetExperiment() }) {
		return nil, protocol.NewNameConflict(request.Name)
	}
	if run := s.GetCurrentRun(request.GetExperiment()); run != nil && !run.HasEnded() {
		return nil, protocol.NewRefusal(protocol.CodeConflict,
			"run %q is %s; stop it with `sparsemerge run stop --run %s` first, or pass --experiment with a new name", run.Name, run.GetState(), run.ID)
	} else if run != nil || !request.IsExperiment {
		return run, nil
	}
	experiments := slices.DeleteFunc(current, func(run *Run) bool { return run.Experiment == "" })
	if len(experiments) < protocol.MaximumExperimentCount {
		return nil, nil //nolint:nilnil // The request replaces no run.
	}
	if index := slices.IndexFunc(experiments, (*Run).HasEnded); index >= 0 {
		return experiments[index], nil
	}
	return nil, protocol.NewRefusal(protocol.CodeConflict, "%d experiments are active, which is the limit; stop one with `sparsemerge run stop --run NAME`", len(experiments))
}

func (c *CreateRun) computeDecision(s *State, _ *Command) (decision, error) {
	if _, err := s.FindRun(c.Request.Run); err == nil {
		return decision{}, protocol.NewRefusal(protocol.CodeConflict, "run %s already exists", c.Request.Run)
	}
	previous, err := s.FindReplacedRun(c.Request)
	if err != nil {
		return decision{}, err
	}
	if previous != nil && previous.IsResultPending() {
		return decision{}, protocol.NewRefusal(protocol.CodeConflict, "run %q has just finished, and its result is not final yet; repeat the command", previous.Name)
	}
	var members MemberSet
	for _, name := range c.Request.Members {
		member, err := s.findMemberByName(name)
		if err != nil {
			return decision{}, err
		}
		members.AddMember(member.ID)
	}
	return newEffect(func(log auditor) {
		participants := copyAbsences(s.GetCurrentRun(c.Request.GetExperiment()))
		if previous != nil {
			previous.recordContributions(s.Members)
			previous.archiveRun()
		}
		if !c.Request.IsExperiment {
			s.Audit.Activity = Activity{}
		}
		run := &Run{
			IsMasked: members != nil,
			ID:       c.Request.Run, Name: c.Request.Name, Experiment: c.Request.GetExperiment(), Members: members, Settings: c.Request.Settings,
			ParameterCount: c.ParameterCount, Specification: c.Request.Specification, Recipe: c.Recipe,
			CoordinateMap: c.CoordinateMap, CoordinateMapSize: c.CoordinateMapSize,
			Manifests:    []digest.Digest{c.Manifest},
			Retained:     NewRetained(protocol.BlobReference{Digest: c.Request.Checkpoint, Size: c.CheckpointSize}, c.Compressed),
			Participants: participants,
			Evaluation:   NewEvaluation(),
		}
		s.Runs = append(s.Runs, run)
		s.AddVoters(run)
		log(protocol.AuditRecord{
			Event: protocol.EventRunCreated, Run: run.ID, Detail: run.Name, Subject: c.Subject, Settings: &c.Request.Settings,
			IsExperiment: c.Request.IsExperiment, Members: c.Request.Members,
		})
	}), nil
}
