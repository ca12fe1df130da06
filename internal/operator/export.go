package operator

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"sparsemerge/internal/client"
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
	subject        protocol.Subject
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
	source, err := o.openRun(ctx, run)
	if err != nil {
		return Export{}, err
	}
	exported, err := source.downloadVersion(ctx, version)
	if err != nil {
		return Export{}, err
	}
	// An interrupted export must not leave its weights under the label of the adapter that it replaces.
	if err := os.Remove(filepath.Join(directory, labelFileName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return Export{}, err
	}
	if err := removeModelCard(directory); err != nil {
		return Export{}, err
	}
	if err := adapter.WriteVersion(durable.WriteWithDirectory, directory, exported); err != nil {
		return Export{}, err
	}
	label := fmt.Appendf(nil, `{"run_id": "%s", "version": %d, "format_version": 1}`, run, version)
	return Export{Directory: directory, Run: run, Version: version, Weights: source.weights.Weights, ParameterCount: len(exported.Values), subject: source.subject},
		durable.WriteFile(filepath.Join(directory, labelFileName), label)
}

// runCopy downloads successive versions of one run.
type runCopy struct {
	cluster *client.Client
	subject protocol.Subject
	// version and weights share their values.
	version adapter.Version
	weights *model.Model
}

func (o *Operator) openRun(ctx context.Context, run protocol.RunID) (*runCopy, error) {
	specification, encoded, err := o.Client.GetSpecification(ctx, run)
	if err != nil {
		return nil, err
	}
	subject, err := protocol.ParseSubject(encoded)
	if err != nil {
		return nil, err
	}
	weights, err := model.NewModel(run, specification.ParameterCount)
	if err != nil {
		return nil, err
	}
	return &runCopy{cluster: o.Client, subject: subject, version: adapter.Version{Specification: specification, Values: weights.Values}, weights: weights}, nil
}

// downloadVersion returns a verified version. The next call continues from its values.
func (c *runCopy) downloadVersion(ctx context.Context, version uint32) (adapter.Version, error) {
	source, err := c.cluster.LeaseBlobs(ctx)
	if err != nil {
		return adapter.Version{}, err
	}
	defer source.EndLease()
	if err := c.weights.SynchronizeVersion(ctx, source, version); err != nil {
		return adapter.Version{}, fmt.Errorf("download version %d: %w", version, err)
	}
	if c.version.Specification.HasCoordinateMap() && c.version.CoordinateMap == nil { // It never expires, so it is downloaded last.
		coordinateMap, err := c.cluster.ReadCoordinateMap(ctx, c.weights.Run, c.version.Specification)
		if err != nil {
			return adapter.Version{}, fmt.Errorf("download the coordinate map: %w", err)
		}
		c.version.CoordinateMap = coordinateMap
	}
	return c.version, nil
}
