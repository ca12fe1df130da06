package operator

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"sparsemerge/internal/client"
	"sparsemerge/internal/coordinator/health"
	"sparsemerge/internal/format/adapter"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/durable"
)

const (
	curveFormatVersion = 1
	// pointSpacing is the least distance of two points, as a share of the training time. 10,000 versions give 500 points.
	pointSpacing = 0.01
)

// Measurement is the evaluation of one adapter.
type Measurement struct {
	// Loss is nil if it is not finite.
	Loss     *float64 `json:"loss"`
	BaseLoss float64  `json:"base_loss"`
	// Sample identifies the held-out tokens. Losses of different samples are not comparable.
	Sample string               `json:"sample"`
	Scores []protocol.TaskScore `json:"scores,omitempty"`
}

// storedCurve is the content of the file at getCurvePath.
type storedCurve struct {
	FormatVersion int    `json:"format_version"`
	Sample        string `json:"sample"`
	health.Curve
}

func (o *Operator) getCurvePath(run protocol.RunID) string {
	return filepath.Join(o.Directory, "evaluations", run.String()+".json")
}

// readCurve returns a curve without points for a run that was never evaluated.
func (o *Operator) readCurve(run protocol.RunID) (curve storedCurve, err error) {
	content, err := os.ReadFile(o.getCurvePath(run))
	if errors.Is(err, fs.ErrNotExist) {
		return storedCurve{FormatVersion: curveFormatVersion}, nil
	} else if err != nil {
		return curve, err
	}
	if json.Unmarshal(content, &curve) != nil || curve.FormatVersion != curveFormatVersion {
		return storedCurve{}, fmt.Errorf("%s is not a loss curve of format version %d; upgrade sparsemerge, or move the file away", o.getCurvePath(run), curveFormatVersion)
	}
	return curve, nil
}

// Evaluator follows a run, and stores the losses of its versions in the cluster directory.
type Evaluator struct {
	*Operator
	Run protocol.RunID
	// AdapterDirectory holds the version that MeasureVersion evaluates.
	AdapterDirectory string
	MeasureVersion   func(version uint32) (Measurement, error)
	// OnCurve receives the curve after each change.
	OnCurve func(health.CurveReport) error

	curve storedCurve
	// nextSeconds is the training time from which the next version is due.
	nextSeconds float64
}

// FollowRun continues the stored curve with the versions that are still retained, until the run has ended.
// It waits through an outage of any length.
func (e *Evaluator) FollowRun(ctx context.Context) error {
	for {
		err := e.followUntilError(ctx)
		if !errors.Is(err, client.ErrUnreachable) || ctx.Err() != nil {
			return err
		}
		slog.Warn("the evaluation waits for the cluster", "error", err)
	}
}

func (e *Evaluator) followUntilError(ctx context.Context) (err error) {
	if e.curve, err = e.readCurve(e.Run); err != nil {
		return err
	}
	run, err := e.FindRun(ctx, e.Run.String())
	if err != nil {
		return err
	}
	viewer := e.Client.SelectExperiment(run.Experiment)
	source, err := e.openRun(ctx, e.Run)
	if err != nil {
		return err
	}
	if points := e.curve.Points; len(points) > 0 {
		e.nextSeconds = points[len(points)-1].TrainedSeconds * (1 + pointSpacing)
	}
	// candidates are the versions after the last evaluated one. Version 0 has no audit record.
	candidates, auditSequence := []health.CurvePoint{{}}, uint64(0)
	for tag := ""; ; {
		view, err := viewer.GetView(ctx, tag)
		if err != nil {
			return err
		}
		viewer.SetCoordinators(view.Coordinators)
		e.Client.SetCoordinators(view.Coordinators)
		if err := e.Client.ReadRemainingAudit(ctx, auditSequence, func(record protocol.AuditRecord) error {
			if auditSequence = record.Sequence; record.Event == protocol.EventPublished && record.Run == e.Run {
				candidates = append(candidates, health.CurvePoint{Version: record.Round, TrainedSeconds: record.TrainedSeconds})
			}
			return nil
		}); err != nil {
			return err
		}
		hasEnded := view.Run != e.Run || view.RunState == protocol.RunFinished
		needsNewest := hasEnded || view.RunState == protocol.RunPaused || tag == ""
		for len(candidates) > 0 {
			index := slices.IndexFunc(candidates, func(point health.CurvePoint) bool { return point.TrainedSeconds >= e.nextSeconds })
			if index < 0 && !needsNewest {
				break
			} else if index < 0 {
				index = len(candidates) - 1
			}
			if err := e.evaluateVersion(ctx, source, candidates[index], hasEnded); err != nil && protocol.GetCode(err) != protocol.CodeGone {
				return err
			}
			candidates = candidates[index+1:]
		}
		if tag = view.Tag; hasEnded {
			_, err := e.FindRun(ctx, e.Run.String()) // Coordinators that have lost their disks also show another run.
			return err
		}
	}
}

func (e *Evaluator) evaluateVersion(ctx context.Context, source *runCopy, point health.CurvePoint, hasEnded bool) error {
	e.nextSeconds = point.TrainedSeconds * (1 + pointSpacing)
	startTime, isFirst := time.Now(), !source.weights.Valid
	version, err := source.downloadVersion(ctx, point.Version)
	if err != nil {
		return err
	}
	version.Values = slices.Clone(version.Values) // WriteVersion overwrites them.
	if err := adapter.WriteVersion(durable.WriteWithDirectory, e.AdapterDirectory, version); err != nil {
		return err
	}
	measurement, err := e.MeasureVersion(point.Version)
	if err != nil {
		return err
	}
	// Evaluations that take longer than rounds must not fall behind the retention. The first also loads the base model.
	if !hasEnded && !isFirst {
		e.nextSeconds = max(e.nextSeconds, point.TrainedSeconds+time.Since(startTime).Seconds())
	}
	return e.storePoint(point, measurement)
}

func (e *Evaluator) storePoint(point health.CurvePoint, measurement Measurement) error {
	path, curve := e.getCurvePath(e.Run), &e.curve
	if len(curve.Points) > 0 && measurement.Sample != curve.Sample {
		return fmt.Errorf("%s has losses on other held-out text; use the same --data, --tasks and --evaluation-tokens, or move that file away", path)
	}
	if err := protocol.ValidateTaskScores(measurement.Scores); err != nil {
		return err
	}
	if point.Scores = measurement.Scores; measurement.Loss == nil {
		slog.Warn("the loss is not finite, so the curve omits this version", "version", point.Version)
		if curve.NonFiniteVersion = &point.Version; len(curve.Points) == 0 {
			return nil
		}
	} else {
		point.Loss, curve.Sample, curve.BaseLoss = *measurement.Loss, measurement.Sample, measurement.BaseLoss
		curve.Points = append(slices.DeleteFunc(curve.Points, func(stored health.CurvePoint) bool { return stored.Version == point.Version }), point)
		slices.SortFunc(curve.Points, func(left, right health.CurvePoint) int { return int(left.Version) - int(right.Version) })
	}
	if err := durable.MakeDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	content, err := json.Marshal(curve)
	if err != nil {
		return err
	}
	return errors.Join(durable.WriteFile(path, content), e.OnCurve(curve.AssessTrend()))
}
