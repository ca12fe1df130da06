package history

import "sparsemerge/internal/format/protocol"

// AuditSummary accumulates an audit log that is read in order.
type AuditSummary struct {
	RecordCount uint64
	// StateLossCounts is the number of reported disk losses per member.
	StateLossCounts map[uint32]int

	run               protocol.RunID
	firstGap          uint64
	publicationCounts map[uint32]int
	refusalCounts     map[uint32]map[protocol.Code]uint64
	unlistedCounts    map[protocol.Code]uint64
}

// NewAuditSummary returns an empty summary that ignores the events of other runs.
func NewAuditSummary(run protocol.RunID) *AuditSummary {
	return &AuditSummary{
		run: run, StateLossCounts: map[uint32]int{}, publicationCounts: map[uint32]int{},
		refusalCounts: map[uint32]map[protocol.Code]uint64{}, unlistedCounts: map[protocol.Code]uint64{},
	}
}

// AddRecord adds the next record of the log.
func (s *AuditSummary) AddRecord(record protocol.AuditRecord) {
	s.RecordCount++
	if record.Sequence != s.RecordCount && s.firstGap == 0 {
		s.firstGap = s.RecordCount
	}
	switch record.Event {
	case protocol.EventPublished:
		if record.Run == s.run {
			s.publicationCounts[record.Round]++
		}
	case protocol.EventStateLoss:
		s.StateLossCounts[record.Member]++
	case protocol.EventRefused:
		if s.refusalCounts[record.Member] == nil {
			s.refusalCounts[record.Member] = map[protocol.Code]uint64{}
		}
		s.refusalCounts[record.Member][record.Code]++
	case protocol.EventRefusalsCounted:
		s.unlistedCounts[record.Code] += record.Count
	}
}

// CheckAudit compares the whole audit log with what clients observed. Call it after the last version is checked.
// Each code that a member has received must have a record of that member, or a count if the refusal only asks for a retry.
func (c *Checker) CheckAudit(summary *AuditSummary) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if summary.firstGap != 0 {
		c.addViolation(AuditLog, "record %d of the audit log has another sequence number", summary.firstGap)
	}
	for version := uint32(1); version <= c.checkedVersion; version++ {
		if count := summary.publicationCounts[version]; count != 1 {
			c.addViolation(AuditLog, "audit log has %d records of the publication of version %d, expected 1", count, version)
		}
	}
	for id, member := range c.members {
		for code, count := range member.refusalCounts {
			if logged := summary.refusalCounts[id]; logged[code] == 0 && (logged == nil || !code.IsRetryable() || summary.unlistedCounts[code] == 0) {
				c.addViolation(AuditLog, "member %d was refused %d times with %s, but the audit log has no record of it", id, count, code)
			}
		}
	}
}
