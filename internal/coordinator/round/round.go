package round

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/learning/recipe"
)

// Round is an unpublished round.
type Round struct {
	Descriptor protocol.Descriptor `json:"descriptor"`
	// Roster maps each eligible member to its weight.
	Roster map[uint32]uint32      `json:"roster"`
	Saved  map[uint32]SavedUpdate `json:"saved"`
	Closed bool                   `json:"closed"`
	// Elapsed is a lower bound of the monotonic time since the previous round closed.
	Elapsed time.Duration `json:"elapsed"`
	Hold    Hold          `json:"hold"`
}

// SavedUpdate is what the merge needs to know about a saved update.
type SavedUpdate struct {
	Digest   digest.Digest `json:"digest"`
	Size     int           `json:"size"`
	Checksum uint64        `json:"checksum"`
}

// ListUpdates returns the saved updates, sorted by member.
func (r *Round) ListUpdates() []protocol.SavedUpdate {
	updates := make([]protocol.SavedUpdate, 0, len(r.Saved))
	for member, saved := range r.Saved {
		updates = append(updates, protocol.SavedUpdate{Member: member, Weight: r.Roster[member], Update: saved.Digest})
	}
	slices.SortFunc(updates, func(a, b protocol.SavedUpdate) int { return cmp.Compare(a.Member, b.Member) })
	return updates
}

// getNextRoster returns the roster of a round that opened now, or nil if no round may open.
func (s *State) getNextRoster(run *Run) map[uint32]uint32 {
	if run.Paused || run.Ending != "" {
		return nil
	}
	roster := map[uint32]uint32{}
	for _, member := range s.Members {
		if member.State == protocol.MemberActive {
			roster[member.ID] = min(member.ContractCount, run.Settings.WeightCap)
		}
	}
	// MinimumMembers delays only the start: a later revocation or suspension must not halt the run.
	if len(roster) == 0 || (len(roster) < run.Settings.MinimumMembers && run.GetVersion() == 0 && run.Round == nil) {
		return nil
	}
	return roster
}

// GetNextRoundInput returns what the recipe needs to plan the next round, counting the unpublished round as trained
// if it has an update. It returns false if no round may open.
func (s *State) GetNextRoundInput(run *Run) (recipe.RoundInput, bool) {
	input := recipe.RoundInput{ParameterCount: run.ParameterCount, TrainedRoundCount: run.TrainedRoundCount, TotalRoundCount: run.Settings.Rounds}
	if run.Round != nil && len(run.Round.Saved) > 0 {
		input.TrainedRoundCount++
	}
	roster := s.getNextRoster(run)
	for _, member := range slices.Sorted(maps.Keys(roster)) {
		participant := run.Participants[member]
		input.Members = append(input.Members, recipe.Statistics{
			Weight: roster[member], Reported: participant.SavedCount > 0,
			Magnitude: float64(participant.Statistics.Magnitude), Norm: float64(participant.Statistics.Norm),
		})
	}
	return input, roster != nil && input.TrainedRoundCount < input.TotalRoundCount
}

func (r *Run) openRound(roster map[uint32]uint32, plan recipe.Plan, elapsed time.Duration) {
	version := r.GetVersion()
	r.Round = &Round{
		Descriptor: protocol.Descriptor{
			Run: r.ID, Round: version + 1, BaseVersion: version, BaseManifest: r.Manifests[version],
			RosterCount: len(roster), QuorumCount: (len(roster)*r.Settings.QuorumPercent + 99) / 100, Plan: plan,
			DeadlineSeconds: r.Settings.DeadlineSeconds, TrainingSeconds: r.Settings.TrainingSeconds, LocalSteps: r.Settings.LocalSteps,
		},
		Roster: roster, Saved: map[uint32]SavedUpdate{}, Elapsed: elapsed, Hold: r.planHold(roster, plan, elapsed),
	}
}

// findRound returns the run and its unpublished round if that round has the given number, or nil.
func (s *State) findRound(id protocol.RunID, number uint32) (*Run, *Round) {
	run := s.GetLastRun()
	if run == nil || run.ID != id || run.Round == nil || run.Round.Descriptor.Round != number {
		return nil, nil
	}
	return run, run.Round
}

// OpenRound opens the first round, or the next one after a pause.
type OpenRound struct {
	Run   protocol.RunID `json:"run"`
	Round uint32         `json:"round"`
	Plan  recipe.Plan    `json:"plan"`
}

func (c *OpenRound) decide(s *State, _ *Command) (decision, error) {
	run, err := s.FindRun(c.Run)
	if err != nil || run.Round != nil || c.Round != run.GetVersion()+1 {
		return decision{}, err
	}
	roster := s.getNextRoster(run)
	if roster == nil {
		return decision{}, nil
	}
	return decide(func(auditor) { run.openRound(roster, c.Plan, 0) }), nil
}

// Tick commits the monotonic time that has elapsed in a round, and closes the round at its deadline.
type Tick struct {
	Run     protocol.RunID `json:"run"`
	Round   uint32         `json:"round"`
	Elapsed time.Duration  `json:"elapsed"`
}

func (c *Tick) decide(s *State, _ *Command) (decision, error) {
	run, round := s.findRound(c.Run, c.Round)
	if round == nil || round.Closed || c.Elapsed <= round.Elapsed {
		return decision{}, nil
	}
	return decide(func(auditor) { round.Elapsed, round.Closed = c.Elapsed, c.Elapsed >= run.GetDeadline() }), nil
}

// CountNeededUpdates returns how many more updates close the round, or 0 if it is not open.
func (s *State) CountNeededUpdates(id protocol.RunID, number uint32) int {
	_, round := s.findRound(id, number)
	if round == nil || round.Closed {
		return 0
	}
	return round.Descriptor.QuorumCount - len(round.Saved)
}
