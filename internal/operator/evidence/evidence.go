// Package evidence exports what a cluster has signed about a run, and verifies such an export offline.
//
// An evidence directory holds:
//
//	evidence.json               the Index; written last
//	specification.json          the run's specification
//	coordinate_map.safetensors  the coordinate map, if the specification names one
//	manifests/VERSION.json      every signed manifest
//	checkpoint.bin              the weights of Index.BaseVersion
//	deltas/VERSION.bin          the deltas of the later versions
//	updates/DIGEST.bin          the signed updates of the rounds after Index.LastUnsummedRound
//
// Only the operator can download updates, so a member's export has none. It has the member's excerpts as manifests.
package evidence

import (
	"fmt"
	"path/filepath"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/durable"
)

const (
	formatVersion = 1

	indexFile         = "evidence.json"
	specificationFile = "specification.json"
	coordinateMapFile = "coordinate_map.safetensors"
	checkpointFile    = "checkpoint.bin"
	manifestDirectory = "manifests"
	deltaDirectory    = "deltas"
	updateDirectory   = "updates"
)

// Index states what an evidence directory covers. It is not signed, so VerifyEvidence trusts none of it.
type Index struct {
	FormatVersion int            `json:"format_version"`
	Run           protocol.RunID `json:"run"`
	Version       uint32         `json:"version"`
	BaseVersion   uint32         `json:"base_version"`
	// LastUnsummedRound is the newest round whose updates are absent. It equals Version if the export has no updates.
	LastUnsummedRound uint32                              `json:"last_unsummed_round"`
	Receipts          []protocol.Signed[protocol.Receipt] `json:"receipts,omitempty"`
	KeyEpochs         protocol.KeyEpochs                  `json:"key_epochs,omitzero"`
	// Terms are unsigned, so they come only from the directory of the member that verifies.
	Terms []protocol.RoundTerms `json:"-"`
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
func ReadIndex(directory string) (Index, error) {
	return durable.ReadIndexFile[Index](layout(directory).getPath(indexFile), "sparsemerge evidence", formatVersion)
}
