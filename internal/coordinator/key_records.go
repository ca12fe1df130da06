package coordinator

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"path/filepath"
	"sync"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/durable"
)

const (
	// keyRecordFileName lies beside the credentials, so that a restore finds the rotations that its backup lacks.
	keyRecordFileName      = "member-keys.json"
	keyRecordFormatVersion = 1
)

type keyRecordFile struct {
	FormatVersion int                 `json:"format_version"`
	Records       protocol.KeyRecords `json:"records"`
}

// keyRecordCache holds the content of keyRecordFileName. records is nil until the file has been read, and is never modified.
type keyRecordCache struct {
	mutex   sync.Mutex
	records protocol.KeyRecords
}

// storeKeyRecords adds the rotations of the state to keyRecordFileName, and returns the file's records.
func (c *coordinator) storeKeyRecords() (protocol.KeyRecords, error) {
	c.keyRecords.mutex.Lock()
	defer c.keyRecords.mutex.Unlock()
	path := filepath.Join(c.Credentials.GetDirectory(), keyRecordFileName)
	if c.keyRecords.records == nil {
		stored, err := durable.ReadIndexFile[keyRecordFile](path, "sparsemerge coordinator", keyRecordFormatVersion)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		c.keyRecords.records = protocol.KeyRecords{}
		c.keyRecords.records.AddRecords(stored.Records)
	}
	var current protocol.KeyRecords
	c.machine.readState(func(state *round.State) { current = state.ListKeyRecords() })
	records := maps.Clone(c.keyRecords.records)
	if !records.AddRecords(current) {
		return records, nil
	}
	content, err := json.Marshal(keyRecordFile{FormatVersion: keyRecordFormatVersion, Records: records})
	if err == nil {
		err = durable.WriteFile(path, content)
	}
	if err == nil {
		c.keyRecords.records = records
	}
	return records, err
}

func (c *coordinator) followKeyRotations(context.Context) error {
	_, err := c.storeKeyRecords()
	return err
}

func (c *coordinator) handleKeyRecords(*apiCall) (any, error) {
	return c.storeKeyRecords()
}
