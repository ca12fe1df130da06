package member

import (
	"bytes"
	"os"

	"sparsemerge/internal/client/model"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/format/weights"
)

// isCheckpointDue reports whether the log of version is too long, its checkpoint was deleted, or the trainer's next task needs
// the version in one file.
func (a *agent) isCheckpointDue(run *runState, version *heldVersion) bool {
	number, length := version.getCheckpointNumber(), len(version.DeltaFactors)
	return length > maximumLogLength || a.isLogTooLarge(run, kindVersionDelta, number, length) || !isFilePresent(a.getPath(run, kindVersion, number)) ||
		(length > 0 && a.trainer.readsFiles.Load() && version.Number >= a.view.Load().Version)
}

// storeVersion commits next, whose verified weights are values. delta is the last of its log, or nil if that needs no new file.
func (a *agent) storeVersion(run *runState, next heldVersion, values []float32, delta []byte) error {
	kind, content := kindVersionDelta, delta
	if len(next.DeltaFactors) == 0 || a.isCheckpointDue(run, &next) {
		next.DeltaFactors, kind, content = nil, kindVersion, weights.ViewBytes(values)
	}
	next.vector = a.retainVector(values, len(next.DeltaFactors))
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

// takeHeldVersion gives destination its Values, and makes it Valid if they are those of a held version. It hashes the
// values that it reads from files. The caller then stores a version or resets verifiedVersion.
func (a *agent) takeHeldVersion(run *runState, destination *model.Model) error {
	held := run.Version
	if held != nil && held == a.verifiedVersion.Load() && held.vector != nil {
		destination.Values, destination.Valid, destination.Version, destination.Weights = held.vector.takeValues(), true, held.Number, held.Weights
		return nil
	}
	if destination.Values = allocateVector(run.ParameterCount); held == nil {
		return nil
	}
	if err := a.replayVersion(run, destination); err != nil {
		return err
	}
	return destination.ValidateWeights(protocol.Manifest{Version: held.Number, Weights: held.Weights})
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
