package identity

import (
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"path/filepath"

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
	if err := StoreRevocations(filepath.Dir(c.identityPath), union); err != nil {
		slog.Error("the revocations are not stored beside the credentials; copy "+RevocationFile+" from the cluster directory", "error", err)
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
