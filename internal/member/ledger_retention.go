package member

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"sync"

	"go.etcd.io/bbolt"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
)

// journal/member-ledger.md has the reasons for these values.
const (
	// LedgerRecordLimit is the number of records that the ledger retains. A round adds about two.
	LedgerRecordLimit = 4096
	// trimBatchLength bounds the manifest requests per version while a longer ledger shrinks.
	trimBatchLength = 32
)

// ledgerTrimmer deletes the ledger's oldest records.
type ledgerTrimmer struct {
	mutex   *sync.Mutex // of all runs
	store   *runStore
	cluster *client.Client
}

// enforceLedgerLimit calls trimLedger after each publication until ctx ends.
func (t *ledgerTrimmer) enforceLedgerLimit(ctx context.Context) {
	var view *timedView
	var manifest digest.Digest
	for t.store.waitUntil(ctx, func() bool { view = t.store.view.Load(); return view != nil && view.Manifest != manifest }) {
		manifest = view.Manifest
		if err := t.trimLedger(ctx, view); err != nil && ctx.Err() == nil {
			t.store.logger.Warn("expired ledger records remain until the next version", "error", err)
		}
	}
}

// trimLedger deletes the oldest records above LedgerRecordLimit. A receipt that its manifest contradicts is evidence
// against the operator, so it is appended again. One without a manifest may be, so it moves to receiptBucket.
func (t *ledgerTrimmer) trimLedger(ctx context.Context, view *timedView) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var expired, disputed, unverified []LedgerRecord
	err := t.store.runLedgerTransaction(false, func(ledger *bbolt.Bucket) (err error) {
		cursor := ledger.Cursor()
		for key, content := cursor.First(); key != nil && len(expired) < trimBatchLength; key, content = cursor.Next() {
			if binary.BigEndian.Uint64(key)+LedgerRecordLimit > ledger.Sequence() {
				break
			}
			expired = append(expired, LedgerRecord{})
			err = errors.Join(err, json.Unmarshal(content, &expired[len(expired)-1]))
		}
		return err
	})
	if err != nil || expired == nil {
		return err
	}
	for _, record := range expired {
		if isDisputed, err := t.isRecordDisputed(ctx, record, view); protocol.GetCode(err) == protocol.CodeNotFound {
			unverified = append(unverified, record) // A restored cluster shows members no earlier run, and none shows an earlier member id.
		} else if err != nil {
			return err
		} else if isDisputed {
			t.store.logger.Error("the cluster's manifest contradicts its receipt or descriptor; run `sparsemerge member evidence`", "run", record.Run, "round", record.Round)
			disputed = append(disputed, LedgerRecord{Event: EventDisputed, Run: record.Run, Round: record.Round, Receipt: record.Receipt, Terms: record.Terms})
		}
	}
	return t.store.runLedgerTransaction(true, func(ledger *bbolt.Bucket) error {
		receipts, err := ledger.Tx().CreateBucketIfNotExists(receiptBucket)
		if err != nil {
			return err
		}
		err = errors.Join(appendRecords(receipts, unverified), appendRecords(ledger, disputed))
		for range expired {
			key, _ := ledger.Cursor().First()
			err = errors.Join(err, ledger.Delete(key))
		}
		return err
	})
}

// isRecordDisputed compares the receipt and the terms of record, each of which may be absent, with the round's manifest.
func (t *ledgerTrimmer) isRecordDisputed(ctx context.Context, record LedgerRecord, view *timedView) (bool, error) {
	hasTerms := record.Terms.Round > 0
	receipt := protocol.Receipt{Run: record.Terms.Run, Member: view.Member.ID, Round: record.Terms.Round}
	if record.Receipt != nil {
		var err error
		if receipt, _, err = record.Receipt.FindSigner(t.cluster.GetKeyChain()); err != nil {
			return false, nil //nolint:nilerr // Without a valid signature, a receipt proves nothing.
		}
	} else if !hasTerms {
		return false, nil
	}
	manifest, _, err := t.cluster.GetManifest(ctx, receipt.Run, receipt.Round)
	if protocol.GetCode(err) == protocol.CodeNotFound && receipt.Run == view.Run {
		return true, nil
	}
	saved, isListed := manifest.FindUpdate(receipt.Member)
	isReceiptDisputed := record.Receipt != nil && (isListed && saved.Update == receipt.Update) != (receipt.Outcome == protocol.OutcomeSaved)
	return isReceiptDisputed || (hasTerms && record.Terms.CheckManifest(manifest) != nil), cmp.Or(err, manifest.CheckCoverage(receipt.Member))
}
