package round

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
)

const (
	// recordLimit is how many state losses are logged per member and round, and how many refusals without a delay.
	recordLimit       = 8
	maximumDetailSize = 1000
)

// AuditLog is a list of archived blobs followed by the records that are still in the state.
type AuditLog struct {
	Archives []AuditArchive         `json:"archives"`
	Pending  []protocol.AuditRecord `json:"pending"`
	// LastSequence is the sequence number of the newest record.
	LastSequence uint64 `json:"last_sequence"`

	RefusalCounts map[protocol.Code]uint64 `json:"refusal_counts"`
	// UnloggedCounts are the refusals without a member and a record since the last publication.
	UnloggedCounts map[protocol.Code]uint64 `json:"unlogged_counts"`
	StaleCount     uint64                   `json:"stale_count"`

	// Activity has the refusals that belong to no run, until the first production run is created.
	Activity Activity `json:"activity,omitzero"`
}

// AuditArchive names the blob that holds the records from FirstSequence to LastSequence.
type AuditArchive struct {
	FirstSequence uint64        `json:"first_sequence"`
	LastSequence  uint64        `json:"last_sequence"`
	Digest        digest.Digest `json:"digest"`
}

// AppendRecord numbers and dates record.
func (a *AuditLog) AppendRecord(record protocol.AuditRecord, now time.Time) {
	a.LastSequence++
	record.Sequence, record.Time, record.Detail = a.LastSequence, now, TruncateDetail(record.Detail)
	a.Pending = append(a.Pending, record)
}

// TruncateDetail limits detail to maximumDetailSize bytes of valid UTF-8.
func TruncateDetail(detail string) string {
	return strings.ToValidUTF8(detail[:min(len(detail), maximumDetailSize)], "")
}

// resetAuditLimits logs one record per code and member for the refusals that were only counted, and renews the members' own limits
// and those in run.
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
		member.Logged = LoggedCounts{}
	}
	for member := range run.Participants {
		run.changeParticipant(member, func(participant *Participant) { participant.Logged = RunLoggedCounts{} })
	}
}

// LogRefusal records a refused update. Beyond the member's limit it is refused itself, and the proposer repeats it
// with IsDelayed.
type LogRefusal struct {
	Run     protocol.RunID   `json:"run"`
	Round   uint32           `json:"round"`
	Member  uint32           `json:"member"`
	Refusal protocol.Refusal `json:"refusal"`
	// IsDelayed is true if the proposer has limited the rate of the member's records.
	IsDelayed bool `json:"is_delayed,omitzero"`
}

func (c *LogRefusal) computeDecision(s *State, command *Command) (decision, error) {
	member := s.GetMember(c.Member)
	if member.Logged.Refusals >= recordLimit && !c.IsDelayed {
		return decision{}, protocol.NewRefusal(protocol.CodeTooLarge, "member %d has %d logged refusals in this round", c.Member, recordLimit)
	}
	return newEffect(func(log auditor) {
		member.Logged.Refusals++
		s.Audit.RefusalCounts[c.Refusal.Code]++
		s.findActivity(c.Run).observeLoggedRefusal(c, command.Time)
		log(protocol.AuditRecord{Event: protocol.EventRefused, Run: c.Run, Round: c.Round, Member: c.Member, Code: c.Refusal.Code, Detail: c.Refusal.Message})
	}), nil
}

// CountRefusals adds the refusals and stale updates that one replica has counted without a record.
type CountRefusals struct {
	// Run is zero for requests that belong to no run.
	Run        protocol.RunID           `json:"run,omitzero"`
	Counts     map[protocol.Code]uint64 `json:"counts,omitempty"`
	StaleCount uint64                   `json:"stale_count,omitempty"`
	// Members holds the part of the counts that belongs to members' updates.
	Members map[uint32]protocol.RefusalCounts `json:"members,omitempty"`
}

func (c *CountRefusals) computeDecision(s *State, _ *Command) (decision, error) {
	return newEffect(func(log auditor) {
		for code, count := range c.Counts {
			s.Audit.RefusalCounts[code] += count
			s.Audit.UnloggedCounts[code] += count
		}
		s.Audit.StaleCount += c.StaleCount
		s.findActivity(c.Run).observeCountedRefusals(c)
		for _, member := range slices.Sorted(maps.Keys(c.Members)) {
			s.Audit.AttributeRefusals(member, &s.GetMember(member).Logged, c.Members[member].Refusals, log)
		}
	}), nil
}

// LogStateLoss records that a member's disk was lost or rolled back. A repeated report is ignored.
type LogStateLoss struct {
	Run    protocol.RunID     `json:"run"`
	Member uint32             `json:"member"`
	Loss   protocol.StateLoss `json:"loss"`
}

func (c *LogStateLoss) computeDecision(s *State, _ *Command) (decision, error) {
	run, err := s.FindRun(c.Run)
	if err != nil {
		return decision{}, err
	}
	participant := run.Participants[c.Member]
	loss := c.Loss
	detail := fmt.Sprintf("the member's disk was last saved in round %d, the cluster saved it in round %d", loss.LocalSavedRound, loss.ClusterSavedRound)
	if loss.Generation > 0 {
		detail += fmt.Sprintf("; its unsent deltas before generation %d are lost", loss.Generation)
	}
	if (participant.StateLossCount > 0 && participant.LastStateLoss == loss) || participant.Logged.StateLosses >= recordLimit {
		return decision{}, nil
	}
	return newEffect(func(log auditor) {
		participant.Logged.StateLosses++
		participant.StateLossCount++
		participant.LastStateLoss = loss
		run.Participants[c.Member] = participant
		log(protocol.AuditRecord{Event: protocol.EventStateLoss, Run: c.Run, Member: c.Member, Detail: detail})
	}), nil
}

// ArchiveAudit replaces the oldest pending records with the blob that holds them.
type ArchiveAudit AuditArchive

func (c *ArchiveAudit) computeDecision(s *State, _ *Command) (decision, error) {
	if len(s.Audit.Pending) == 0 || s.Audit.Pending[0].Sequence != c.FirstSequence {
		return decision{}, nil
	}
	return newEffect(func(auditor) {
		s.Audit.Archives = append(s.Audit.Archives, AuditArchive(*c))
		s.Audit.Pending = slices.Clone(s.Audit.Pending[c.LastSequence-c.FirstSequence+1:])
	}), nil
}

// AttributeRefusals moves counts from UnloggedCounts to the logged counts of member. A code's first count in a round is
// logged at once, because the round may be far from its publication.
func (a *AuditLog) AttributeRefusals(member uint32, logged *LoggedCounts, counts map[protocol.Code]uint64, log auditor) {
	for _, code := range slices.Sorted(maps.Keys(counts)) {
		count := counts[code]
		if a.UnloggedCounts[code] -= count; a.UnloggedCounts[code] == 0 {
			delete(a.UnloggedCounts, code)
		}
		if logged.Counted == nil {
			logged.Counted = map[protocol.Code]uint64{}
		}
		if _, hasRecord := logged.Counted[code]; !hasRecord {
			log(protocol.AuditRecord{Event: protocol.EventRefusalsCounted, Member: member, Code: code, Count: count})
			count = 0
		}
		logged.Counted[code] += count
	}
}
