// Package evidence exports what a cluster has signed about a run, and verifies such an export offline.
//
// An evidence directory holds:
//
//	evidence.json           the Index; written last
//	specification.json      the run's specification
//	manifests/VERSION.json  every signed manifest
//	checkpoint.bin          the weights of Index.BaseVersion
//	deltas/VERSION.bin      the deltas of the later versions
//	updates/DIGEST.bin      the signed updates of the rounds after Index.LastUnsummedRound
//
// Only the operator can download updates, so a member's export has none.
package evidence

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"sparsemerge/internal/digest"
	"sparsemerge/internal/protocol"
)

const (
	formatVersion = 1

	indexFile         = "evidence.json"
	specificationFile = "specification.json"
	checkpointFile    = "checkpoint.bin"
	manifestDirectory = "manifests"
	deltaDirectory    = "deltas"
	updateDirectory   = "updates"
)

// Index states what an evidence directory covers. It is not signed, so Verify trusts none of it.
type Index struct {
	FormatVersion int            `json:"format_version"`
	Run           protocol.RunID `json:"run"`
	Version       uint32         `json:"version"`
	BaseVersion   uint32         `json:"base_version"`
	// LastUnsummedRound is the newest round whose updates are absent. It equals Version if the export has no updates.
	LastUnsummedRound uint32                              `json:"last_unsummed_round"`
	Receipts          []protocol.Signed[protocol.Receipt] `json:"receipts,omitempty"`
}

// layout resolves the paths in an evidence directory.
type layout string

func (l layout) getPath(elements ...string) string {
	return filepath.Join(string(l), filepath.Join(elements...))
}

func (l layout) getManifestPath(version uint32) string {
	return l.getPath(manifestDirectory, fmt.Sprintf("%d.json", version))
}

func (l layout) getDeltaPath(version uint32) string {
	return l.getPath(deltaDirectory, fmt.Sprintf("%d.bin", version))
}

func (l layout) getUpdatePath(update digest.Digest) string {
	return l.getPath(updateDirectory, update.String()+".bin")
}

// ReadIndex reads the index of an evidence directory.
func ReadIndex(directory string) (index Index, err error) {
	path := layout(directory).getPath(indexFile)
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return index, fmt.Errorf("%w; expected a directory that `sparsemerge evidence` completed", err)
	}
	if err != nil {
		return index, err
	}
	if err := json.Unmarshal(content, &index); err != nil {
		return index, fmt.Errorf("decode %s: %w", path, err)
	}
	if index.FormatVersion != formatVersion {
		return index, fmt.Errorf("%s has format_version %d, but this release reads only %d", path, index.FormatVersion, formatVersion)
	}
	return index, nil
}
