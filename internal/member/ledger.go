package member

import (
	"encoding/json"

	"go.etcd.io/bbolt"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/learning/sparsify"
)

// LedgerEvent is a movement of gradient mass.
type LedgerEvent string

// Ledger events.
const (
	// EventAccepted sets residual = Decay*residual + Gain*delta, and moves Update, if there is one, to the outbox.
	// If the outbox is filled, the residual also loses (1-Decay) times what remains undecayed of that.
	EventAccepted LedgerEvent = "accepted"
	// EventSelected multiplies the residual by Decay, unless that is 0, and moves Update to the outbox without a delta.
	EventSelected LedgerEvent = "selected"
	// EventSaved means that the cluster saved the outbox. The residual regains what it has lost for the outbox's decay.
	EventSaved LedgerEvent = "saved"
	// EventReturned moves the outbox back to the residual.
	EventReturned LedgerEvent = "returned"
	// EventLost declares the residual and the outbox lost, and sets both to zero.
	EventLost LedgerEvent = "lost"
	// EventDiscarded sets the residual to zero, because the member has withdrawn contracts or asked for privacy.
	// Before release 0.6.0, a suspension by screening was a further cause.
	EventDiscarded LedgerEvent = "discarded"
	// EventRetired discards the residual and the outbox of a run that a later run has replaced.
	EventRetired LedgerEvent = "retired"
	// EventDisputed moves nothing. It retains an expired Receipt and Terms that the round's manifest contradicts.
	EventDisputed LedgerEvent = "disputed"
)

// LedgerRecord is committed atomically with the change that it describes.
type LedgerRecord struct {
	Event LedgerEvent    `json:"event"`
	Run   protocol.RunID `json:"run"`
	Round uint32         `json:"round,omitempty"`

	Sequence  uint64  `json:"sequence,omitempty"`
	StepCount int     `json:"step_count,omitempty"`
	Decay     float64 `json:"decay,omitempty"`
	Gain      float64 `json:"gain,omitempty"` // includes the annealing factor

	// Update is the digest of a signed update, whose entries are its levels times LevelValue.
	Update     digest.Digest `json:"update,omitzero"`
	LevelValue float64       `json:"level_value,omitempty"`
	// Receipt is absent if the round's manifest resolved the outbox.
	Receipt *protocol.Signed[protocol.Receipt] `json:"receipt,omitempty"`
	// Terms are those for which a saved update was built.
	Terms  protocol.RoundTerms `json:"terms,omitzero"`
	Reason string              `json:"reason,omitempty"`
	// IsRepeated marks an EventLost that completes the previous one: it discards nothing, and the cluster gets no report.
	IsRepeated bool `json:"is_repeated,omitzero"`
}

// Ledger lets a checker verify, for every coordinate of the current run, that
//
//	accepted = saved + residual + outbox + decayed + discarded + declared lost
//
// by replaying Records over the trainer's deltas and the cluster's saved updates, from zero or from an earlier snapshot.
type Ledger struct {
	// Records are the newest of all runs, in order. DeletedCount records preceded them.
	Records      []LedgerRecord
	DeletedCount int
	// Residual and Outbox belong to Run. Outbox is all zeros if it is empty.
	Run      protocol.RunID
	Residual []float32
	Outbox   []float32
}

// ReadLedger returns a consistent snapshot of a member directory, also while its agent runs.
func ReadLedger(directory string) (Ledger, error) {
	return ReadRunLedger(directory, "")
}

// ReadRunLedger is ReadLedger with the vectors of an experiment.
func ReadRunLedger(directory, experiment string) (ledger Ledger, err error) {
	// The open transaction blocks the next commit, and so the deletion of the residual's files.
	err = readDatabase(directory, func(current *state, transaction *bbolt.Tx) error {
		run := &current.selectRun(experiment).Run
		ledger = Ledger{Run: run.ID, Outbox: make([]float32, run.ParameterCount)}
		if ledger.Records, err = readRecords(transaction, ledgerBucket); err != nil {
			return err
		}
		ledger.DeletedCount = int(transaction.Bucket(ledgerBucket).Sequence()) - len(ledger.Records)
		if ledger.Residual, err = loadResidual(getTensorDirectory(directory, experiment), run); err != nil || run.Update == nil {
			return err
		}
		entries, err := decodeStoredUpdate(run.Update, run.ParameterCount)
		if run.Update.IsSaved {
			sparsify.SubtractEntries(ledger.Residual, 0, entries, run.GetStoredLevelValue())
		} else {
			sparsify.SubtractEntries(ledger.Residual, 0, entries, run.Update.LevelValue)
			sparsify.SubtractEntries(ledger.Outbox, 0, entries, -run.Update.LevelValue)
		}
		return err
	})
	return ledger, err
}

// ReadReceipts returns the receipts that the ledger retains, and the terms of its saved updates, also while its agent runs.
func ReadReceipts(directory string) (receipts []protocol.Signed[protocol.Receipt], terms []protocol.RoundTerms, err error) {
	err = readDatabase(directory, func(_ *state, transaction *bbolt.Tx) error {
		records, err := readRecords(transaction, receiptBucket, ledgerBucket)
		for _, record := range records {
			if record.Receipt != nil {
				receipts = append(receipts, *record.Receipt)
			}
			if record.Terms.Round > 0 {
				terms = append(terms, record.Terms)
			}
		}
		return err
	})
	return receipts, terms, err
}

func readRecords(transaction *bbolt.Tx, bucketNames ...[]byte) (records []LedgerRecord, err error) {
	for _, name := range bucketNames {
		if bucket := transaction.Bucket(name); bucket != nil && err == nil {
			err = bucket.ForEach(func(_, content []byte) error {
				records = append(records, LedgerRecord{})
				return json.Unmarshal(content, &records[len(records)-1])
			})
		}
	}
	return records, err
}
