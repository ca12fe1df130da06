package round

import (
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
)

// Save admits a validated update into the open round. Its Result has no Outcome and no Refusal if the round is
// already published: the state keeps only that round's manifest digest, and DecideClosed decides from the manifest.
type Save struct {
	Run           protocol.RunID `json:"run"`
	Round         uint32         `json:"round"`
	Member        uint32         `json:"member"`
	PreviousRound uint32         `json:"previous_round"`
	Weight        uint32         `json:"weight"`
	Update        SavedUpdate    `json:"update"`
	Statistics    Statistics     `json:"statistics"`
	EntryCount    int            `json:"entry_count,omitzero"`
}

// DecideClosed decides the update against a closed round, in which the member's saved update has the digest saved,
// or the zero digest if it has none.
func (c *Save) DecideClosed(saved digest.Digest) (protocol.Outcome, error) {
	switch {
	case saved == c.Update.Digest:
		return protocol.OutcomeSaved, nil
	case saved.IsZero():
		return protocol.OutcomeStale, nil
	}
	return "", protocol.NewRefusal(protocol.CodeReplay, "member %d already has the different update %s in round %d", c.Member, saved, c.Round)
}

func (c *Save) computeDecision(s *State, _ *Command) (decision, error) {
	run, err := s.FindRun(c.Run)
	if err != nil || c.Round <= run.GetVersion() {
		return decision{}, err
	}
	_, round := s.findRound(c.Run, c.Round)
	if round == nil {
		return decision{}, run.RefuseUnopenedRound(c.Round)
	}
	if saved, isSaved := round.Saved[c.Member]; isSaved || round.Closed {
		outcome, err := c.DecideClosed(saved.Digest)
		return decision{result: Result{Outcome: outcome}}, err
	}
	participant := run.Participants[c.Member]
	switch weight := round.Roster[c.Member]; {
	case s.GetMember(c.Member).State == protocol.MemberRevoked:
		return decision{}, protocol.NewRefusal(protocol.CodeRevoked, "member %d is revoked", c.Member)
	case s.GetMember(c.Member).State == protocol.MemberInvited:
		return decision{}, protocol.NewRefusal(protocol.CodeUnauthenticated, "the key of member %d was replaced by a new invitation", c.Member)
	case weight == 0:
		return decision{}, protocol.NewRefusal(protocol.CodeNotInRoster, "member %d is not in the roster of round %d", c.Member, c.Round)
	case c.Weight != weight:
		return decision{}, protocol.NewRefusal(protocol.CodeWeightMismatch, "header weight is %d, but the roster weight is %d", c.Weight, weight)
	case c.PreviousRound != participant.LastSavedRound:
		return decision{}, protocol.NewRefusal(protocol.CodePreviousRound,
			"header names previous round %d, but the member was last saved in round %d; its disk was lost or rolled back",
			c.PreviousRound, participant.LastSavedRound)
	}
	return c.decideEligible(run)
}

// decideEligible saves the update of a member that may take part in the open round, or stores it as pending.
func (c *Save) decideEligible(run *Run) (decision, error) {
	round := run.Round
	if pending, isPending := round.Pending[c.Member]; isPending {
		_, err := c.DecideClosed(pending.Update.Digest)
		return decision{result: round.deferUpdate(pending, round.countMissingSlots())}, err
	}
	update := PendingUpdate{Update: c.Update, IsNearlyEmpty: c.EntryCount < round.Descriptor.MinimumEntries || round.Limited.HasMember(c.Member)}
	canCompete := !update.IsNearlyEmpty || round.Uploaders.Behind.HasMember(c.Member) || round.countMissingSlots() <= 0
	update.HasSlot = canCompete && round.countFreeSlots(c.Member) > 0
	missingCount := round.countMissingSlots()
	if update.HasSlot && !update.IsNearlyEmpty {
		missingCount--
	}
	result := Result{Outcome: protocol.OutcomeSaved}
	if !update.HasSlot || missingCount > 0 {
		result = round.deferUpdate(update, missingCount)
	}
	return decision{result: result, effect: func(auditor) {
		if round.AwaitsTrainers = false; round.Pending == nil {
			round.Pending = map[uint32]PendingUpdate{}
		}
		// Statistics of pending updates count, or a step that makes every update nearly empty would never be corrected.
		run.changeParticipant(c.Member, func(participant *Participant) {
			participant.Statistics, participant.EstimatedMagnitude = c.Statistics, round.EstimatedMagnitude
			if round.Uploaders.Selected.HasMember(c.Member) || !round.needsSubstitutes() {
				participant.ArrivalTime = max(1, round.Elapsed-round.IdleTime)
			}
		})
		if uploaders := &round.Uploaders; !uploaders.Selected.HasMember(c.Member) && uploaders.SubstituteCount < uploaders.MissingCount {
			uploaders.SubstituteCount++
		}
		round.Uploaders.removeMember(c.Member)
		if round.Pending[c.Member] = update; update.HasSlot && len(round.Saved) > 0 {
			run.saveUpdate(c.Member)
		}
		run.settleUpdates()
	}}, nil
}

func (r *Round) deferUpdate(update PendingUpdate, missingCount int) Result {
	if missingCount <= 0 || (!update.HasSlot && !update.IsNearlyEmpty) {
		return Result{IsDeferred: true, Refusal: protocol.NewRefusal(protocol.CodeUnknownRound,
			"the update is pending: members that missed the last round have priority for the remaining slots of round %d; retry", r.Descriptor.Round)}
	}
	return Result{IsDeferred: true, Refusal: protocol.NewRefusal(protocol.CodeUnavailable,
		"the update is pending: round %d saves none until minimum_updates (%d) members without a weight limit have sent %d or more entries each, and %d are missing; retry",
		r.Descriptor.Round, r.Descriptor.MinimumUpdates, r.Descriptor.MinimumEntries, missingCount)}
}

// RefuseUnopenedRound returns the refusal of an update for a round that has not opened.
func (r *Run) RefuseUnopenedRound(number uint32) error {
	if r.Ending != "" {
		return protocol.NewRefusal(protocol.CodeNotFound, "run %s is %s and has no round %d", r.ID, r.Ending, number)
	}
	return protocol.NewRefusal(protocol.CodeUnknownRound, "round %d has not opened; the newest version is %d", number, r.GetVersion())
}
