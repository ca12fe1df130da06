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

// IsUnconfirmedContinuation reports whether run is active, and was created by a `run continue` that could not report it.
func (o *Operator) IsUnconfirmedContinuation(ctx context.Context, run protocol.RunStatus) (bool, error) {
	record, err := durable.ReadIndexFile[continuationRecord](filepath.Join(o.Directory, continuationFile), "sparsemerge run continue", continuationFormatVersion)
	if errors.Is(err, fs.ErrNotExist) || run.State == protocol.RunFinished || run.State == protocol.RunRestored || run.State == protocol.RunStopping {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	status, err := o.Client.GetStatus(ctx)
	count := len(status.Runs)
	return count >= 2 && status.Runs[count-1].ID == run.ID && status.Runs[count-2].ID == record.Previous, err
}
