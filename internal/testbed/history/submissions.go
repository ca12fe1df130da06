package history

import (
	"slices"
	"time"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
)

// Update describes bytes that a client is about to send.
type Update struct {
	// Member is the authenticated sender.
	Member  uint32
	Round   uint32
	Content []byte
	// Fingerprint is ComputeFingerprint of the entries before they were encoded.
	Fingerprint uint64
	// Segments, if set, replace Fingerprint. The Checker then sums them and does not decode Content.
	Segments Segments
	// ExpectedRefusals is empty for a valid update. Otherwise it lists the acceptable refusal codes.
	ExpectedRefusals []protocol.Code
	// MayBeStale accepts a stale receipt in place of a refusal, for a defect that only matters in an open round.
	MayBeStale bool
}

// Submission is the record of one Update. The client keeps it, and records the replies to every resend on it.
type Submission struct {
	update       Update
	digest       digest.Digest
	startTime    time.Time
	isAfterClose bool // a client had seen the round closed before the first byte was sent
	outcome      protocol.Outcome
	isChecked    bool
	isInManifest bool
	isRegistered bool
}

// ComputeFingerprint hashes entries, so that the Checker can tell whether the codec preserved them.
func ComputeFingerprint(entries codec.Entries) uint64 {
	const multiplier = 0x9e3779b97f4a7c15
	fingerprint := uint64(len(entries.Indices))
	for position, index := range entries.Indices {
		fingerprint = (fingerprint ^ fingerprint>>32 ^ uint64(index)<<32 ^ uint64(uint32(entries.Levels[position]))) * multiplier
	}
	return fingerprint
}

// NewSubmission hashes update. It is separate from BeginSubmission so that a benchmark can call it before it starts timing.
func NewSubmission(update Update) *Submission {
	name := digest.ComputeSHA256(update.Content)
	if update.Segments != nil {
		update.Content = slices.Clone(update.Content[:protocol.UpdateOverhead])
	}
	return &Submission{update: update, digest: name}
}

// BeginSubmission must be called before the bytes of submission are sent.
func (c *Checker) BeginSubmission(submission *Submission) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if submission.isRegistered {
		return
	}
	submission.isRegistered, submission.startTime = true, c.now()
	if submission.update.Round <= c.checkedVersion {
		submission.isAfterClose, submission.isChecked, submission.update.Content = true, true, nil
		return
	}
	record := c.getRound(submission.update.Round)
	submission.isAfterClose = !record.closedBefore.IsZero()
	if len(submission.update.ExpectedRefusals) > 0 {
		// An invalid update is not in the round's record, so a manifest that lists it is a violation.
		submission.update.Content = nil
		return
	}
	record.submissions[submission.digest] = submission
}

// RecordReceipt records a verified receipt in reply to submission.
func (c *Checker) RecordReceipt(submission *Submission, receipt protocol.Receipt) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	update := submission.update
	if len(update.ExpectedRefusals) > 0 {
		if receipt.Outcome != protocol.OutcomeStale || !update.MayBeStale {
			c.addViolation(Admission, "member %d got receipt %+v, expected a refusal with a code in %v", update.Member, receipt, update.ExpectedRefusals)
		}
		return
	}
	expected := protocol.Receipt{Run: c.config.Run, Member: update.Member, Round: update.Round, Update: submission.digest, Outcome: receipt.Outcome}
	if receipt != expected || (receipt.Outcome != protocol.OutcomeSaved && receipt.Outcome != protocol.OutcomeStale) {
		c.addViolation(StableReceipts, "member %d got receipt %+v for update %s of round %d", update.Member, receipt, submission.digest, update.Round)
		return
	}
	if submission.outcome != "" {
		if submission.outcome != receipt.Outcome {
			c.addViolation(StableReceipts, "update of member %d for round %d changed from %s to %s", update.Member, update.Round, submission.outcome, receipt.Outcome)
		}
		return
	}
	submission.outcome = receipt.Outcome
	switch {
	case submission.isChecked:
		c.compareOutcome(submission)
	case receipt.Outcome == protocol.OutcomeSaved:
		c.getRound(update.Round).observeOpen(submission.startTime)
	default:
		c.getRound(update.Round).observeClosed(c.now())
	}
}

// RecordRefusal records a conclusive refusal in reply to submission.
func (c *Checker) RecordRefusal(submission *Submission, refusal *protocol.Refusal) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	update := submission.update
	c.members[update.Member].refusalCounts[refusal.Code]++
	if len(update.ExpectedRefusals) == 0 {
		c.addViolation(StableReceipts, "valid update of member %d for round %d was refused: %v", update.Member, update.Round, refusal)
	} else if !slices.Contains(update.ExpectedRefusals, refusal.Code) {
		c.addViolation(Admission, "member %d was refused with %v, expected a code in %v", update.Member, refusal, update.ExpectedRefusals)
	}
}

// compareOutcome compares a receipt with the committed update list. It requires c.mutex.
func (c *Checker) compareOutcome(submission *Submission) {
	update := submission.update
	switch {
	case submission.outcome == protocol.OutcomeSaved && !submission.isInManifest:
		c.addViolation(ExactlyOnce, "update %s of member %d was acknowledged for round %d, but is not in that version", submission.digest, update.Member, update.Round)
	case submission.isInManifest && (submission.outcome == protocol.OutcomeStale || submission.isAfterClose):
		c.addViolation(LateUpdates, "update %s of member %d came after round %d had closed, but is in that version", submission.digest, update.Member, update.Round)
	}
}
