package format6

import (
	"encoding/json"
	"time"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
)

// Restore replaces the state of an empty cluster with a backup. The backup may predate versions and receipts that
// members have seen, so none of its runs continues or is shown to members. It may also predate the theft or the revocation
// of any key or invitation, so none of those stays valid.
type Restore struct {
	State json.RawMessage `json:"state"`
}

func (c *Restore) computeDecision(s *State, _ *Command) (decision, error) {
	if len(s.Members) > 0 || len(s.Runs) > 0 {
		return decision{}, protocol.NewRefusal(protocol.CodeConflict,
			"the cluster has %d members and %d runs; a backup can be restored only into an empty cluster", len(s.Members), len(s.Runs))
	}
	restored, err := ParseState(c.State)
	if err != nil {
		return decision{}, protocol.NewRefusal(protocol.CodeMalformed, "backup: %v", err)
	}
	return newEffect(func(log auditor) {
		restored.Revocations, _ = restored.Revocations.ComputeUnion(s.Revocations)
		// The empty cluster's count started at the clock, so it exceeds the count of every earlier cluster.
		restored.CommandCount = max(restored.CommandCount, s.CommandCount)
		restored.IsKeyRotationDue, restored.Stores = true, s.Stores
		*s = *restored
		for _, run := range s.Runs {
			if run.Round != nil {
				run.uncountSavedUpdates()
			}
			run.Ending, run.Round = protocol.RunRestored, nil
		}
		log(protocol.AuditRecord{Event: protocol.EventRestored})
		for _, member := range s.Members {
			if member.State != protocol.MemberRevoked {
				s.replaceInvitation(member, digest.Digest{}, time.Time{})
			}
		}
	}), nil
}

// uncountSavedUpdates removes the unpublished round from the participants' statistics.
func (r *Run) uncountSavedUpdates() {
	for member := range r.Round.Saved {
		r.changeParticipant(member, func(participant *Participant) { participant.SavedCount-- })
	}
}
