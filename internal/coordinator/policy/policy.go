// Package policy decides each round: its roster, weights, quorum, plan and schedule. It is pure. A coordinator calls it
// before it proposes a log entry, and the entry records the result, so a change of policy needs no new state format.
package policy

import (
	"time"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/learning/recipe"
)

// Recipe has the signature of recipe.PlanRound.
type Recipe func(recipe.Settings, recipe.State, recipe.RoundInput) protocol.Plan

// PlanRound returns the round that follows the newest version of run, or nil if none may open. sinceClose is the time
// since the previous round closed, or 0 after a pause. key is the round's random secret.
func PlanRound(state *round.State, run *round.Run, sinceClose time.Duration, key digest.Digest, planLearning Recipe) *round.Round {
	members, version, settings := state.ListRunMembers(run), run.GetVersion(), run.Settings
	if !run.CanOpenRound(members, version == 0) || run.Paused || run.Ending != "" || run.IsComplete() {
		return nil
	}
	_, minimumUpdates := settings.ComputeQuorum(len(members))
	roster := run.ListRoster(members)
	present := run.ListPresentMembers(roster, minimumUpdates)
	quorumCount, _ := settings.ComputeQuorum(len(present))
	next := &round.Round{
		Descriptor: protocol.Descriptor{
			Run: run.ID, Round: version + 1, BaseVersion: version, BaseManifest: run.GetLastManifest(),
			MemberCount: len(members), RosterCount: len(roster), PresentCount: len(present),
			QuorumCount: max(quorumCount, minimumUpdates), DeadlineSeconds: settings.DeadlineSeconds,
			LocalSteps: settings.LocalSteps, Overlap: settings.Overlap, Privacy: settings.Privacy.GetRequirement(), Progress: run.GetProgress(),
			HasUnequalWeights: !settings.HasEqualWeights(),
		},
		// The period runs from close to close, but an outage before publication must not use up the next round.
		Elapsed: min(sinceClose, run.GetDeadline()/10), ChecksumKey: key,
		Members: round.NewMemberSet(members), Present: round.NewMemberSet(present), QuorumPercent: settings.QuorumPercent, Roster: map[uint32]uint32{},
	}
	next.IdleTime = max(0, next.Elapsed-OutageTimeout)
	weights := assignWeights(state, run, members)
	for _, member := range roster {
		if next.Roster[member] = weights[member]; run.Screening.State.IsWeightLimited(member) {
			next.Limited.AddMember(member)
		}
	}

	// The round count depends on the round length, and that on the plan's byte limit.
	descriptor, input := &next.Descriptor, buildRecipeInput(run, next, weights)
	input.Limit = computeLimit(run, next, minimumUpdates)
	descriptor.Plan = planLearning(settings.Learning, run.Recipe, input)
	descriptor.TrainingSeconds, descriptor.RoundSeconds = computeRoundLength(run, next, state.Stores)
	descriptor.RemainingRounds = countRemainingRounds(run, descriptor.RoundSeconds)
	input.TotalRoundCount = run.TrainedRoundCount + descriptor.RemainingRounds
	descriptor.Plan = planLearning(settings.Learning, run.Recipe, input)
	next.EstimatedMagnitude = recipe.EstimateInitialMagnitude(descriptor.Plan)

	if minimumUpdates > 1 {
		descriptor.MinimumUpdates, descriptor.MinimumEntries = minimumUpdates, computeMinimumEntries(descriptor.Plan, run.ParameterCount)
	}
	scheduleRound(run, next, state.Stores)
	return next
}

func buildRecipeInput(run *round.Run, next *round.Round, weights map[uint32]uint32) recipe.RoundInput {
	input := recipe.RoundInput{
		ParameterCount: run.ParameterCount, TrainedRoundCount: run.TrainedRoundCount, TotalRoundCount: max(1, run.GetTotalRoundCount()),
		Progress: run.GetProgress(), IsPrivate: run.Settings.Privacy.IsRequired(), CoarseRoundCount: run.CoarseRoundCount,
		EmptyRoundCount: int(run.GetVersion()),
	}
	for _, member := range next.Members.ListMembers() {
		participant := run.Participants[member]
		input.EmptyRoundCount = min(input.EmptyRoundCount, int(run.GetVersion()-participant.LastSavedRound))
		report := recipe.Statistics{
			Weight: weights[member], Reported: participant.SavedCount > 0 || participant.Statistics != round.Statistics{},
			Magnitude: float64(participant.Statistics.Magnitude), Norm: float64(participant.Statistics.Norm),
		}
		if report.IsPresent = next.Present.HasMember(member); !report.IsPresent {
			report.EarlierEstimate = participant.EstimatedMagnitude
		}
		if next.Roster[member] > 0 {
			input.Members = append(input.Members, report)
		} else {
			input.OtherMembers = append(input.OtherMembers, report)
		}
	}
	return input
}
