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
	return "", protocol.Refuse(protocol.CodeReplay, "member %d already has the different update %s in round %d", c.Member, saved, c.Round)
}

func (c *Save) decide(s *State, _ *Command) (decision, error) {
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
		return decision{}, protocol.Refuse(protocol.CodeRevoked, "member %d is revoked", c.Member)
	case s.GetMember(c.Member).State == protocol.MemberInvited:
		return decision{}, protocol.Refuse(protocol.CodeUnauthenticated, "the key of member %d was replaced by a new invitation", c.Member)
	case weight == 0:
		return decision{}, protocol.Refuse(protocol.CodeNotInRoster, "member %d is not in the roster of round %d", c.Member, c.Round)
	case c.Weight != weight:
		return decision{}, protocol.Refuse(protocol.CodeWeightMismatch, "header weight is %d, but the roster weight is %d", c.Weight, weight)
	case c.PreviousRound != participant.LastSavedRound:
		return decision{}, protocol.Refuse(protocol.CodePreviousRound,
			"header names previous round %d, but the member was last saved in round %d; its disk was lost or rolled back",
			c.PreviousRound, participant.LastSavedRound)
	}
	return decision{result: Result{Outcome: protocol.OutcomeSaved}, effect: func(auditor) {
		participant.LastSavedRound, participant.Statistics = c.Round, c.Statistics
		participant.SavedCount++
		run.Participants[c.Member] = participant
		round.Saved[c.Member] = c.Update
		delete(round.Hold.Awaited, c.Member)
		round.Closed = len(round.Saved) >= round.Descriptor.QuorumCount
	}}, nil
}

// RefuseUnopenedRound returns the refusal of an update for a round that has not opened.
func (r *Run) RefuseUnopenedRound(number uint32) error {
	if r.Ending != "" {
		return protocol.Refuse(protocol.CodeNotFound, "run %s is %s and has no round %d", r.ID, r.Ending, number)
	}
	return protocol.Refuse(protocol.CodeUnknownRound, "round %d has not opened; the newest version is %d", number, r.GetVersion())
}
