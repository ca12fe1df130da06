package member

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"syscall"
	"time"

	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"

	"sparsemerge/internal/member/outbox"
	"sparsemerge/internal/platform/durable"
)

// The database is opened for each transaction, so that other processes can read it while the agent runs.
var (
	stateBucket  = []byte("state")
	updateBucket = []byte("update") // separate, so that a commit that keeps the update does not rewrite its pages
	ledgerBucket = []byte("ledger")
	// receiptBucket holds the expired records whose receipts could not be compared. trimLedger creates it.
	receiptBucket = []byte("unverified_receipts")
	currentKey    = []byte("current")
	savedKey      = []byte("saved")
	formatKey     = []byte("format_version")
)

const (
	// stateFormatVersion covers the database and the tensor files. Version 1 has no logs, and one update per delta.
	stateFormatVersion  = "5"
	checksumPrefix      = `{"checksum":`
	databaseLockTimeout = 30 * time.Second
)

// createDatabase atomically creates the database with an initial state, unless it exists.
func createDatabase(directory string, initial state) error {
	path := filepath.Join(directory, databaseFileName)
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	file, err := durable.CreateTemporary(directory)
	if err != nil {
		return err
	}
	defer file.DiscardFile()
	err = runTransaction(file.Name(), true, func(transaction *bbolt.Tx) error {
		for _, name := range [][]byte{stateBucket, updateBucket, ledgerBucket} {
			if _, err := transaction.CreateBucket(name); err != nil {
				return err
			}
		}
		return putState(transaction, &initial)
	})
	if err == nil {
		err = file.RenameFile(path)
	}
	if err != nil {
		return err
	}
	return durable.SyncDirectory(directory)
}

// runTransaction reports a damaged file as an error. bbolt trusts its memory map, and so faults or panics on one.
func runTransaction(path string, isWritable bool, run func(*bbolt.Tx) error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("the file is truncated or damaged: %v", cause)
		}
		if err != nil {
			err = fmt.Errorf("state database %s: %w", path, err)
		}
	}()
	database, err := bbolt.Open(path, 0o600, &bbolt.Options{
		ReadOnly: !isWritable, Timeout: databaseLockTimeout, PreLoadFreelist: true,
		OpenFile: func(name string, flags int, mode os.FileMode) (*os.File, error) {
			return os.OpenFile(name, flags&^os.O_CREATE, mode)
		},
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, database.Close()) }()
	if isWritable {
		return database.Update(run)
	}
	return database.View(func(transaction *bbolt.Tx) error {
		info, err := os.Stat(path)
		if err != nil {
			return err
		}
		if info.Size() < transaction.Size() {
			return fmt.Errorf("the file is truncated: it has %d bytes, expected at least %d", info.Size(), transaction.Size())
		}
		return run(transaction)
	})
}

// readDatabase passes the committed state to read, which may use the transaction to read more.
func readDatabase(directory string, read func(current *state, transaction *bbolt.Tx) error) error {
	return runTransaction(filepath.Join(directory, databaseFileName), false, func(transaction *bbolt.Tx) error {
		bucket := transaction.Bucket(stateBucket)
		if bucket == nil {
			return errors.New("the file is not a member's state database")
		}
		version := string(bucket.Get(formatKey))
		if !slices.Contains([]string{"1", "2", "3", "4", stateFormatVersion}, version) {
			return fmt.Errorf("format_version is %q, but this release reads only 1 to %s", version, stateFormatVersion)
		}
		current, err := decodeState(bucket.Get(currentKey))
		if err != nil {
			return err
		}
		for experiment, run := range current.listRuns() {
			readUpdateContent(transaction, run.Update, currentKey)
			readUpdateContent(transaction, run.SavedUpdate, savedKey)
			if version == "4" { // It did not record an upload to a store.
				run.ReleaseOutbox()
				current.setRun(experiment, run)
			}
		}
		run := &current.Run
		if update := run.Update; update != nil && version == "1" {
			update.Sequence, run.LastUpdateRound, run.IsDecayDue = run.AcceptedSequence, update.Round, true
		}
		return read(current, transaction)
	})
}

func readState(directory string) (result *state, err error) {
	err = readDatabase(directory, func(current *state, _ *bbolt.Tx) error {
		result = current
		return nil
	})
	return result, err
}

// readUpdateContent takes a nil update, and its key in formats up to 3.
func readUpdateContent(transaction *bbolt.Tx, update *outbox.Update, earlierKey []byte) {
	if update == nil {
		return
	}
	updates := transaction.Bucket(updateBucket)
	if own := updates.Bucket(update.Digest[:]); own != nil {
		update.Content = slices.Clone(own.Get(currentKey))
	} else {
		update.Content = slices.Clone(updates.Get(earlierKey))
	}
}

