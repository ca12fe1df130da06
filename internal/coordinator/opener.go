package coordinator

import (
	"cmp"
	"context"
	"crypto/rand"
	"time"

	"sparsemerge/internal/coordinator/policy"
	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/learning/recipe"
)

const preparationPollInterval = 100 * time.Millisecond

// roundOpener is the leader's task that opens a round when no publication has: round 1, and the next after a pause.
type roundOpener struct {
	run   *runMachine
	log   *commandLog
	peers *peerSet
	// preparationStart is since when round 1 could have opened and waits for its members, or zero.
	preparationStart time.Time
	// quorumReadyTime is when a quorum of the members was first ready, or zero.
	quorumReadyTime time.Time
}

func planOpening(state *round.State, run *round.Run, sinceClose time.Duration) round.Opening {
	var key digest.Digest
	_, _ = rand.Read(key[:]) // It never fails.
	return round.NewOpening(state, run, policy.PlanRound(state, run, sinceClose, key, recipe.PlanRound))
}

// addNextRound makes command open the round that follows its version. It returns the time since the close.
func addNextRound(machine *runMachine, command *round.Publish) (sinceClose time.Duration) {
	machine.readRun(func(state *round.State, run *round.Run) {
		if sinceClose = machine.clock.getElapsedTime(); run.GetVersion() >= command.Round {
			return // Another leader has published the version.
		}
		command.TrainedTime = policy.ComputeTrainedTime(run, machine.clock.closeTime)
		command.Correction = policy.PlanCorrection(state, run)
		command.Opening = planOpening(state, run.SimulatePublication(command), sinceClose)
	})
	return sinceClose
}

func (o *roundOpener) getInterval() time.Duration {
	if o.preparationStart.IsZero() {
		return time.Second
	}
	return preparationPollInterval
}

func (o *roundOpener) openRound(ctx context.Context) error {
	var opening *round.OpenRound
	o.run.readRun(func(state *round.State, run *round.Run) {
		if run.Round == nil {
			if planned := planOpening(state, run, 0); planned.Next != nil {
				opening = &round.OpenRound{Run: run.ID, Round: run.GetVersion() + 1, Opening: planned}
			}
		}
	})
	if opening != nil && opening.Round == 1 {
		if o.preparationStart.IsZero() {
			o.preparationStart, o.quorumReadyTime = time.Now(), time.Time{}
		}
		if o.shouldAwaitPreparation(ctx, opening.Next) {
			return nil
		}
	}
	if o.preparationStart = (time.Time{}); opening == nil {
		return nil
	}
	_, err := o.log.executeCommand(ctx, &round.Command{OpenRound: opening})
	return err
}

// shouldAwaitPreparation reports whether round 1 waits for the members that are preparing now.
// It sets first.AwaitsTrainers.
func (o *roundOpener) shouldAwaitPreparation(ctx context.Context, first *round.Round) (shouldWait bool) {
	readiness := mergeReadiness(o.peers.queryContacts(ctx, o.run.experiment))
	o.run.readRun(func(_ *round.State, run *round.Run) {
		roster, counts := first.Roster, map[protocol.Readiness]int{}
		for member := range roster {
			counts[readiness[member]]++
		}
		returningCount := 0 // They were away when the previous run ended, and rejoin once they are ready.
		for member := range readiness {
			if first.Members.HasMember(member) && roster[member] == 0 && run.Participants[member].IsAway {
				returningCount++
			}
		}
		if counts[protocol.ReadinessReady] == 0 {
			// The trainers will start at different times, and a common target would shorten the later ones' training.
			first.AwaitsTrainers, first.Target = true, 0
		}
		switch quorumCount, preparingCount := first.Descriptor.QuorumCount, counts[protocol.ReadinessPreparing]; {
		case preparingCount+returningCount == 0:
		case counts[protocol.ReadinessReady] >= quorumCount:
			o.quorumReadyTime = cmp.Or(o.quorumReadyTime, time.Now())
			shouldWait = time.Since(o.quorumReadyTime) < protocol.ConvertSeconds(first.Descriptor.TrainingSeconds)
		case len(roster)-preparingCount >= quorumCount:
			shouldWait = time.Since(o.preparationStart) < policy.GetPreparationTimeout(run, first)
		default: // An open round could not reach its quorum either.
			shouldWait = time.Since(o.preparationStart) < max(policy.GetPreparationTimeout(run, first), run.GetDeadline())
		}
	})
	return shouldWait
}
