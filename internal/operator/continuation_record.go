package operator

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/durable"
)

const continuationFormatVersion = 1

type continuationRecord struct {
	FormatVersion int            `json:"format_version"`
	Previous      protocol.RunID `json:"previous"`
}

// getContinuationPath returns the file that exists from the start of a `run continue` of an experiment, or of production,
// until that has reported its run.
func (o *Operator) getContinuationPath(experiment string) string {
	return filepath.Join(o.Directory, strings.TrimSuffix("unconfirmed-continuation."+experiment, ".")+".json")
}

// RecordContinuation notes that previous is about to be continued.
func (o *Operator) RecordContinuation(experiment string, previous protocol.RunID) {
	content, err := json.Marshal(continuationRecord{FormatVersion: continuationFormatVersion, Previous: previous})
	if err == nil {
		err = durable.WriteFile(o.getContinuationPath(experiment), content)
	}
	if err != nil {
		slog.Warn("if this command fails, check `sparsemerge run list` before you repeat it", "error", err)
	}
}

// ClearContinuation notes that the operator knows the newest run.
func (o *Operator) ClearContinuation(experiment string) error {
	path := o.getContinuationPath(experiment)
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return os.Remove(path)
}

// FindUnconfirmedContinuation returns the newest run if a `run continue` created it but could not report it, and selected
// is the one that it continues, or that run while it is active. Otherwise it returns nil.
func (o *Operator) FindUnconfirmedContinuation(ctx context.Context, experiment string, selected protocol.RunID) (*protocol.RunStatus, error) {
	record, err := durable.ReadIndexFile[continuationRecord](o.getContinuationPath(experiment), "sparsemerge run continue", continuationFormatVersion)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	status, err := o.Client.GetRunState(ctx, experiment)
	if err != nil || len(status.Runs) < 2 || status.Runs[len(status.Runs)-2].ID != record.Previous {
		return nil, err
	}
	run := status.Runs[len(status.Runs)-1]
	if selected == record.Previous {
		return &run, nil
	}
	// The remedy for a paused or damaged run is another continuation.
	needsRemedy := run.State == protocol.RunPaused || run.LossRegression != nil
	if HasEnded(run) || run.State == protocol.RunStopping || needsRemedy || selected != run.ID {
		return nil, nil
	}
	return &run, nil
}

// FindContinuedVersion returns the run that created has replaced, and its version that start names. isSource is false if
// created has started from other weights.
func (o *Operator) FindContinuedVersion(ctx context.Context, created protocol.RunID, start StartChoice) (previous protocol.RunID, source protocol.RunResult, isSource bool, err error) {
	status, err := o.Client.GetRunState(ctx, created.String())
	if err != nil || len(status.Runs) < 2 {
		return previous, source, false, err
	}
	previous = status.Runs[len(status.Runs)-2].ID
	if source, err = o.selectSource(ctx, previous, start); err != nil {
		return previous, source, false, err
	}
	expected, _, err := o.Client.GetManifest(ctx, previous, source.Version)
	if err != nil {
		return previous, source, false, err
	}
	initial, _, err := o.Client.GetManifest(ctx, created, 0)
	return previous, source, initial.Weights == expected.Weights, err
}