// writeState atomically and durably replaces the state with next and appends records to the ledger.
func writeState(directory string, next *state, records []LedgerRecord) error {
	var updates []*outbox.Update
	for _, run := range next.listRuns() {
		updates = append(updates, run.Update, run.SavedUpdate)
	}
	return runTransaction(filepath.Join(directory, databaseFileName), true, func(transaction *bbolt.Tx) error {
		return errors.Join(putState(transaction, next), putUpdates(transaction.Bucket(updateBucket), updates...), appendRecords(transaction.Bucket(ledgerBucket), records))
	})
}

// putUpdates makes bucket hold exactly those updates that are not nil. Each has a nested bucket under its digest, and so
// is written once: bbolt rewrites all values of a page if one changes.
func putUpdates(bucket *bbolt.Bucket, updates ...*outbox.Update) error {
	updates = slices.DeleteFunc(updates, func(update *outbox.Update) bool { return update == nil })
	var obsoleteKeys [][]byte
	err := bucket.ForEachBucket(func(key []byte) error {
		if !slices.ContainsFunc(updates, func(update *outbox.Update) bool { return bytes.Equal(key, update.Digest[:]) }) {
			obsoleteKeys = append(obsoleteKeys, slices.Clone(key))
		}
		return nil
	})
	for _, key := range obsoleteKeys {
		err = errors.Join(err, bucket.DeleteBucket(key))
	}
	for _, update := range updates {
		if bucket.Bucket(update.Digest[:]) == nil {
			own, createError := bucket.CreateBucket(update.Digest[:])
			if createError != nil {
				return createError
			}
			err = errors.Join(err, own.Put(currentKey, update.Content))
		}
	}
	return errors.Join(err, bucket.Delete(currentKey), bucket.Delete(savedKey))
}

// isCommitAbsent reports whether writeState certainly did not store next when it failed with cause. A lock timeout
// precedes the transaction. A full disk can also fail its last fsync, after which the file already holds next.
func isCommitAbsent(directory string, next *state, cause error) bool {
	if !errors.Is(cause, syscall.ENOSPC) {
		return errors.Is(cause, bolterrors.ErrTimeout)
	}
	isStored := false
	err := readDatabase(directory, func(_ *state, transaction *bbolt.Tx) error {
		content, err := encodeState(next)
		isStored = bytes.Equal(content, transaction.Bucket(stateBucket).Get(currentKey))
		return err
	})
	return err == nil && !isStored
}

func appendRecords(ledger *bbolt.Bucket, records []LedgerRecord) (err error) {
	ledger.FillPercent = 1 // Keys only increase.
	for _, record := range records {
		number, sequenceError := ledger.NextSequence()
		err = errors.Join(err, sequenceError, putJSON(ledger, binary.BigEndian.AppendUint64(nil, number), record))
	}
	return err
}

// runLedgerTransaction holds transitionMutex, because a commit would poll the file's lock only every 50 ms.
func (s *stateStore) runLedgerTransaction(isWritable bool, run func(ledger *bbolt.Bucket) error) error {
	s.transitionMutex.Lock()
	defer s.transitionMutex.Unlock()
	return runTransaction(filepath.Join(s.directory, databaseFileName), isWritable, func(transaction *bbolt.Tx) error {
		return run(transaction.Bucket(ledgerBucket))
	})
}

func putState(transaction *bbolt.Tx, current *state) error {
	content, err := encodeState(current)
	if err != nil {
		return err
	}
	bucket := transaction.Bucket(stateBucket)
	return errors.Join(bucket.Put(formatKey, []byte(stateFormatVersion)), bucket.Put(currentKey, content))
}

// addChecksum makes the checksum of a JSON object's other members its first member. bbolt has none for data pages.
func addChecksum(members []byte) []byte {
	return fmt.Appendf(nil, `%s%d,%s`, checksumPrefix, crc32.ChecksumIEEE(members), members)
}

func encodeState(current *state) ([]byte, error) {
	content, err := json.Marshal(current)
	return addChecksum(bytes.TrimPrefix(content, []byte("{"))), err
}

// decodeState also reads the state of a release before 0.5.0, which has no checksum.
func decodeState(content []byte) (*state, error) {
	if _, members, _ := bytes.Cut(content, []byte(",")); bytes.HasPrefix(content, []byte(checksumPrefix)) && !bytes.Equal(content, addChecksum(members)) {
		return nil, errors.New("the file is damaged: the state does not match its checksum")
	}
	current := new(state)
	err := json.Unmarshal(content, current)
	if history := &current.Exclusions; history.IsDiscardDue {
		history.DiscardEpoch, history.IsDiscardDue = history.DiscardEpoch+1, false
	}
	return current, err
}

func putJSON(bucket *bbolt.Bucket, key []byte, value any) error {
	content, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return bucket.Put(key, content)
}
