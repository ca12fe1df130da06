package member

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"slices"

	"sparsemerge/internal/client/model"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/weights"
)

// maximumDifferenceCount replaces maximumLogLength for a preview, whose changes are smaller and more frequent.
const maximumDifferenceCount = 128

// heldVersion is the newest verified version or its preview: a dense checkpoint and the downloaded changes since. Its files
// are recomputable, so they are not fsynced but verified after a start.
type heldVersion struct {
	Number    uint32        `json:"number"`
	Manifest  digest.Digest `json:"manifest"`
	IsPreview bool          `json:"is_preview,omitzero"`
	// Weights is the digest of the held values.
	Weights digest.Digest `json:"weights"`
	// DeltaFactors has the factor of each delta after a version's checkpoint, or 0 for an empty round.
	DeltaFactors []float32 `json:"delta_factors,omitempty"`
	// DifferenceCount is the number of versions after a preview's checkpoint. The file of each has its grids as a line of
	// JSON, and then its difference, unless the round was empty.
	DifferenceCount int `json:"difference_count,omitzero"`

	vector *sharedVector // always set in a verified version that has a log
}

func (v *heldVersion) getLogLength() int { return len(v.DeltaFactors) + v.DifferenceCount }

func (v *heldVersion) getCheckpointNumber() uint64 {
	return uint64(v.Number) - uint64(v.getLogLength())
}

func (v *heldVersion) getCheckpointKind() fileKind {
	if v.IsPreview {
		return kindPreview
	}
	return kindVersion
}

// appendChange returns the successor of v and the content of its last log file. A change that skips versions, or that starts a
// preview, starts a new log.
func (v *heldVersion) appendChange(change *versionChange, values digest.Digest) (next *heldVersion, logEntry []byte) {
	next = &heldVersion{Number: change.Version, Manifest: change.ManifestDigest, IsPreview: change.isPreview, Weights: values}
	if !change.isPreview {
		next.DeltaFactors, logEntry = append(slices.Clone(v.DeltaFactors), change.Manifest.GetFactor()), change.content
	} else if v.IsPreview && next.Number == v.Number+1 {
		grids, _ := json.Marshal(change.Manifest.Preview.Grids) // They were decoded from JSON.
		next.DifferenceCount, logEntry = v.DifferenceCount+1, slices.Concat(grids, []byte("\n"), change.content)
	}
	return next, logEntry
}

// isCheckpointDue reports whether the log of version is too long, its checkpoint was deleted, or the trainer's next task needs
// the values in one file.
func (a *agent) isCheckpointDue(run *runState, version *heldVersion) bool {
	number, length := version.getCheckpointNumber(), version.getLogLength()
	return len(version.DeltaFactors) > maximumLogLength || length > maximumDifferenceCount || a.isLogTooLarge(run, kindVersionDelta, number, length) ||
		!isFilePresent(a.getPath(run, version.getCheckpointKind(), number)) || (length > 0 && a.trainer.readsFiles.Load() && version.Number >= a.view.Load().Version)
}

// storeVersion commits next, whose verified weights are values. logEntry is the last of its log, or nil if that needs no new file.
func (a *agent) storeVersion(run *runState, next heldVersion, values []float32, logEntry []byte) error {
	kind, content := kindVersionDelta, logEntry
	if next.getLogLength() == 0 || a.isCheckpointDue(run, &next) {
		next.DeltaFactors, next.DifferenceCount, kind, content = nil, 0, next.getCheckpointKind(), weights.ViewBytes(values)
	}
	next.vector = a.retainVector(values, next.getLogLength())
	a.onStep("version.before_write")
	if content != nil {
		if err := writeRecomputableContent(a.getPath(run, kind, uint64(next.Number)), content); err != nil {
			return err
		}
	}
	if err := a.changeState("version", func(s *state) []LedgerRecord { s.Run.Version = &next; return nil }); err != nil {
		return err
	}
	a.setVerifiedVersion(&next)
	return nil
}

func (a *agent) setVerifiedVersion(held *heldVersion) {
	a.verifiedVersion.Store(held)
	a.changes.NotifySubscribers()
}

// takeHeldVersion gives destination its Values, and makes it Valid if they are the held ones. It hashes the values that it
// reads from files. The caller then stores a version or resets verifiedVersion.
func (a *agent) takeHeldVersion(run *runState, destination *model.Model) error {
	held := run.Version
	if held != nil && held == a.verifiedVersion.Load() && held.vector != nil {
		destination.Values = held.vector.takeValues()
	} else if destination.Values = allocateVector(run.ParameterCount); held == nil {
		return nil
	} else if err := a.replayVersion(run, destination); err != nil {
		return err
	} else if actual := weights.ComputeDigest(destination.Partitioning, destination.Values); actual != held.Weights {
		return fmt.Errorf("the files of version %d have digest %s, expected %s", held.Number, actual, held.Weights)
	}
	destination.Valid, destination.IsPreview, destination.Version, destination.Weights = true, held.IsPreview, held.Number, held.Weights
	return nil
}

func (a *agent) replayVersion(run *runState, destination *model.Model) error {
	held, values := run.Version, destination.Values
	if err := readVector(a.getPath(run, held.getCheckpointKind(), held.getCheckpointNumber()), values); err != nil {
		return err
	}
	for index := range held.getLogLength() {
		if !held.IsPreview && held.DeltaFactors[index] == 0 {
			continue
		}
		content, err := os.ReadFile(a.getPath(run, kindVersionDelta, held.getCheckpointNumber()+1+uint64(index)))
		if err == nil && held.IsPreview {
			err = replayDifference(destination, content)
		} else if err == nil {
			_, err = weights.ApplyDelta(destination.Partitioning, values, values, bytes.NewReader(content), held.DeltaFactors[index])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func replayDifference(destination *model.Model, logEntry []byte) error {
	line, difference, _ := bytes.Cut(logEntry, []byte("\n"))
	var grids weights.Grids
	err := json.Unmarshal(line, &grids)
	if err == nil && len(difference) > 0 && len(grids) > 0 {
		_, err = weights.ApplyDifference(destination.Partitioning, destination.Values, bytes.NewReader(difference), grids)
	}
	return err
}
