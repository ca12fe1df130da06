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

// ExportVersion downloads a version, verifies it against its signed manifest and writes it as a PEFT adapter.
func (o *Operator) ExportVersion(ctx context.Context, run protocol.RunID, version uint32, directory string) (Export, error) {
	specification, _, err := o.Client.GetSpecification(ctx, run)
	if err != nil {
		return Export{}, err
	}
	copied, err := model.NewModel(run, specification.ParameterCount)
	if err != nil {
		return Export{}, err
	}
	if err := copied.SynchronizeVersion(ctx, o.Client, version); err != nil {
		return Export{}, fmt.Errorf("download version %d: %w", version, err)
	}
	export := Export{Directory: directory, Run: run, Version: version, Weights: copied.Weights, ParameterCount: specification.ParameterCount}
	exported := adapter.Version{Specification: specification, Values: copied.Values}
	if specification.HasCoordinateMap() {
		if exported.CoordinateMap, err = o.downloadCoordinateMap(ctx, run, specification); err != nil {
			return Export{}, fmt.Errorf("download the coordinate map: %w", err)
		}
	}
	return export, adapter.WriteVersion(durable.WriteWithDirectory, directory, exported)
}

func (o *Operator) downloadCoordinateMap(ctx context.Context, run protocol.RunID, specification protocol.Specification) ([]byte, error) {
	content, err := o.Client.OpenCoordinateMap(ctx, run, specification)
	if err != nil {
		return nil, err
	}
	defer content.Close()
	return io.ReadAll(content)
}
