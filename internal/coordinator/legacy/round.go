package legacy

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"sparsemerge/internal/coordinator/legacy/format6"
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
	Elapsed      time.Duration `json:"elapsed"`
	Reservations Reservations  `json:"hold"`
	// Target is the elapsed time at which the members' uploads should be complete, or 0 if they have no common end.
	Target time.Duration `json:"target,omitzero"`
	// HasKeyedChecksums is true if the checksums of the round's updates use the coordinators' secret.
	HasKeyedChecksums bool `json:"has_keyed_checksums,omitzero"`
	// AwaitsTrainers keeps Elapsed at 0 until a member is ready or sends an update.
	AwaitsTrainers bool `json:"awaits_trainers,omitzero"`
	// MinimumWeight is the smallest weight whose update counts towards minimum_updates.
	MinimumWeight uint32 `json:"concealing_weight,omitzero"`
	// RemovedWeight is the weight of the members that screening has removed from Roster.
	RemovedWeight uint64 `json:"removed_weight,omitzero"`
	// IdleTime is the part of Elapsed in which too few members were in contact to save an update.
	IdleTime time.Duration `json:"idle_time,omitzero"`
	// Pending is empty once an update is saved. An update that is still pending when the round closes is stale.
	Pending map[uint32]PendingUpdate `json:"pending,omitempty"`
}

// SavedUpdate has the same form in format6.FormatVersion.
type SavedUpdate = format6.SavedUpdate

// PendingUpdate has the same form in format6.FormatVersion.
type PendingUpdate = format6.PendingUpdate

func (r *Round) hasStoredUpdate(member uint32) bool {
	_, isSaved := r.Saved[member]
	_, isPending := r.Pending[member]
	return isSaved || isPending
}

// GetDeadline returns the longest duration of the round.
func (r *Round) GetDeadline() time.Duration {
	return protocol.ConvertSeconds(r.Descriptor.DeadlineSeconds)
}

// findRound returns the run and its unpublished round if that round has the given number, or nil.
func (s *State) findRound(id protocol.RunID, number uint32) (*Run, *Round) {
	run := s.GetLastRun()
	if run == nil || run.ID != id || run.Round == nil || run.Round.Descriptor.Round != number {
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

func (o Opening) matchesRun(run *Run) bool {
	return !run.Paused && run.Ending == "" && o.SettingsRevision == run.SettingsRevision
}

// AdmitsMember reports whether member may be in the roster of the round that follows the newest version.
func (r *Run) AdmitsMember(member *Member) bool {
	isActive := member.State == protocol.MemberActive || (member.State == protocol.MemberSuspended && member.hasSuspensionEnded(r.GetVersion()))
	return isActive && !r.Participants[member.ID].IsWithdrawn
}

// CanRecallMember reports whether only an automatic suspension keeps member out of the roster.
func (r *Run) CanRecallMember(member *Member) bool {
	return member.State == protocol.MemberSuspended && member.SuspensionEnd > r.GetVersion() && !r.Participants[member.ID].IsWithdrawn
}

// computeMemberDigest covers each decision about a member that determines the next roster of run and its weights.
// It is zero below ResultFormatVersion.
func (s *State) computeMemberDigest(run *Run) digest.Digest {
	if !s.HasFormat(ResultFormatVersion) {
		return digest.Digest{}
	}
	var content []byte
	for _, member := range s.Members {
		if isAdmitted := run.AdmitsMember(member); isAdmitted || run.CanRecallMember(member) {
			content = fmt.Appendln(content, member.ID, isAdmitted, member.ContractCount, run.Screening.State.IsWeightLimited(member.ID))
		}
	}
	return digest.ComputeSHA256(content)
}

// openRound does nothing if an entry since the leader's decision has made it invalid. The leader then decides again.
func (s *State) openRound(run *Run, opening Opening, log auditor) {
	next := opening.Next
	if next == nil || !opening.matchesRun(run) || opening.MemberDigest != s.computeMemberDigest(run) {
		return
	}
	for _, id := range slices.Sorted(maps.Keys(next.Roster)) {
		if member := s.GetMember(id); s.HasFormat(ResultFormatVersion) && run.CanRecallMember(member) {
			member.endSuspension(log)
		} else if !run.AdmitsMember(member) {
			return
		}
		if run.Participants[id].IsAbsent {
			delete(next.Reservations.Awaited, id)
		}
	}
	next.Saved, next.HasKeyedChecksums = map[uint32]SavedUpdate{}, s.HasFormat(ResultFormatVersion)
	run.Round, run.PlannedRoundCount = next, run.TrainedRoundCount+next.Descriptor.RemainingRounds
}

// OpenRound opens the first round, or the next one after a pause.
type OpenRound struct {
	Run   protocol.RunID `json:"run"`
	Round uint32         `json:"round"`
	Opening
	// Below PolicyFormatVersion, these fields take the place of Next.
	LegacyPlan           protocol.Plan `json:"plan,omitzero"`
	LegacyAwaitsTrainers bool          `json:"awaits_trainers,omitzero"`
}

func (c *OpenRound) applyTo(s *State, log auditor) {
	switch run := s.findRun(c.Run); {
	case run == nil || run.Round != nil || c.Round != run.GetVersion()+1 || !c.matchesRun(run):
	case s.HasFormat(PolicyFormatVersion):
		s.openRound(run, c.Opening, log)
	default:
		s.openLegacyRound(run, c.LegacyPlan, 0, c.LegacyAwaitsTrainers)
	}
}
