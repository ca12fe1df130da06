package member

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"sync/atomic"

	"sparsemerge/internal/client/model"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/weights"
)

// maximumDifferenceCount replaces maximumLogLength for a preview, whose changes are smaller and more frequent.
const maximumDifferenceCount = 128

// localVersion is the newest verified version or its preview: a dense checkpoint and the downloaded changes since. Its files
// are recomputable, so they are not fsynced but verified after a start.
type localVersion struct {
	Number    uint32        `json:"number"`
	Manifest  digest.Digest `json:"manifest"`
	IsPreview bool          `json:"is_preview,omitzero"`
	// Weights is the digest of the local values.
	Weights digest.Digest `json:"weights"`
	// DeltaFactors has the factor of each delta after a version's checkpoint, or 0 for an empty round.
	DeltaFactors []float32 `json:"delta_factors,omitempty"`
	// DifferenceCount is the number of versions after a preview's checkpoint. The file of each has its grids as a line of
	// JSON, and then its difference, unless the round was empty.
	DifferenceCount int `json:"difference_count,omitzero"`

	vector *sharedVector // always set in a verified version that has a log
}

func (v *localVersion) getLogLength() int { return len(v.DeltaFactors) + v.DifferenceCount }

func (v *localVersion) getCheckpointNumber() uint64 {
	return uint64(v.Number) - uint64(v.getLogLength())
}

func (v *localVersion) getCheckpointKind() fileKind {
	if v.IsPreview {
		return kindPreview
	}
	return kindVersion
}

// appendChange returns the successor of v and the content of its last log file. A change that skips versions, or that starts a
// preview, starts a new log.
func (v *localVersion) appendChange(change *versionChange, values digest.Digest) (next *localVersion, logEntry []byte) {
	next = &localVersion{Number: change.Version, Manifest: change.ManifestDigest, IsPreview: change.isPreview, Weights: values}
	if !change.isPreview {
		next.DeltaFactors, logEntry = append(slices.Clone(v.DeltaFactors), change.Manifest.GetFactor()), change.content
	} else if v.IsPreview && next.Number == v.Number+1 {
		grids, _ := json.Marshal(change.Manifest.Preview.Grids) // They were decoded from JSON.
		next.DifferenceCount, logEntry = v.DifferenceCount+1, slices.Concat(grids, []byte("\n"), change.content)
	}
	return next, logEntry
}

// versionStore keeps the newest verified version of a run in files and in memory.
type versionStore struct {
	store *runStore
	// verified is the state's version once this process has verified its file.
	verified atomic.Pointer[localVersion]
}

// isCheckpointDue reports whether the log of version is too long, its checkpoint was deleted, or the trainer's next task needs
// the values in one file.
func (v *versionStore) isCheckpointDue(run *runState, version *localVersion) bool {
	number, length := version.getCheckpointNumber(), version.getLogLength()
	return len(version.DeltaFactors) > maximumLogLength || length > maximumDifferenceCount || v.store.isLogTooLarge(run, kindVersionDelta, number, length) ||
		!isFilePresent(v.store.getPath(run, version.getCheckpointKind(), number)) || (length > 0 && v.store.trainer.readsFiles.Load() && version.Number >= v.store.view.Load().Version)
}

// storeVersion commits next, whose verified weights are values. logEntry is the last of its log, or nil if that needs no new file.
func (v *versionStore) storeVersion(run *runState, next localVersion, values []float32, logEntry []byte) error {
	kind, content := kindVersionDelta, logEntry
	if next.getLogLength() == 0 || v.isCheckpointDue(run, &next) {
		next.DeltaFactors, next.DifferenceCount, kind, content = nil, 0, next.getCheckpointKind(), weights.ViewBytes(values)
	}
	next.vector = v.store.retainVector(values, next.getLogLength())
	v.store.onStep("version.before_write")
	if content != nil {
		if err := writeRecomputableContent(v.store.getPath(run, kind, uint64(next.Number)), content); err != nil {
			return err
		}
	}
	if err := v.store.changeState("version", func(s *state) []LedgerRecord { s.Run.Version = &next; return nil }); err != nil {
		return err
	}
	v.setVerifiedVersion(&next)
	return nil
}

func (v *versionStore) setVerifiedVersion(local *localVersion) {
	v.verified.Store(local)
	v.store.changes.NotifySubscribers()
}

// takeLocalVersion gives destination its Values, and makes it Valid if they are the local ones. It hashes the values that it
// reads from files. The caller then stores a version or resets verified.
func (v *versionStore) takeLocalVersion(run *runState, destination *model.Model) error {
	local := run.Version
	if local != nil && local == v.verified.Load() && local.vector != nil {
		destination.Values = local.vector.takeValues()
	} else if destination.Values = allocateVector(run.ParameterCount); local == nil {
		return nil
	} else if err := v.replayVersion(run, destination); err != nil {
		return err
	} else if actual := weights.ComputeDigest(destination.Partitioning, destination.Values); actual != local.Weights {
		return fmt.Errorf("the files of version %d have digest %s, expected %s", local.Number, actual, local.Weights)
	}
	destination.Valid, destination.IsPreview, destination.Version, destination.Weights = true, local.IsPreview, local.Number, local.Weights
	return nil
}

func (v *versionStore) replayVersion(run *runState, destination *model.Model) error {
	local, values := run.Version, destination.Values
	if err := readVector(v.store.getPath(run, local.getCheckpointKind(), local.getCheckpointNumber()), values); err != nil {
		return err
	}
	for index := range local.getLogLength() {
		if !local.IsPreview && local.DeltaFactors[index] == 0 {
			continue
		}
		content, err := os.ReadFile(v.store.getPath(run, kindVersionDelta, local.getCheckpointNumber()+1+uint64(index)))
		if err == nil && local.IsPreview {
			err = replayDifference(destination, content)
		} else if err == nil {
			_, err = weights.ApplyDelta(destination.Partitioning, values, values, bytes.NewReader(content), local.DeltaFactors[index])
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
