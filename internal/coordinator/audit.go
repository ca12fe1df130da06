package coordinator

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"

	"sparsemerge/internal/digest"
	"sparsemerge/internal/protocol"
	"sparsemerge/internal/replica"
	"sparsemerge/internal/round"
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

// refusalCounts collects, between two flushes, the refusals that get no record of their own.
type refusalCounts struct {
	mutex   sync.Mutex
	pending round.CountRefusals
}

func (r *refusalCounts) add(counts round.CountRefusals) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.pending.StaleCount += counts.StaleCount
	for code, count := range counts.Counts {
		if r.pending.Counts == nil {
			r.pending.Counts = map[protocol.Code]uint64{}
		}
		r.pending.Counts[code] += count
	}
}

func (r *refusalCounts) addRefusal(code protocol.Code) {
	r.add(round.CountRefusals{Counts: map[protocol.Code]uint64{code: 1}})
}

func (r *refusalCounts) addStale() {
	r.add(round.CountRefusals{StaleCount: 1})
}

func (r *refusalCounts) take() (counts round.CountRefusals) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	counts, r.pending = r.pending, round.CountRefusals{}
	return counts
}

// flushCounts replicates the counts. They are approximate: a crash loses a second's worth, and a retry may repeat it.
func (c *coordinator) flushCounts(ctx context.Context) error {
	if !c.isConnected.Load() {
		return nil
	}
	counts := c.counts.take()
	if counts.StaleCount == 0 && len(counts.Counts) == 0 {
		return nil
	}
	_, err := c.execute(ctx, &round.Command{CountRefusals: &counts})
	if err != nil {
		c.counts.add(counts)
	}
	return err
}

// logRefusal commits the record of a refused update before the member learns of it, and returns the error to send.
func (c *coordinator) logRefusal(ctx context.Context, record round.LogRefusal, cause error) error {
	refusal, isRefusal := errors.AsType[*protocol.Refusal](cause)
	if !isRefusal || refusal.Code == protocol.CodeRevoked {
		return cause
	}
	if refusal.Code.IsRetryable() {
		c.counts.addRefusal(refusal.Code)
		return cause
	}
	record.Refusal = *refusal
	// A sender that disconnects must not escape the log.
	result, err := c.execute(context.WithoutCancel(ctx), &round.Command{LogRefusal: &record})
	if result.Refusal != nil {
		c.counts.addRefusal(refusal.Code)
	} else if err != nil {
		return err
	}
	return cause
}

// archiveAudit moves pending records into a blob, which keeps the replicated state small.
func (c *coordinator) archiveAudit(ctx context.Context) error {
	archive := auditArchive{FormatVersion: auditFormatVersion}
	c.machine.read(func(state *round.State) {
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
		FirstSequence: archive.Records[0].Sequence, LastSequence: archive.Records[len(archive.Records)-1].Sequence, Digest: digest.Compute(content),
	}
	_, err = c.execute(ctx, &round.Command{ArchiveAudit: command}, replica.Blob{Digest: command.Digest, Content: content})
	return err
}

// handleAudit returns the next page of records: the rest of one archive, or the pending records.
func (c *coordinator) handleAudit(exchange *exchange) (any, error) {
	text := cmp.Or(exchange.request.URL.Query().Get("after"), "0")
	after, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return nil, protocol.Refuse(protocol.CodeMalformed, "after is %.40q, expected a sequence number", text)
	}
	page := auditArchive{Records: []protocol.AuditRecord{}}
	var name digest.Digest
	c.machine.read(func(state *round.State) {
		if index := slices.IndexFunc(state.Audit.Archives, func(archive round.AuditArchive) bool { return archive.LastSequence > after }); index >= 0 {
			name = state.Audit.Archives[index].Digest
		} else {
			page.Records = append(page.Records, state.Audit.Pending...)
		}
	})
	if !name.IsZero() {
		content, err := c.node.ReadBlob(exchange.request.Context(), name)
		if err != nil {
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
