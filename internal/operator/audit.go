package operator

import (
	"context"

	"sparsemerge/internal/format/protocol"
)

// AuditRecord is an audit record with its member's name.
type AuditRecord struct {
	protocol.AuditRecord
	MemberName string `json:"member_name,omitempty"`
}

// AuditFilter selects audit records. Its zero value selects all.
type AuditFilter struct {
	After      uint64
	Event      string
	MemberName string
	// Run is a value of protocol.ParameterRun, except that an empty one selects all records.
	Run string
}

// ReadAudit passes the selected records to visit, oldest first.
func (o *Operator) ReadAudit(ctx context.Context, filter AuditFilter, visit func(AuditRecord) error) error {
	status, err := o.Client.GetRunState(ctx, filter.Run)
	if err != nil {
		return err
	}
	var selected protocol.MemberStatus
	if filter.MemberName != "" {
		if selected, err = findMember(status.Members, NormalizeName(filter.MemberName)); err != nil {
			return err
		}
	}
	run, _ := status.GetSelectedRun()
	names := make(map[uint32]string, len(status.Members))
	for _, member := range status.Members {
		names[member.ID] = member.Name
	}
	return o.Client.ReadAudit(ctx, filter.After, func(record protocol.AuditRecord) error {
		if (filter.Event != "" && record.Event != filter.Event) || (filter.MemberName != "" && record.Member != selected.ID) || (filter.Run != "" && record.Run != run.ID) {
			return nil
		}
		return visit(AuditRecord{AuditRecord: record, MemberName: names[record.Member]})
	})
}
