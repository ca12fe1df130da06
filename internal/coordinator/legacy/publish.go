package legacy

import (
	"fmt"
	"time"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
)

// recentRoundTimeCount is the length of Run.RecentRoundTimes.
const recentRoundTimeCount = 8

// Publish commits the version of a closed round and opens the next round.
type Publish struct {
	Run         protocol.RunID         `json:"run"`
	Round       uint32                 `json:"round"`
	Manifest    digest.Digest          `json:"manifest"`
	Delta       protocol.BlobReference `json:"delta,omitzero"`
	Publication protocol.Publication   `json:"publication"`
	// TrainedTime is what the round adds to Run.TrainedTime if it has saved an update.
	TrainedTime time.Duration `json:"trained_time,omitzero"`
	SinceClose  time.Duration `json:"since_close"`
	// CoarseRoundCount and ExemptMembers replace those fields of the Run.
	CoarseRoundCount int      `json:"coarse_round_count,omitzero"`
	ExemptMembers    []uint32 `json:"exempt_members,omitzero"`
	Opening
	// LegacyPlan takes the place of Next below PolicyFormatVersion.
	LegacyPlan *protocol.Plan `json:"next_plan,omitempty"`
	// LegacyRecipe repeats Run.Recipe there, because a replica of BaseFormatVersion overwrites that with it.
	LegacyRecipe Recipe `json:"recipe,omitzero"`
}

func (c *Publish) applyTo(s *State, log auditor) {
	run, round := s.findRound(c.Run, c.Round)
	if round == nil || !round.Closed {
		return
	}
	run.addVersion(c)
	s.observePublication(run, round, log)
	run.retainRound(round, !s.HasFormat(ResultFormatVersion))
	s.resetAuditLimits(run, log)
	log(protocol.AuditRecord{
		Event: protocol.EventPublished, Run: run.ID, Round: c.Round, TrainedSeconds: run.TrainedTime.Seconds(),
		Detail: fmt.Sprintf("%d of %d members, scale %g, manifest %s", len(round.Saved), len(round.Roster), c.Publication.Scale, c.Manifest),
	})
	if run.Ending == protocol.RunStopping || run.IsComplete() {
		run.markFinished(log)
	}
	if s.HasFormat(PolicyFormatVersion) {
		s.openRound(run, c.Opening, log)
	} else if c.LegacyPlan != nil && c.matchesRun(run) {
		s.openLegacyRound(run, *c.LegacyPlan, min(c.SinceClose, run.GetDeadline()/10), false)
	}
}

func (r *Run) addVersion(command *Publish) {
	r.countParticipation(r.Round)
	if len(r.Round.Saved) > 0 {
		r.TrainedRoundCount++
		if r.TrainedTime += command.TrainedTime; command.TrainedTime > 0 {
			r.RecentRoundTimes = append(r.RecentRoundTimes[max(0, len(r.RecentRoundTimes)+1-recentRoundTimeCount):], command.TrainedTime)
		}
	}
	r.Manifests, r.Retained.Deltas[command.Round] = append(r.Manifests, command.Manifest), command.Delta
	r.Round, r.LastPublication, r.CoarseRoundCount, r.ExemptMembers = nil, &command.Publication, command.CoarseRoundCount, command.ExemptMembers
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
