package loadgen

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"time"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/format/weights"
	"sparsemerge/internal/learning/recipe"
	"sparsemerge/internal/testbed/history"
)

// statusTimeout bounds the request for a round's merge statistics, which a fault can delay.
const statusTimeout = 3 * time.Second

func (w *Workload) checkVersionsThrough(ctx context.Context, version uint32, isMeasured bool) error {
	for next := w.checkedVersion.Load() + 1; next <= version; next++ {
		if err := w.checkVersion(ctx, next, isMeasured); err != nil {
			return fmt.Errorf("check version %d: %w", next, err)
		}
	}
	return nil
}

// checkVersion downloads and applies the delta of version, and passes the weights to the checker. Members verify their
// weights against the manifest's digest, so they hold these same bits. After a failed or canceled request, the call can be repeated.
func (w *Workload) checkVersion(ctx context.Context, version uint32, isMeasured bool) error {
	manifest, manifestDigest, err := w.operator.Client.GetManifest(ctx, w.Run, version)
	if err != nil {
		return err
	}
	if version > w.appliedVersion && len(manifest.Updates) > 0 && w.values != nil {
		delta, err := w.readDownload(ctx, version, func() (io.ReadCloser, error) { return w.operator.Client.OpenDelta(ctx, manifest) })
		if err != nil {
			return err
		}
		if _, err := weights.ApplyDelta(w.partitioning, w.values, w.values, bytes.NewReader(delta), manifest.GetFactor()); err != nil {
			return err
		}
	}
	w.appliedVersion = version
	if actual := weights.ComputeDigest(w.partitioning, w.values); w.values != nil && actual != manifest.Weights {
		w.Checker.ReportViolation(history.WeightedSum, "weights of version %d have digest %s, but the manifest states %s", version, actual, manifest.Weights)
	}
	if err := w.retryDownload(ctx, version, func() error { return w.readWeightLimits(ctx) }); err != nil {
		return err
	}
	err = w.Checker.CheckVersion(history.Version{
		Manifest: manifest, ManifestDigest: manifestDigest, Values: w.values,
		ReadUpdate: func(name digest.Digest) ([]byte, error) {
			return w.readDownload(ctx, version, func() (io.ReadCloser, error) { return w.operator.Client.OpenBlob(ctx, name) })
		},
		RepeatUpdate: func(update protocol.SavedUpdate) (history.Segments, error) { return w.repeatUpdate(manifest, update) },
		OnUpdate: func(update protocol.SavedUpdate, entries codec.Entries) {
			for _, trainer := range w.trainers {
				if trainer.member == update.Member {
					trainer.addSavedUpdate(agentUpdate{manifest, update.Weight, entries})
				}
			}
		},
	})
	if err != nil {
		return err
	}
	if isMeasured {
		w.recorder.recordManifest(manifest, w.members)
	}
	w.checkedVersion.Store(version)
	return nil
}

// getPlan returns the plan of a round that is open or published.
func (w *Workload) getPlan(ctx context.Context, round uint32) (recipe.Plan, error) {
	view, err := w.operator.Client.GetView(ctx, "")
	if err != nil {
		return recipe.Plan{}, err
	}
	if view.Round != nil && view.Round.Round == round {
		return view.Round.Plan, nil
	}
	manifest, _, err := w.operator.Client.GetManifest(ctx, w.Run, round)
	return manifest.Plan, err
}

// readWeightLimits passes the new records of the audit log to the checker. Screening limits the agents, whose deltas are noise.
func (w *Workload) readWeightLimits(ctx context.Context) error {
	return w.operator.Client.ReadAudit(ctx, w.auditSequence, func(record protocol.AuditRecord) error {
		w.auditSequence = record.Sequence
		w.Checker.RecordAuditRecord(record)
		return nil
	})
}

func (w *Workload) readDownload(ctx context.Context, version uint32, open func() (io.ReadCloser, error)) (content []byte, err error) {
	err = w.retryDownload(ctx, version, func() error {
		reader, err := open()
		if err != nil {
			return err
		}
		content, err = io.ReadAll(reader)
		return errors.Join(err, reader.Close())
	})
	return content, err
}

// reviewStatus records the cluster's own account of the last merge, and ends weight limits so that the load
// stays constant. After a failure the next call catches up.
func (w *Workload) reviewStatus(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	status, err := w.operator.Client.GetStatus(ctx)
	if err != nil {
		slog.Debug("no merge statistics", "error", err)
		return
	}
	w.recorder.recordStatus(status)
	for _, entry := range status.Members {
		if !entry.WeightLimited || w.config.ShiftRoundCount > 0 { // A run with shifts must need no operator.
			continue
		}
		err := w.operator.Client.ChangeMember(ctx, protocol.MemberChange{Name: entry.Name, Action: protocol.ActionReinstate})
		if err == nil && slices.ContainsFunc(w.members, func(m *member) bool { return m.id == entry.ID }) {
			w.recorder.addCount(countWeightLimits)
		}
	}
}
