package coordinator

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/replica"
	"sparsemerge/internal/replica/consensus"
)

const (
	auditFormatVersion = 1
	// An archive holds from minimumArchiveSize to maximumArchiveSize records.
	minimumArchiveSize = 512
	maximumArchiveSize = 8192
)

// auditArchive is the stored form of consecutive audit records.
type auditArchive struct {
	FormatVersion int                    `json:"format_version"`
	Records       []protocol.AuditRecord `json:"records"`
}

// archiveAudit moves pending records into a blob, which keeps the replicated state small.
func (l *commandLog) archiveAudit(ctx context.Context) error {
	archive := auditArchive{FormatVersion: auditFormatVersion}
	l.machine.readState(func(state *round.State) {
		if pending := state.Audit.Pending; len(pending) >= minimumArchiveSize {
			archive.Records = slices.Clone(pending[:min(len(pending), maximumArchiveSize)])
		}
	})
	if archive.Records == nil {
		return nil
	}
	content, err := json.Marshal(archive)
	if err != nil {
		return err
	}
	command := &round.ArchiveAudit{
		FirstSequence: archive.Records[0].Sequence, LastSequence: archive.Records[len(archive.Records)-1].Sequence, Digest: digest.ComputeSHA256(content),
	}
	_, err = l.executeCommand(ctx, &round.Command{ArchiveAudit: command}, replica.Blob{Digest: command.Digest, Content: content})
	return err
}

// handleAudit returns the next page of records: the rest of one archive, or the pending records.
func (e *exportService) handleAudit(call *apiCall) (any, error) {
	text := cmp.Or(call.request.URL.Query().Get("after"), "0")
	after, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return nil, protocol.NewRefusal(protocol.CodeMalformed, "after is %.40q, expected a sequence number", text)
	}
	return e.readAuditPage(call.request.Context(), after, call.request.URL.Query().Has(protocol.QuerySkipLost))
}

func (e *exportService) readAuditPage(ctx context.Context, after uint64, skipsLost bool) ([]protocol.AuditRecord, error) {
	page := auditArchive{Records: []protocol.AuditRecord{}}
	var selected round.AuditArchive
	e.machine.readState(func(state *round.State) {
		if index := slices.IndexFunc(state.Audit.Archives, func(archive round.AuditArchive) bool { return archive.LastSequence > after }); index >= 0 {
			selected = state.Audit.Archives[index]
		} else {
			page.Records = append(page.Records, state.Audit.Pending...)
		}
	})
	if name := selected.Digest; !name.IsZero() {
		content, err := e.node.ReadBlob(ctx, name)
		switch isLost := errors.Is(err, consensus.ErrNoCopy); {
		case isLost && skipsLost:
			return e.readAuditPage(ctx, selected.LastSequence, skipsLost)
		case isLost:
			return nil, protocol.NewRefusal(protocol.CodeNotFound, "every coordinator has lost blob %s with the audit records %d to %d; "+
				"see `sparsemerge status`, or read the later records with --after %d", name, selected.FirstSequence, selected.LastSequence, selected.LastSequence)
		case err != nil:
			return nil, err
		}
		if err := json.Unmarshal(content, &page); err != nil {
			return nil, fmt.Errorf("decode audit archive %s: %w", name, err)
		}
		if page.FormatVersion != auditFormatVersion {
			return nil, fmt.Errorf("audit archive %s has format version %d, expected %d", name, page.FormatVersion, auditFormatVersion)
		}
	}
	return slices.DeleteFunc(page.Records, func(record protocol.AuditRecord) bool { return record.Sequence <= after }), nil
}
