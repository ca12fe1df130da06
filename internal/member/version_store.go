package member

import (
	"bytes"
	"context"
	"io"
	"os"

	"sparsemerge/internal/client"
	"sparsemerge/internal/client/model"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/format/weights"
)

// deltaRecorder keeps a copy of each delta that is read through it, by version, and reports its progress.
type deltaRecorder struct {
	model.CatchUpSource
	deltas     map[uint32]*bytes.Buffer
	onProgress func(version uint32, receivedBytes, totalBytes int64)
}

func (r *deltaRecorder) OpenDelta(ctx context.Context, manifest protocol.Manifest) (io.ReadCloser, error) {
	delta, err := r.CatchUpSource.OpenDelta(ctx, manifest)
	if err != nil {
		return nil, err
	}
	content := new(bytes.Buffer)
	r.deltas[manifest.Version] = content
	progress := client.ByteCounter(func(int) { r.onProgress(manifest.Version, int64(content.Len()), manifest.Delta.Size) })
	return struct {
		io.Reader
		io.Closer
	}{io.TeeReader(delta, io.MultiWriter(content, progress)), delta}, nil
}

// isCheckpointDue reports whether the log of version is too long, or the trainer needs the version in one file.
func (a *agent) isCheckpointDue(version *heldVersion) bool {
	return len(version.DeltaFactors) > maximumLogLength || (len(version.DeltaFactors) > 0 && a.trainer.readsFiles.Load())
}

// storeVersion commits next, whose verified weights are values. deltas are those of its log that have no file yet.
func (a *agent) storeVersion(run *runState, next heldVersion, values []float32, deltas map[uint32]*bytes.Buffer) error {
	files := map[string][]byte{}
	if len(next.DeltaFactors) == 0 || a.isCheckpointDue(&next) {
		next.DeltaFactors, next.values = nil, nil
		files[a.getPath(run, kindVersion, uint64(next.Number))] = weights.ViewBytes(values)
	} else {
		next.values = values
		for version, delta := range deltas {
			files[a.getPath(run, kindVersionDelta, uint64(version))] = delta.Bytes()
		}
	}
	a.onStep("version.before_write")
	for path, content := range files {
		if err := writeRecomputableContent(path, content); err != nil {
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

// loadHeldVersion copies the held version to destination, and hashes it unless this process has already verified it.
func (a *agent) loadHeldVersion(run *runState, destination *model.Model) error {
	held := run.Version
	if held.values != nil {
		copy(destination.Values, held.values)
	} else if err := a.replayVersion(run, destination); err != nil {
		return err
	}
	if held != a.verifiedVersion.Load() {
		return destination.ValidateWeights(protocol.Manifest{Version: held.Number, Weights: held.Weights})
	}
	destination.Valid, destination.Version, destination.Weights = true, held.Number, held.Weights
	return nil
}

func (a *agent) replayVersion(run *runState, destination *model.Model) error {
	number, values := run.Version.getCheckpointNumber(), destination.Values
	if err := readVector(a.getPath(run, kindVersion, number), values); err != nil {
		return err
	}
	for _, factor := range run.Version.DeltaFactors {
		if number++; factor == 0 {
			continue
		}
		delta, err := os.ReadFile(a.getPath(run, kindVersionDelta, number))
		if err != nil {
			return err
		}
		if _, err := weights.ApplyDelta(destination.Partitioning, values, values, bytes.NewReader(delta), factor); err != nil {
			return err
		}
	}
	return nil
}
