package identity

import (
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"path/filepath"
	"sync"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/durable"
)

const (
	// RevocationFile lies beside a coordinator's credentials, so it applies before the log is read and outlives the data directory.
	RevocationFile = "revocations.json"

	revocationFormatVersion = 1
)

type storedRevocations struct {
	FormatVersion int                  `json:"format_version"`
	Revocations   protocol.Revocations `json:"revocations"`
}

// ReadRevocations returns the content of the RevocationFile in directory, or nothing if there is none.
func ReadRevocations(directory string) (protocol.Revocations, error) {
	stored, err := durable.ReadIndexFile[storedRevocations](filepath.Join(directory, RevocationFile), "sparsemerge cluster revoke", revocationFormatVersion)
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return stored.Revocations, err
}

// GetCommittedRevocations returns those of the RevocationFile and of CommitRevocations.
func (c *Credentials) GetCommittedRevocations() protocol.Revocations {
	return *c.committedRevocations.Load()
}

// CommitRevocations enforces, publishes and stores the revocations of the replicated state. Calls must not overlap.
func (c *Credentials) CommitRevocations(revocations protocol.Revocations) {
	union, isChanged := c.committedRevocations.Load().ComputeUnion(revocations)
	if !isChanged {
		return
	}
	c.AddRevocations(union)
	c.committedRevocations.Store(&union)
	if err := c.revocationFile.writeFile(func() error { return StoreRevocations(filepath.Dir(c.identityPath), union) }); err != nil {
		slog.Error("the revocations are not stored beside the credentials; repair the disk, or copy "+RevocationFile+" from the cluster directory", "error", err)
	}
}

// RetryRevocationWrites repeats the failed writes of RevocationFile and SignedRevocationFile. A further failure is not logged again.
func (c *Credentials) RetryRevocationWrites() {
	c.revocationFile.retryWrite()
	c.signedFile.retryWrite()
}

// retriedFile serializes the writes of one file, and keeps the last one while it fails.
type retriedFile struct {
	mutex       sync.Mutex
	failedWrite func() error
}

func (f *retriedFile) writeFile(write func() error) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	err := write()
	if f.failedWrite = nil; err != nil {
		f.failedWrite = write
	}
	return err
}

func (f *retriedFile) retryWrite() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.failedWrite != nil && f.failedWrite() == nil {
		f.failedWrite = nil
	}
}

// StoreRevocations adds revocations to the RevocationFile in directory.
func StoreRevocations(directory string, revocations protocol.Revocations) error {
	stored, err := ReadRevocations(directory)
	if err != nil {
		return err
	}
	union, isChanged := stored.ComputeUnion(revocations)
	if !isChanged {
		return nil
	}
	content, err := json.Marshal(storedRevocations{FormatVersion: revocationFormatVersion, Revocations: union})
	if err != nil {
		return err
	}
	return writeFiles(directory, map[string][]byte{RevocationFile: content})
}
