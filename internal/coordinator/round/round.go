package round

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
)

// Round is an unpublished round.
type Round struct {
	Descriptor protocol.Descriptor `json:"descriptor"`
	// Roster maps each eligible member to its weight.
	Roster map[uint32]uint32      `json:"roster"`
	Saved  map[uint32]SavedUpdate `json:"saved"`
	Closed bool                   `json:"closed"`
	// Elapsed is a lower bound of the monotonic time since the previous round closed.
	Elapsed   time.Duration `json:"elapsed"`
	Uploaders Uploaders     `json:"uploaders"`
	// Target is the elapsed time at which the members' uploads should be complete, or 0 if they have no common end.
	Target time.Duration `json:"target,omitzero"`
	// ChecksumKey is the random secret of the checksums of the round's updates, which no aggregator may learn.
	ChecksumKey digest.Digest `json:"checksum_key,omitzero"`
	// HasKeyedChecksums is true if release 0.5.0 has opened the round, and derived that secret from the first signing key.
	HasKeyedChecksums bool `json:"has_keyed_checksums,omitzero"`
	// AwaitsTrainers keeps Elapsed at 0 until a member is ready or sends an update.
	AwaitsTrainers bool `json:"awaits_trainers,omitzero"`
	// Members were the run's members when the round was planned. Descriptor.QuorumCount is QuorumPercent of Present.
	Members       MemberSet `json:"members,omitempty"`
	Present       MemberSet `json:"present,omitempty"`
	QuorumPercent int       `json:"quorum_percent,omitzero"`
	// Limited have a weight limit in this round, so their updates do not count towards minimum_updates.
	Limited MemberSet `json:"limited,omitempty"`
	// Withdrawn have withdrawn for good between the planning and the opening.
	Withdrawn MemberSet `json:"withdrawn,omitempty"`
	// EstimatedMagnitude is the recipe's estimate for Descriptor.Plan.
	EstimatedMagnitude float64 `json:"estimated_magnitude,omitzero"`
	// IdleTime is the part of Elapsed in which too few members were in contact to save an update or, after
	// Uploaders.Timeout, to complete the quorum.
	IdleTime time.Duration `json:"idle_time,omitzero"`
	// An update that is still Pending when the round closes is stale.
	Pending map[uint32]PendingUpdate `json:"pending,omitempty"`
}

// SavedUpdate is what the merge needs to know about a saved update.
type SavedUpdate struct {
	Digest   digest.Digest `json:"digest"`
	Size     int           `json:"size"`
	Checksum uint64        `json:"checksum"`
	// Stores is as in placement.Payload.
	Stores []string `json:"stores,omitempty"`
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

// GetRosterWeight returns the total weight of the roster.
func (r *Round) GetRosterWeight() (total uint64) {
	for _, weight := range r.Roster {
		total += uint64(weight)
	}
	return total
}

// GetDeadline returns the longest duration of the round.
func (r *Round) GetDeadline() time.Duration {
	return protocol.ConvertSeconds(r.Descriptor.DeadlineSeconds)
}

// findRound returns the run and its unpublished round if that round has the given number, or nil.
func (s *State) findRound(id protocol.RunID, number uint32) (*Run, *Round) {
	run, err := s.FindRun(id)
	if err != nil || run.Round == nil || run.Round.Descriptor.Round != number {
		return nil, nil
	}
	return run, run.Round
}

// Opening is the leader's decision about the next round.
type Opening struct {
	// Next is nil if no round may open.
	Next *Round `json:"next,omitempty"`
	// SettingsRevision is the revision from which the round was planned.
	SettingsRevision uint32 `json:"settings_revision,omitzero"`
	// MemberDigest is the result of computeMemberDigest from which the round was planned.
	MemberDigest digest.Digest `json:"member_digest,omitzero"`
}

// NewOpening returns the decision to open next, which was planned from run and the members of state.
func NewOpening(state *State, run *Run, next *Round) Opening {
	return Opening{Next: next, SettingsRevision: run.SettingsRevision, MemberDigest: state.computeMemberDigest(run, next)}
}

func (o Opening) matchesRun(run *Run) bool {
	return !run.Paused && run.Ending == "" && o.SettingsRevision == run.SettingsRevision
}

// computeMemberDigest covers the decisions of the operator and of the screening that determine the roster of next, which may
// be nil, and its weights. No request of a member changes it.
func (s *State) computeMemberDigest(run *Run, next *Round) digest.Digest {
	var content []byte
	for _, member := range s.Members {
		if next != nil && next.Members.HasMember(member.ID) {
			content = fmt.Appendln(content, member.ID, member.State, member.ContractCount, run.Screening.State.IsWeightLimited(member.ID))
		} else if run.IncludesMember(member.ID) && (member.State == protocol.MemberSuspended || member.EnrolsSuspended) {
			content = fmt.Appendln(content, member.ID)
		}
	}
	return digest.ComputeSHA256(content)
}

// openRound does nothing if an entry since the leader's decision has made it invalid. The leader then decides again.
// A member that has withdrawn since then leaves the opened round, and one that has returned is in the next.
func (s *State) openRound(run *Run, opening Opening) {
	next := opening.Next
	if next == nil || !opening.matchesRun(run) || opening.MemberDigest != s.computeMemberDigest(run, next) {
		return
	}
	for id := range next.Roster {
		participant := run.Participants[id]
		if participant.IsAbsent || participant.IsWithdrawn {
			next.Uploaders.removeMember(id)
		}
		if participant.IsWithdrawn && !participant.IsDeclining {
			next.Withdrawn.AddMember(id)
		}
	}
	next.Saved = map[uint32]SavedUpdate{}
	run.Round, run.PlannedRoundCount = next, run.TrainedRoundCount+next.Descriptor.RemainingRounds
}

// OpenRound opens the first round, or the next one after a pause.
type OpenRound struct {
	Run   protocol.RunID `json:"run"`
	Round uint32         `json:"round"`
	Opening
}

func (c *OpenRound) computeDecision(s *State, _ *Command) (decision, error) {
	run, err := s.FindRun(c.Run)
	if err != nil || run.Round != nil || c.Round != run.GetVersion()+1 || !c.matchesRun(run) {
		return decision{}, err
	}
	return newEffect(func(auditor) { s.openRound(run, c.Opening) }), nil
}

// IsAwaitingTrainers reports whether a round is open whose time does not elapse yet.
func (r *Run) IsAwaitingTrainers() bool {
	return r.Round != nil && r.Round.AwaitsTrainers && !r.Round.Closed
}
