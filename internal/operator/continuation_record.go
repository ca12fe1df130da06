package operator

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/durable"
)

const (
	// continuationFile exists in the cluster directory from the start of a `run continue` until it has reported its run.
	continuationFile          = "unconfirmed-continuation.json"
	continuationFormatVersion = 1
)

type continuationRecord struct {
	FormatVersion int            `json:"format_version"`
	Previous      protocol.RunID `json:"previous"`
}

// RecordContinuation notes that previous is about to be continued.
func (o *Operator) RecordContinuation(previous protocol.RunID) {
	content, err := json.Marshal(continuationRecord{FormatVersion: continuationFormatVersion, Previous: previous})
	if err == nil {
		err = durable.WriteFile(filepath.Join(o.Directory, continuationFile), content)
	}
	if err != nil {
		slog.Warn("if this command fails, check `sparsemerge run list` before you repeat it", "error", err)
	}
}

// ClearContinuation notes that the operator knows the newest run.
func (o *Operator) ClearContinuation() error {
	path := filepath.Join(o.Directory, continuationFile)
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return os.Remove(path)
}

// FindUnconfirmedContinuation returns the newest run if a `run continue` created it but could not report it, and selected
// is the one that it continues, or that run while it is active. Otherwise it returns nil.
func (o *Operator) FindUnconfirmedContinuation(ctx context.Context, selected protocol.RunID) (*protocol.RunStatus, error) {
	record, err := durable.ReadIndexFile[continuationRecord](filepath.Join(o.Directory, continuationFile), "sparsemerge run continue", continuationFormatVersion)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	status, err := o.Client.GetStatus(ctx)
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
