package round

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
)

// recentRoundTimeCount is the length of Run.RecentRoundTimes.
const recentRoundTimeCount = 8

// Correction lets the round after an empty one save updates.
type Correction struct {
	// CoarseRoundCount replaces that field of the Run.
	CoarseRoundCount int `json:"coarse_round_count,omitzero"`
	// RestoredMembers are those whose weight limit ends.
	RestoredMembers []uint32 `json:"restored_members,omitzero"`
}

// Publish commits the version of a closed round and opens the next round.
type Publish struct {
	Run         protocol.RunID         `json:"run"`
	Round       uint32                 `json:"round"`
	Manifest    digest.Digest          `json:"manifest"`
	Delta       protocol.BlobReference `json:"delta,omitzero"`
	Publication protocol.Publication   `json:"publication"`
	// Preview is the difference of the previews, or nil if the version has none.
	Preview *protocol.BlobReference `json:"preview,omitempty"`
	// TrainedTime is what the round adds to Run.TrainedTime if it has saved an update.
	TrainedTime time.Duration `json:"trained_time,omitzero"`
	Correction
	Opening
}

func (c *Publish) computeDecision(s *State, _ *Command) (decision, error) {
	run, round := s.findRound(c.Run, c.Round)
	if round == nil || !round.Closed {
		return decision{}, nil
	}
	return newEffect(func(log auditor) {
		run.addVersion(c)
		for _, member := range c.RestoredMembers {
			log(protocol.AuditRecord{
				Event: protocol.EventWeightRestored, Run: run.ID, Round: c.Round, Member: member,
				Detail: "most of the roster sent an update, but fewer than minimum_updates members without a weight limit did",
			})
		}
		s.observePublication(run, round)
		run.retainRound(round)
		s.resetAuditLimits(run, log)
		log(protocol.AuditRecord{
			Event: protocol.EventPublished, Run: run.ID, Round: c.Round, TrainedSeconds: run.TrainedTime.Seconds(),
			Detail: fmt.Sprintf("%d of %d members, scale %g, manifest %s", len(round.Saved), len(round.Roster), c.Publication.Scale, c.Manifest),
		})
		if run.Ending == protocol.RunStopping || run.IsComplete() {
			run.markFinished(log)
		}
		s.openRound(run, c.Opening)
	}), nil
}

// SimulatePublication returns a copy of the run with the version that command publishes, from which the next round is planned.
func (r *Run) SimulatePublication(command *Publish) *Run {
	published := *r
	published.Manifests, published.RecentRoundTimes = slices.Clip(r.Manifests), slices.Clip(r.RecentRoundTimes)
	published.Participants, published.Retained.Deltas = maps.Clone(r.Participants), maps.Clone(r.Retained.Deltas)
	published.addVersion(command)
	return &published
}

func (r *Run) addVersion(command *Publish) {
	r.countParticipation(r.Round)
	r.recordSubstitutes(r.Round)
	if len(r.Round.Saved) > 0 {
		r.TrainedRoundCount++
		if r.TrainedTime += command.TrainedTime; command.TrainedTime > 0 {
			r.RecentRoundTimes = append(r.RecentRoundTimes[max(0, len(r.RecentRoundTimes)+1-recentRoundTimeCount):], command.TrainedTime)
		}
	}
	r.Manifests, r.Retained.Deltas[command.Round] = append(r.Manifests, command.Manifest), command.Delta
	r.addPreview(command.Preview)
	r.Round, r.LastPublication, r.CoarseRoundCount = nil, &command.Publication, command.CoarseRoundCount
	for _, member := range command.RestoredMembers {
		r.Screening.endWeightLimit(member)
	}
}

func (r *Run) countParticipation(round *Round) {
	for member := range round.Roster {
		participant := r.Participants[member]
		participant.EligibleCount++
		participant.MissedStreak++
		if _, isSaved := round.Saved[member]; isSaved {
			participant.MissedStreak, participant.AbsentRoundCount, participant.MissedDeadlineCount = 0, 0, 0
		} else {
			participant.countAbsentRound(round)
		}
		participant.LongestMissedStreak = max(participant.LongestMissedStreak, participant.MissedStreak)
		r.Participants[member] = participant
	}
}
