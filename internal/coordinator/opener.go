package coordinator

import (
	"cmp"
	"context"
	"time"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/learning/recipe"
)

const preparationPollInterval = 100 * time.Millisecond

// roundOpener is the leader's task that opens a round when no publication has: round 1, and the next after a pause.
type roundOpener struct {
	*coordinator
	// preparingRun could have opened round 1 since preparationStart, and waits for its members; otherwise it is zero.
	preparingRun     protocol.RunID
	preparationStart time.Time
	// quorumReadyTime is when a quorum of that run's members was first ready, or zero.
	quorumReadyTime time.Time
}

// computeNextPlan returns nil if no round may open.
func computeNextPlan(state *round.State, run *round.Run) *recipe.Plan {
	input, mayOpen := state.GetNextRoundInput(run)
	if !mayOpen {
		return nil
	}
	return new(recipe.PlanRound(run.Settings.Learning, run.Recipe, input))
}

// addNextRound makes command open the round that follows its version.
func (c *coordinator) addNextRound(command *round.Publish) {
	c.machine.readWithClock(func(state *round.State, sinceClose time.Duration) {
		run := state.GetLastRun()
		command.NextPlan, command.SettingsRevision, command.SinceClose = computeNextPlan(state, run), run.SettingsRevision, sinceClose
		if !state.IsUpgraded() {
			command.Recipe = run.Recipe
		}
	})
}

func (o *roundOpener) getInterval() time.Duration {
	if o.preparingRun.IsZero() {
		return time.Second
	}
	return preparationPollInterval
}

func (o *roundOpener) openRound(ctx context.Context) error {
	var opening *round.OpenRound
	o.machine.readState(func(state *round.State) {
		if run := state.GetLastRun(); run != nil && run.Round == nil {
			if plan := computeNextPlan(state, run); plan != nil {
				opening = &round.OpenRound{Run: run.ID, Round: run.GetVersion() + 1, Plan: *plan, SettingsRevision: run.SettingsRevision}
			}
		}
	})
	if opening != nil && opening.Round == 1 {
		if o.preparingRun != opening.Run {
			o.preparingRun, o.preparationStart, o.quorumReadyTime = opening.Run, time.Now(), time.Time{}
		}
		if o.shouldAwaitPreparation(ctx, opening) {
			return nil
		}
	}
	if o.preparingRun = (protocol.RunID{}); opening == nil {
		return nil
	}
	_, err := o.executeCommand(ctx, &round.Command{OpenRound: opening})
	return err
}

// shouldAwaitPreparation reports whether round 1 waits for the members that are preparing now.
// It sets opening.AwaitsTrainers.
func (o *roundOpener) shouldAwaitPreparation(ctx context.Context, opening *round.OpenRound) (shouldWait bool) {
	readiness := o.collectReadiness(ctx)
	o.machine.readState(func(state *round.State) {
		run := state.GetLastRun()
		roster, counts := state.GetNextRoster(run), map[protocol.Readiness]int{}
		for member := range roster {
			counts[readiness[member]]++
		}
		opening.AwaitsTrainers = counts[protocol.ReadinessReady] == 0 && state.HasCurrentFormat()
		switch quorumCount, preparingCount := run.ComputeQuorumCount(len(roster)), counts[protocol.ReadinessPreparing]; {
		case preparingCount == 0:
		case counts[protocol.ReadinessReady] >= quorumCount:
			o.quorumReadyTime = cmp.Or(o.quorumReadyTime, time.Now())
			shouldWait = time.Since(o.quorumReadyTime) < protocol.ConvertSeconds(run.Settings.TrainingSeconds)
		case len(roster)-preparingCount >= quorumCount:
			shouldWait = time.Since(o.preparationStart) < run.GetPreparationTimeout()
		default: // An open round could not reach its quorum either.
			shouldWait = time.Since(o.preparationStart) < max(run.GetPreparationTimeout(), run.GetDeadline())
		}
	})
	return shouldWait
}
