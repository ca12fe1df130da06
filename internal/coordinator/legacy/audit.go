package legacy

import (
	"fmt"
	"maps"
	"slices"

	"sparsemerge/internal/coordinator/legacy/format6"
	"sparsemerge/internal/format/protocol"
)

// recordLimit is how many refusals, and how many state losses, are logged per member and round.
const recordLimit = 8

// AuditLog differs from format6.AuditLog in its Activity.
type AuditLog struct {
	format6.AuditLog
	Activity Activity `json:"activity,omitzero"`
}

// resetAuditLimits logs one record per code and member for the refusals that were only counted, and renews the members' limits.
func (s *State) resetAuditLimits(run *Run, log auditor) {
	for _, code := range slices.Sorted(maps.Keys(s.Audit.UnloggedCounts)) {
		log(protocol.AuditRecord{Event: protocol.EventRefusalsCounted, Run: run.ID, Round: run.GetVersion(), Code: code, Count: s.Audit.UnloggedCounts[code]})
	}
	clear(s.Audit.UnloggedCounts)
	for _, member := range s.Members {
		for _, code := range slices.Sorted(maps.Keys(member.Logged.Counted)) {
			if count := member.Logged.Counted[code]; count > 0 {
				log(protocol.AuditRecord{Event: protocol.EventRefusalsCounted, Run: run.ID, Round: run.GetVersion(), Member: member.ID, Code: code, Count: count})
			}
		}
		member.Logged = format6.LoggedCounts{}
	}
}

// LogRefusal records a refused update, up to the member's limit.
type LogRefusal format6.LogRefusal

func (c *LogRefusal) applyTo(s *State, log auditor) {
	member := s.GetMember(c.Member)
	if member.Logged.Refusals >= recordLimit {
		return
	}
	member.Logged.Refusals++
	s.Audit.RefusalCounts[c.Refusal.Code]++
	s.updateRefusals(c.Member, c.Refusal.Code, func(refusals *protocol.MemberRefusals) {
		*refusals = protocol.MemberRefusals{Count: refusals.Count + 1, LastRound: c.Round, LastTime: s.commandTime, LastMessage: format6.TruncateDetail(c.Refusal.Message)}
	})
	log(protocol.AuditRecord{Event: protocol.EventRefused, Run: c.Run, Round: c.Round, Member: c.Member, Code: c.Refusal.Code, Detail: c.Refusal.Message})
}

// CountRefusals adds the refusals and stale updates that one replica has counted without a record.
type CountRefusals format6.CountRefusals

func (c *CountRefusals) applyTo(s *State, log auditor) {
	for code, count := range c.Counts {
		s.Audit.RefusalCounts[code] += count
		s.Audit.UnloggedCounts[code] += count
	}
	s.Audit.StaleCount += c.StaleCount
	for _, member := range slices.Sorted(maps.Keys(c.Members)) {
		counts := c.Members[member]
		s.updateActivity(member, func(activity *MemberActivity) { activity.StaleCount += counts.StaleCount })
		for code, count := range counts.Refusals {
			s.updateRefusals(member, code, func(refusals *protocol.MemberRefusals) { refusals.Count += count })
		}
		if s.HasFormat(PolicyFormatVersion) {
			s.Audit.AttributeRefusals(member, &s.GetMember(member).Logged, counts.Refusals, log)
		}
	}
}

// LogStateLoss records that a member's disk was lost or rolled back. A repeated report is ignored.
type LogStateLoss format6.LogStateLoss

func (c *LogStateLoss) applyTo(s *State, log auditor) {
	run := s.findRun(c.Run)
	if run == nil {
		return
	}
	member, participant, loss := s.GetMember(c.Member), run.Participants[c.Member], c.Loss
	detail := fmt.Sprintf("the member's disk was last saved in round %d, the cluster saved it in round %d", loss.LocalSavedRound, loss.ClusterSavedRound)
	if !s.HasFormat(StateMarkFormatVersion) {
		loss.Generation = 0
	} else if loss.Generation > 0 {
		detail += fmt.Sprintf("; its unsent deltas before generation %d are lost", loss.Generation)
	}
	if (participant.StateLossCount > 0 && participant.LastStateLoss == loss) || member.Logged.StateLosses >= recordLimit {
		return
	}
	member.Logged.StateLosses++
	participant.StateLossCount++
	participant.LastStateLoss = loss
	run.Participants[c.Member] = participant
	log(protocol.AuditRecord{Event: protocol.EventStateLoss, Run: c.Run, Member: c.Member, Detail: detail})
}

// ArchiveAudit replaces the oldest pending records with the blob that holds them.
type ArchiveAudit format6.AuditArchive

func (c *ArchiveAudit) applyTo(s *State, _ auditor) {
	if len(s.Audit.Pending) > 0 && s.Audit.Pending[0].Sequence == c.FirstSequence {
		s.Audit.Archives = append(s.Audit.Archives, format6.AuditArchive(*c))
		s.Audit.Pending = slices.Clone(s.Audit.Pending[c.LastSequence-c.FirstSequence+1:])
	}
}
