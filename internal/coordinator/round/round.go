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
	Elapsed      time.Duration `json:"elapsed"`
	Reservations Reservations  `json:"hold"`
	// Target is the elapsed time at which the members' uploads should be complete, or 0 if they have no common end.
	Target time.Duration `json:"target,omitzero"`
	// AwaitsTrainers keeps Elapsed at 0 until a member is ready or sends an update.
	AwaitsTrainers bool `json:"awaits_trainers,omitzero"`
	// ConcealingWeight is the smallest weight whose update counts towards minimum_updates.
	ConcealingWeight uint32 `json:"concealing_weight,omitzero"`
	// Pending is empty once an update is saved. An update that is still pending when the round closes is stale.
	Pending map[uint32]PendingUpdate `json:"pending,omitempty"`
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

// GetNextRoundInput returns what the recipe needs to plan the next round, counting the unpublished round as trained
// if it has an update. It returns false if no round may open.
func (s *State) GetNextRoundInput(run *Run) (recipe.RoundInput, bool) {
	input := recipe.RoundInput{ParameterCount: run.ParameterCount, TrainedRoundCount: run.TrainedRoundCount, TotalRoundCount: run.Settings.Rounds}
	input.PreviousGain, input.IsPrivate = run.LastGain, run.Settings.Privacy.IsRequired()
	lastRound := run.GetVersion()
	if run.Round != nil {
		lastRound++
		input.TrainedRoundCount += min(1, len(run.Round.Saved))
	}
	roster := s.GetNextRoster(run)
	for _, member := range slices.Sorted(maps.Keys(roster)) {
		participant := run.Participants[member]
		if input.TrainedRoundCount == 1 && participant.LastSavedRound == lastRound {
			input.FollowsFirstQuorum = true
		}
		// Reports count for as many rounds as the whole roster needs to be saved: a minority can be most of one quorum.
		if int(lastRound-participant.LastSavedRound)*run.Settings.QuorumPercent >= 100 {
			participant.Statistics.VersionDivergence = 0
		}
		input.Members = append(input.Members, recipe.Statistics{
			Weight: roster[member], Reported: participant.SavedCount > 0 || participant.Statistics != Statistics{},
			Magnitude: float64(participant.Statistics.Magnitude), Norm: float64(participant.Statistics.Norm),
			VersionDivergence: float64(participant.Statistics.VersionDivergence),
		})
	}
	return input, roster != nil && input.TrainedRoundCount < input.TotalRoundCount
}

// openRound opens the next round, unless none may open or plan was computed from another revision of the settings.
func (s *State) openRound(run *Run, plan recipe.Plan, settingsRevision uint32, elapsed time.Duration) {
	roster := s.GetNextRoster(run)
	if roster == nil || settingsRevision != run.SettingsRevision {
		return
	}
	version, settings := run.GetVersion(), run.Settings
	descriptor := protocol.Descriptor{
		Run: run.ID, Round: version + 1, BaseVersion: version, BaseManifest: run.Manifests[version],
		RosterCount: len(roster), QuorumCount: run.ComputeQuorumCount(len(roster)), Plan: plan,
		DeadlineSeconds: settings.DeadlineSeconds, TrainingSeconds: settings.TrainingSeconds, LocalSteps: settings.LocalSteps,
		Overlap: settings.Overlap, Privacy: settings.Privacy.GetRequirement(),
	}
	if settings.MinimumUpdates > 1 {
		descriptor.MinimumUpdates, descriptor.MinimumEntries = settings.MinimumUpdates, computeMinimumEntries(plan)
	}
	run.Round = &Round{Descriptor: descriptor, Roster: roster, Saved: map[uint32]SavedUpdate{}, Elapsed: elapsed}
	if settings.MinimumUpdates > 1 && settings.WeightCapRatio > 0 {
		run.Round.ConcealingWeight = s.computeReferenceWeight(run, roster) * 3 / 4
		if !s.HasCurrentFormat() {
			run.Round.ConcealingWeight = s.computeReferenceWeight(run, roster) / 2
		}
	}
	if s.IsUpgraded() {
		run.LastGain = plan.Gain
		run.scheduleRound(s.HasCurrentFormat())
	} else {
		run.Round.Reservations = run.planAdvisoryOrder(roster, plan, elapsed)
	}
}

// ComputeQuorumCount returns the number of saved updates that close a round with rosterCount members.
func (r *Run) ComputeQuorumCount(rosterCount int) int {
	return max((rosterCount*r.Settings.QuorumPercent+99)/100, min(r.Settings.MinimumUpdates, rosterCount))
}

// GetDeadline returns the longest duration of the round.
func (r *Round) GetDeadline() time.Duration {
	return protocol.ConvertSeconds(r.Descriptor.DeadlineSeconds)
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
	// SettingsRevision is the revision from which Plan was computed.
	SettingsRevision uint32 `json:"settings_revision,omitzero"`
	// AwaitsTrainers is true if no member is ready for round 1.
	AwaitsTrainers bool `json:"awaits_trainers,omitzero"`
}

func (c *OpenRound) computeDecision(s *State, _ *Command) (decision, error) {
	run, err := s.FindRun(c.Run)
	if err != nil || run.Round != nil || c.Round != run.GetVersion()+1 {
		return decision{}, err
	}
	if s.GetNextRoster(run) == nil {
		return decision{}, nil
	}
	return newEffect(func(auditor) {
		s.openRound(run, c.Plan, c.SettingsRevision, 0)
		if run.Round != nil && c.AwaitsTrainers {
			// The trainers will start at different times, and a common target would shorten the later ones' training.
			run.Round.AwaitsTrainers, run.Round.Target = true, 0
		}
	}), nil
}

// IsAwaitingTrainers reports whether a round is open whose time does not elapse yet.
func (r *Run) IsAwaitingTrainers() bool {
	return r.Round != nil && r.Round.AwaitsTrainers && !r.Round.Closed
}

// Tick commits the monotonic time that has elapsed in a round. It expires the reservations, and closes the round at
// its deadline or once its quorum cannot be saved.
type Tick struct {
	Run     protocol.RunID `json:"run"`
	Round   uint32         `json:"round"`
	Elapsed time.Duration  `json:"elapsed"`
}

func (c *Tick) computeDecision(s *State, _ *Command) (decision, error) {
	run, round := s.findRound(c.Run, c.Round)
	if round == nil || round.Closed || c.Elapsed <= round.Elapsed {
		return decision{}, nil
	}
	return newEffect(func(auditor) {
		round.Elapsed, round.Closed = c.Elapsed, c.Elapsed >= round.GetDeadline() || (s.HasCurrentFormat() && run.isMinimumUnreachable())
		run.expireReservations()
	}), nil
}
