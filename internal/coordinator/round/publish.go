package round

import (
	"fmt"
	"time"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/learning/recipe"
)

// Publish commits the version of a closed round and opens the next round.
type Publish struct {
	Run         protocol.RunID         `json:"run"`
	Round       uint32                 `json:"round"`
	Manifest    digest.Digest          `json:"manifest"`
	Delta       protocol.BlobReference `json:"delta,omitzero"`
	Publication protocol.Publication   `json:"publication"`
	// Recipe repeats Run.Recipe until Upgrade, because a replica of BaseFormatVersion overwrites that with it.
	Recipe recipe.State `json:"recipe,omitzero"`
	// NextPlan is nil if the leader saw that no round may open.
	NextPlan   *recipe.Plan  `json:"next_plan,omitempty"`
	SinceClose time.Duration `json:"since_close"`
	// SettingsRevision is the revision from which NextPlan was computed.
	SettingsRevision uint32 `json:"settings_revision,omitzero"`
}

func (c *Publish) computeDecision(s *State, _ *Command) (decision, error) {
	run, round := s.findRound(c.Run, c.Round)
	if round == nil || !round.Closed {
		return decision{}, nil
	}
	return newEffect(func(log auditor) {
		run.Manifests = append(run.Manifests, c.Manifest)
		run.Round, run.LastPublication = nil, &c.Publication
		if len(round.Saved) > 0 {
			run.TrainedRoundCount++
		}
		run.countParticipation(round)
		s.observePublication(run, round, log)
		run.retainRound(round, c.Delta)
		s.resetAuditLimits(run, log)
		log(protocol.AuditRecord{
			Event: protocol.EventPublished, Run: run.ID, Round: c.Round,
			Detail: fmt.Sprintf("%d of %d members, scale %g, manifest %s", len(round.Saved), len(round.Roster), c.Publication.Scale, c.Manifest),
		})
		if run.Ending == protocol.RunStopping || run.TrainedRoundCount >= run.Settings.Rounds {
			run.markFinished(log)
		}
		if c.NextPlan != nil {
			// The period runs from close to close, but an outage before publication must not use up the next round.
			s.openRound(run, *c.NextPlan, c.SettingsRevision, min(c.SinceClose, run.GetDeadline()/10))
		}
	}), nil
}

func (r *Run) countParticipation(round *Round) {
	for member := range round.Roster {
		participant := r.Participants[member]
		participant.EligibleCount++
		participant.MissedStreak++
		if _, isSaved := round.Saved[member]; isSaved {
			participant.MissedStreak = 0
		}
		participant.LongestMissedStreak = max(participant.LongestMissedStreak, participant.MissedStreak)
		r.Participants[member] = participant
	}
}
