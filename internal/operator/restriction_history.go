package operator

import (
	"context"
	"log/slog"
	"strings"
	"time"

	"sparsemerge/internal/format/protocol"
)

// restrictionHistoryTimeout keeps a lost archive of the audit log from blocking a restart.
const restrictionHistoryTimeout = 30 * time.Second

// restrictionHistory has the audit records that give the origin of each member's revocation or suspension.
type restrictionHistory struct {
	lastChanges     map[uint32]protocol.AuditRecord
	restoreSequence uint64
}

// readRestrictionHistory returns an empty history after an error, so that every restriction counts as the operator's and as current.
func (o *Operator) readRestrictionHistory(ctx context.Context) restrictionHistory {
	ctx, cancel := context.WithTimeout(ctx, restrictionHistoryTimeout)
	defer cancel()
	history := restrictionHistory{lastChanges: map[uint32]protocol.AuditRecord{}}
	if err := o.Client.ReadAudit(ctx, 0, history.addRecord); err != nil {
		slog.Warn("the audit log is unreadable; check the revoked and suspended members after restoring a backup of 0.4.0 or earlier", "error", err)
		return restrictionHistory{}
	}
	return history
}

func (h *restrictionHistory) addRecord(record protocol.AuditRecord) error {
	switch {
	case record.Event == protocol.EventRestored:
		h.restoreSequence = record.Sequence
	case record.Event == protocol.EventScreened,
		record.Event == protocol.EventMemberChanged && !strings.HasPrefix(record.Detail, string(protocol.ActionSetWeight)):
		h.lastChanges[record.Member] = record
	}
	return nil
}

// isScreened reports whether the member's suspension is automatic. The status of 0.1.0 does not show that.
func (h restrictionHistory) isScreened(member uint32) bool {
	return h.lastChanges[member].Event == protocol.EventScreened
}

// getRestoredTime returns the original time of a restriction that came from a backup, because a newer backup may have its end.
// It returns the zero time for any other, whose order among the backups must not depend on a coordinator's clock.
func (h restrictionHistory) getRestoredTime(member uint32) time.Time {
	if change := h.lastChanges[member]; change.Sequence < h.restoreSequence {
		return change.Time
	}
	return time.Time{}
}
