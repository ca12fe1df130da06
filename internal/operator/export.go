package operator

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"sparsemerge/internal/client/model"
	"sparsemerge/internal/format/adapter"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/durable"
)

// labelFileName names the run and the version of an adapter. The trainer writes the same file for a member's adapter.
const labelFileName = "training.json"

// Export describes an exported version.
type Export struct {
	Directory      string         `json:"directory"`
	Run            protocol.RunID `json:"run"`
	Version        uint32         `json:"version"`
	Weights        digest.Digest  `json:"weights"`
	ParameterCount int            `json:"parameter_count"`
}

// CheckExportDirectory refuses a directory that already holds an adapter.
func CheckExportDirectory(directory string) error {
	if _, err := os.Stat(filepath.Join(directory, adapter.WeightsFileName)); !errors.Is(err, fs.ErrNotExist) {
		if err != nil {
			return err
		}
		return fmt.Errorf("%q already holds an adapter; choose another directory, or pass --force to replace it", directory)
	}
	return nil
}

// ExportVersion downloads a version, verifies it against its signed manifest and writes it as a labelled PEFT adapter.
func (o *Operator) ExportVersion(ctx context.Context, run protocol.RunID, version uint32, directory string) (Export, error) {
	exported, copied, err := o.downloadVersion(ctx, run, version)
	if err != nil {
		return Export{}, err
	}
	if err := adapter.WriteVersion(durable.WriteWithDirectory, directory, exported); err != nil {
		return Export{}, err
	}
	label := fmt.Appendf(nil, `{"run_id": "%s", "version": %d, "format_version": 1}`, run, version)
	return Export{Directory: directory, Run: run, Version: version, Weights: copied.Weights, ParameterCount: len(copied.Values)},
		durable.WriteFile(filepath.Join(directory, labelFileName), label)
}

// downloadVersion returns a verified version, and the model that shares its values.
func (o *Operator) downloadVersion(ctx context.Context, run protocol.RunID, version uint32) (downloaded adapter.Version, copied *model.Model, err error) {
	if downloaded.Specification, _, err = o.Client.GetSpecification(ctx, run); err != nil {
		return downloaded, nil, err
	}
	if downloaded.Specification.HasCoordinateMap() {
		if downloaded.CoordinateMap, err = o.downloadCoordinateMap(ctx, run, downloaded.Specification); err != nil {
			return downloaded, nil, fmt.Errorf("download the coordinate map: %w", err)
		}
	}
	if copied, err = model.NewModel(run, downloaded.Specification.ParameterCount); err != nil {
		return downloaded, nil, err
	}
	if err := copied.SynchronizeVersion(ctx, o.Client, version); err != nil {
		return downloaded, nil, fmt.Errorf("download version %d: %w", version, err)
	}
	downloaded.Values = copied.Values
	return downloaded, copied, nil
}

func (o *Operator) downloadCoordinateMap(ctx context.Context, run protocol.RunID, specification protocol.Specification) ([]byte, error) {
	content, err := o.Client.OpenCoordinateMap(ctx, run, specification)
	if err != nil {
		return nil, err
	}
	defer content.Close()
	return io.ReadAll(content)
}
