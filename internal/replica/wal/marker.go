package wal

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"sparsemerge/internal/platform/durable"
	"sparsemerge/internal/replica/consensus"
)

const (
	// markerFormat has a fixed length, so that one write replaces the previous content.
	markerFormat = "sparsemerge raft marker 1 boot %s epoch %016x sequence %016x\n"
	bootIDPath   = "/proc/sys/kernel/random/boot_id"
)

// marker holds the write ID of the latest write outside the data directory. It is never synced, so it is valid
// only within one boot of the machine. Where the kernel has no boot ID, every start is a recovery.
type marker struct {
	path   string
	bootID string
	file   *os.File
}

// openMarker returns the write ID of the existing marker, or nil if there is none from this boot.
func openMarker(runtimeDirectory string) (*marker, *consensus.WriteID, error) {
	if err := durable.MakeDirectory(runtimeDirectory); err != nil {
		return nil, nil, err
	}
	bootID, _ := os.ReadFile(bootIDPath) // an empty boot ID matches no marker
	opened := &marker{path: filepath.Join(runtimeDirectory, "raft.marker"), bootID: string(bytes.TrimSpace(bootID))}
	content, err := os.ReadFile(opened.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, nil, fmt.Errorf("read the runtime marker: %w", err)
	}
	var markerBootID string
	var writeID consensus.WriteID
	fieldCount, _ := fmt.Sscanf(string(content), markerFormat, &markerBootID, &writeID.Epoch, &writeID.Sequence)
	if markerBootID != opened.bootID || fieldCount != 3 {
		return opened, nil, nil
	}
	return opened, &writeID, nil
}

func (m *marker) writeFile(writeID consensus.WriteID) (err error) {
	if m.file == nil {
		m.file, err = os.OpenFile(m.path, os.O_WRONLY|os.O_CREATE, 0o600)
	}
	if err == nil {
		_, err = m.file.WriteAt(fmt.Appendf(nil, markerFormat, m.bootID, writeID.Epoch, writeID.Sequence), 0)
	}
	if err != nil {
		return fmt.Errorf("write the runtime marker: %w", err)
	}
	return nil
}

// removeFile is called only before the first call of writeFile.
func (m *marker) removeFile() error {
	if err := os.Remove(m.path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("remove the runtime marker: %w", err)
	}
	return nil
}

func (m *marker) closeFile() error {
	if m.file == nil {
		return nil
	}
	return m.file.Close()
}
